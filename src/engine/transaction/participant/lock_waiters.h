#pragma once

#include <absl/container/btree_set.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "engine/partition/prepare_table.h"

namespace tessdb {

// The key on which transactions wait for a catalog change, and a catalog change for prepares.
inline constexpr std::uint64_t kCatalogKey = ~std::uint64_t{0};
// A wide write that retries first locks one of these keys in its lowest partition. So only a few of
// them abort each other at a time, and the others wait in age order, without other locks.
inline constexpr std::uint64_t kRetrySlotCount = 4;
inline constexpr std::uint64_t kFirstRetrySlotKey = kCatalogKey - kRetrySlotCount;
// The keys on which transactions wait for sliced ones. That can take seconds, so an attempt with
// locks dies instead, and a waiter reserves nothing.
inline constexpr std::uint64_t kSliceKeyCount = 1 << 20;
inline constexpr std::uint64_t kFirstSliceKey = kFirstRetrySlotKey - kSliceKeyCount;

struct LockWaiter {
  AttemptId attempt;
  TransactionAge age;
  bool holds_locks = false;  // In any partition. Only then can waiting deadlock.
  bool changes_catalog = false;
  bool excludes_others = false;  // It keeps the key locked exclusively after it has run.
  std::string
      step;  // A participant's encoded ParticipantRequest; empty for the home's own operations.
  std::string ranges{};  // Encoded RowReads of the ranges that it reads in this partition.
  LockList locks{};      // All that must be available at once in this partition.
};

struct RangeWaiter {
  TransactionAge age;
  const RangeSet* ranges = nullptr;
};

enum class WaitResult : std::uint8_t { kWaiting, kMustDie, kQueueFull };

// The attempts that wait for locks at one primary. Each key has two bounded queues in age order.
// When the key is released, the waiters that take no exclusive lock run first, because they do not
// delay each other, and then those that do. A woken attempt evaluates again and may wait again.
//
// A waiter reserves all of its locks against younger prepares. So the oldest one waits only for the
// prepares that existed at its arrival, however many keys it needs.
class LockWaiters {
 public:
  LockWaiters(const PrepareTable& prepares, std::size_t max_queue_length)
      : prepares_(prepares), max_queue_length_(max_queue_length) {}

  // Applies wait-die: an attempt that holds locks may wait only for younger ones. A full queue
  // rejects its youngest waiter.
  WaitResult add_waiter(std::uint64_t key_hash, LockWaiter waiter);
  void remove_waiter(const AttemptId& attempt);
  // Wakes the waiters of a prepare that was just resolved.
  void release_locks(const Prepare& prepare);
  void wake_queue(std::uint64_t key_hash);
  // Removes and returns the next woken waiter.
  std::optional<LockWaiter> pop_woken_waiter();

  // Returns the attempts for which is_blocking became true since the last call.
  std::vector<AttemptId> take_new_blocking_attempts() {
    return std::exchange(new_blocking_attempts_, {});
  }

  // Returns true if one of `locks` conflicts with a lock of a waiter that is older than `age`.
  [[nodiscard]] bool is_reserved(std::span<const Lock> locks, const TransactionAge& age) const {
    return !reservations_.empty() && has_older_reservation(locks, age);
  }

  // Returns the waiters that have ranges, valid until the next change.
  std::vector<RangeWaiter> list_range_waiters();
  [[nodiscard]] bool may_have_range_waiters() const { return !range_attempts_.empty(); }

  [[nodiscard]] bool is_waiting(const AttemptId& attempt) const {
    return waiters_.contains(attempt);
  }
  [[nodiscard]] bool has_woken_waiters() const { return !woken_attempts_.empty(); }
  [[nodiscard]] bool has_waiters(std::uint64_t key_hash) const {
    return queues_.contains(key_hash);
  }
  // Returns true if an attempt has waited or died for a lock that `holder` still holds.
  [[nodiscard]] bool is_blocking(const AttemptId& holder) const {
    return blocking_attempts_.contains(holder);
  }

 private:
  struct QueuedWaiter {
    std::uint64_t key_hash = 0;
    LockWaiter waiter;
    RangeSet ranges{};  // Of `waiter`.
    bool is_evicted = false;
  };

  struct QueueEntry {
    TransactionAge age;
    AttemptId attempt;
  };

  struct KeyQueues {
    std::vector<QueueEntry>& get_queue(const LockWaiter& waiter) {
      return waiter.excludes_others ? locking : lock_free;
    }

    std::vector<QueueEntry> lock_free;
    std::vector<QueueEntry> locking;
  };

  static void insert_entry(std::vector<QueueEntry>& queue, const LockWaiter& waiter);
  [[nodiscard]] bool has_older_reservation(std::span<const Lock> locks,
                                           const TransactionAge& age) const;
  void remove_reservations(const LockWaiter& waiter);
  // Returns true if an earlier waiter has taken the key, and `queued` may go on waiting for it.
  bool can_keep_waiting(const QueuedWaiter& queued);
  // Marks the attempts for which `waiter` would wait. Returns true if it is older than all of them.
  bool mark_blocking_attempts(std::uint64_t key_hash, const LockWaiter& waiter);

  const PrepareTable& prepares_;
  std::size_t max_queue_length_;
  std::map<AttemptId, QueuedWaiter> waiters_;
  boost::unordered_flat_map<std::uint64_t, KeyQueues> queues_;
  absl::btree_multiset<std::pair<Lock, TransactionAge>> reservations_;
  std::set<AttemptId> range_attempts_;  // Some may have stopped waiting.
  std::deque<AttemptId> woken_attempts_;
  std::set<AttemptId> blocking_attempts_;
  std::vector<AttemptId> new_blocking_attempts_;
};

}  // namespace tessdb
