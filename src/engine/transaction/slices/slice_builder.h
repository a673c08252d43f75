#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "engine/transaction/primary_partition.h"
#include "engine/transaction/slices/sliced_state.h"

namespace tessdb {

// The buffers that a partition keeps while it has slices.
struct SliceWorkspace {
  Executor executor;
  BoundProgram program;
  // Has the rows that one operation needs if the transaction has written them. Otherwise empty.
  std::unique_ptr<RowStore> written_rows;
  Buffer undo;
  Buffer write_set;
  Buffer reads;
  Buffer items;
  Buffer index_changes;
  Buffer entry;
  Buffer parameters;
  boost::unordered_flat_set<std::uint64_t> locked_key_hashes;
};

// Does a bounded amount of a sliced transaction's work, about half a millisecond, without changing
// the partition. A slice ends before the first row that it cannot lock.
class SliceBuilder {
 public:
  // `wait_time` is the time for which the request has waited.
  SliceBuilder(PrimaryPartition& primary, const SlicedStateTable& table, SlicedState& state,
               SliceWorkspace& workspace, Duration wait_time = {});

  // These are for the kinds of SliceRequest.
  Status run_operations(const SliceRequest& request);
  Status run_sweep(Sweep& sweep, const SliceRequest& request);
  Status run_index_changes(ByteView encoded_changes);
  // Evaluates candidates of a finished sweep. Fails with kConflict if one of them matches.
  Status validate_sweep(Sweep& sweep);

  // Returns true if it has stopped at a lock before it has done anything.
  [[nodiscard]] bool must_wait() const { return is_blocked_ && contents_.reply.item_count == 0; }
  [[nodiscard]] std::int64_t get_memory_growth() const { return memory_growth_; }
  [[nodiscard]] std::size_t get_lock_count() const { return lock_count_; }
  // The views are valid until the workspace is used again.
  SliceContents take_contents();

 private:
  Result<const CompiledProgram*> compile_operation(ByteView program, std::uint64_t table_hash);
  Status run_operation(const CompiledProgram& compiled, const SliceOperation& operation);
  // Returns true if the row `key` of `store` matches, also if its operation has failed.
  bool evaluate_row(const Sweep& sweep, const CompiledProgram& compiled, const RowStore& store,
                    ByteView key);
  // Returns true if `status_` is an error of a read that only the read row has caused. It locks
  // that row and moves the error to the reply, so that the transaction can continue.
  bool record_read_error(const CompiledOperation& operation, const RowStore& store,
                         bool reads_only_keys);
  void add_swept_row(const CompiledOperation& operation, SliceFlags flags);
  Status run_index_change(const IndexChange& change);

  // Returns the store in which the row or prefix `key` has the writes of the transaction, or null
  // if it has too many rows.
  const RowStore* open_rows(TableId table, ByteView key);
  void close_rows();
  // Sets `status_`.
  void execute_program(const RowStore& store);
  // Returns false, and ends the slice, unless it can lock what the last execution has accessed. An
  // older sliced transaction sets `status_` instead.
  bool acquire_locks(bool is_write, bool reads_only_keys);
  bool has_prepared_write(const RowRead& read);
  // Adds the reads, writes and index changes of the last execution.
  void add_output(const RowStore& store, bool reads_only_keys);
  void add_table(const Table& table, std::uint32_t moved_indexes);
  [[nodiscard]] SliceRead describe_read(const RowRead& read, bool reads_only_keys) const;
  [[nodiscard]] bool is_full() const;

  PrimaryPartition& primary_;
  const RowStore& store_ = primary_.state.get_store();
  const SlicedStateTable& table_;
  SlicedState& state_;
  SliceWorkspace& workspace_;
  const ExecutionOutput& output_ = workspace_.executor.get_output();
  const Duration wait_time_;
  SliceContents contents_;
  Status status_;  // Of the last execution.
  std::uint64_t step_count_ = 0;
  std::int64_t memory_growth_ = 0;
  std::size_t lock_count_ = 0;
  bool has_ended_ = false;
  bool is_blocked_ = false;
};

}  // namespace tessdb
