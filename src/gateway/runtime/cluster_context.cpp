#include "gateway/runtime/cluster_context.h"

#include "common/errors.h"
#include "gateway/planner/plan_cache.h"
#include "gateway/routine/prepared_query.h"
#include "gateway/routine/write_analysis.h"

namespace tessdb::gateway {

ClusterContext::ClusterContext(AsyncClient& client, RowLockTable& row_locks)
    : client(client),
      row_locks(row_locks),
      plans(std::make_shared<PlanCache>()),
      routines(std::make_shared<RoutineCache>()),
      write_analysis(std::make_shared<WriteAnalysis>()) {}

void ClusterContext::refresh_schema(SessionTask& task) {
  schema.update_tables(call_client<SchemaSnapshot>(task, &AsyncClient::get_schema_async));
}

void ClusterContext::wait_until_durable(SessionTask& task, Epoch epoch) {
  const auto status = task.wait_for_callback<Status>(
      [&](auto callback) { client.wait_until_durable_async(epoch, std::move(callback)); });
  throw_if_error(status.get_code() == ErrorCode::kOutcomeUnknown
                     ? make_error(ErrorCode::kAborted,
                                  "a declaration may have discarded commits of epoch {}", epoch)
                     : status);
}

Epoch ClusterContext::confirm_schema(SessionTask& task, const PreparedTransaction& probe) {
  TransactionOptions options;
  options.timeout = task.get_remaining_time();
  options.schema_version = schema.get_version();
  const auto result = task.wait_for_callback<TransactionResult>(
      [&](auto callback) { client.execute_async(probe, {}, options, std::move(callback)); });
  result.get_code() == ErrorCode::kSchemaChanged ? refresh_schema(task)
                                                 : throw_if_error(result.get_status());
  return result.is_ok() ? result.get_epoch() : Epoch();
}

// The cluster refuses the probe until then, and the client library retries it.
bool ClusterContext::wait_for_char_migration(SessionTask& task,
                                             std::span<const SqlTablePointer> tables) {
  const auto closed = std::ranges::find_if(tables, [](const SqlTablePointer& table) {
    return table->is_untrimmed && has_char_key(*table->definition);
  });
  if (closed == tables.end()) {
    return false;
  }
  Program probe;
  probe.read((*closed)->get_name(), by_key_range()).limit_rows(0);
  confirm_schema(task, probe);
  return true;
}

// Rows may commit after a cluster recovery, so the advance must be durable first.
void ClusterContext::write_sequence(SessionTask& task, const Program& program,
                                    const std::string& column, std::int64_t last_value) {
  const auto result = task.wait_for_callback<TransactionResult>([&](auto callback) {
    client.execute_async(program, {last_value}, {.waits_for_durability = true},
                         std::move(callback));
  });
  if (result.get_code() == ErrorCode::kOutcomeUnknown) {
    throw SqlError(sqlstate::kCannotConnectNow, "cannot change the sequence of column \"{}\": {}",
                   column, result.get_status().get_message());
  }
  throw_if_error(result.get_status());
}

}  // namespace tessdb::gateway
