// The members of SqlTransaction that lock the rows which a transaction block writes. PostgreSQL
// locks each of them. Here a write takes a lock only if a concurrent one would fail the commit.

#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

// Each lock takes a request, and a longer transaction is likely to outlast its locks.
constexpr std::size_t kMaxLockingStepCount = 128;
constexpr std::size_t kMaxLockingBatchSize = 32;
// The mark of a row is a shared lock whose key nobody takes exclusively.
constexpr std::uint64_t kWriteMarkMask = 0x6A09'E667'F3BC'C908;

bool is_lockable_write(const Step& step) {
  return step.is_write() && step.is_observation && step.lock_key != 0;
}

bool can_read_write(const Step& read, const Step& write) {
  return std::ranges::find_first_of(read.needed, write.provided) != read.needed.end();
}

}  // namespace

bool SqlTransaction::needs_write_lock(const Step& step, std::span<const Step> pending_steps) const {
  if (!locks_writes_ || slices_ || step.lock_key == 0 ||
      steps_.size() + pending_steps.size() >= kMaxLockingStepCount) {
    return false;
  }
  const auto has_step = [&](std::size_t first_index, const auto& predicate) {
    return std::ranges::any_of(steps_.get_steps_from(std::min(first_index, steps_.size())),
                               predicate) ||
           std::ranges::any_of(pending_steps, predicate);
  };
  if (step.needs_lock) {
    return true;
  }
  if (!step.is_write()) {
    return has_step(0, [&](const Step& write) {
      return is_lockable_write(write) && can_read_write(step, write);
    });
  }
  // Duplicates of a request usually wait for each other at an earlier lock.
  if (!step.is_observation && !table_locks_.empty()) {
    return false;
  }
  // A lock cannot protect a read whose result the client already has.
  return has_step(client_statement_index_, [&](const Step& read) {
    return !read.is_write() &&
           (step.is_observation ? can_read_write(read, step) : read.lock_key == step.lock_key);
  });
}

bool SqlTransaction::lock_written_rows(std::span<const Step> pending_steps) {
  if (!locks_writes_ || steps_.size() >= kMaxLockingStepCount) {
    return false;
  }
  bool has_new_lock = false;
  for (const std::span<const Step> steps : {steps_.get_steps_from(0), pending_steps}) {
    for (const Step& step : steps) {
      has_new_lock |= is_lockable_write(step) && lock_selected_rows(step);
    }
  }
  return has_new_lock;
}

// The owner of the gateway's lock may be waiting for this transaction's shared leases.
bool SqlTransaction::take_gateway_lock(const Step& step) {
  if (!write_lock_keys_.insert(step.lock_key).second) {
    return false;
  }
  if (leases_ != nullptr && leases_->has_shared_leases()) {
    return true;
  }
  share_table_lock(*step.table);
  return row_locks_.acquire_locks({step.lock_key});
}

void SqlTransaction::mark_written_row(const Step& step) {
  const Operation& operation = step.operation->operation;
  if (!locks_writes_ || !step.is_write() || step.row_count == 0 ||
      operation.kind == OperationKind::kInsert || operation.key.kind != KeyKind::kPrimary ||
      !marked_keys_.insert(step.lock_key).second) {
    return;
  }
  write_marks_.acquire_locks({step.lock_key ^ kWriteMarkMask});
  if (can_outlive_error_) {
    add_undo_action([this, key = step.lock_key] {
      marked_keys_.erase(key);
      write_marks_.forget_lock(key ^ kWriteMarkMask);
    });
  }
}

// PostgreSQL would have made that session wait, if this one had the row first.
bool SqlTransaction::is_written_by_other_session(ConflictKey lock_key) const {
  return cluster_.row_locks.is_shared(lock_key ^ kWriteMarkMask) &&
         !marked_keys_.contains(lock_key) && !row_locks_.is_last_owner(lock_key);
}

bool SqlTransaction::lock_selected_rows(const Step& step) {
  if ((!step.is_write() && !step.needs_lock) || !take_gateway_lock(step)) {
    return false;
  }
  const TemplatePointer source = step.operation->make_covering_read();
  Step read(step.table, source,
            {step.values.begin(), step.values.begin() + std::ssize(source->arguments)});
  read.lease_mode = LeaseMode::kExclusive;
  // A prefix can have too many rows for a lease.
  if (const Status status = submit_steps({{&read}}, Mode::kDryRun).result.get_status();
      status.get_code() != ErrorCode::kLimitExceeded) {
    throw_if_error(status);
  }
  return true;
}

bool SqlTransaction::take_write_locks(std::span<Step> steps) {
  bool has_new_lock = false;
  for (std::size_t index = 0; index < steps.size() && steps.size() <= kMaxLockingBatchSize;
       ++index) {
    Step& step = steps[index];
    if (!needs_write_lock(step, steps.first(index))) {
      continue;
    }
    // A dry run of only one row can take the lease itself.
    if (steps.size() == 1 && step.operation->operation.key.kind == KeyKind::kPrimary &&
        std::ranges::all_of(steps_.get_steps_from(0),
                            [&](const Step& other) { return other.lock_key == step.lock_key; })) {
      has_new_lock = take_gateway_lock(step);
      step.lease_mode = has_new_lock ? LeaseMode::kExclusive : step.lease_mode;
    } else {
      has_new_lock |= lock_written_rows(steps.first(index));
      has_new_lock |= lock_selected_rows(step);
    }
  }
  return has_new_lock;
}

}  // namespace tessdb::gateway
