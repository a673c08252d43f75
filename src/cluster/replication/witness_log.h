#pragma once

#include <list>

#include "cluster/replication/log_archive.h"
#include "cluster/replication/replica_log.h"

namespace tessdb {

// The consecutive records that a witness holds of one partition: the recent ones in memory, and the
// others in an archive on disk. After a gap or a cluster recovery it keeps its earlier archives,
// which may be the only copies, and joins them when a backfill has reached them.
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
  // Ends the log after a cluster recovery. It is unknown which of its records have survived, so
  // they are then read only backward, by a backfill that compares their positions, or up to the
  // restart epoch by another recovery.
  void start_generation();
  // Writes all records to disk, and then the statement `coverage`.
  void write_tail(AckCoverage coverage);
  // Frees the disk space. Call it before the destructor, unless the process ends.
  void discard_archive();

  // Calls `callback` with a piece that contains `lsn`, or without records if the log lacks `lsn`.
  // A piece from memory starts (kForward) or ends (kBackward) at `lsn`. One from the archive may
  // extend in both directions, and arrives later if it is on disk: only the last such callback of
  // each `reader` is kept.
  void read_piece(Lsn lsn, ReadDirection direction, NodeId reader, PieceCallback callback);
  // Returns true if a forward read finds `lsn`.
  [[nodiscard]] bool contains(Lsn lsn) const;
  // Returns the most recent archive of `generation` that contains `lsn`, or nullptr.
  LogArchive* find_archive(std::uint32_t generation, Lsn lsn);
  [[nodiscard]] bool has_pending_read(NodeId reader) const;

  void handle_disk_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);
  // Archives the committed records, apart from at most `retained_bytes`.
  void archive_records(std::size_t retained_bytes);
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
  [[nodiscard]] bool is_readable(const LogArchive& archive, Lsn lsn, ReadDirection direction) const;
  void add_stored_archives(std::vector<StoredWitnessPiece> pieces);
  // Extends the last archive with the earlier ones that it has reached.
  void join_archives();
  void send_tail(AckCoverage coverage);

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog recent_log_;           // Its base is at most the end of the last archive.
  std::list<LogArchive> archives_;  // Oldest first; never empty.
  std::vector<WitnessPieceId> tail_ids_;
  std::optional<AckCoverage> pending_coverage_;  // Its tail waits for the earlier pieces.
  Lsn pending_tail_base_ = 0;
  bool is_writing_tail_ = false;  // The last of `tail_ids_`.
  bool has_failed_tail_write_ = false;
};

}  // namespace tessdb
