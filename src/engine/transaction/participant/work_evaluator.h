#pragma once

#include <optional>
#include <span>

#include "engine/program/read_set.h"
#include "engine/storage/executor.h"
#include "engine/transaction/transaction_messages.h"

namespace tessdb {

// The part of a transaction that one partition evaluates.
struct LocalWork {
  // Calls `visit` with each Lock that a write transaction needs. Keys may repeat.
  template <typename Visitor>
  void visit_locks(Visitor&& visit) const {
    if (program != nullptr) {
      for (const OperationRoute& route : program->get_routes()) {
        if (route.partition == partition || route.is_reference) {
          visit(Lock{route.key_hash, route.is_write});
        }
      }
    }
    visit_validated_reads([&](const RowRead& read) { visit(Lock{read.key_hash, false}); });
    for (const RowAccess& access : accesses) {
      visit(Lock{access.read.key_hash, access.is_exclusive});
    }
    for (const IndexChange& change : index_changes) {
      visit(Lock{change.entry.get_hash(), true});
    }
  }

  template <typename Visitor>
  void visit_validated_reads(Visitor&& visit) const {
    visit_encoded<ReadSetEntry>(read_set, [&](const ReadSetEntry& entry) {
      if (entry.partition == partition) {
        visit(entry.read);
      }
    });
  }

  PartitionId partition;
  const BoundProgram* program = nullptr;       // Null if the partition executes no operation.
  ByteView read_set;                           // Of all partitions.
  ByteView imported_results;                   // For a dependent transaction: encoded FetchedRows.
  std::span<const IndexChange> index_changes;  // Of this partition; excludes the other work.
  std::span<const RowAccess> accesses;         // Likewise: those to fetch.
  WorkAmount budget = kMaxBudget;
  const ProgramPart* part = nullptr;  // As in ExecutionOptions.
  bool predicts_branches = true;      // These two are as in DependentOptions.
  bool checks_unique_keys = true;
  bool is_migration = false;  // As in CompiledProgram, also for work without a program.
  const AttemptId* lock_holder = nullptr;  // The attempt of this work, if it has locked its keys.
  SliceOwner slice_owner = 0;              // The work passes the locks of its slices.
  bool takes_leases = false;
};

// Returns true if a prepare of an attempt other than `attempt` holds a lock that excludes `lock`.
bool is_lock_blocked(const PrepareTable& prepares, Lock lock, const AttemptId& attempt = {});

// Appends the ReadSetEntry that validates `access`.
void append_read_set_entry(const RowAccess& access, Buffer& output);

// Evaluates LocalWork without changing the partition, for the home and for participants alike.
// Each worker has one, and its results are valid until the next evaluation.
class WorkEvaluator {
 public:
  // If `work` has index changes, adds them to the output, which must have no failure. Otherwise
  // replaces the output: validates the read set, then executes the program.
  void evaluate(const PartitionState& state, const LocalWork& work);
  // Like evaluate, for work that has only accesses, or nothing. The keys of the accesses of the
  // last evaluate_dependent stay valid.
  void fetch_rows(const PartitionState& state, const LocalWork& work);
  // Like evaluate, for work that takes no locks. Returns the key for which it must wait instead: a
  // write waits for any conflicting lock, and a read only for a pending write of what it reads.
  std::optional<std::uint64_t> evaluate_unless_blocked(const PartitionState& state,
                                                       const LocalWork& work, bool is_write);
  // Evaluates all of a dependent transaction, without taking locks. Returns the lock for which it
  // must wait, by the same rules.
  std::optional<Lock> evaluate_dependent(const PartitionState& state, const Topology& topology,
                                         const LocalWork& work, bool is_write);
  // Returns the key to wait for if a sliced transaction excludes the last evaluation. The two
  // functions above include it.
  [[nodiscard]] std::optional<std::uint64_t> find_slice_conflict(const PartitionState& state,
                                                                 const LocalWork& work,
                                                                 bool is_write,
                                                                 ByteView open_writes = {}) const {
    if (state.get_slice_locks() == nullptr) [[likely]] {
      return std::nullopt;
    }
    return check_slice_locks(*state.get_slice_locks(), work, is_write, open_writes);
  }
  void clear_output();
  // Also frees the buffers, which a large request has grown.
  void release_memory();
  // Both return encoded RowReads, valid until the next call of either or of describe_conflict_keys:
  // the ranges of `work`, and those that the last evaluate_dependent has read in `partition`.
  ByteView list_ranges(const LocalWork& work);
  ByteView list_dependent_ranges(PartitionId partition);
  // Returns the locks that must be available in `partition` for the last evaluate_dependent.
  [[nodiscard]] LockList list_dependent_locks(PartitionId partition, bool is_write) const;
  // Sets the ranges and the open writes of `record`, valid until the next call.
  void describe_conflict_keys(const LocalWork& work, bool allows_exclusive, PrepareRecord& record);

  [[nodiscard]] const Failure& get_failure() const { return failure_; }
  [[nodiscard]] bool has_stale_hint() const {
    return failure_.is_set() && get_output().has_stale_hint;
  }
  // As in ExecutionOutput, but including the validation of the read set.
  [[nodiscard]] bool exceeds_budget() const {
    return read_set_exceeds_budget_ || get_output().exceeds_budget;
  }
  // Returns the sum of the evaluations since reset_total_work.
  [[nodiscard]] const WorkAmount& get_total_work() const { return total_work_; }
  void reset_total_work() { previous_total_work_ = std::exchange(total_work_, {}); }
  // Returns true if the evaluations since the last but one reset have taken milliseconds.
  [[nodiscard]] bool has_done_long_work() const {
    constexpr std::uint32_t kMinLongStepCount = 256 << 10;
    return std::max(previous_total_work_.estimate_total_steps(),
                    total_work_.estimate_total_steps()) >= kMinLongStepCount;
  }
  [[nodiscard]] const ExecutionOutput& get_output() const { return executor_.get_output(); }

  // Returns a value that differs between two evaluations in `term` if a row that they read was
  // written in between.
  [[nodiscard]] std::uint64_t compute_fingerprint(Term term) const;
  // Appends the program's reads as ReadSetEntries.
  void write_read_set(PartitionId partition, Buffer& output) const;
  // Likewise after evaluate_dependent, for all partitions.
  void write_dependent_read_set(Buffer& output) const;

 private:
  static std::uint64_t get_memory_limit(const PartitionState& state, const LocalWork& work);
  void clear_failure() {
    if (failure_.is_set()) [[unlikely]] {
      failure_ = Failure();
      read_set_exceeds_budget_ = false;
    }
  }
  [[nodiscard, gnu::cold]] std::optional<std::uint64_t> check_slice_locks(
      const SliceLockIndex& locks, const LocalWork& work, bool is_write,
      ByteView open_writes) const;
  void add_range(const RowRead& read);
  void validate_read_set(const RowStore& store, const LocalWork& work);
  void record_status(Status status);

  Executor executor_;
  Failure failure_;
  bool read_set_exceeds_budget_ = false;
  WorkAmount total_work_;
  WorkAmount previous_total_work_;
  Buffer ranges_;
  Buffer open_writes_;
  RowVersion partition_version_ = 0;  // At the last evaluation.
};

}  // namespace tessdb
