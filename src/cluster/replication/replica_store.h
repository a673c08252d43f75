#pragma once

#include <memory>
#include <optional>

#include "cluster/replication/log_buffer.h"
#include "protocol/view.h"

namespace tessdb {

enum class RestoreTarget : std::uint8_t {
  // The view starts a generation with this node live: restore exactly the last restart epoch. Every
  // replica must reach the same LogPosition. In generation 1 that is the empty log.
  kRestartEpoch,
  // The same for a backup. The read waits for resume_restore, and the log can continue meanwhile.
  kDeferredRestartEpoch,
  // The node rejoins: restore any committed prefix of the log of the view's generation. An error
  // makes the replica copy from a peer.
  kEndOfLog,
};

// The disk image of one partition replica, as replication drives it. No call blocks.
class ReplicaStore {
 public:
  virtual ~ReplicaStore() = default;

  // Cancels any restore, copy or checkpoint, clears the state and starts to load it from disk.
  virtual void start_restore(const View& view, RestoreTarget target) = 0;
  // Returns std::nullopt while the restore runs, and then the position of the last restored record.
  // Appends continue from that position.
  virtual std::optional<Result<LogPosition>> poll_restore() = 0;
  // Makes the next restores keep about the last `byte_count` of their records, which the witnesses
  // may not have written.
  virtual void set_kept_record_bytes(std::size_t /*byte_count*/) {}
  virtual std::optional<LogBuffer> take_restored_records() { return std::nullopt; }
  // Returns the LSN at which the newest checkpoint or copy started, or a later restore ended.
  [[nodiscard]] virtual Lsn get_checkpoint_lsn() const { return 0; }
  // A checkpoint that starts after `lsn` stays incomplete, unless the disk needs it.
  virtual void set_checkpoint_limit(Lsn /*lsn*/) {}

  // These three are for kDeferredRestartEpoch.
  virtual void resume_restore() = 0;
  // Returns true once the restore has chosen the image to which continue_log appends.
  [[nodiscard]] virtual bool can_continue_log() const = 0;
  // Lets appends continue from `position`, at which the restore will end, before it has.
  virtual void continue_log(LogPosition position) = 0;

  // Receives each committed record once, in LSN order; after it was applied, unless a restore still
  // runs. `records` holds whole records and ends at `last`. It lies in `storage`, where it does not
  // change while the store shares that.
  virtual void append_committed(const std::shared_ptr<Buffer>& storage, ByteView records,
                                LogPosition last) = 0;
  // Reports the last record that the state includes, before the store is next polled. On a primary
  // it is ahead of append_committed, and a piece read now is usable only once it is committed.
  virtual void set_applied_position(LogPosition position) = 0;
  // The uncommitted records were revoked, so a checkpoint that has read their effects is void.
  virtual void handle_revocation() = 0;

  // Cancels any restore, copy or checkpoint and clears the state. The pieces of a snapshot that
  // starts at `start` follow, interleaved with append_committed for the records after `start`.
  virtual void start_copy(const View& view, LogPosition start) = 0;
  virtual void append_copy_piece(ByteView piece) = 0;
  virtual void finish_copy() = 0;
  // Returns the last appended record that the disk has synced.
  [[nodiscard]] virtual Lsn get_synced_lsn() const = 0;
  // Writes the appended records without waiting for others. Call it before the process exits.
  virtual void flush_log() {}
  // Returns true from then until a restore would reach the last of them, even after a power loss.
  [[nodiscard]] virtual bool is_flushing_log() const { return false; }
  // Returns true from the first skipped record until a checkpoint has replaced all of them.
  [[nodiscard]] virtual bool has_log_gap() const { return false; }
  // Returns true while the disk's backlog requires a learner to receive no more data.
  [[nodiscard]] virtual bool is_backlogged() const = 0;
};

}  // namespace tessdb
