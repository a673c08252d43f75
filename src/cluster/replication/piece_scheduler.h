#pragma once

#include <functional>
#include <list>
#include <map>

#include "cluster/replication/copy_pacer.h"
#include "cluster/replication/messages.h"
#include "common/transfer_window.h"

namespace tessdb {

// Paces the pieces of witness logs that one worker sends, and that no commit waits for. They follow
// the copy rates of both ends. Those do not know the rate of the link, so all receivers also share
// a TransferWindow. Not thread-safe.
class PieceScheduler {
 public:
  using Ticket = std::uint64_t;
  // Reads one piece and sends it, at once or later, and then calls record_piece with the ticket.
  using Sender = std::function<void(Ticket)>;

  // The referents must outlive this object.
  PieceScheduler(const ActorContext& actor, CopyPacer& pacer) : actor_(actor), pacer_(pacer) {}

  // Replaces the waiting sender of the same partition and receiver.
  void add_sender(PartitionId partition, Endpoint receiver, Sender sender);
  [[nodiscard]] bool has_sender(PartitionId partition, Endpoint receiver) const;
  void remove_senders(PartitionId partition);
  // Has no effect for the ticket 0.
  void record_piece(Ticket ticket, std::size_t byte_count);

  // Returns false unless `message` is a PieceMarker or a PieceReceipt.
  bool handle_message(const Message& message, TimePoint now);
  // Call it after each record_piece, and while is_active.
  TimePoint poll(TimePoint now);
  [[nodiscard]] bool is_active() const { return copy_ || !waiting_.empty(); }

 private:
  struct WaitingSender {
    PartitionId partition;
    Endpoint receiver;
    Sender sender;
  };
  struct Piece {
    Endpoint receiver;
    TimePoint deadline;
    std::optional<std::size_t> byte_count;  // Absent while it is being read.
    std::optional<TimePoint> send_time;
  };
  struct Receiver {
    std::size_t piece_count = 0;  // In `pieces_`.
    std::size_t full_piece_bytes = 0;
    Duration shortest_delay = Duration::max();  // Of a full piece.
    std::uint64_t bytes_per_second = std::numeric_limits<std::uint64_t>::max();
    TimePoint next_time = TimePoint::min();
  };

  // Each piece counts as copy_piece_bytes.
  [[nodiscard]] TransferWindow make_window() const;
  [[nodiscard]] bool is_window_open() const;
  // Returns the worker's rate, and keeps it in effect for a while.
  std::uint64_t get_bytes_per_second(TimePoint now);
  void handle_receipt(const PieceReceipt& receipt, TimePoint now);
  // Charges the pieces that were sent, and gives up those that are overdue.
  TimePoint update_pieces(TimePoint now);

  const ActorContext& actor_;
  CopyPacer& pacer_;
  std::optional<CopyPacer::Registration> copy_;
  TimePoint idle_time_;  // `copy_` ends then, unless another piece is sent or received.
  std::list<WaitingSender> waiting_;
  std::map<Ticket, Piece> pieces_;
  std::map<Endpoint, Receiver> receivers_;
  Ticket last_ticket_ = actor_.incarnation.value >> 1;
  TransferWindow window_ = make_window();
  Duration last_delay_{};
  TimePoint next_time_ = TimePoint::min();
};

}  // namespace tessdb
