#include "engine/transaction/participant/lock_waiters.h"

namespace tessdb {
namespace {

// A waiter that takes an exclusive lock holds it for several round trips, so its queue is this much
// shorter.
constexpr std::size_t kLockingWaiterWeight = 64;
constexpr std::array<Lock, 1> kCatalogLocks = {{{kCatalogKey, true}}};

}  // namespace

WaitResult LockWaiters::add_waiter(std::uint64_t key_hash, LockWaiter waiter) {
  if (key_hash >= kFirstSliceKey && key_hash < kFirstRetrySlotKey &&
      prepares_.get_holders(key_hash).empty()) [[unlikely]] {
    if (waiter.holds_locks) {
      return WaitResult::kMustDie;
    }
    waiter = {.attempt = waiter.attempt, .age = waiter.age, .step = std::move(waiter.step)};
  }
  if (!mark_blocking_attempts(key_hash, waiter) && waiter.holds_locks) {
    return WaitResult::kMustDie;
  }
  const AttemptId attempt = waiter.attempt;
  if (waiters_.contains(attempt)) {
    return WaitResult::kWaiting;
  }
  if (key_hash == kCatalogKey) {
    waiter.excludes_others = false;  // One queue, so that no younger prepare precedes a change.
    if (waiter.changes_catalog) {
      waiter.locks.assign(kCatalogLocks.begin(), kCatalogLocks.end());
    }
  }
  std::vector<QueueEntry>& queue = queues_[key_hash].get_queue(waiter);
  if (queue.size() *
          (waiter.excludes_others && key_hash < kFirstRetrySlotKey ? kLockingWaiterWeight : 1) >=
      max_queue_length_) {
    if (queue.empty() || queue.back().age <= waiter.age) {
      return WaitResult::kQueueFull;
    }
    // It evaluates again, and then finds the queue full.
    waiters_.at(queue.back().attempt).is_evicted = true;
    woken_attempts_.push_back(queue.back().attempt);
    queue.pop_back();
  }
  insert_entry(queue, waiter);
  for (const Lock lock : waiter.locks) {
    reservations_.emplace(lock, waiter.age);
  }
  QueuedWaiter& queued =
      waiters_.emplace(attempt, QueuedWaiter{key_hash, std::move(waiter)}).first->second;
  if (!queued.waiter.ranges.empty()) {
    queued.ranges = RangeSet(queued.waiter.ranges);
    range_attempts_.insert(attempt);
  }
  return WaitResult::kWaiting;
}

void LockWaiters::insert_entry(std::vector<QueueEntry>& queue, const LockWaiter& waiter) {
  queue.insert(std::ranges::upper_bound(queue, waiter.age, {}, &QueueEntry::age),
               {waiter.age, waiter.attempt});
}

bool LockWaiters::has_older_reservation(std::span<const Lock> locks,
                                        const TransactionAge& age) const {
  const auto has_older_waiter = [&](Lock lock) {
    const auto oldest = reservations_.lower_bound({lock, {INT64_MIN}});
    return oldest != reservations_.end() && oldest->first == lock && oldest->second < age;
  };
  return std::ranges::any_of(locks, [&](Lock lock) {
    return has_older_waiter({lock.key_hash, true}) ||
           (lock.is_exclusive && has_older_waiter({lock.key_hash, false}));
  });
}

void LockWaiters::remove_reservations(const LockWaiter& waiter) {
  for (const Lock lock : waiter.locks) {
    reservations_.erase(reservations_.find({lock, waiter.age}));
  }
}

std::vector<RangeWaiter> LockWaiters::list_range_waiters() {
  std::erase_if(range_attempts_,
                [&](const AttemptId& attempt) { return !waiters_.contains(attempt); });
  std::vector<RangeWaiter> range_waiters;
  range_waiters.reserve(range_attempts_.size());
  for (const AttemptId& attempt : range_attempts_) {
    const QueuedWaiter& queued = waiters_.at(attempt);
    range_waiters.push_back({queued.waiter.age, &queued.ranges});
  }
  return range_waiters;
}

void LockWaiters::remove_waiter(const AttemptId& attempt) {
  const auto removed = waiters_.extract(attempt);
  if (removed.empty()) {
    return;
  }
  const QueuedWaiter& queued = removed.mapped();
  remove_reservations(queued.waiter);
  if (queued.waiter.changes_catalog) {
    wake_queue(kCatalogKey);  // The others may have been waiting only for their turn.
  } else if (const auto queue = queues_.find(queued.key_hash); queue != queues_.end()) {
    std::erase_if(queue->second.get_queue(queued.waiter),
                  [&](const QueueEntry& entry) { return entry.attempt == attempt; });
    if (queue->second.lock_free.empty() && queue->second.locking.empty()) {
      queues_.erase(queue);
    }
  }
}

void LockWaiters::release_locks(const Prepare& prepare) {
  blocking_attempts_.erase(prepare.id.attempt);
  if (queues_.empty()) {
    return;
  }
  for (const Lock& lock : prepare.locks) {
    // While several attempts share the lock, every waiter would only wait again.
    const std::span<const LockHolder> holders = prepares_.get_holders(lock.key_hash);
    if (std::ranges::all_of(holders, [&](const LockHolder& holder) {
          return holder.prepare->id.attempt == holders.front().prepare->id.attempt;
        })) {
      wake_queue(lock.key_hash);
    }
  }
  if (prepares_.empty()) {
    wake_queue(kCatalogKey);
  }
}

std::optional<LockWaiter> LockWaiters::pop_woken_waiter() {
  while (!woken_attempts_.empty()) {
    const auto woken = waiters_.find(woken_attempts_.front());
    woken_attempts_.pop_front();
    if (woken == waiters_.end()) {
      continue;
    }
    if (!can_keep_waiting(woken->second)) {
      remove_reservations(woken->second.waiter);
      return std::move(waiters_.extract(woken).mapped().waiter);
    }
    insert_entry(queues_[woken->second.key_hash].locking, woken->second.waiter);
  }
  return std::nullopt;
}

bool LockWaiters::can_keep_waiting(const QueuedWaiter& queued) {
  const std::span<const LockHolder> holders = prepares_.get_holders(queued.key_hash);
  return queued.waiter.excludes_others && !queued.is_evicted && !holders.empty() &&
         holders.front().is_exclusive &&
         holders.front().prepare->id.attempt != queued.waiter.attempt &&
         (mark_blocking_attempts(queued.key_hash, queued.waiter) || !queued.waiter.holds_locks);
}

bool LockWaiters::mark_blocking_attempts(std::uint64_t key_hash, const LockWaiter& waiter) {
  bool is_oldest = key_hash != kCatalogKey || !is_reserved(kCatalogLocks, waiter.age);
  const auto mark_attempt = [&](const Prepare& holder) {
    if (holder.id.attempt != waiter.attempt) {
      if (blocking_attempts_.insert(holder.id.attempt).second) {
        new_blocking_attempts_.push_back(holder.id.attempt);
      }
      is_oldest &= waiter.age < holder.age;
    }
  };
  if (key_hash != kCatalogKey) {
    for (const LockHolder& holder : prepares_.get_holders(key_hash)) {
      mark_attempt(*holder.prepare);
    }
  } else if (is_oldest || prepares_.is_catalog_locked()) {
    prepares_.visit_prepares(mark_attempt);
  }
  return is_oldest;
}

void LockWaiters::wake_queue(std::uint64_t key_hash) {
  if (const auto queue = queues_.find(key_hash); queue != queues_.end()) {
    for (const auto* entries : {&queue->second.lock_free, &queue->second.locking}) {
      for (const QueueEntry& entry : *entries) {
        woken_attempts_.push_back(entry.attempt);
      }
    }
    queues_.erase(queue);
  }
}

}  // namespace tessdb
