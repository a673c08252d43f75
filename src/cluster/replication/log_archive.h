#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/replication/replication_context.h"
#include "cluster/replication/witness_store_messages.h"

namespace tessdb {

// Receives a piece without records if the log no longer has the requested one.
using PieceCallback = std::function<void(const LogPiece&)>;

// The older part of a witness log: consecutive pieces of committed records. A piece is in memory
// until the witness lane has written it. The oldest pieces are dropped at the size limit, after
// a disk error, and if the memory runs out while the disk is stalled.
class LogArchive {
 public:
  LogArchive(ReplicationContext& context, PartitionId partition)
      : context_(context), partition_(partition) {}

  // Discards all pieces. The next one starts or ends at `position`.
  void reset(LogPosition position);
  // Precondition: `piece` has records, starts at get_end() and ends at `last`.
  void append_piece(LogPiece piece, LogPosition last);
  // Precondition: `piece` has records and ends at get_base().
  void prepend_piece(LogPiece piece);

  // Like reset, but reports the loss with `reason`.
  void drop_all_pieces(std::string_view reason) { drop_oldest_pieces(pieces_.size(), reason); }

  // Calls `callback` with the piece that contains `lsn`, at once or after a disk read. Replaces an
  // earlier callback of `reader` that still waits. Precondition: contains(lsn).
  void read_piece(Lsn lsn, NodeId reader, PieceCallback callback);

  // Handles the replies of the witness lane.
  void handle_message(const Message& message, TimePoint now);
  // `is_memory_full` concerns all archives of the worker together.
  TimePoint poll(bool is_memory_full, TimePoint now);

  [[nodiscard]] LogPosition get_base() const {
    return pieces_.empty() ? end_ : pieces_.front().contents.base;
  }
  [[nodiscard]] LogPosition get_end() const { return end_; }
  [[nodiscard]] bool contains(Lsn lsn) const { return lsn > get_base().lsn && lsn <= end_.lsn; }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }
  [[nodiscard]] std::uint64_t get_memory_bytes() const { return memory_bytes_; }
  // Returns true if a piece was dropped since the last reset, so older records are useless.
  [[nodiscard]] bool has_dropped_piece() const { return has_dropped_piece_; }

 private:
  struct Piece {
    WitnessPieceId id = 0;
    std::size_t size = 0;
    LogPiece contents;  // Without records once it is on disk.
  };
  struct PendingRead {
    WitnessPieceId id = 0;
    Lsn lsn = 0;
    PieceCallback callback;
  };

  Piece register_piece(LogPiece contents);
  // Returns nullptr if no piece contains `lsn`.
  Piece* find_piece(Lsn lsn);
  void handle_written(const WitnessPieceWritten& written, TimePoint now);
  void handle_read(const WitnessPieceRead& read);
  TimePoint write_pieces(TimePoint now);
  void remove_oldest_pieces(std::size_t count);
  void drop_oldest_pieces(std::size_t count, std::string_view reason);
  template <typename M>
  void send_to_disk(const M& message) const {
    context_.actor.transport.send({context_.actor.self.node, kWitnessStoreLane}, message);
  }

  ReplicationContext& context_;
  PartitionId partition_;
  std::deque<Piece> pieces_;
  LogPosition end_;
  std::uint64_t total_bytes_ = 0;
  std::uint64_t memory_bytes_ = 0;
  bool has_dropped_piece_ = false;

  // The first LSN of each piece that is in memory: before and after its write request.
  std::deque<Lsn> unwritten_lsns_;
  std::map<WitnessPieceId, Lsn> writing_lsns_;
  TimePoint retry_time_ = TimePoint::min();
  // When the disk counts as stalled, unless a write succeeds first; kNever if it has no work.
  TimePoint stall_time_ = kNever;
  std::map<NodeId, PendingRead> pending_reads_;
};

}  // namespace tessdb
