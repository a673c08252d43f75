#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <list>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "gateway/runtime/session_task.h"

namespace tessdb::gateway {

// The locks of SELECT ... FOR UPDATE, among the sessions of one gateway. A lock can be
// taken from its owner, because the commit validates the rows and fails after such a loss. When
// others have waited for kLockLease, the owner loses all of its locks, and that also ends
// deadlocks. Thread-safe.
class RowLockTable {
 public:
  static constexpr Duration kLockLease = 1s;

  enum class Mode : bool {
    kCommit,  // Held while a write of the row is in flight. It excludes only kExclusive.
    kExclusive,
  };

  enum class Scope : std::uint8_t {
    kRow,
    kQueue,  // It only orders requests, so it has no lock timeout.
    // It covers rows that its holder does not use. So a holder that waits for a session, directly
    // or through others, loses it at once when that session needs it.
    kTable,
  };

  // The locks that were granted to one Holder are revoked together.
  struct Holder {
    const SessionTask* task = nullptr;
    std::atomic<bool> is_revoked = false;
  };
  using HolderPointer = std::shared_ptr<Holder>;

  // Waits in arrival order, unless the lock is free and `overtakes_waiters`.
  // Returns false, without an effect, if `task` owns the lock already.
  // Replaces `holder` if it is null or revoked. Throws 57014 if the statement is cancelled, and
  // 55P03 after its lock timeout.
  bool acquire_lock(std::uint64_t key, Mode mode, Scope scope, SessionTask& task,
                    HolderPointer& holder, bool overtakes_waiters);
  // Takes a row's lock in Mode::kExclusive if it is free. Returns true if `task` now owns it.
  bool try_acquire_lock(std::uint64_t key, SessionTask& task, HolderPointer& holder);
  // Likewise in Mode::kCommit, for a lock that `task` does not own. Returns std::nullopt if it
  // does.
  std::optional<bool> try_share_lock(std::uint64_t key, SessionTask& task, HolderPointer& holder,
                                     bool overtakes_waiters);
  // Waits, without delaying anyone, until those who hold `key` in Mode::kCommit now have released
  // it. After kLockLease, they lose it. `key` has Scope::kTable.
  void wait_for_current_holders(std::uint64_t key, SessionTask& task);
  void release_lock(std::uint64_t key, Mode mode, const SessionTask& task);
  // Returns true if `task` owns the lock, or has lost it but nobody has taken it.
  bool is_last_owner(std::uint64_t key, const SessionTask& task);
  // Returns true if a session holds the lock in Mode::kCommit.
  bool is_shared(std::uint64_t key) {
    return !list_conflicting_holders({key, Mode::kExclusive}).empty();
  }

 private:
  struct Lock {
    [[nodiscard]] bool is_free(Mode mode) const;
    void grant_to(const HolderPointer& holder, Mode mode);

    HolderPointer owner;
    boost::container::small_vector<HolderPointer, 1> committers;
    TimePoint grant_time;
    std::list<SessionTask*> waiters;
  };

  struct alignas(64) Shard {
    // Wakes the first waiter, or removes a lock that is not in use.
    void pass_on_lock(std::uint64_t key, Lock& lock);

    std::mutex mutex;
    std::unordered_map<std::uint64_t, Lock> locks;
  };

  struct AwaitedLock {
    std::uint64_t key = 0;
    Mode mode{};
  };

  // The next three lock shards, so the caller must not have locked one.
  std::vector<HolderPointer> list_conflicting_holders(AwaitedLock request);
  bool is_waiting_for(const SessionTask* waiter, const SessionTask* blocker);
  void revoke_deadlocked_holders(AwaitedLock request, const SessionTask& task);

  std::array<Shard, 256> shards_;
  std::mutex awaited_locks_mutex_;
  std::unordered_map<const SessionTask*, AwaitedLock> awaited_locks_;
};

// Releases the locks that it has acquired when it is destroyed.
class RowLockSet {
 public:
  RowLockSet(RowLockTable& table, RowLockTable::Mode mode, SessionTask& task,
             RowLockTable::Scope scope = RowLockTable::Scope::kRow)
      : table_(table), mode_(mode), scope_(scope), task_(task) {}
  RowLockSet(const RowLockSet&) = delete;
  ~RowLockSet();

  // Returns true if one of the locks is new.
  bool acquire_locks(std::vector<std::uint64_t> keys, bool overtakes_waiters = false);
  // Holds none of the locks while it waits for one, because their owners take them in any order.
  // Preconditions: the mode is kCommit, and the set is empty.
  void acquire_locks_together(std::vector<std::uint64_t> keys);
  // Returns false if another session holds the lock. Precondition: the mode is kExclusive.
  bool try_acquire_lock(std::uint64_t key);
  void release_lock(std::uint64_t key);
  // Likewise in either mode. It searches from the last lock on. Precondition: the set has `key`.
  void forget_lock(std::uint64_t key);
  [[nodiscard]] bool is_last_owner(std::uint64_t key) const {
    return table_.is_last_owner(key, task_);
  }

 private:
  void release_all_locks();

  RowLockTable& table_;
  RowLockTable::Mode mode_;
  RowLockTable::Scope scope_;
  SessionTask& task_;
  RowLockTable::HolderPointer holder_;
  std::vector<std::uint64_t> keys_;
};

}  // namespace tessdb::gateway
