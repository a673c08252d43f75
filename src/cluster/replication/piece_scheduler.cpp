#include "cluster/replication/piece_scheduler.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr std::size_t kMaxPiecesInFlight = 64;
// One piece in each round trip is enough progress behind a longer queue.
constexpr int kMaxToleranceBudgetCount = 8;
constexpr Duration kMaxBurstDuration = 2ms;
// A replica that gets no piece for seconds gives its fetch up and takes a copy.
constexpr std::uint64_t kMinBytesPerSecond = 128 * kKiB;

void advance_time(TimePoint& time, std::size_t byte_count, std::uint64_t bytes_per_second,
                  TimePoint now) {
  time = std::max(time, now - kMaxBurstDuration) +
         Duration(std::nano::den * byte_count / std::max<std::uint64_t>(bytes_per_second, 1));
}

}  // namespace

TransferWindow PieceScheduler::make_window() const {
  const ReplicationSettings& settings = actor_.config.replication;
  return TransferWindow({.min_bytes = settings.copy_piece_bytes,
                         .initial_bytes = settings.copy_piece_bytes,
                         .min_tolerance = settings.copy_latency_budget / 2,
                         .max_tolerance = kMaxToleranceBudgetCount * settings.copy_latency_budget});
}

bool PieceScheduler::is_window_open() const {
  return pieces_.size() < std::min(kMaxPiecesInFlight,
                                   window_.get_size() / actor_.config.replication.copy_piece_bytes);
}

void PieceScheduler::add_sender(PartitionId partition, Endpoint receiver, Sender sender) {
  const auto entry = std::ranges::find_if(waiting_, [&](const WaitingSender& other) {
    return other.partition == partition && other.receiver == receiver;
  });
  if (entry == waiting_.end()) {
    waiting_.push_back({partition, receiver, std::move(sender)});
  } else {
    entry->sender = std::move(sender);
  }
}

bool PieceScheduler::has_sender(PartitionId partition, Endpoint receiver) const {
  return std::ranges::any_of(waiting_, [&](const WaitingSender& other) {
    return other.partition == partition && other.receiver == receiver;
  });
}

void PieceScheduler::remove_senders(PartitionId partition) {
  waiting_.remove_if([&](const WaitingSender& other) { return other.partition == partition; });
}

void PieceScheduler::record_piece(Ticket ticket, std::size_t byte_count) {
  if (const auto entry = pieces_.find(ticket); entry != pieces_.end()) {
    entry->second.byte_count = byte_count;
    actor_.transport.send(entry->second.receiver, PieceMarker{{}, ticket});
  }
}

bool PieceScheduler::handle_message(const Message& message, TimePoint now) {
  return dispatch_message<PieceMarker>(
             message,
             [&](const PieceMarker& marker) {
               actor_.transport.send(message.sender,
                                     PieceReceipt{{}, marker.ticket, get_bytes_per_second(now)});
             }) ||
         dispatch_message<PieceReceipt>(
             message, [&](const PieceReceipt& receipt) { handle_receipt(receipt, now); });
}

std::uint64_t PieceScheduler::get_bytes_per_second(TimePoint now) {
  if (!copy_) {
    copy_.emplace(pacer_, CopyKind::kRejoin);
  }
  idle_time_ = now + 4 * actor_.config.replication.retransmit_interval;
  return std::max(copy_->get_bytes_per_second(now), kMinBytesPerSecond);
}

void PieceScheduler::handle_receipt(const PieceReceipt& receipt, TimePoint now) {
  const auto entry = pieces_.find(receipt.ticket);
  if (entry == pieces_.end() || !entry->second.send_time) {
    return;
  }
  const Piece piece = pieces_.extract(entry).mapped();
  const ReplicationSettings& settings = actor_.config.replication;
  Receiver& receiver = receivers_.at(piece.receiver);
  --receiver.piece_count;
  receiver.bytes_per_second = receipt.bytes_per_second;
  // A short piece says little about the queue, and would make every full one look late.
  const std::size_t byte_count = piece.byte_count.value();
  if (byte_count > 2 * receiver.full_piece_bytes) {
    receiver.full_piece_bytes = byte_count;
    receiver.shortest_delay = Duration::max();
  }
  if (2 * byte_count <= receiver.full_piece_bytes) {
    return;
  }
  last_delay_ = now - piece.send_time.value();
  receiver.shortest_delay = std::min(receiver.shortest_delay, last_delay_);
  window_.record_answer({.send_time = piece.send_time.value(),
                         .base_delay = receiver.shortest_delay,
                         .acked_bytes = settings.copy_piece_bytes,
                         .sent_bytes = (pieces_.size() + 1) * settings.copy_piece_bytes},
                        now);
}

TimePoint PieceScheduler::update_pieces(TimePoint now) {
  TimePoint deadline = kNever;
  for (auto entry = pieces_.begin(); entry != pieces_.end();) {
    Piece& piece = entry->second;
    Receiver& receiver = receivers_.at(piece.receiver);
    if (piece.byte_count && !piece.send_time) {
      piece.send_time = now;
      advance_time(next_time_, *piece.byte_count, get_bytes_per_second(now), now);
      advance_time(receiver.next_time, *piece.byte_count, receiver.bytes_per_second, now);
    }
    if (now < piece.deadline) {
      deadline = std::min(deadline, piece.deadline);
      ++entry;
      continue;
    }
    // A silent receiver must not take the window again and again. One that runs repeats its
    // requests.
    if (piece.send_time) {
      waiting_.remove_if(
          [&](const WaitingSender& other) { return other.receiver == piece.receiver; });
    }
    --receiver.piece_count;
    entry = pieces_.erase(entry);
  }
  return deadline;
}

TimePoint PieceScheduler::poll(TimePoint now) {
  if (!is_active()) {
    return kNever;
  }
  TimePoint deadline = update_pieces(now);
  while (!waiting_.empty() && is_window_open()) {
    // Each receiver applies or writes its pieces one at a time.
    const auto get_rank = [&](const WaitingSender& entry) {
      const Receiver& receiver = receivers_[entry.receiver];
      return std::pair(std::max({now, next_time_, receiver.next_time}), receiver.piece_count);
    };
    const auto next = std::ranges::min_element(waiting_, {}, get_rank);
    if (const TimePoint time = get_rank(*next).first; time > now) {
      return std::min(deadline, time);
    }
    const WaitingSender entry = std::move(*next);
    waiting_.erase(next);
    std::ignore = get_bytes_per_second(now);
    ++receivers_[entry.receiver].piece_count;
    pieces_[++last_ticket_] = {
        entry.receiver, now + 4 * actor_.config.replication.retransmit_interval + 2 * last_delay_};
    entry.sender(last_ticket_);
    deadline = update_pieces(now);
  }
  if (pieces_.empty() && now >= idle_time_) {
    copy_.reset();
    receivers_.clear();
    window_ = make_window();
    return kNever;
  }
  return pieces_.empty() ? idle_time_ : deadline;
}

}  // namespace tessdb
