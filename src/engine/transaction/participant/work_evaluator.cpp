#include "engine/transaction/participant/work_evaluator.h"

#include "engine/program/program_errors.h"
#include "engine/storage/row_memory.h"
#include "engine/transaction/participant/range_conflicts.h"

namespace tessdb {
namespace {

// Finds the first key with a prepared write that may change one of the given reads.
class PendingWriteFinder {
 public:
  explicit PendingWriteFinder(const PartitionState& state) : state_(state) {}

  void check_read(const RowRead& read) {
    for (const LockHolder& holder : state_.get_prepare_table().get_holders(read.key_hash)) {
      if (changed_key_ || !holder.is_exclusive) {
        continue;
      }
      const ByteView write_set = state_.get_prepare_record(*holder.prepare).effects.write_set;
      compared_bytes_ += write_set.size();
      // The writes of a dependent transaction arrive only with its decision.
      if (write_set.empty() || compared_bytes_ > kMaxComparedBytes ||
          is_read_changed(read, write_set)) {
        changed_key_ = read.key_hash;
      }
    }
  }
  [[nodiscard]] std::optional<std::uint64_t> get_changed_key() const { return changed_key_; }

 private:
  // Each read is compared with a whole write set. Beyond this much work, it waits regardless.
  static constexpr std::size_t kMaxComparedBytes = 4 * kMiB;

  const PartitionState& state_;
  std::size_t compared_bytes_ = 0;
  std::optional<std::uint64_t> changed_key_;
};

bool is_blocked_for_work(const PrepareTable& prepares, Lock lock, const LocalWork& work) {
  return is_lock_blocked(prepares, lock,
                         work.lock_holder != nullptr ? *work.lock_holder : AttemptId());
}

}  // namespace

void append_read_set_entry(const RowAccess& access, Buffer& output) {
  if (access.read.table != kLockOnlyTableId) {
    ReadSetEntry entry{access.partition, access.partition_version, access.read};
    entry.read.reads_version =
        true;  // Validation compares versions, so any pending write conflicts.
    encode(output, entry);
  }
}

bool is_lock_blocked(const PrepareTable& prepares, Lock lock, const AttemptId& attempt) {
  for (const LockHolder& holder : prepares.get_holders(lock.key_hash)) {
    if ((lock.is_exclusive || holder.is_exclusive) && holder.prepare->id.attempt != attempt) {
      return true;
    }
  }
  return false;
}

void WorkEvaluator::evaluate(const PartitionState& state, const LocalWork& work) {
  partition_version_ = make_row_version(state.get_last_position());
  if (!work.index_changes.empty()) {
    record_status(executor_.execute_index_changes(state.get_store(), work.index_changes,
                                                  get_memory_limit(state, work)));
    return;
  }
  if (!work.accesses.empty()) {
    return fetch_rows(state, work);
  }
  clear_failure();
  if (!work.read_set.empty()) {
    validate_read_set(state.get_store(), work);
  }
  if (work.program == nullptr || failure_.is_set()) {
    executor_.reset();
    return;
  }
  record_status(executor_.execute(state.get_store(), *work.program,
                                  {work.partition, work.imported_results,
                                   get_memory_limit(state, work), work.budget, work.part}));
}

void WorkEvaluator::fetch_rows(const PartitionState& state, const LocalWork& work) {
  partition_version_ = make_row_version(state.get_last_position());
  clear_failure();
  record_status(executor_.fetch_rows(state.get_store(), work.accesses, partition_version_,
                                     get_memory_limit(state, work), work.budget));
}

void WorkEvaluator::validate_read_set(const RowStore& store, const LocalWork& work) {
  std::int64_t row_budget = work.budget.row_count;
  work.visit_validated_reads([&](const RowRead& read) {
    if (!failure_.is_set() &&
        (store.get_current_version(read, row_budget) != read.version || row_budget < 0)) {
      failure_.status = row_budget < 0 ? make_total_row_error() : make_read_set_conflict();
    }
  });
  read_set_exceeds_budget_ = row_budget < 0;
  total_work_.row_count += work.budget.row_count - row_budget;
}

std::optional<std::uint64_t> WorkEvaluator::evaluate_unless_blocked(const PartitionState& state,
                                                                    const LocalWork& work,
                                                                    bool is_write) {
  const PrepareTable& prepares = state.get_prepare_table();
  if (is_write && !prepares.empty()) {
    std::optional<std::uint64_t> blocked_key;
    work.visit_locks([&](Lock lock) {
      if (!blocked_key && is_blocked_for_work(prepares, lock, work)) {
        blocked_key = lock.key_hash;
      }
    });
    if (blocked_key) {
      return blocked_key;
    }
  }
  evaluate(state, work);
  if (const std::optional<std::uint64_t> key = find_slice_conflict(state, work, is_write)) {
    return key;
  }
  if (prepares.empty() || (failure_.is_set() && exceeds_budget())) {
    return std::nullopt;
  }
  RangeConflictFinder range_finder(state);
  if (is_write) {
    work.visit_validated_reads([&](const RowRead& read) { range_finder.check_read(read); });
    range_finder.check_writes(get_output().write_set.get_view());
    return range_finder.find_blocked_key();
  }
  PendingWriteFinder finder(state);
  const auto check_read = [&](const RowRead& read) {
    finder.check_read(read);
    range_finder.check_read(read);
  };
  work.visit_validated_reads(check_read);
  std::ranges::for_each(get_output().reads, check_read);
  return finder.get_changed_key() ? finder.get_changed_key() : range_finder.find_blocked_key();
}

std::optional<Lock> WorkEvaluator::evaluate_dependent(const PartitionState& state,
                                                      const Topology& topology,
                                                      const LocalWork& work, bool is_write) {
  clear_failure();
  const RowLocator::Inputs rows{&state.get_store(), &topology, work.partition,
                                make_row_version(state.get_last_position()), work.imported_results};
  record_status(executor_.execute_dependent(
      work.program,
      {rows, work.read_set, get_memory_limit(state, work), work.budget, work.predicts_branches,
       work.checks_unique_keys, is_write && work.slice_owner == 0}));
  if (exceeds_budget()) [[unlikely]] {
    return std::nullopt;
  }
  if (const std::optional<std::uint64_t> key = find_slice_conflict(state, work, is_write)) {
    return Lock{*key};
  }
  const PrepareTable& prepares = state.get_prepare_table();
  PendingWriteFinder finder(state);
  RangeConflictFinder range_finder(state,
                                   work.lock_holder != nullptr ? *work.lock_holder : AttemptId());
  for (const RowAccess& access : get_output().accesses) {
    if (access.partition != work.partition) {
      continue;
    }
    const Lock lock{access.read.key_hash, is_write && access.is_exclusive};
    if (!is_write) {
      finder.check_read(access.get_dependency());
    }
    if (is_write ? is_blocked_for_work(prepares, lock, work)
                 : finder.get_changed_key().has_value()) {
      return lock;
    }
    range_finder.check_read(access.read);
  }
  range_finder.check_writes(is_write ? get_output().write_set.get_view() : ByteView());
  const std::optional<std::uint64_t> blocked_key = range_finder.find_blocked_key();
  return blocked_key ? std::optional(Lock{*blocked_key}) : std::nullopt;
}

std::optional<std::uint64_t> WorkEvaluator::check_slice_locks(const SliceLockIndex& locks,
                                                              const LocalWork& work, bool is_write,
                                                              ByteView open_writes) const {
  const ExecutionOutput& output = get_output();
  std::optional<std::uint64_t> key =
      is_write
          ? locks.find_write_conflict(output.write_set.get_view(), open_writes, work.slice_owner)
          : std::nullopt;
  const auto check_read = [&](const RowRead& read) {
    key = key ? key : locks.find_read_conflict(read, work.slice_owner, work.takes_leases);
  };
  work.visit_validated_reads(check_read);
  std::ranges::for_each(output.reads, check_read);
  for (const RowAccess& access : output.accesses) {
    if (access.partition == work.partition) {
      check_read(access.read);
    }
  }
  return key;
}

void WorkEvaluator::add_range(const RowRead& read) {
  if (read.is_range) {
    encode(ranges_, read);
  }
}

ByteView WorkEvaluator::list_ranges(const LocalWork& work) {
  PrepareRecord record;
  describe_conflict_keys(work, false, record);
  return record.ranges;
}

ByteView WorkEvaluator::list_dependent_ranges(PartitionId partition) {
  ranges_.clear();
  for (const RowAccess& access : get_output().accesses) {
    if (access.partition == partition) {
      add_range(access.read);
    }
  }
  return ranges_.get_view();
}

LockList WorkEvaluator::list_dependent_locks(PartitionId partition, bool is_write) const {
  LockList locks;
  for (const RowAccess& access : get_output().accesses) {
    if (access.partition == partition) {
      locks.push_back({access.read.key_hash, is_write && access.is_exclusive});
    }
  }
  return locks;
}

void WorkEvaluator::describe_conflict_keys(const LocalWork& work, bool allows_exclusive,
                                           PrepareRecord& record) {
  ranges_.clear();
  open_writes_.clear();
  work.visit_validated_reads([&](const RowRead& read) { add_range(read); });
  for (const RowAccess& access : work.accesses) {
    const RowRead& read = access.read;
    add_range(read);
    if (access.is_exclusive && allows_exclusive && read.table != kLockOnlyTableId) {
      encode(open_writes_, OpenWrite{read.table, read.is_prefix, access.moved_indexes, read.key});
    }
  }
  record.ranges = ranges_.get_view();
  record.open_writes = open_writes_.get_view();
}

void WorkEvaluator::clear_output() {
  clear_failure();
  executor_.reset();
}

void WorkEvaluator::release_memory() {
  executor_.release_memory();
  ranges_ = {};
  open_writes_ = {};
  clear_output();
}

std::uint64_t WorkEvaluator::compute_fingerprint(Term term) const {
  const std::array<std::uint64_t, 3> fields = {
      term.value, get_output().read_version,
      static_cast<std::uint64_t>(failure_.status.get_code()) << 32 | failure_.operation_index};
  return hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

void WorkEvaluator::write_read_set(PartitionId partition, Buffer& output) const {
  const ExecutionOutput& execution = get_output();
  for (std::size_t index = 0; index < execution.reads.size(); ++index) {
    if (execution.is_in_read_set(index)) {
      append_read_set_entry({.partition = partition,
                             .partition_version = partition_version_,
                             .read = execution.reads[index]},
                            output);
    }
  }
}

void WorkEvaluator::write_dependent_read_set(Buffer& output) const {
  const ExecutionOutput& execution = get_output();
  for (std::size_t index = execution.validated_access_count; index < execution.accesses.size();
       ++index) {
    if (execution.is_in_read_set(index)) {
      append_read_set_entry(execution.accesses[index], output);
    }
  }
}

std::uint64_t WorkEvaluator::get_memory_limit(const PartitionState& state, const LocalWork& work) {
  if (work.is_migration) [[unlikely]] {
    return INT64_MAX;
  }
  const RowStore& store = state.get_store();
  return store.get_used_bytes() +
         std::max<std::int64_t>(store.get_memory().get_remaining_growth(), 0);
}

void WorkEvaluator::record_status(Status status) {
  total_work_ += get_output().used_work;
  if (!status.is_ok()) [[unlikely]] {
    failure_ = {std::move(status), get_output().failed_operation.value_or(kNoOperationIndex)};
  }
}

}  // namespace tessdb
