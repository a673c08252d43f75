// The members of SqlTransaction that fail a commit after the loss of a lock of FOR UPDATE or of an
// advisory lock. Its owner may have relied on it for work that the commit does not validate.

#include "gateway/executor/covering_reads.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

// The commit repeats each of them.
constexpr std::size_t kMaxLockCheckCount = 1024;

}  // namespace

void SqlTransaction::take_advisory_lock(std::uint64_t key) {
  if (!advisory_locks_) {
    advisory_locks_.emplace(cluster_, task_);
  }
  advisory_locks_->acquire_lock(key);
}

Status SqlTransaction::lease_row(Step read, LeaseMode mode) {
  read.lease_mode = mode;
  const TransactionResult result = submit_steps({{&read}}, Mode::kDryRun).result;
  if (result.is_ok()) {
    add_lock_check(std::move(read), result[0]);
  }
  return result.get_status();
}

SqlTransaction::Evaluation SqlTransaction::evaluate_leasing_read() {
  Selection selection = steps_.select_all_steps();
  const Step& step = *selection.front().step;
  const auto key_end = step.values.begin() + std::ssize(step.table->definition->key_columns);
  Step check = CoveringReadFactory().make_version_read(step.table, {step.values.begin(), key_end});
  check.lease_mode = step.lease_mode;
  check.lock_key = step.lock_key;
  selection.push_back({&check});
  Evaluation evaluation = submit_steps(std::move(selection), Mode::kDryRun);
  evaluation.selection.pop_back();
  if (evaluation.result.is_ok()) {
    add_lock_check(std::move(check), evaluation.result[1]);
  }
  return evaluation;
}

void SqlTransaction::add_lock_check(Step read, const OperationResult& result) {
  if (lock_checks_.size() < kMaxLockCheckCount) {
    read.fingerprint = result.get_fingerprint().data;
    lock_checks_.push_back(std::move(read));
  }
}

SqlTransaction::Evaluation SqlTransaction::submit_checked_steps(Selection selection, Mode mode) {
  const std::size_t check_count = requires_explicit_locks_ ? lock_checks_.size() : 0;
  selection.insert(selection.begin(), check_count, {});
  for (std::size_t index = 0; index < check_count; ++index) {
    selection[index].step = &lock_checks_[index];
  }
  Evaluation evaluation = submit_steps(std::move(selection), mode);
  if (evaluation.result.get_failed_operation().value_or(check_count) < check_count) {
    has_lost_cluster_lock_ = true;
    check_gateway_locks();
  }
  return evaluation;
}

void SqlTransaction::record_explicit_lock() {
  if (!explicit_holder_) {
    explicit_holder_ = row_locks_.get_holder();
  }
}

void SqlTransaction::check_gateway_locks() const {
  if (requires_explicit_locks_ && has_lost_lock()) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "another transaction has passed a lock of this one");
  }
}

void SqlTransaction::check_explicit_locks() {
  if (requires_explicit_locks_ && advisory_locks_) {
    has_lost_cluster_lock_ |= !advisory_locks_->are_locks_held();
  }
  check_gateway_locks();
}

}  // namespace tessdb::gateway
