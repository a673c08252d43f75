#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "cluster/replication/replication_context.h"
#include "cluster/replication/witness_store_messages.h"

namespace tessdb {

// Receives a piece without records if the log no longer has the requested one.
using PieceCallback = std::function<void(const LogPiece&)>;

// A recovery below the resume epoch returns a group to its seal, which discards the records since
// its return. Returns that epoch if the record at `position` is one of them, or else Epoch{}.
Epoch find_min_restart_epoch(const GroupView& group, LogPosition position);

// Returns the request that stores `records` of `partition`, which follow `base` and end at `last`.
WriteWitnessPiece make_write_request(const ReplicationContext& context, PartitionId partition,
                                     LogPosition base, LogPosition last, ByteView records);

// The older part of a witness log: consecutive pieces of records that were committed in one
// generation. A piece is in memory until the witness actor has synced it, however long that takes.
// Only the size limit of the group's log drops pieces.
//
// The records of one epoch are often too few for a piece, whose size sets the memory and the speed
// of reading a long log. Increments put them on disk until the next piece replaces them. Only a
// later process reads increments, as pieces.
class LogArchive {
 public:
  LogArchive(ReplicationContext& context, PartitionId partition, std::uint32_t generation)
      : context_(context), partition_(partition), generation_(generation) {}

  // Discards all pieces. The next one starts or ends at `position`.
  void reset(LogPosition position);
  // Precondition: `piece` starts at get_end(), includes all increments and ends at `last`.
  void append_piece(LogPiece piece, LogPosition last);
  // Precondition: can_append_increment, and `piece` starts at get_increment_end() and ends at
  // `last`.
  void append_increment(const LogPiece& piece, LogPosition last);
  [[nodiscard]] bool can_append_increment(TimePoint now) const {
    return !writing_increment_ && !needs_piece() && !has_bad_disk(now);
  }
  // Returns true if the increments must be replaced, because they are many or one has failed.
  [[nodiscard]] bool needs_piece() const;
  // Returns get_end() if there is no increment.
  [[nodiscard]] LogPosition get_increment_end() const { return increments_.end; }
  // Precondition: `piece` has records and ends at get_base().
  void prepend_piece(LogPiece piece);
  // The same for a piece that is on disk.
  void prepend_stored_piece(const StoredWitnessPiece& stored);
  // Takes the pieces of `other` up to the one that ends at get_base(). Returns false without one.
  bool take_preceding_pieces(LogArchive& other);
  // If the archive has the synced piece or increment `id`, it stops relying on it. The synced
  // pieces before a piece move to `older`, which must be empty.
  void split_at_lost_piece(WitnessPieceId id, LogArchive& older);
  // Returns the end of the last piece that ends at or before `lsn`.
  [[nodiscard]] std::optional<LogPosition> find_piece_end(Lsn lsn) const;

  // Calls `callback` with the piece that contains `lsn`, at once or after a disk read. Replaces an
  // earlier callback of `reader` that still waits. There is no call if the disk fails, because the
  // piece may be intact. Precondition: contains(lsn).
  void read_piece(Lsn lsn, NodeId reader, PieceCallback callback);
  [[nodiscard]] bool has_pending_read(NodeId reader) const {
    return pending_reads_.contains(reader);
  }

  // Handles the replies of the witness actor.
  void handle_message(const Message& message, TimePoint now);
  TimePoint poll(TimePoint now);

  [[nodiscard]] LogPosition get_base() const {
    return pieces_.empty() ? end_ : pieces_.front().contents.base;
  }
  [[nodiscard]] LogPosition get_end() const { return end_; }
  [[nodiscard]] bool contains(Lsn lsn) const { return lsn > get_base().lsn && lsn <= end_.lsn; }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }
  [[nodiscard]] std::uint64_t get_backfilled_memory_bytes() const {
    return backfilled_memory_bytes_;
  }
  [[nodiscard]] std::uint32_t get_generation() const { return generation_; }
  // Precondition: contains(lsn). See WitnessPieceHeader.
  [[nodiscard]] Epoch get_min_restart_epoch(Lsn lsn) const {
    return pieces_[find_piece_index(lsn)].min_restart_epoch;
  }
  // Returns the position up to which the disk has all records of the archive, or else all that were
  // not backfilled.
  [[nodiscard]] LogPosition find_synced_end(bool includes_backfill = true) const;
  [[nodiscard]] Lsn get_synced_lsn() const { return find_synced_end().lsn; }
  // Returns the pieces that are only in memory. They are valid until the archive changes.
  [[nodiscard]] std::vector<WriteWitnessPiece> list_unsynced_pieces() const;
  // Returns true if the last write has failed, or none has ended for disk_timeout.
  [[nodiscard]] bool has_bad_disk(TimePoint now) const {
    return (memory_bytes_ > 0 || writing_increment_) && now >= stall_time_;
  }
  // Returns true if a write is pending, and has_bad_disk is false at `now`.
  [[nodiscard]] bool is_timing_write(TimePoint now) const {
    return stall_time_ > now && stall_time_ != kNever;
  }
  // Precondition: is_timing_write at the start of `delay`.
  void postpone_stall(Duration delay) { stall_time_ += delay; }
  // Returns true if a piece was dropped since the last reset, so older records are useless.
  [[nodiscard]] bool has_dropped_piece() const { return has_dropped_piece_; }

 private:
  struct Piece {
    WitnessPieceId id = 0;
    std::size_t size = 0;
    LogPiece contents;  // Without records once it is on disk.
    LogPosition last;
    Epoch min_restart_epoch;
    bool is_backfilled = false;
    std::vector<WitnessPieceId> increment_ids;  // It replaces them once it is on disk.
  };
  // They follow the last piece.
  struct Increments {
    LogPosition end;
    LogPosition synced_end;
    std::vector<WitnessPieceId> ids;
    bool has_failed = false;
  };
  struct PendingRead {
    WitnessPieceId id = 0;
    Lsn lsn = 0;
    PieceCallback callback;
  };

  Piece register_piece(LogPiece contents, LogPosition last);
  // Returns nullptr if no piece contains `lsn`.
  Piece* find_piece(Lsn lsn);
  [[nodiscard]] std::size_t find_piece_index(Lsn lsn) const;
  [[nodiscard]] WriteWitnessPiece make_piece_request(const Piece& piece) const;
  void handle_written(const WitnessPieceWritten& written, TimePoint now);
  void handle_written_increment(const WitnessPieceWritten& written, TimePoint now);
  void discard_ids(std::vector<WitnessPieceId> ids) const;
  void handle_read(const WitnessPieceRead& read);
  TimePoint write_pieces(TimePoint now);
  void remove_oldest_pieces(std::size_t count);
  void handle_eviction(WitnessPieceId id);

  ReplicationContext& context_;
  PartitionId partition_;
  std::uint32_t generation_;
  std::deque<Piece> pieces_;
  LogPosition end_;
  Increments increments_;
  std::optional<WitnessPieceId> writing_increment_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t backfilled_memory_bytes_ = 0;
  Lsn last_backfilled_lsn_ = 0;  // The unsynced pieces up to it are backfilled, and no others.
  bool has_dropped_piece_ = false;

  // The first LSN of each piece that is in memory: of all, and of those before and after their
  // write request.
  std::set<Lsn> unsynced_lsns_;
  std::deque<Lsn> unwritten_lsns_;
  std::map<WitnessPieceId, Lsn> writing_lsns_;
  TimePoint retry_time_ = TimePoint::min();
  // When the disk counts as stalled, unless a write succeeds first; kNever if it has no work.
  TimePoint stall_time_ = kNever;
  std::map<NodeId, PendingRead> pending_reads_;
};

}  // namespace tessdb
