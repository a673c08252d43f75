#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/frequency_sketch.h"
#include "common/metrics.h"
#include "gateway/catalog/sql_table.h"
#include "gateway/runtime/row_locks.h"
#include "gateway/runtime/staging_leases.h"
#include "gateway/sql_error.h"
#include "security/grant_edit.h"
#include "tessdb/async_client.h"

namespace tessdb::gateway {

class PlanCache;
class RoutineCache;
class WriteAnalysis;

// What the sessions of one thread share.
struct ClusterContext {
  ClusterContext(AsyncClient& client, RowLockTable& row_locks);

  // Calls an AsyncClient method whose last parameter is a ResultCallback<T>. Throws its error.
  template <typename T, typename Method, typename... Arguments>
  T call_client(SessionTask& task, Method method, const Arguments&... arguments) {
    return get_or_throw(task.wait_for_callback<Result<T>>(
        [&](auto callback) { (client.*method)(arguments..., std::move(callback)); }));
  }

  // Afterwards `schema` reflects every schema change that was acknowledged before the call.
  void refresh_schema(SessionTask& task);
  // Has the effect of refresh_schema, but fetches the catalog only if its version has changed.
  // Returns an upper bound of the epochs of the confirmed changes, or Epoch{} after a fetch.
  Epoch confirm_schema(SessionTask& task, const PreparedTransaction& probe = {});
  // Returns false at once unless one of `tables` is closed for its char migration. Otherwise it
  // waits until `schema` has changed.
  bool wait_for_char_migration(SessionTask& task, std::span<const SqlTablePointer> tables);
  // Throws 40001 if a cluster recovery may have discarded a commit of `epoch`.
  void wait_until_durable(SessionTask& task, Epoch epoch);
  // Runs build_sequence_advance or build_sequence_assignment, and waits until it is durable.
  void write_sequence(SessionTask& task, const Program& program, const std::string& column,
                      std::int64_t last_value);

  AsyncClient& client;
  RowLockTable& row_locks;  // Of the whole gateway.
  // It blocks, and is thread-safe.
  std::function<Result<std::string>(const GrantEdit&)> change_grants = [](const GrantEdit&) {
    return Status(ErrorCode::kUnavailable, "there is no cluster");
  };
  MetricRegistry metrics;
  Metric& statement_count =
      metrics.get_counter("gateway_statements_total", "Executed SQL statements");
  Metric& error_count =
      metrics.get_counter("gateway_errors_total", "Errors reported to SQL sessions");
  std::uint64_t wide_request_count = 0;
  std::size_t partition_count = 1;
  SchemaCache schema;
  std::shared_ptr<PlanCache> plans;
  std::shared_ptr<RoutineCache> routines;
  std::shared_ptr<WriteAnalysis> write_analysis;
  StagingLeases staging_leases{*this};
  FrequencySketch<4096, 8192> write_frequencies;
  boost::unordered_flat_map<std::string, PreparedTransaction> program_cache;
};

}  // namespace tessdb::gateway
