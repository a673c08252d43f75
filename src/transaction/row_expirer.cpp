#include "transaction/row_expirer.h"

namespace tessdb {
namespace {

// At most 128,000 rows of a partition are examined, and deleted, each second.
constexpr std::size_t kRowsPerStep = 256;
constexpr Duration kStepInterval = 2ms;
constexpr std::uint32_t kTimeoutMilliseconds = 1000;

}  // namespace

RowExpirer::RowExpirer(PrimaryPartition& primary, Coordinator& coordinator)
    : primary_(primary),
      coordinator_(coordinator),
      next_step_time_(primary.environment.now + primary.environment.settings.row_expiry_interval) {}

TimePoint RowExpirer::poll() {
  WorkerEnvironment& environment = primary_.environment;
  if (environment.now < next_step_time_) {
    return next_step_time_;
  }
  next_step_time_ = environment.now + kStepInterval;
  if (coordinator_.is_running(identity_) || primary_.log.is_congested()) {
    return next_step_time_;
  }
  const std::optional<Timestamp> cluster_time = environment.get_cluster_time();
  Program program;
  const bool has_more_rows =
      environment.serving_status.is_ok() && cluster_time &&
      cursor_.visit_expired_rows(
          primary_.state.get_store(), *cluster_time, kRowsPerStep,
          [&](const Table& table, const std::vector<Value>& primary_key) {
            program
                .erase(table.schema.name,
                       std::vector<Expression>(primary_key.begin(), primary_key.end()))
                .skip_unless(column(table.schema.expiry_column) <= *cluster_time);
          });
  if (!program.operations.empty()) {
    start_transaction(program);
  }
  if (!has_more_rows) {
    next_step_time_ = environment.now + environment.settings.row_expiry_interval;
  }
  return next_step_time_;
}

void RowExpirer::start_transaction(const Program& program) {
  WorkerEnvironment& environment = primary_.environment;
  identity_.acknowledged_below = ++identity_.sequence;
  if (identity_.session == SessionId() || identity_.sequence > kMaxSequence ||
      primary_.state.get_outcomes().is_expired(identity_.session)) {
    identity_ = {{primary_.state.get_epoch(), environment.random()}};
  }
  const ExecuteRequest request{.header = {0, primary_.id, kTimeoutMilliseconds},
                               .mode = ExecuteMode::kWrite,
                               .flags = kLowPriorityFlag,
                               .identity = identity_,
                               .schema_version = primary_.state.get_catalog().get_version()};
  environment.context.metrics
      .get_counter("expired_rows_total", "Expired rows whose deletion was started")
      .add(program.operations.size());
  coordinator_.start_transaction(
      nullptr,
      {encode_to_string(request), environment.programs.intern_program(encode_to_string(program))});
}

}  // namespace tessdb
