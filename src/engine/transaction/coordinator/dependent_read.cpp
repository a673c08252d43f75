#include "engine/transaction/coordinator/dependent_read.h"

#include <map>

namespace tessdb {
namespace {

// Locks delay the writers of a hot row, so they are the last resort of a small read. A larger one
// would most probably fail again.
constexpr std::uint32_t kMaxFailedValidationCount = 3;
constexpr PartitionId kNoPartition{UINT16_MAX};

}  // namespace

bool DependentRead::begin_attempt() {
  is_validating_ = has_home_copies_ = false;
  start_epoch_ = primary_.state.get_epoch();
  last_partition_.reset();
  start_versions_.reset();
  return DependentTransaction::begin_attempt();
}

bool DependentRead::run_stage() {
  if (is_validating_) {
    finish_validation();
    return false;
  }
  const bool uses_home_copies = std::exchange(has_home_copies_, false);
  if (uses_home_copies && !execute_program(kNoPartition)) {
    return false;
  }
  if (!(uses_home_copies && are_all_rows_older_than_start()) && !execute_program()) {
    return false;
  }
  if (lacks_rows()) {
    return fetch_missing_rows();
  }
  Failure& failure = get_attempt().get_totals().failure;
  if (are_all_rows_older_than_start()) {
    environment_.metrics.one_round_reads.add();
    get_attempt().require_read_confirmations(SIZE_MAX);
  } else {
    read_barrier_ = primary_.log.request_barrier();
    if (!takes_locks() && !failure.is_set()) {
      send_validations();
    }
  }
  store_outcome();
  failure_ = std::exchange(failure, {});
  is_validating_ = true;
  return true;
}

bool DependentRead::takes_locks() const {
  return needs_home_locks() ||
         failed_validation_count_ >=
             (get_request_class() <= RequestClass::kSmall ? kMaxFailedValidationCount : 1);
}

void DependentRead::extend_step(ParticipantRequest& step) {
  if (sends_committed_versions_) {
    step.committed_version = CommittedVersions::get_version(*start_versions_, step.partition);
  }
}

bool DependentRead::fetch_missing_rows() {
  last_round_version_ = make_row_version(primary_.state.get_last_position());
  const bool is_first_round = !start_versions_ && !takes_locks();
  if (is_first_round) {
    start_versions_ = environment_.committed_versions.get_snapshot(environment_.now);
    start_version_ = last_round_version_;
    read_barrier_ = primary_.log.request_barrier();
  }
  const std::span<const RowAccess> missing = environment_.evaluator.get_output().missing_accesses;
  sends_committed_versions_ =
      start_versions_ &&
      (is_plannable() || std::ranges::any_of(missing, [&](const RowAccess& access) {
         return access.read.is_range && access.partition != missing.front().partition;
       }));
  const auto parts =
      fetch_rows(missing, takes_locks() ? StepKind::kLockForRead : StepKind::kRead, !takes_locks());
  last_partition_.reset();
  if (parts && parts->size() == 1 && get_attempt().count_steps(parts->front().partition) == 1) {
    last_partition_ = parts->front().partition;
  }
  if (parts && is_first_round && is_plannable() && get_fields().mode == ExecuteMode::kRead &&
      get_request_class() <= RequestClass::kSmall) {
    copy_home_rows();
  }
  return parts.has_value();
}

void DependentRead::copy_home_rows() {
  WorkEvaluator& evaluator = environment_.evaluator;
  const std::span<const AccessBatch::Part> parts = environment_.scratch.access_batch.split_accesses(
      evaluator.get_output().accesses,
      [&](const RowAccess& access) { return access.partition == primary_.id; });
  if (parts.empty()) {
    return;
  }
  // The copies count toward the budget, and must leave most of it to the other partitions.
  evaluator.fetch_rows(
      primary_.state,
      {.partition = primary_.id, .accesses = parts.front().accesses, .budget = get_budget() / 8});
  has_home_copies_ = !evaluator.get_failure().is_set() && !evaluator.exceeds_budget();
  if (has_home_copies_) {
    get_attempt().get_totals().results.append(evaluator.get_output().results.get_view());
  }
}

bool DependentRead::are_all_rows_older_than_start() const {
  const auto is_older = [&](const RowAccess& access) {
    if (access.partition == primary_.id) {
      return access.read.version <= start_version_;
    }
    const RowVersion committed_version =
        CommittedVersions::get_version(*start_versions_, access.partition);
    // A row of a reference table is never taken from a copy, and then has kNoPartition.
    return access.partition != kNoPartition && access.read.version <= committed_version;
  };
  return start_versions_ && !lacks_rows() && !get_attempt().get_totals().failure.is_set() &&
         std::ranges::all_of(environment_.evaluator.get_output().accesses, is_older);
}

void DependentRead::send_validations() {
  const std::span<const RowAccess> accesses = environment_.evaluator.get_output().accesses;
  if (std::ranges::any_of(accesses, [&](const RowAccess& access) {
        return access.partition == primary_.id && access.read.version > last_round_version_;
      })) {
    last_partition_.reset();
  }
  if (last_partition_) {
    get_attempt().require_read_confirmations(1);
  }
  std::map<PartitionId, Buffer> read_sets;
  for (const RowAccess& access : accesses) {
    if (access.partition != primary_.id && access.partition != last_partition_) {
      append_read_set_entry(access, read_sets[access.partition]);
    }
  }
  for (const auto& [partition, read_set] : read_sets) {
    ParticipantRequest step = build_step(partition, StepKind::kValidate, read_sets.size());
    step.read_set = read_set.get_view();
    get_attempt().send_step(step);
  }
}

void DependentRead::finish_validation() {
  Attempt::Totals& totals = get_attempt().get_totals();
  Failure& failure = totals.failure;
  // It may have seen a write that a scan omits, and missed one that the scan shows.
  const bool spans_scan =
      !takes_locks() && environment_.scan_fence.has_scan_between(
                            std::min(totals.lowest_epoch.value_or(start_epoch_), start_epoch_),
                            std::max(totals.epoch, primary_.state.get_epoch()));
  if (failure.is_set() || spans_scan) {
    count_failed_validation();
    ++failed_validation_count_;
    retry_attempt();
    return;
  }
  failure = std::move(failure_);
  finish_read(read_barrier_);
}

}  // namespace tessdb
