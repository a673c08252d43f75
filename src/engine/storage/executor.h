#pragma once

#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "engine/program/index_change.h"
#include "engine/storage/row_locator.h"

namespace tessdb {

inline constexpr std::uint64_t kNoMemoryLimit = std::numeric_limits<std::uint64_t>::max();

// Describes a program that has only some operations of a request.
struct ProgramPart {
  // The index of each operation in the request. The output and the error use those.
  std::vector<std::uint32_t> operation_indexes;
  bool omits_reference_results = false;  // Another partition reports them.
};

struct ExecutionOptions {
  PartitionId partition;  // Selects the operations to execute.
  // For the home: the concatenated results of the other participants. An operation that uses a
  // result which is missing here fails with kAborted.
  ByteView imported_results;
  // A write set that grows RowStore::get_used_bytes beyond this fails with kOutOfMemory.
  std::uint64_t memory_limit = kNoMemoryLimit;
  WorkAmount budget = kMaxBudget;
  const ProgramPart* part = nullptr;  // Null if the program has all operations of its request.
};

struct DependentOptions {
  RowLocator::Inputs rows;
  ByteView read_set;  // Encoded ReadSetEntries of all partitions, to validate first.
  std::uint64_t memory_limit = kNoMemoryLimit;
  WorkAmount budget = kMaxBudget;
  // The missing accesses include those of operations that a guard or a return may yet skip.
  bool predicts_branches = true;
  bool checks_unique_keys = true;  // If false, the write set lacks their entries.
  // For CompiledProgram::needs_key_checks. A dry run may lack some writes of its transaction.
  bool checks_constraints = true;
};

// The views are valid until the next Executor::execute or reset, even if the store changes.
struct ExecutionOutput {
  [[nodiscard]] bool is_in_read_set(std::size_t read_index) const {
    return read_index >= is_read_omitted.size() || !is_read_omitted[read_index];
  }

  // The concatenation of all participants' results, in any order, is the input of ResultSet::parse.
  Buffer results;
  Buffer write_set;
  // The net changes in deterministic order, those of this partition included. They are not part of
  // `write_set` until they are passed to execute_index_changes in their partition.
  std::vector<IndexChange> index_changes;
  std::int64_t memory_growth = 0;  // What applying `write_set` adds to get_used_bytes.

  // The following fields are also valid after an error, which depends on the reads too.
  std::vector<RowRead> reads;
  // Parallel to a prefix of `reads`, or else of `accesses`. See ConditionAction::kOmitReads.
  std::vector<bool> is_read_omitted;
  // The highest version among `reads`. If a second execution has the same value, none of the rows
  // was written between the two.
  RowVersion read_version = 0;
  std::optional<std::uint32_t> failed_operation;
  // After `execute`, the error is kConflict, because of failed_operation's hint.
  bool has_stale_hint = false;
  // The error is a limit on the work, or fetch_rows has omitted rows. A larger budget may help.
  bool exceeds_budget = false;
  WorkAmount used_work;

  // If `execute` has run broadcast operations, the key_hash of each written row. `accesses` then
  // has their ranges.
  std::vector<std::uint64_t> written_key_hashes;

  // The remaining fields belong to execute_dependent, which leaves `reads` empty.
  Buffer remote_writes;  // Encoded RemoteWrites.
  // Those of the validated read set come first. They may point into the options.
  std::span<const RowAccess> accesses;
  std::size_t validated_access_count = 0;
  // If there are any, the execution must be repeated with them, and all other output is only a
  // prediction.
  std::span<const RowAccess> missing_accesses;
  bool has_predicted_branch = false;  // Some missing accesses may be those of skipped operations.
  std::optional<PartitionId> home_partition;  // Of the home operation's row, if it was reached.
};

// Evaluates operations without changing the store. Each operation sees the writes of the earlier
// ones. Deterministic. Keep one for each thread: it reuses its buffers, so small transactions
// allocate nothing. Not thread-safe.
class Executor {
 public:
  Executor();
  ~Executor();

  // Replaces the output. Fails with kSchemaChanged if the program's schema version is not that of
  // the store. After an error, the transaction must abort.
  Status execute(const RowStore& store, const BoundProgram& program,
                 const ExecutionOptions& options);

  // Like `execute` for all operations and index changes, in whichever partition. `program` is null
  // if there is only a read set.
  Status execute_dependent(const BoundProgram* program, const DependentOptions& options);
  // Replaces the output. Its results are FetchedRows for as many of `accesses` as `budget` allows,
  // and its memory growth is what they reserve. The keys of the last execution's accesses stay
  // valid.
  Status fetch_rows(const RowStore& store, std::span<const RowAccess> accesses,
                    RowVersion partition_version, std::uint64_t memory_limit,
                    const WorkAmount& budget);

  // Empties the output, for a participant that has only index changes.
  void reset(const WorkAmount& budget = kMaxBudget);
  // Empties the output, and frees the buffers.
  void release_memory();
  // Adds to the write set, the reads and the memory growth of the output. `changes` are all of the
  // transaction's changes for this partition, in any order, and may be the output's own. Fails
  // with kDuplicateKey or kOutOfMemory.
  Status execute_index_changes(const RowStore& store, std::span<const IndexChange> changes,
                               std::uint64_t memory_limit = kNoMemoryLimit);

  [[nodiscard]] const ExecutionOutput& get_output() const { return output_; }

 private:
  struct Workspace;

  void clear_output();
  Status start_program(const RowStore& store, const BoundProgram& program);
  Status run_planned_operations(const RowStore& store, const BoundProgram& program,
                                const ExecutionOptions& options);
  Status run_broadcast_program(const RowStore& store, const BoundProgram& program,
                               const ExecutionOptions& options);
  void record_used_work();
  Status run_dependent_operations(const RowStore& store, const BoundProgram& program,
                                  const DependentOptions& options);

  ExecutionOutput output_;
  std::unique_ptr<Workspace> workspace_;
};

}  // namespace tessdb
