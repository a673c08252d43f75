#pragma once

// Rows are locked by the hash of their partition key, which cannot protect a range against a row
// that enters it. So a prepare lists the ranges that it has read, and each write is compared with
// them; and a range is compared with the writes of each prepare. A transaction that finds a
// conflict waits for one of that prepare's ordinary locks.

#include <optional>

#include "engine/partition/partition_state.h"
#include "engine/transaction/participant/lock_waiters.h"

namespace tessdb {

class RangeConflictFinder {
 public:
  // It ignores the prepares of `attempt`.
  explicit RangeConflictFinder(const PartitionState& state, const AttemptId& attempt = {})
      : state_(state), prepares_(state.get_prepare_table()), attempt_(attempt) {}

  // Compares `read`, if it is a range, with the prepared writes.
  void check_read(const RowRead& read) {
    if (read.is_range && !prepares_.empty()) [[unlikely]] {
      add_range(read);
    }
  }
  // Compares writes with the prepared ranges. `open_writes` are encoded OpenWrites.
  void check_writes(ByteView write_set, ByteView open_writes = {}) {
    if (!prepares_.get_range_holders().empty()) [[unlikely]] {
      check_prepared_ranges(write_set, open_writes);
    }
  }

  // Returns true if `record` would delay an older transaction that waits for keys or ranges. The
  // prepare must then be declined: overlapping prepares would otherwise starve the waiter.
  bool overtakes_waiter(const PrepareRecord& record, LockWaiters& waiters) {
    return waiters.is_reserved({record.locks.data(), record.locks.size()}, record.age) ||
           (waiters.may_have_range_waiters() && overtakes_range_waiter(record, waiters));
  }

  // Returns the key to wait for.
  [[nodiscard]] std::optional<std::uint64_t> find_blocked_key() {
    if (!ranges_.empty()) [[unlikely]] {
      check_prepared_writes();
    }
    return blocked_key_;
  }

 private:
  // Beyond this much work, a transaction waits regardless.
  static constexpr std::int64_t kMaxStepCount = 1 << 18;

  bool overtakes_range_waiter(const PrepareRecord& record, LockWaiters& waiters);
  void add_range(const RowRead& read);
  void check_prepared_writes();
  void check_prepared_ranges(ByteView write_set, ByteView open_writes);

  const PartitionState& state_;
  const PrepareTable& prepares_;
  AttemptId attempt_;
  Buffer ranges_;  // Encoded RowReads.
  std::int64_t step_budget_ = kMaxStepCount;
  std::optional<std::uint64_t> blocked_key_;
};

}  // namespace tessdb
