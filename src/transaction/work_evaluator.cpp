#include "transaction/work_evaluator.h"

#include "common/errors.h"

namespace tessdb {

bool is_lock_blocked(const PrepareTable& prepares, Lock lock, const AttemptId& attempt) {
  for (const LockHolder& holder : prepares.get_holders(lock.key_hash)) {
    if ((lock.is_exclusive || holder.is_exclusive) &&
        holder.prepare->record.id.attempt != attempt) {
      return true;
    }
  }
  return false;
}

void WorkEvaluator::evaluate(const PartitionState& state, const LocalWork& work) {
  partition_version_ = make_row_version(state.get_last_position());
  if (!work.index_changes.empty()) {
    record_status(executor_.execute_index_changes(state.get_store(), work.index_changes,
                                                  get_memory_limit(state)));
    return;
  }
  if (failure_.is_set()) {
    failure_ = Failure();
  }
  work.visit_validated_reads([&](const RowRead& read) {
    if (!failure_.is_set() && state.get_store().get_current_version(read) != read.version) {
      failure_.status = Status(ErrorCode::kConflict,
                               "a row or prefix that the transaction has read was written since");
    }
  });
  if (work.program == nullptr || failure_.is_set()) {
    executor_.reset();
    return;
  }
  record_status(
      executor_.execute(state.get_store(), *work.program,
                        {work.partition, work.imported_results, get_memory_limit(state)}));
}

std::optional<std::uint64_t> WorkEvaluator::evaluate_unless_blocked(const PartitionState& state,
                                                                    const LocalWork& work,
                                                                    bool is_write) {
  const PrepareTable& prepares = state.get_prepare_table();
  if (is_write && !prepares.empty()) {
    std::optional<std::uint64_t> blocked_key;
    work.visit_locks([&](Lock lock) {
      if (!blocked_key && is_lock_blocked(prepares, lock)) {
        blocked_key = lock.key_hash;
      }
    });
    if (blocked_key) {
      return blocked_key;
    }
  }
  evaluate(state, work);
  return is_write || prepares.empty() ? std::nullopt : find_pending_write(prepares, work);
}

void WorkEvaluator::clear_output() {
  failure_ = Failure();
  executor_.reset();
}

std::optional<std::uint64_t> WorkEvaluator::find_pending_write(const PrepareTable& prepares,
                                                               const LocalWork& work) const {
  // Each read is compared with a whole write set. Beyond this much work, it waits regardless.
  constexpr std::size_t kMaxComparedBytes = 4 * kMiB;
  std::size_t compared_bytes = 0;
  std::optional<std::uint64_t> changed_key;
  const auto check_read = [&](const RowRead& read) {
    for (const LockHolder& holder : prepares.get_holders(read.key_hash)) {
      const ByteView write_set = holder.prepare->record.effects.write_set;
      if (changed_key || !holder.is_exclusive) {
        continue;
      }
      compared_bytes += write_set.size();
      if (compared_bytes > kMaxComparedBytes || is_read_changed(read, write_set)) {
        changed_key = read.key_hash;
      }
    }
  };
  work.visit_validated_reads(check_read);
  std::for_each(get_output().reads.begin(), get_output().reads.end(), check_read);
  return changed_key;
}

std::uint64_t WorkEvaluator::compute_fingerprint(Term term) const {
  const std::array<std::uint64_t, 3> fields = {
      term.value, get_output().read_version,
      static_cast<std::uint64_t>(failure_.status.get_code()) << 32 | failure_.operation_index};
  return hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

void WorkEvaluator::write_read_set(PartitionId partition, Buffer& output) const {
  for (RowRead read : get_output().reads) {
    read.reads_version = true;  // Validation compares versions, so any pending write conflicts.
    encode(output, ReadSetEntry{partition, partition_version_, read});
  }
}

std::uint64_t WorkEvaluator::get_memory_limit(const PartitionState& state) const {
  return memory_limit_ - std::min(memory_limit_, state.get_metadata_bytes());
}

void WorkEvaluator::record_status(Status status) {
  if (!status.is_ok()) [[unlikely]] {
    failure_ = {std::move(status), get_output().failed_operation.value_or(kNoOperationIndex)};
  }
}

}  // namespace tessdb
