// The members of SqlSession that compute values for expressions.

#include <cmath>

#include "engine/program/sequences.h"
#include "gateway/session/sql_session.h"
#include "gateway/types/array_value.h"
#include "protocol/session_owner.h"

namespace tessdb::gateway {
namespace {

// The nodes let the gateway use every ID.
TransactionId parse_own_transaction_id(std::string_view text, const SessionIdentity& identity) {
  const TransactionId id = get_or_throw(parse_transaction_id(text));
  throw_if_failed(check_session_owner(id.session, identity.role, identity.user), std::nullopt);
  return id;
}

// A lost epoch is a result, because its error would tell a driver to repeat this transaction.
std::string wait_until_protected(ClusterContext& cluster, SessionTask& task, Epoch epoch) {
  const auto status = task.wait_for_callback<Status>([&](auto callback) {
    cluster.client.wait_until_protected_async(epoch, std::move(callback));
  });
  if (status.get_code() == ErrorCode::kAborted || status.get_code() == ErrorCode::kOutcomeUnknown) {
    return status.get_code() == ErrorCode::kAborted ? "lost" : "unknown";
  }
  throw_if_error(status);
  return "protected";
}

}  // namespace

void SqlSession::record_commit(Epoch epoch) {
  last_commit_epoch_ = epoch;
  may_have_other_client_ = false;
  settings_.mark_client();
}

bool SqlSession::has_uncommitted_write() const {
  return staged_tables_ ||
         (transaction_ && transaction_->has_write_statement() && !transaction_->get_commit_epoch());
}

// The plan has no FROM and no other clause, so the query cannot fail.
bool SqlSession::is_last_commit_epoch_query(const Plan& plan) {
  const Query& query = plan.get_main_query();
  const OutputPlan& output = query.output;
  return plan.queries.size() == 1 && !query.write && query.sources.empty() &&
         query.filter.empty() && !output.combines_rows() && !output.limit && !output.offset &&
         output.values.size() == 1 && output.values[0]->is_function(SqlFunction::kSessionCall) &&
         output.values[0]->index == static_cast<std::uint32_t>(SessionFunction::kLastCommitEpoch);
}

Value SqlSession::get_last_commit_epoch() const {
  if (has_uncommitted_write()) {
    throw SqlError(sqlstate::kObjectNotInPrerequisiteState,
                   "the last write of this session has not committed yet, so it has no epoch")
        .with_hint("Call tessdb_last_commit_epoch() after COMMIT.");
  }
  if (may_have_other_client_) {
    throw SqlError(
        sqlstate::kObjectNotInPrerequisiteState,
        "the last commit of this session may be that of another client of a connection pool")
        .with_hint(
            "End the query string that commits with SELECT tessdb_last_commit_epoch(), or use SET "
            "LOCAL "
            "tessdb.wait_for_durability. Without a pool, do not set DateStyle between the commit "
            "and the call.");
  }
  return last_commit_epoch_ ? Value(tessdb::to_string(*last_commit_epoch_)) : Value();
}

Value SqlSession::apply_set_config(const std::vector<Value>& arguments) {
  if (arguments[0].is_null() || arguments[1].is_null()) {
    throw_unsupported("set_config with NULL");
  }
  const Setting setting = SessionSettings::resolve_name(arguments[0].get_string());
  if (setting == Setting::kReadOnly || setting == Setting::kWaitForDurability ||
      setting == Setting::kDateStyle) {
    throw_unsupported(fmt::format("set_config of {}", arguments[0].get_string()), "Use SET.");
  }
  history_.invalidate_later();
  if (get_transaction().can_outlive_error()) {
    get_transaction().add_undo_action([this, restore_value = settings_.make_undo_action(setting)] {
      restore_value();
      apply_changed_settings();
    });
  }
  settings_.set_value(setting, std::string(arguments[1].get_string()),
                      arguments[2].get_view() == ValueView(true)
                          ? SessionSettings::Scope::kTransaction
                          : SessionSettings::Scope::kSession);
  apply_changed_settings();
  return settings_.get_value(setting);
}

void SqlSession::apply_changed_settings() {
  task_.set_lock_timeout(settings_.get_duration(Setting::kLockTimeout));
  increment_format_version();
}

Value SqlSession::advance_sequence(const std::vector<Value>& arguments) {
  if (arguments[2].is_null()) {
    return {};
  }
  require_write_access(identity_.role);  // The plan names the privilege that it needs.
  const std::string table(arguments[0].get_string());
  const std::string column(arguments[1].get_string());
  // The first reservation after a cluster recovery skips values, so it must precede the assignment.
  // Its errors, such as that of an exhausted sequence, do not prevent the assignment.
  std::ignore = task_.wait_for_callback<Result<std::int64_t>>([&](auto callback) {
    cluster_.client.allocate_sequence_values_async(table, column, 1, std::move(callback));
  });
  cluster_.write_sequence(task_, build_sequence_assignment(table, column), column,
                          arguments[2].get_int64());
  return arguments[3];
}

// A user who cannot write must not delay those who can.
void SqlSession::take_advisory_lock(std::uint64_t key) {
  if (may_write(identity_.role, identity_.grants)) {
    get_transaction().take_advisory_lock(key, state_ != State::kInBlock);
  }
}

Value SqlSession::call_session_function(SessionFunction function, ValueView argument) {
  switch (function) {
    case SessionFunction::kVersion:
      return "PostgreSQL " + settings_.get_value(Setting::kServerVersion);
    case SessionFunction::kCurrentUser:
      return identity_.user;
    case SessionFunction::kCurrentDatabase:
      return identity_.database;
    case SessionFunction::kCurrentSchema:
      return "public";
    case SessionFunction::kCurrentSetting:
      return settings_.get_value(SessionSettings::resolve_name(argument.get_string()));
    case SessionFunction::kBackendPid:
      return identity_.process_id;
    case SessionFunction::kIsInRecovery:
      return false;
    case SessionFunction::kSetSetting:
      return apply_set_config(list_elements(argument));
    case SessionFunction::kAdvanceSequence:
      return advance_sequence(list_elements(argument));
    case SessionFunction::kSleep:
      task_.sleep_for(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
          std::fmin(std::fmax(argument.get_double(), 0), INT32_MAX))));
      return "";
    case SessionFunction::kUnlockAll:
      return "";  // Connection pools call it. No session can have an advisory lock.
    case SessionFunction::kTransactionId:
      require_writer();
      if (staged_tables_) {
        throw_unsupported("tessdb_transaction_id() in a transaction with TRUNCATE or a large COPY");
      }
      return tessdb::to_string(get_transaction().get_or_create_id());
    case SessionFunction::kOutcome:
      require_writer();  // It aborts a transaction that has no outcome yet.
      return tessdb::to_string(cluster_.call_client<Outcome>(
          task_, &AsyncClient::get_outcome_async,
          parse_own_transaction_id(argument.get_string(), identity_)));
    case SessionFunction::kLastCommitEpoch:
      return get_last_commit_epoch();
    case SessionFunction::kDurableEpoch:
      return tessdb::to_string(
          cluster_.call_client<Epoch>(task_, &AsyncClient::get_durable_epoch_async));
    case SessionFunction::kProtectedEpoch:
      return tessdb::to_string(
          cluster_.call_client<Epoch>(task_, &AsyncClient::get_protected_epoch_async));
    case SessionFunction::kWaitUntilProtected:
      return wait_until_protected(cluster_, task_,
                                  get_or_throw(parse_epoch(argument.get_string())));
    case SessionFunction::kEpochStatus:
      break;
  }
  return tessdb::to_string(
      cluster_.call_client<EpochStatus>(task_, &AsyncClient::get_epoch_status_async,
                                        get_or_throw(parse_epoch(argument.get_string()))));
}

std::int64_t SqlSession::allocate_sequence_values(const std::string& table,
                                                  const std::string& column, std::size_t count) {
  require_write_access(identity_.role);  // The plan names the privilege that it needs.
  check_transaction_size(count, 0);
  if (const std::optional<std::int64_t> value = history_.reuse_allocation(table, column, count)) {
    return *value;
  }
  const auto first_value =
      cluster_.call_client<std::int64_t>(task_, &AsyncClient::allocate_sequence_values_async, table,
                                         column, static_cast<std::uint32_t>(count));
  history_.record_allocation({table, column, count, first_value});
  return first_value;
}

}  // namespace tessdb::gateway
