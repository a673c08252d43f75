#pragma once

#include <optional>

#include "engine/partition/partition_state.h"
#include "engine/transaction/participant/lock_waiters.h"
#include "engine/transaction/slices/sweep.h"

namespace tessdb {

// Returns the key in LockWaiters for the end of one slice or, with kNoSliceIndex, for the next
// change of the owner's phase. Equal keys only cause needless evaluations.
inline std::uint64_t make_slice_wait_key(SliceOwner owner, std::uint32_t slice_index) {
  return kFirstSliceKey + (owner * 0x9E3779B97F4A7C15 + slice_index) % kSliceKeyCount;
}

// What a primary knows of one sliced transaction.
struct SlicedState {
  enum class Phase : std::uint8_t {
    kStaging,     // It blocks the writers of its rows.
    kDraining,    // The final prepare waits for older prepares. It blocks like kPrepared.
    kPrepared,    // It also blocks the readers of its writes, and the writers of watched tables.
    kApplying,    // It has committed, and watches nothing.
    kDiscarding,  // It has aborted.
  };

  // A row for which a slice waits. Its writers wait too, so the prepares that matter are those up
  // to `lsn`.
  struct Reservation {
    TableId table;
    std::string key;
    Lsn lsn = 0;
  };

  [[nodiscard]] bool is_deciding() const {
    return phase == Phase::kDraining || phase == Phase::kPrepared;
  }
  [[nodiscard]] bool blocks_readers() const { return is_deciding() || phase == Phase::kApplying; }
  // A new primary adds the rows of the slices to `locks` in the background.
  [[nodiscard]] bool has_all_locks() const { return locked_end_index == end_index; }
  [[nodiscard]] std::uint64_t get_phase_key() const {
    return make_slice_wait_key(owner, kNoSliceIndex);
  }

  SliceOwner owner = 0;
  Phase phase = Phase::kStaging;
  std::uint32_t first_index = 0;  // The partition has the slices from here to `end_index`.
  std::uint32_t locked_end_index = 0;
  std::uint32_t end_index = 0;
  bool has_last_slice = false;
  SliceLocks locks;
  std::vector<std::unique_ptr<Sweep>> sweeps;
  std::optional<Reservation> reservation;
  mutable Status failure;  // Why it cannot commit.
  // Of all slices so far.
  std::size_t written_bytes = 0;
  std::size_t total_bytes = 0;
  bool awaits_backups = false;       // For the last writes that it has applied.
  mutable bool has_blocked = false;  // A transaction without slices has met one of its locks.
};

// The sliced transactions of one primary, as other transactions see them.
class SlicedStateTable final : public SliceLockIndex {
 public:
  explicit SlicedStateTable(const RowStore& store) : store_(store) {}

  std::optional<std::uint64_t> find_write_conflict(ByteView write_set, ByteView open_writes,
                                                   SliceOwner owner) const override;
  std::optional<std::uint64_t> find_read_conflict(const RowRead& read, SliceOwner owner,
                                                  bool will_write) const override;
  void observe_write(ByteView write_set) override;

  // Returns another transaction whose locks exclude the access of a slice of `owner`.
  [[nodiscard]] const SlicedState* find_lock_holder(SliceOwner owner, const SliceRead& read,
                                                    bool is_write) const;
  // Returns true if another transaction has prepared or committed writes of a table that `state`
  // watches.
  [[nodiscard]] bool has_pending_writes(const SlicedState& state) const;
  // Returns true if another transaction that is being decided watches a table that `state` writes.
  [[nodiscard]] bool has_deciding_watcher(const SlicedState& state) const;

  std::map<SliceOwner, SlicedState> states;

 private:
  // Like find_among_users, for a request that is no slice. If it is the commit of `owner` and meets
  // an older sliced transaction, `owner` fails.
  template <typename Find>
  std::optional<std::uint64_t> find_wait_key(TableId table, SliceOwner owner, Find find) const;
  // Calls `find` with each transaction other than `owner` that uses `table`, until it has a result.
  template <typename Find>
  std::optional<std::uint64_t> find_among_users(TableId table, SliceOwner owner, Find find) const;

  const RowStore& store_;
};

Status make_slice_conflict(const Table& table);

}  // namespace tessdb
