#include "gateway/runtime/row_locks.h"

#include <absl/cleanup/cleanup.h>

#include "io/poller.h"

namespace tessdb::gateway {

bool RowLockTable::acquire_lock(std::uint64_t key, Mode mode, SessionTask& task) {
  Shard& shard = shards_[key % shards_.size()];
  std::unique_lock guard(shard.mutex);
  Lock& lock = shard.locks[key];
  if (lock.owner == &task) {
    return false;
  }
  const auto is_free = [&] {
    return lock.owner == nullptr && (mode == Mode::kCommit || lock.commit_count == 0);
  };
  const auto grant_lock = [&] {
    lock.owner = mode == Mode::kExclusive ? &task : nullptr;
    lock.commit_count += mode == Mode::kCommit ? 1 : 0;
    lock.grant_time = read_clock();
  };
  if (lock.waiters.empty() && is_free()) {
    grant_lock();
    return true;
  }
  const auto position = lock.waiters.insert(lock.waiters.end(), &task);
  const absl::Cleanup leave_queue = [&] {
    lock.waiters.erase(position);
    shard.pass_on_lock(key, lock);
  };
  const TimePoint arrival_time = read_clock();
  while (true) {
    const bool is_first = position == lock.waiters.begin();
    const TimePoint lease_end = std::max(lock.grant_time, arrival_time) + kLockLease;
    if (is_first && (is_free() || read_clock() >= lease_end)) {
      grant_lock();
      return true;
    }
    task.check_interrupts();
    guard.unlock();
    task.wait_interruptibly(is_first ? lease_end : kNever);
    guard.lock();
  }
}

void RowLockTable::release_lock(std::uint64_t key, Mode mode, const SessionTask& task) {
  Shard& shard = shards_[key % shards_.size()];
  const std::lock_guard guard(shard.mutex);
  const auto entry = shard.locks.find(key);
  if (mode == Mode::kCommit) {
    --entry->second.commit_count;
  } else if (entry != shard.locks.end() && entry->second.owner == &task) {
    entry->second.owner = nullptr;
  } else {
    return;
  }
  shard.pass_on_lock(key, entry->second);
}

void RowLockTable::Shard::pass_on_lock(std::uint64_t key, Lock& lock) {
  if (!lock.waiters.empty()) {
    lock.waiters.front()->wake_from_any_thread();
  } else if (lock.owner == nullptr && lock.commit_count == 0) {
    locks.erase(key);
  }
}

RowLockSet::~RowLockSet() {
  for (const std::uint64_t key : keys_) {
    table_.release_lock(key, mode_, task_);
  }
}

bool RowLockSet::acquire_locks(std::vector<std::uint64_t> keys) {
  const std::size_t previous_count = keys_.size();
  // A common order avoids deadlocks among single statements.
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  for (const std::uint64_t key : keys) {
    if (table_.acquire_lock(key, mode_, task_)) {
      keys_.push_back(key);
    }
  }
  return keys_.size() > previous_count;
}

}  // namespace tessdb::gateway
