#pragma once

#include <list>

#include "cluster/replication/close_tracker.h"
#include "cluster/replication/log_archive.h"
#include "cluster/replication/replica_log.h"
#include "cluster/replication/replica_mirror.h"

namespace tessdb {

// The consecutive records that a witness holds of one partition: the recent ones in memory, and the
// committed ones in an archive on disk, up to the last close record. After a gap or a cluster
// recovery it keeps its earlier archives, which may be the only copies, and joins them when a
// backfill has reached them.
class WitnessLog {
 public:
  WitnessLog(ReplicationContext& context, PartitionId partition);

  // The part that a Follower extends. Call prepare_start before it handles a StreamStart, and
  // handle_restart after each message that it has handled.
  ReplicaLog& get_recent_log() { return recent_log_; }
  [[nodiscard]] const LogBuffer& get_recent_records() const { return recent_log_.get_buffer(); }
  // Archives all committed records if a stream that begins at `start` would restart the log.
  void prepare_start(LogPosition start);
  // Starts a new archive and returns true if the follower has restarted the log after a gap.
  bool handle_restart();
  // Adds the records of `piece` up to get_base(). Returns false if it does not contain the base.
  bool prepend_piece(LogPiece piece);
  // Adds the pieces of earlier processes. If the log has not started, it continues from them.
  // Returns the coverage of their tail if the log now ends with that.
  std::optional<AckCoverage> restore_pieces(StoredWitnessLog stored);
  // Makes `pieces` readable. The log does not continue from them.
  void add_stored_archives(std::vector<StoredWitnessPiece> pieces);
  // Continues the log with the records that a crashed process has mirrored, after a gap if need be.
  void restore_mirrored_tail(const MirroredTail& tail);
  // Leaves a gap in place of the synced piece `id`, which a backfill can close. Returns true if
  // that has moved get_base().
  bool remove_lost_piece(WitnessPieceId id);
  // Gives `mirror` the records that are not on disk.
  void update_mirror(ReplicaMirror& mirror) const;
  // Ends the log after a cluster recovery. Its committed records have survived up to the one that
  // closes the restart epoch.
  void start_generation();
  // Writes all records to disk, and then the statement `coverage`.
  void write_tail(AckCoverage coverage);
  // Frees the disk space. Call it before the destructor, unless the process ends.
  void discard_archive();

  // Both call `callback` with a piece that contains `lsn`, or without records if the log lacks
  // `lsn`. A piece from memory ends or starts at `lsn`. One from an archive may extend in both
  // directions, and arrives later if it is on disk: only the last such callback of each `reader` is
  // kept.
  // The piece may have records that a recovery has discarded, so the reader must know the position
  // of `lsn` and compare it.
  void read_backward(Lsn lsn, NodeId reader, PieceCallback callback);
  // The piece has no such records. `closed_epoch` is the last one that is closed before `lsn`.
  void read_forward(Lsn lsn, Epoch closed_epoch, NodeId reader, PieceCallback callback);
  // Returns the archive that read_forward uses, or nullptr if it uses the memory or finds nothing.
  [[nodiscard]] const LogArchive* find_forward_source(Lsn lsn, Epoch closed_epoch) const;
  [[nodiscard]] bool can_read_forward(Lsn lsn, Epoch closed_epoch) const {
    return is_recent(lsn) || find_forward_source(lsn, closed_epoch) != nullptr;
  }
  [[nodiscard]] bool has_pending_read(NodeId reader) const;

  void handle_disk_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);
  // Archives the committed records, apart from at most `retained_bytes`.
  void archive_records(std::size_t retained_bytes);
  CloseTracker& get_closes() { return closes_; }
  [[nodiscard]] bool has_bad_disk(TimePoint now) const;
  [[nodiscard]] bool has_pending_write() const {
    return pending_coverage_ || is_writing_tail_ || count_unwritten_bytes() > 0;
  }
  [[nodiscard]] bool has_failed_tail_write() const { return has_failed_tail_write_; }
  // Returns the size of the archived records that wait for the disk.
  [[nodiscard]] std::uint64_t count_unwritten_bytes() const;

  // Returns false until a primary has named the base.
  [[nodiscard]] bool is_started() const { return recent_log_.is_complete(); }
  [[nodiscard]] LogPosition get_base() const { return get_archive().get_base(); }
  [[nodiscard]] LogPosition get_tail() const { return recent_log_.get_tail(); }
  [[nodiscard]] Lsn get_commit_lsn() const { return recent_log_.get_commit_lsn(); }
  // Returns the last LSN up to which a log with `summary` is known to equal this one.
  [[nodiscard]] Lsn find_common_lsn(const LogSummary& summary) const;
  [[nodiscard]] const LogArchive& get_archive() const { return archives_.back(); }
  [[nodiscard]] bool has_earlier_archives() const { return archives_.size() > 1; }

 private:
  [[nodiscard]] bool is_recent(Lsn lsn) const {
    return lsn > recent_log_.get_buffer().get_base().lsn && lsn <= get_tail().lsn;
  }
  // Returns the last epoch that has survived of the generation of `archive`, if that has ended.
  [[nodiscard]] std::optional<Epoch> find_restart_epoch(const LogArchive& archive) const;
  [[nodiscard]] bool has_surviving_record(const LogArchive& archive, Lsn lsn,
                                          Epoch closed_epoch) const;
  // The disk's timeouts count at most this much of the time between two calls for this log.
  [[nodiscard]] Duration get_max_counted_interval() const {
    return context_.actor.config.durability.disk_timeout / 8;
  }
  // A paused process cannot write or learn of a write, so its pause is no sign of a slow disk.
  void discount_pause(TimePoint now);
  void write_close_records(TimePoint now);
  [[nodiscard]] bool supersedes_archive(const LogArchive& earlier) const;
  // Extends the last archive with the earlier ones that it has reached.
  void join_archives();
  void send_tail(AckCoverage coverage);

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog recent_log_;           // Its base is at most the end of the last archive.
  std::list<LogArchive> archives_;  // Oldest first; never empty.
  CloseTracker closes_;
  TimePoint last_call_time_ = kNever;  // Of poll or handle_disk_message.
  std::vector<WitnessPieceId> tail_ids_;
  std::optional<AckCoverage> pending_coverage_;  // Its tail waits for the earlier pieces.
  Lsn pending_tail_base_ = 0;
  bool is_writing_tail_ = false;  // The last of `tail_ids_`.
  bool has_failed_tail_write_ = false;
};

}  // namespace tessdb
