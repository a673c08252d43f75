// The members of SqlTransaction that fail a commit after the loss of a lock of FOR UPDATE or of an
// advisory lock. Its owner may have relied on it for work that the commit does not validate.

#include "gateway/executor/covering_reads.h"
#include "gateway/executor/sql_transaction.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

constexpr Duration kLeasePollInterval = 2ms;

// `read` is from make_version_read.
ConflictKey compute_lock_key(const Step& read) {
  return BoundOperation(*read.table->definition, read.operation->operation, read.values)
      .get_lock_key();
}

}  // namespace

void SqlTransaction::take_advisory_lock(std::uint64_t key, bool is_autocommit) {
  if (!advisory_locks_) {
    advisory_locks_.emplace(cluster_, task_);
  }
  if (is_autocommit && advisory_locks_->is_at_lock_limit()) {
    return advisory_locks_->wait_until_free(key);
  }
  if (advisory_locks_->acquire_lock(key) && can_outlive_error_) {
    add_undo_action([this, key] { advisory_locks_.value().release_lock(key); });
  }
}

Status SqlTransaction::lease_row(Step read, LeaseMode mode) {
  // A request that waits in the cluster has only the timeout of its statement.
  const bool polls = mode == LeaseMode::kExclusive && task_.has_lock_timeout();
  read.lease_mode = polls ? LeaseMode::kExclusiveIfFree : mode;
  const TimePoint start_time = read_clock();
  TransactionResult result = submit_steps({{&read}}, Mode::kDryRun).result;
  while (polls && result.get_code() == ErrorCode::kConflict) {
    task_.check_lock_timeout(start_time);
    task_.sleep_for(kLeasePollInterval);
    result = submit_steps({{&read}}, Mode::kDryRun).result;
  }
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
  if (task_.has_lock_timeout()) {
    throw_if_error(lease_row(std::move(check), LeaseMode::kExclusive));
    return submit_steps(std::move(selection), Mode::kDryRun);
  }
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

void SqlTransaction::add_lock_checks(std::vector<Step> reads) {
  Selection selection;
  for (Step& read : reads) {
    read.lease_mode = LeaseMode::kNone;
    selection.push_back({&read});
  }
  if (selection.empty()) {
    return;
  }
  const TransactionResult result = submit_steps(std::move(selection), Mode::kDryRun).result;
  throw_if_error(result.get_status());
  for (std::size_t index = 0; index < reads.size(); ++index) {
    add_lock_check(std::move(reads[index]), result[index]);
  }
}

void SqlTransaction::add_lock_check(Step read, const OperationResult& result) {
  const ConflictKey key = compute_lock_key(read);
  read.lock_key = key;
  read.fingerprint = result.get_fingerprint().data;
  unconfirmed_lock_checks_.insert_or_assign(key, std::move(read));
}

void SqlTransaction::confirm_row_locks(std::vector<LockedRow> rows) {
  CoveringReadFactory factory;
  std::set<ConflictKey> keys;
  // The query has leased none of these rows, because they are many or were locked before.
  std::vector<Step> missing_reads;
  for (auto& [table, primary_key] : std::exchange(rows, {})) {
    Step read = factory.make_version_read(table, std::move(primary_key));
    const ConflictKey key = compute_lock_key(read);
    const bool is_leased = unconfirmed_lock_checks_.contains(key);
    if (lock_checks_.size() + keys.size() < kMaxLockCheckCount &&
        !checked_lock_keys_.contains(key) &&
        (is_leased || (leases_ != nullptr && row_locks_.is_last_owner(key))) &&
        keys.insert(key).second && !is_leased) {
      missing_reads.push_back(std::move(read));
    }
  }
  add_lock_checks(std::move(missing_reads));
  const std::size_t previous_count = lock_checks_.size();
  for (const ConflictKey key : keys) {
    lock_checks_.push_back(std::move(unconfirmed_lock_checks_.at(key)));
  }
  checked_lock_keys_.merge(keys);
  unconfirmed_lock_checks_.clear();
  if (can_outlive_error_ && lock_checks_.size() > previous_count) {
    add_undo_action([this, previous_count] {
      for (; lock_checks_.size() > previous_count; lock_checks_.pop_back()) {
        checked_lock_keys_.erase(lock_checks_.back().lock_key);
      }
    });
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
    throw_lost_lock();
  }
  return evaluation;
}

void SqlTransaction::throw_lost_lock() {
  has_lost_lock_ = true;
  throw SqlError(sqlstate::kSerializationFailure,
                 "another transaction has passed a lock of this one");
}

void SqlTransaction::check_explicit_locks() {
  if (requires_explicit_locks_ && (!std::ranges::all_of(lock_checks_, [&](const Step& check) {
        return row_locks_.is_last_owner(check.lock_key);
      }) || (advisory_locks_ && !advisory_locks_->are_locks_held()))) {
    throw_lost_lock();
  }
}

}  // namespace tessdb::gateway
