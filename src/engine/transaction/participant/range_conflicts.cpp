#include "engine/transaction/participant/range_conflicts.h"

#include <algorithm>

namespace tessdb {

void RangeConflictFinder::add_range(const RowRead& read) { encode(ranges_, read); }

void RangeConflictFinder::check_prepared_writes() {
  const RangeSet ranges(ranges_.get_view());
  prepares_.visit_prepares([&](const Prepare& prepare) {
    const auto lock = std::ranges::find_if(prepare.locks, &Lock::is_exclusive);
    if (blocked_key_ || prepare.id.attempt == attempt_ || lock == prepare.locks.end()) {
      return;
    }
    const PrepareView record = state_.get_prepare_record(prepare);
    if (ranges.find_changed_range(state_.get_store(), record.effects.write_set, record.open_writes,
                                  step_budget_)) {
      blocked_key_ = lock->key_hash;
    }
  });
}

void RangeConflictFinder::check_prepared_ranges(ByteView write_set, ByteView open_writes) {
  if (write_set.empty() && open_writes.empty()) {
    return;
  }
  for (const Prepare* prepare : prepares_.get_range_holders()) {
    if (!blocked_key_ && prepare->id.attempt != attempt_) {
      blocked_key_ = prepare->ranges->set.find_changed_range(state_.get_store(), write_set,
                                                             open_writes, step_budget_);
    }
  }
}

bool RangeConflictFinder::overtakes_range_waiter(const PrepareRecord& record,
                                                 LockWaiters& waiters) {
  return std::ranges::any_of(waiters.list_range_waiters(), [&](const RangeWaiter& waiter) {
    return waiter.age < record.age &&
           waiter.ranges->find_changed_range(state_.get_store(), record.effects.write_set,
                                             record.open_writes, step_budget_);
  });
}

}  // namespace tessdb
