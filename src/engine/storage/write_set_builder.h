#pragma once

#include "engine/storage/operation_runner.h"

namespace tessdb {

// Turns the rows that an execution has written into write sets and index changes. In a dependent
// execution, the rows of other partitions become remote writes.
class WriteSetBuilder {
 public:
  void clear() { remote_growths_.clear(); }

  // Adds the rows of the overlay. After an error in state.evaluator, returns its operation's index.
  std::optional<std::uint32_t> add_written_rows(const CompiledProgram& program,
                                                ExecutionState& state, ExecutionOutput& output);
  // Adds the entries that `changes` write. `changes` may be those of `output`.
  Status add_index_entries(const RowStore& store, std::span<const IndexChange> changes,
                           ExecutionState& state, ExecutionOutput& output);
  // Adds a missing access for each partition that has reserved less than its writes need. Fails
  // with kOutOfMemory if it cannot reserve more.
  Status reserve_remote_growth(RowLocator& locator) const;

 private:
  struct RemoteGrowth {
    PartitionId partition;
    std::uint64_t key_hash = 0;  // A key that the transaction has locked there.
    std::int64_t byte_count = 0;
  };

  void add_row(const RowState& row, ColumnMask fetched_columns, ExecutionState& state,
               ExecutionOutput& output);
  void add_remote_growth(const RemoteGrowth& growth);
  Status change_index_entry(const RowStore& store, std::span<const IndexChange> changes,
                            ExecutionState& state, ExecutionOutput& output);

  std::vector<IndexChange> sorted_changes_;
  std::vector<RemoteGrowth> remote_growths_;  // Ordered by partition.
};

[[gnu::cold]] Status make_memory_limit_error(const RowStore& store, std::int64_t growth,
                                             std::uint64_t memory_limit);

inline Status check_memory_limit(const RowStore& store, std::int64_t growth,
                                 std::uint64_t memory_limit) {
  return growth > 0 && store.get_used_bytes() + growth > memory_limit
             ? make_memory_limit_error(store, growth, memory_limit)
             : Status();
}

}  // namespace tessdb
