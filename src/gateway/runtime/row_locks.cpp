#include "gateway/runtime/row_locks.h"

#include <absl/cleanup/cleanup.h>

#include <set>

#include "io/poller.h"

namespace tessdb::gateway {
namespace {

// Returns true if it has replaced `holder`.
bool renew_holder(RowLockTable::HolderPointer& holder, const SessionTask& task) {
  const bool is_renewed = !holder || holder->is_revoked;
  if (is_renewed) {
    holder = std::make_shared<RowLockTable::Holder>();
    holder->task = &task;
  }
  return is_renewed;
}

}  // namespace

bool RowLockTable::Lock::is_free(Mode mode) const {
  const auto is_revoked = [](const HolderPointer& holder) { return holder->is_revoked.load(); };
  return (!owner || is_revoked(owner)) &&
         (mode == Mode::kCommit || std::ranges::all_of(committers, is_revoked));
}

void RowLockTable::Lock::grant_to(const HolderPointer& holder, Mode mode) {
  if (owner) {
    std::exchange(owner, nullptr)->is_revoked = true;
  }
  grant_time = read_clock();
  if (mode == Mode::kCommit) {
    committers.push_back(holder);
    return;
  }
  for (const HolderPointer& committer : committers) {
    committer->is_revoked = true;
  }
  owner = holder;
}

bool RowLockTable::acquire_lock(std::uint64_t key, Mode mode, Scope scope, SessionTask& task,
                                HolderPointer& holder, bool overtakes_waiters) {
  renew_holder(holder, task);
  Shard& shard = shards_[key % shards_.size()];
  std::unique_lock guard(shard.mutex);
  Lock& lock = shard.locks[key];
  if (lock.owner && lock.owner->task == &task && !lock.owner->is_revoked) {
    return false;
  }
  if (lock.waiters.empty() && lock.is_free(mode)) {
    lock.grant_to(holder, mode);
    return true;
  }
  if (overtakes_waiters && lock.is_free(mode)) {
    const TimePoint grant_time = lock.grant_time;  // The lease of the first waiter must still end.
    lock.grant_to(holder, mode);
    lock.grant_time = grant_time;
    return true;
  }
  const auto position = lock.waiters.insert(lock.waiters.end(), &task);
  {
    const std::lock_guard awaited_guard(awaited_locks_mutex_);
    awaited_locks_[&task] = {key, mode};
  }
  const absl::Cleanup leave_queue = [&] {
    const std::lock_guard awaited_guard(awaited_locks_mutex_);
    awaited_locks_.erase(&task);
    lock.waiters.erase(position);
    shard.pass_on_lock(key, lock);
  };
  TimePoint arrival_time = read_clock();
  const TimePoint start_time = arrival_time;
  const TimePoint deadline = scope == Scope::kQueue ? kNever : task.get_lock_deadline(start_time);
  while (true) {
    // The loser of a deadlock gives the winner a whole lease.
    if (renew_holder(holder, task)) {
      arrival_time = read_clock();
    }
    const bool is_first = position == lock.waiters.begin();
    const TimePoint lease_end = std::max(lock.grant_time, arrival_time) + kLockLease;
    if (is_first && (lock.is_free(mode) || (read_clock() >= lease_end && lease_end <= deadline))) {
      lock.grant_to(holder, mode);
      return true;
    }
    task.check_interrupts();
    if (deadline != kNever) {
      task.check_lock_timeout(start_time);
    }
    guard.unlock();
    if (scope == Scope::kTable) {
      revoke_deadlocked_holders({key, mode}, task);
      task.wait_interruptibly(read_clock() + 1ms);
    } else {
      task.wait_interruptibly(std::min(is_first ? lease_end : kNever, deadline));
    }
    guard.lock();
  }
}

bool RowLockTable::try_acquire_lock(std::uint64_t key, SessionTask& task, HolderPointer& holder) {
  renew_holder(holder, task);
  Shard& shard = shards_[key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  Lock& lock = shard.locks[key];
  if (lock.waiters.empty() && lock.is_free(Mode::kExclusive)) {
    lock.grant_to(holder, Mode::kExclusive);
  }
  return lock.owner == holder;
}

std::optional<bool> RowLockTable::try_share_lock(std::uint64_t key, SessionTask& task,
                                                 HolderPointer& holder, bool overtakes_waiters) {
  renew_holder(holder, task);
  Shard& shard = shards_[key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  Lock& lock = shard.locks[key];
  if (lock.owner && lock.owner->task == &task && !lock.owner->is_revoked) {
    return std::nullopt;
  }
  if (!lock.is_free(Mode::kCommit) || (!lock.waiters.empty() && !overtakes_waiters)) {
    return false;
  }
  const TimePoint grant_time = lock.grant_time;  // The lease of the first waiter must still end.
  lock.grant_to(holder, Mode::kCommit);
  lock.grant_time = lock.waiters.empty() ? lock.grant_time : grant_time;
  return true;
}

void RowLockTable::wait_for_current_holders(std::uint64_t key, SessionTask& task) {
  std::vector<std::weak_ptr<Holder>> holders;
  {
    Shard& shard = shards_[key % shards_.size()];
    const std::lock_guard guard(shard.mutex);
    if (const auto entry = shard.locks.find(key); entry != shard.locks.end()) {
      holders.assign(entry->second.committers.begin(), entry->second.committers.end());
    }
  }
  const TimePoint start_time = read_clock();
  const TimePoint lease_end = start_time + kLockLease;
  for (const std::weak_ptr<Holder>& reference : holders) {
    for (HolderPointer holder; (holder = reference.lock()) && !holder->is_revoked;) {
      if (read_clock() >= lease_end) {
        holder->is_revoked = true;
      } else {
        holder = nullptr;
        revoke_deadlocked_holders({key, Mode::kExclusive}, task);
        task.check_lock_timeout(start_time);
        task.sleep_for(1ms);
      }
    }
  }
}

std::vector<RowLockTable::HolderPointer> RowLockTable::list_conflicting_holders(
    AwaitedLock request) {
  std::vector<HolderPointer> holders;
  Shard& shard = shards_[request.key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  if (const auto entry = shard.locks.find(request.key); entry != shard.locks.end()) {
    const Lock& lock = entry->second;
    if (request.mode == Mode::kExclusive) {
      holders.assign(lock.committers.begin(), lock.committers.end());
    }
    holders.push_back(lock.owner);
  }
  std::erase_if(holders, [](const HolderPointer& holder) { return !holder || holder->is_revoked; });
  return holders;
}

bool RowLockTable::is_waiting_for(const SessionTask* waiter, const SessionTask* blocker) {
  std::set<const SessionTask*> visited = {waiter};
  for (std::vector<const SessionTask*> pending = {waiter}; !pending.empty();) {
    std::unique_lock guard(awaited_locks_mutex_);
    const auto entry = awaited_locks_.find(pending.back());
    pending.pop_back();
    if (entry == awaited_locks_.end()) {
      continue;
    }
    const AwaitedLock request = entry->second;
    guard.unlock();
    for (const HolderPointer& holder : list_conflicting_holders(request)) {
      if (holder->task == blocker) {
        return true;
      }
      if (visited.insert(holder->task).second) {
        pending.push_back(holder->task);
      }
    }
  }
  return false;
}

void RowLockTable::revoke_deadlocked_holders(AwaitedLock request, const SessionTask& task) {
  for (const HolderPointer& holder : list_conflicting_holders(request)) {
    if (is_waiting_for(holder->task, &task)) {
      holder->is_revoked = true;
    }
  }
}

void RowLockTable::release_lock(std::uint64_t key, Mode mode, const SessionTask& task) {
  Shard& shard = shards_[key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  const auto entry = shard.locks.find(key);
  if (entry == shard.locks.end()) {
    return;
  }
  Lock& lock = entry->second;
  if (mode == Mode::kCommit) {
    lock.committers.erase(std::ranges::find(lock.committers, &task, &Holder::task));
  } else if (lock.owner && lock.owner->task == &task) {
    lock.owner = nullptr;
  } else {
    return;
  }
  shard.pass_on_lock(key, lock);
}

bool RowLockTable::is_last_owner(std::uint64_t key, const SessionTask& task) {
  Shard& shard = shards_[key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  const auto entry = shard.locks.find(key);
  return entry != shard.locks.end() && entry->second.owner && entry->second.owner->task == &task;
}

void RowLockTable::Shard::pass_on_lock(std::uint64_t key, Lock& lock) {
  if (!lock.waiters.empty()) {
    lock.waiters.front()->wake_from_any_thread();
  } else if (lock.owner == nullptr && lock.committers.empty()) {
    locks.erase(key);
  }
}

RowLockSet::~RowLockSet() { release_all_locks(); }

void RowLockSet::release_all_locks() {
  for (const std::uint64_t key : keys_) {
    table_.release_lock(key, mode_, task_);
  }
  keys_.clear();
}

void RowLockSet::acquire_locks_together(std::vector<std::uint64_t> keys) {
  constexpr int kMaxRoundCount = 16;  // Then it keeps its locks, so that it cannot starve.
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::optional<std::uint64_t> awaited_key;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const auto busy_key = std::ranges::find_if(keys, [&](std::uint64_t key) {
      const std::optional<bool> is_acquired =
          key == awaited_key ? std::nullopt : table_.try_share_lock(key, task_, holder_, round > 0);
      if (is_acquired == true) {
        keys_.push_back(key);
      }
      return is_acquired == false;
    });
    if (busy_key == keys.end()) {
      return;
    }
    release_all_locks();
    awaited_key = *busy_key;
    acquire_locks({*busy_key});
  }
  release_all_locks();
  acquire_locks(std::move(keys));
}

bool RowLockSet::acquire_locks(std::vector<std::uint64_t> keys, bool overtakes_waiters) {
  const std::size_t previous_count = keys_.size();
  // A common order avoids deadlocks among single statements.
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const std::uint64_t key : keys) {
    if (table_.acquire_lock(key, mode_, scope_, task_, holder_, overtakes_waiters)) {
      keys_.push_back(key);
    }
  }
  return keys_.size() > previous_count;
}

// Releasing a key twice has no effect.
bool RowLockSet::try_acquire_lock(std::uint64_t key) {
  const bool is_acquired = table_.try_acquire_lock(key, task_, holder_);
  if (is_acquired) {
    keys_.push_back(key);
  }
  return is_acquired;
}

void RowLockSet::release_lock(std::uint64_t key) { table_.release_lock(key, mode_, task_); }

void RowLockSet::forget_lock(std::uint64_t key) {
  keys_.erase(std::prev(std::find(keys_.rbegin(), keys_.rend(), key).base()));
  release_lock(key);
}

}  // namespace tessdb::gateway
