#pragma once

#include "replication/log_archive.h"
#include "replication/replica_log.h"

namespace tessdb {

// The consecutive records that a witness holds of one partition: the recent ones in memory, and the
// others in an archive on disk. It ends with the process.
class WitnessLog {
 public:
  WitnessLog(ReplicationContext& context, PartitionId partition)
      : context_(context), archive_(context, partition) {}

  // The part that a Follower extends. Call handle_restart after each message that it has handled.
  ReplicaLog& get_recent_log() { return recent_log_; }
  // Discards the archive and returns true if the follower has restarted the log after a gap.
  bool handle_restart();
  // Adds the records of `piece` up to get_base(). Returns false if it does not contain the base.
  bool prepend_piece(LogPiece piece);
  // Frees the disk space. Call it before the destructor, unless the process ends.
  void discard_archive() { archive_.reset(archive_.get_end()); }

  // Calls `callback` with a piece that contains `lsn`, or without records if the log lacks `lsn`.
  // A piece from memory starts (kForward) or ends (kBackward) at `lsn`. One from the archive may
  // extend in both directions, and arrives later if it is on disk: only the last such callback of
  // each `reader` is kept.
  void read_piece(Lsn lsn, ReadDirection direction, NodeId reader, PieceCallback callback);

  void handle_disk_message(const Message& message, TimePoint now) {
    archive_.handle_message(message, now);
  }
  TimePoint poll(TimePoint now);

  // Returns false until a primary has named the base.
  [[nodiscard]] bool is_started() const { return recent_log_.is_complete(); }
  [[nodiscard]] LogPosition get_base() const { return archive_.get_base(); }
  [[nodiscard]] LogPosition get_tail() const { return recent_log_.get_tail(); }
  [[nodiscard]] Lsn get_commit_lsn() const { return recent_log_.get_commit_lsn(); }
  // Returns the last LSN up to which a log with `summary` is known to equal this one.
  [[nodiscard]] Lsn find_common_lsn(const LogSummary& summary) const;
  [[nodiscard]] const LogArchive& get_archive() const { return archive_; }

 private:
  ReplicationContext& context_;
  ReplicaLog recent_log_;  // Its base is at most the end of the archive.
  LogArchive archive_;
};

}  // namespace tessdb
