#pragma once

#include <array>
#include <deque>
#include <map>

#include "engine/transaction/coordinator/coordinator.h"
#include "engine/transaction/maintenance/expiry_throttle.h"

namespace tessdb {

// Deletes a primary's expired rows with ordinary low-priority transactions, so that
// locks and unique keys are respected. Each deletion checks the expiry column again.
class RowExpirer {
 public:
  RowExpirer(PrimaryPartition& primary, Coordinator& coordinator);

  // Deletes a bounded number of rows if a step is due. Returns the time of the next call.
  TimePoint poll();

  // Returns how long the oldest row had been due at the last search.
  [[nodiscard]] std::chrono::microseconds get_lag() const { return lag_; }

 private:
  // One iteration over the due rows of a table. The next one retries those whose deletion failed.
  struct TablePass {
    TableId table;
    std::uint64_t position = 0;  // In the ExpiryIndex.
  };

  // At most 128,000 rows of a partition are deleted each second.
  static constexpr std::size_t kRowsPerStep = 256;

  // It runs one transaction at a time.
  struct Session {
    WriteIdentity identity;     // Of the last transaction.
    std::size_t row_count = 0;  // Likewise, until adapt_batch_size has seen its outcome.
    std::size_t max_row_count = kRowsPerStep;
  };

  static constexpr std::size_t kSessionCount = 16;

  void start_passes(Timestamp cluster_time);
  void adapt_search_interval();
  void start_throttled_pass(const Table& table);
  // Returns true if a throttled batch is still running.
  bool finish_throttled_batches();
  [[nodiscard]] bool has_committed(const Session& session) const;
  // Continues the first pass that has no running transaction. Returns the rows that it counts as.
  std::size_t continue_pass(Timestamp cluster_time);
  Session& get_session(TableId table) { return sessions_[table.value % kSessionCount]; }
  void adapt_batch_size(Session& session) const;
  // `parameters_` has the time and `row_count` rows, of which the last starts at `last_key_offset`.
  void erase_rows(const Table& table, std::size_t row_count, std::size_t last_key_offset);
  ByteView get_program(const Table& table, std::size_t row_count);

  PrimaryPartition& primary_;
  Coordinator& coordinator_;
  std::deque<TablePass> passes_;  // They take turns, so a backlog of one table delays no other.
  std::array<Session, kSessionCount> sessions_{};
  std::map<TableId, ExpiryThrottle> throttles_;  // For the referenced tables with due rows.
  Duration search_interval_;
  std::int64_t erased_row_count_ = 0;  // Since the last search, failed deletions included.
  TimePoint next_search_time_;
  TimePoint next_step_time_;
  std::chrono::microseconds lag_{};
  Buffer parameters_;
  // Encoded programs by table and row count, for `schema_version_`. Reusing a few programs avoids a
  // compilation for each step, and keeps those of the clients in the registry.
  std::map<std::pair<TableId, std::size_t>, std::string> programs_;
  SchemaVersion schema_version_;
};

}  // namespace tessdb
