#include "engine/transaction/coordinator/planned_read.h"

namespace tessdb {
namespace {

// The transaction takes locks after this many failed validations.
constexpr std::uint32_t kMaxFailedValidationCount = 1;

}  // namespace

bool PlannedRead::begin_attempt() {
  stage_ = Stage::kCreated;
  return PlannedTransaction::begin_attempt();
}

bool PlannedRead::run_stage() {
  switch (stage_) {
    case Stage::kCreated:
      stage_ = read_home_first() ? Stage::kOneRoundSent : Stage::kReading;
      return PlannedTransaction::run_stage();
    case Stage::kOneRoundSent:
      if (get_attempt().are_all_reads_unchanged()) {
        finish_in_one_round();
        return false;
      }
      stage_ = Stage::kReading;
      return true;
    case Stage::kReading:
      return PlannedTransaction::run_stage();
    case Stage::kValidationsSent:
      finish_validation();
      return false;
  }
  return false;
}

StepKind PlannedRead::get_step_kind() const {
  return failed_validation_count_ < kMaxFailedValidationCount ? StepKind::kRead
                                                              : StepKind::kLockForRead;
}

void PlannedRead::extend_step(StepRequest& step) const {
  if (stage_ == Stage::kOneRoundSent) {
    step.committed_version = environment_.committed_versions.get_version(step.partition);
  }
}

void PlannedRead::decide_outcome() {
  // The transaction is serialized here: after all remote reads and before their validation.
  read_barrier_ = primary_.log.request_barrier();
  stage_ = Stage::kValidationsSent;
  get_attempt().send_validations([&](StepRequest& step) { get_plan().describe_step(step); });
  if (!get_attempt().has_pending_votes()) {
    finish_read(read_barrier_);
  }
}

bool PlannedRead::read_home_first() {
  WorkEvaluator& evaluator = environment_.evaluator;
  const TransactionPlan& plan = get_plan();
  // A later round of steps would carry versions that were committed after this read.
  const bool has_one_round = plan.get_participants().size() <= get_round_size();
  if (failed_validation_count_ > 0 || !has_one_round || !plan.can_read_home_first() ||
      !has_schema_version(get_fields().schema_version) ||
      evaluator.evaluate_unless_blocked(primary_.state, get_home_work(), false) ||
      evaluator.get_failure().is_set()) {
    return false;
  }
  early_home_read_ = HomeRead();
  append_home_output(early_home_read_.results, early_home_read_.read_set);
  read_barrier_ = primary_.log.request_barrier();
  return true;
}

// The transaction is serialized at the home's read. Each remote row had its version committed
// before that read, and still had it, without a pending write, when it was read afterwards.
void PlannedRead::finish_in_one_round() {
  Attempt::Totals& totals = get_attempt().get_totals();
  totals.results.append(early_home_read_.results.get_view());
  totals.read_set.append(early_home_read_.read_set.get_view());
  environment_.metrics.one_round_reads.add();
  finish_read(read_barrier_);
}

void PlannedRead::finish_validation() {
  if (!get_attempt().has_changed_reads()) {
    finish_read(read_barrier_);
    return;
  }
  count_failed_validation();
  ++failed_validation_count_;
  retry_attempt();
}

}  // namespace tessdb
