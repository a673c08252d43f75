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

// Returns the request that stores `records` of `partition`, which follow `base` and end at `last`.
WriteWitnessPiece make_write_request(const ReplicationContext& context, PartitionId partition,
                                     LogPosition base, LogPosition last, ByteView records);

// The older part of a witness log: consecutive pieces of records that were committed in one
// generation. A piece is in memory until the witness lane has synced it, however long that takes.
// Only the size limit of the group's log drops pieces.
class LogArchive {
 public:
  LogArchive(ReplicationContext& context, PartitionId partition, std::uint32_t generation)
      : context_(context), partition_(partition), generation_(generation) {}

  // Discards all pieces. The next one starts or ends at `position`.
  void reset(LogPosition position);
  // Precondition: `piece` has records, starts at get_end() and ends at `last`.
  void append_piece(LogPiece piece, LogPosition last);
  // Precondition: `piece` has records and ends at get_base().
  void prepend_piece(LogPiece piece);
  // The same for a piece that is on disk.
  void prepend_stored_piece(const StoredWitnessPiece& stored);
  // Takes the pieces of `other` up to the one that ends at get_base(). Returns false without one.
  bool take_preceding_pieces(LogArchive& other);
  // Returns the end of the last piece that ends at or before `lsn`.
  [[nodiscard]] std::optional<LogPosition> find_piece_end(Lsn lsn) const;

  // Calls `callback` with the piece that contains `lsn`, at once or after a disk read. Replaces an
  // earlier callback of `reader` that still waits. There is no call if the disk fails, because the
  // piece may be intact. Precondition: contains(lsn).
  void read_piece(Lsn lsn, NodeId reader, PieceCallback callback);
  [[nodiscard]] bool has_pending_read(NodeId reader) const {
    return pending_reads_.contains(reader);
  }

  // Handles the replies of the witness lane.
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
  // Returns the LSN before the first piece that is only in memory, or else that of the end.
  [[nodiscard]] Lsn get_synced_lsn() const {
    return unsynced_lsns_.empty() ? end_.lsn : *unsynced_lsns_.begin() - 1;
  }
  // Returns the pieces that are only in memory. They are valid until the archive changes.
  [[nodiscard]] std::vector<WriteWitnessPiece> list_unsynced_pieces() const;
  // Returns true if the last write has failed, or none has ended for disk_timeout.
  [[nodiscard]] bool has_bad_disk(TimePoint now) const {
    return memory_bytes_ > 0 && now >= stall_time_;
  }
  // Returns true if a piece was dropped since the last reset, so older records are useless.
  [[nodiscard]] bool has_dropped_piece() const { return has_dropped_piece_; }

 private:
  struct Piece {
    WitnessPieceId id = 0;
    std::size_t size = 0;
    LogPiece contents;  // Without records once it is on disk.
    LogPosition last;
    bool is_backfilled = false;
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
  void handle_read(const WitnessPieceRead& read);
  TimePoint write_pieces(TimePoint now);
  void remove_oldest_pieces(std::size_t count);
  void handle_eviction(WitnessPieceId id);

  ReplicationContext& context_;
  PartitionId partition_;
  std::uint32_t generation_;
  std::deque<Piece> pieces_;
  LogPosition end_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t backfilled_memory_bytes_ = 0;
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
