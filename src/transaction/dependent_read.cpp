#include "transaction/dependent_read.h"

#include <map>

namespace tessdb {
namespace {

// Locks delay the writers of a hot row, so they are the last resort.
constexpr std::uint32_t kMaxFailedValidationCount = 3;

}  // namespace

bool DependentRead::begin_attempt() {
  is_validating_ = false;
  sends_committed_versions_ = false;
  last_partition_.reset();
  return DependentTransaction::begin_attempt();
}

bool DependentRead::run_stage() {
  if (is_validating_) {
    finish_validation();
    return false;
  }
  if (!execute_program()) {
    return false;
  }
  if (lacks_rows()) {
    fetch_missing_rows();
    return true;
  }
  Failure& failure = get_attempt().get_totals().failure;
  const bool is_serialized = !takes_locks() && !failure.is_set() && !send_validations();
  store_outcome();
  failure_ = std::exchange(failure, {});
  if (!is_serialized) {
    read_barrier_ = primary_.log.request_barrier();
  }
  is_validating_ = true;
  return true;
}

bool DependentRead::takes_locks() const {
  return failed_validation_count_ >= kMaxFailedValidationCount;
}

void DependentRead::extend_step(StepRequest& step) const {
  if (sends_committed_versions_) {
    step.committed_version = primary_.committed_versions[step.partition.value];
  }
}

void DependentRead::fetch_missing_rows() {
  const std::span<const RowAccess> missing = environment_.evaluator.get_output().missing_accesses;
  sends_committed_versions_ =
      failed_validation_count_ == 0 && get_attempt().count_steps() == 0 &&
      std::ranges::any_of(missing, [&](const RowAccess& access) {
        return access.read.is_range && access.partition != missing.front().partition;
      });
  if (sends_committed_versions_) {
    read_barrier_ = primary_.log.request_barrier();
  }
  const std::span<const AccessBatch::Part> parts =
      fetch_rows(missing, takes_locks() ? StepKind::kLockForRead : StepKind::kRead, !takes_locks());
  last_partition_.reset();
  if (parts.size() == 1 && get_attempt().count_steps(parts.front().partition) == 1) {
    last_partition_ = parts.front().partition;
  }
  last_round_version_ = make_row_version(primary_.state.get_last_position());
}

bool DependentRead::send_validations() {
  const std::span<const RowAccess> accesses = environment_.evaluator.get_output().accesses;
  if (std::ranges::any_of(accesses, [&](const RowAccess& access) {
        return access.partition == primary_.id && access.read.version > last_round_version_;
      })) {
    last_partition_.reset();
  } else if (sends_committed_versions_ && get_attempt().are_all_reads_unchanged()) {
    environment_.metrics.one_round_reads.add();
    return false;
  }
  if (last_partition_) {
    get_attempt().require_last_read_confirmation();
  }
  std::map<PartitionId, Buffer> read_sets;
  for (const RowAccess& access : accesses) {
    if (access.partition != primary_.id && access.partition != last_partition_) {
      append_read_set_entry(access, read_sets[access.partition]);
    }
  }
  for (const auto& [partition, read_set] : read_sets) {
    StepRequest step = build_step(partition, StepKind::kValidate, read_sets.size());
    step.read_set = read_set.get_view();
    get_attempt().send_step(step);
  }
  return true;
}

void DependentRead::finish_validation() {
  Failure& failure = get_attempt().get_totals().failure;
  if (failure.is_set()) {
    count_failed_validation();
    ++failed_validation_count_;
    retry_attempt();
    return;
  }
  failure = std::move(failure_);
  finish_read(read_barrier_);
}

}  // namespace tessdb
