#include "cluster/replication/log_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb {
namespace {

// Bounds the queue of a stalled disk.
constexpr std::size_t kMaxWritingPieceCount = 16;

}  // namespace

void LogArchive::reset(LogPosition position) {
  remove_oldest_pieces(pieces_.size());
  end_ = position;
  has_dropped_piece_ = false;
}

LogArchive::Piece LogArchive::register_piece(LogPiece contents) {
  const std::size_t size = contents.records.size();
  TESSDB_CHECK(size > 0);
  total_bytes_ += size;
  memory_bytes_ += size;
  unwritten_lsns_.push_back(contents.base.lsn + 1);
  return {++context_.last_witness_piece, size, std::move(contents)};
}

void LogArchive::append_piece(LogPiece piece, LogPosition last) {
  TESSDB_CHECK(piece.base == end_, "the piece follows LSN {}; expected LSN {}", piece.base.lsn,
               end_.lsn);
  pieces_.push_back(register_piece(std::move(piece)));
  end_ = last;
}

void LogArchive::prepend_piece(LogPiece piece) {
  TESSDB_CHECK(piece.base < get_base());
  pieces_.push_front(register_piece(std::move(piece)));
}

LogArchive::Piece* LogArchive::find_piece(Lsn lsn) {
  if (!contains(lsn)) {
    return nullptr;
  }
  return &*std::prev(std::ranges::partition_point(
      pieces_, [&](const Piece& piece) { return piece.contents.base.lsn < lsn; }));
}

void LogArchive::read_piece(Lsn lsn, NodeId reader, PieceCallback callback) {
  const Piece* piece = find_piece(lsn);
  TESSDB_CHECK(piece != nullptr, "lsn is {}; expected ({}, {}]", lsn, get_base().lsn, end_.lsn);
  if (!piece->contents.records.empty()) {
    callback(piece->contents);
    return;
  }
  PendingRead& read = pending_reads_[reader];
  if (read.id != piece->id) {
    send_to_disk(ReadWitnessPiece{partition_, piece->id});
  }
  read = {piece->id, lsn, std::move(callback)};
}

void LogArchive::handle_message(const Message& message, TimePoint now) {
  dispatch_message<WitnessPieceWritten>(
      message, [&](const WitnessPieceWritten& written) { handle_written(written, now); });
  dispatch_message<WitnessPieceRead>(message,
                                     [&](const WitnessPieceRead& read) { handle_read(read); });
}

void LogArchive::handle_written(const WitnessPieceWritten& written, TimePoint now) {
  const auto entry = writing_lsns_.extract(written.id);
  if (entry) {
    stall_time_ = written.is_ok ? kNever : now;
  }
  Piece* piece = entry ? find_piece(entry.mapped()) : nullptr;
  if (piece == nullptr || piece->id != written.id) {
    return;
  }
  if (written.is_ok) {
    memory_bytes_ -= piece->size;
    std::string().swap(piece->contents.records);
    return;
  }
  unwritten_lsns_.push_back(entry.mapped());
  retry_time_ = now + context_.actor.config.durability.disk_retry_interval;
  // The disk may be full, and the node's own log has priority.
  const auto last_on_disk = std::find_if(pieces_.rbegin(), pieces_.rend(), [](const Piece& other) {
    return other.contents.records.empty();
  });
  drop_oldest_pieces(pieces_.rend() - last_on_disk, "a write failed");
}

void LogArchive::handle_read(const WitnessPieceRead& read) {
  for (auto entry = pending_reads_.begin(); entry != pending_reads_.end();) {
    if (entry->second.id != read.id) {
      ++entry;
      continue;
    }
    const PendingRead pending = std::move(entry->second);
    entry = pending_reads_.erase(entry);
    const Piece* piece = find_piece(pending.lsn);
    if (piece == nullptr || piece->id != read.id) {
      pending.callback({});
    } else if (!read.records.bytes.empty()) {
      pending.callback(
          {piece->contents.base, std::string(read.records.bytes), piece->contents.last_lsn});
    } else {
      const auto unreadable = std::ranges::find(pieces_, read.id, &Piece::id);
      drop_oldest_pieces(unreadable - pieces_.begin() + 1, "a read failed");
      pending.callback({});
    }
  }
}

TimePoint LogArchive::poll(bool is_memory_full, TimePoint now) {
  while (total_bytes_ > context_.get_witness_log_limit()) {
    drop_oldest_pieces(1, "it has reached its size limit");
  }
  const TimePoint deadline = write_pieces(now);
  if (!writing_lsns_.empty()) {
    stall_time_ = std::min(stall_time_, now + context_.actor.config.durability.disk_timeout);
  }
  if (!is_memory_full || memory_bytes_ == 0) {
    return deadline;
  }
  for (const std::uint64_t kept_bytes = memory_bytes_ / 2;
       now >= stall_time_ && memory_bytes_ > kept_bytes;) {
    drop_oldest_pieces(1, "the disk is stalled");
  }
  return std::min(deadline, std::max(now, stall_time_));
}

TimePoint LogArchive::write_pieces(TimePoint now) {
  while (!unwritten_lsns_.empty() && writing_lsns_.size() < kMaxWritingPieceCount) {
    if (now < retry_time_) {
      return retry_time_;
    }
    const Lsn lsn = unwritten_lsns_.front();
    unwritten_lsns_.pop_front();
    const Piece& piece = *find_piece(lsn);
    writing_lsns_[piece.id] = lsn;
    send_to_disk(WriteWitnessPiece{partition_, piece.id, {piece.contents.records}});
  }
  return kNever;
}

void LogArchive::drop_oldest_pieces(std::size_t count, std::string_view reason) {
  if (count == 0) {
    return;
  }
  if (!std::exchange(has_dropped_piece_, true)) {
    spdlog::warn(
        "partition {}: dropping the oldest records of the witness log, because {}; an absent "
        "replica that lacks them needs another witness or a copy",
        partition_, reason);
  }
  context_.witness_overflow_counter.add();
  remove_oldest_pieces(count);
}

void LogArchive::remove_oldest_pieces(std::size_t count) {
  DiscardWitnessPieces discard{partition_};
  for (; count > 0; --count) {
    const Piece& piece = pieces_.front();
    total_bytes_ -= piece.size;
    memory_bytes_ -= piece.contents.records.size();
    discard.ids.push_back(piece.id);
    pieces_.pop_front();
  }
  if (!discard.ids.empty()) {
    std::erase_if(unwritten_lsns_, [&](Lsn lsn) { return lsn <= get_base().lsn; });
    send_to_disk(discard);
  }
}

}  // namespace tessdb
