#pragma once

#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {

// Makes TRUNCATE and a COPY of any size atomic. A transaction writes to a new, empty table instead
// of the real one. No other session uses that table, so its writes can commit in batches. One
// schema change then replaces the real tables. Errors throw SqlError.
class StagedTables {
 public:
  // With `preserves_writes`, the replacement fails if it would discard another session's later
  // write. The schema of `cluster` must be fresh.
  StagedTables(ClusterContext& cluster, SessionTask& task, bool preserves_writes)
      : cluster_(cluster),
        task_(task),
        unchanged_since_(preserves_writes ? std::optional(cluster.schema.get_version())
                                          : std::nullopt) {}
  StagedTables(const StagedTables&) = delete;
  // Drops the tables that were not published.
  ~StagedTables();

  // Staging a table again discards its rows.
  void stage_table(const SqlTable& table, bool requires_empty_table);
  // Returns the schema in which the names of the real tables denote the staged ones.
  [[nodiscard]] SchemaCache make_schema() const;
  [[nodiscard]] bool is_staged(const SqlTable& table) const;
  // Commits the writes of `transaction`, which uses only staged tables, and empties it.
  void commit_batch(SqlTransaction& transaction) {
    run_batch(transaction, [] {});
  }
  // Likewise, after `add_writes`, which may commit `transaction` itself.
  void run_batch(SqlTransaction& transaction, absl::FunctionRef<void()> add_writes);
  // Returns the epoch of the replacement.
  Epoch publish_tables(bool waits_for_durability);

 private:
  // Throws 40001 if those of a real table have changed since it was staged.
  void check_constraints() const;
  Epoch replace_tables(bool waits_for_durability);

  ClusterContext& cluster_;
  SessionTask& task_;
  std::optional<SchemaVersion> unchanged_since_;
  std::vector<TableReplacement> replacements_;
  std::map<std::string, std::string> encoded_constraints_;  // By the name of the real table.
  std::optional<Epoch> last_epoch_;                         // Of a batch.
};

}  // namespace tessdb::gateway
