#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <set>

#include "common/time.h"
#include "engine/program/read_set.h"
#include "engine/transaction/participant/lock_waiters.h"
#include "protocol/client_messages.h"

namespace tessdb {

// What interactive transactions have leased at one primary. A lease delays the writes that would
// invalidate a read, so that its owner can commit. Safety depends on none, so they are neither
// logged nor replicated, and those beyond a limit are not granted.
class LeaseTable {
 public:
  // An attempt that can meet a lease.
  struct Requester {
    LeaseClaim claim;
    TransactionAge age;
    bool blocks_others = false;  // It holds locks, or a slot of a LargeRequestQueue.
    Duration elapsed{};          // Since the call of this request began.
  };

  // The attempt must wait for `wait_key` in LockWaiters or, without one, end and retry.
  struct Conflict {
    std::optional<std::uint64_t> wait_key;
  };

  LeaseTable(const RowStore& store, LockWaiters& waiters) : store_(store), waiters_(waiters) {}

  // The request path checks this first.
  [[nodiscard]] bool empty() const { return owners_.empty(); }
  // `open_writes` are encoded OpenWrites.
  std::optional<Conflict> check_writes(const Requester& requester, ByteView write_set,
                                       ByteView open_writes = {});
  // Leases all of `reads` as the requester claims, or none after a conflict.
  std::optional<Conflict> acquire_leases(const Requester& requester, std::span<const RowRead> reads,
                                         TimePoint now);
  // Also wakes the waiters of `owner`.
  void release_leases(std::uint64_t owner);
  // Ends expired leases, and the short waits. `resume_waiters` must run the
  // woken waiters.
  void poll(TimePoint now, absl::FunctionRef<void()> resume_waiters) {
    if (!owners_.empty()) [[unlikely]] {
      run_timers(now, resume_waiters);
    }
  }
  // Returns the time of the next poll.
  TimePoint update_poll_time(TimePoint now) {
    next_eviction_time_ =
        short_wait_keys_.empty() ? kNever : std::min(next_eviction_time_, now + kMaxShortWait);
    return owners_.empty() ? kNever : std::min(next_expiry_time_, next_eviction_time_);
  }

 private:
  // Bounds the waits that can be part of a deadlock: that of an attempt with locks, which also
  // delay other transactions and their epoch, and that for a younger owner.
  static constexpr Duration kMaxShortWait = 10ms;

  enum class Access : std::uint8_t { kRead, kReadForWrite, kWrite };

  using Slot = std::pair<TableId, std::uint64_t>;  // With the hash of a partition key.

  struct RowLease {
    std::uint64_t owner = 0;
    std::string key;  // Of a row or a prefix.
    bool is_exclusive = false;
  };

  struct Owner {
    std::int64_t start_microseconds = 0;  // As in TransactionAge.
    TimePoint grant_time;
    TimePoint expiry_time;
    std::set<Slot> slots{};
    std::set<std::string> range_reads{};  // Encoded RowReads. Ranges are always shared.
    std::unique_ptr<PreparedRanges> ranges{};
  };

  std::optional<Conflict> check_key(const Requester& requester, Slot slot, ByteView key,
                                    Access access);
  [[nodiscard]] bool has_priority(std::uint64_t owner, const Requester& requester) const;
  Conflict make_conflict(const Requester& requester, std::uint64_t owner, bool is_exclusive);
  Conflict begin_short_wait(std::uint64_t owner);
  void add_row_lease(Owner& owner, const LeaseClaim& claim, const RowRead& read);
  void release_outdated_leases();
  void run_timers(TimePoint now, absl::FunctionRef<void()> resume_waiters);

  const RowStore& store_;
  LockWaiters& waiters_;
  std::map<std::uint64_t, Owner> owners_;
  absl::btree_multimap<Slot, RowLease> rows_;
  std::set<std::uint64_t> range_owners_;
  std::size_t byte_count_ = 0;
  SchemaVersion schema_version_;
  TimePoint next_expiry_time_ = kNever;
  std::set<std::uint64_t> short_wait_keys_;
  TimePoint next_eviction_time_ = kNever;
  bool is_evicting_ = false;
};

}  // namespace tessdb
