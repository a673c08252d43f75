#pragma once

#include <memory>
#include <vector>

#include "protocol/log_record.h"

namespace tessdb {

// Reads a fuzzy snapshot in pieces while the state keeps changing. Checkpoints and copies use the
// same pieces. A cursor must be destroyed before ReplicatedState::clear.
class SnapshotCursor {
 public:
  virtual ~SnapshotCursor() = default;

  // Appends the next piece, of about `target_bytes`, to `output`. Returns false, and appends
  // nothing, when the snapshot is complete. A piece shows the state at the last applied record, so
  // it may be used only once that record is committed.
  virtual bool read_piece(Buffer& output, std::size_t target_bytes) = 0;
  // Returns a cursor at the same position. If the records up to the last piece commit, it stays
  // valid when later ones are revoked.
  [[nodiscard]] virtual std::unique_ptr<SnapshotCursor> clone() const = 0;
};

// The state of one partition replica, as replication and durability see it. It is a deterministic
// function of the log. Not thread-safe.
//
// A snapshot that starts at LSN S restores the state in either of two ways:
//   checkpoint: install every piece, then replay the records after S, at least up to the last
//   piece; copy: apply the records after S, and install each piece at the LSN at which it was read.
class ReplicatedState {
 public:
  virtual ~ReplicatedState() = default;

  // Applies the next record. It cannot fail. With `is_revocable`, keeps what is needed to undo it.
  virtual void apply_record(const LogRecord& record, bool is_revocable) = 0;
  // Like apply_record for each of the whole records in `records`, but may overlap their cache
  // misses.
  virtual void apply_records(ByteView records, bool is_revocable) {
    while (const std::optional<LogRecord> record = consume_log_record(records)) {
      apply_record(*record, is_revocable);
    }
  }
  // Discards the undo information of the records up to `commit_lsn`.
  virtual void confirm_records(Lsn commit_lsn) = 0;
  // Undoes every revocable record that is not confirmed, newest first.
  virtual void revoke_records() = 0;

  // Applies a record from disk, without the effects of epochs that `restart_epochs` marks as lost.
  virtual Status replay_record(const LogRecord& record,
                               const std::vector<Epoch>& restart_epochs) = 0;

  // Appends `records`, which are applied and committed, to `output`, without content that no
  // restore needs any more. An LSN may be replaced by 0, which compresses better.
  virtual void trim_disk_records(ByteView records, Buffer& output) const { output.append(records); }

  // Returns true if later records may let trim_disk_records remove more of the given ones.
  [[nodiscard]] virtual bool awaits_trimming(Lsn /*first_lsn*/, Lsn /*last_lsn*/) const {
    return false;
  }

  // Captures the catalog, the epoch, prepared transactions and decisions for the first piece.
  // That piece shows the state at this call, so it is installed before any later record.
  virtual std::unique_ptr<SnapshotCursor> start_snapshot() = 0;
  // Precondition: the state was empty before the first piece, and pieces arrive in order.
  virtual Status install_piece(ByteView piece) = 0;
  // Returns an error if a restore would reject `piece`, which a cursor has just read.
  virtual Status verify_piece(ByteView /*piece*/) const { return {}; }
  // Returns to the state of an empty log.
  virtual void clear() = 0;

  // Returns an upper bound of the epochs of all applied transactions.
  [[nodiscard]] virtual Epoch get_epoch() const = 0;
  // Returns the epoch of the last applied close record, even if a recovery has discarded it.
  [[nodiscard]] virtual Epoch get_closed_epoch() const { return {}; }
  // Returns true if a transaction is prepared, or has one of `records`, which are not applied.
  [[nodiscard]] virtual bool has_unfinished_transaction(ByteView /*records*/) const { return true; }
  [[nodiscard]] virtual std::uint64_t estimate_snapshot_bytes() const = 0;
};

}  // namespace tessdb
