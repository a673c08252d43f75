#include "cluster/replication/log_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb {

WriteWitnessPiece make_write_request(const ReplicationContext& context, PartitionId partition,
                                     LogPosition base, LogPosition last, ByteView records) {
  const View& view = context.view;
  return {.header = {view.cluster_id,
                     partition,
                     view.topology.get_group(partition),
                     view.number,
                     view.get_generation(),
                     base,
                     last,
                     {},
                     context.get_witness_log_limit(),
                     context.common_durable_lsns.at(partition)},
          .records = {records}};
}

void LogArchive::reset(LogPosition position) {
  remove_oldest_pieces(pieces_.size());
  end_ = position;
  has_dropped_piece_ = false;
}

LogArchive::Piece LogArchive::register_piece(LogPiece contents, LogPosition last) {
  const std::size_t size = contents.records.size();
  TESSDB_CHECK(size > 0);
  total_bytes_ += size;
  memory_bytes_ += size;
  unwritten_lsns_.push_back(contents.base.lsn + 1);
  unsynced_lsns_.insert(contents.base.lsn + 1);
  return {++context_.last_witness_piece, size, std::move(contents), last};
}

void LogArchive::append_piece(LogPiece piece, LogPosition last) {
  TESSDB_CHECK(piece.base == end_, "the piece follows LSN {}; expected LSN {}", piece.base.lsn,
               end_.lsn);
  pieces_.push_back(register_piece(std::move(piece), last));
  end_ = last;
}

void LogArchive::prepend_piece(LogPiece piece) {
  TESSDB_CHECK(piece.base < get_base());
  pieces_.push_front(register_piece(std::move(piece), get_base()));
  pieces_.front().is_backfilled = true;
  backfilled_memory_bytes_ += pieces_.front().size;
}

void LogArchive::prepend_stored_piece(const StoredWitnessPiece& stored) {
  const WitnessPieceHeader& header = stored.header;
  TESSDB_CHECK(header.last == get_base());
  total_bytes_ += header.record_bytes;
  pieces_.push_front(
      {stored.id, header.record_bytes, {header.base, {}, header.last.lsn}, header.last});
}

// Two logs that hold one position are equal up to it, whatever their generations.
bool LogArchive::take_preceding_pieces(LogArchive& other) {
  const LogPosition base = get_base();
  if (other.find_piece_end(base.lsn) != base || other.get_synced_lsn() < base.lsn ||
      !other.pending_reads_.empty()) {
    return false;
  }
  const auto end = std::next(std::ranges::find(other.pieces_, base, &Piece::last));
  for (auto piece = std::make_reverse_iterator(end); piece != other.pieces_.rend(); ++piece) {
    other.total_bytes_ -= piece->size;
    total_bytes_ += piece->size;
    pieces_.push_front(*piece);
  }
  other.pieces_.erase(other.pieces_.begin(), end);
  has_dropped_piece_ = other.has_dropped_piece_;
  return true;
}

std::optional<LogPosition> LogArchive::find_piece_end(Lsn lsn) const {
  const auto next = std::ranges::partition_point(
      pieces_, [&](const Piece& piece) { return piece.last.lsn <= lsn; });
  return next == pieces_.begin() ? std::nullopt : std::optional(std::prev(next)->last);
}

LogArchive::Piece* LogArchive::find_piece(Lsn lsn) {
  return contains(lsn) ? &pieces_[find_piece_index(lsn)] : nullptr;
}

std::size_t LogArchive::find_piece_index(Lsn lsn) const {
  const auto next = std::ranges::partition_point(
      pieces_, [&](const Piece& piece) { return piece.contents.base.lsn < lsn; });
  return next - pieces_.begin() - 1;
}

WriteWitnessPiece LogArchive::make_piece_request(const Piece& piece) const {
  WriteWitnessPiece request = make_write_request(context_, partition_, piece.contents.base,
                                                 piece.last, piece.contents.records);
  request.id = piece.id;
  request.header.generation = generation_;
  request.is_backfilled = piece.is_backfilled;
  return request;
}

std::vector<WriteWitnessPiece> LogArchive::list_unsynced_pieces() const {
  std::vector<WriteWitnessPiece> requests;
  requests.reserve(unsynced_lsns_.size());
  for (const Lsn lsn : unsynced_lsns_) {
    requests.push_back(make_piece_request(pieces_[find_piece_index(lsn)]));
  }
  return requests;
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
    context_.send_to_witness_store(ReadWitnessPiece{partition_, piece->id});
  }
  read = {piece->id, lsn, std::move(callback)};
}

void LogArchive::handle_message(const Message& message, TimePoint now) {
  dispatch_message<WitnessPieceWritten>(
      message, [&](const WitnessPieceWritten& written) { handle_written(written, now); });
  dispatch_message<WitnessPieceRead>(message,
                                     [&](const WitnessPieceRead& read) { handle_read(read); });
  dispatch_message<WitnessPieceEvicted>(
      message, [&](const WitnessPieceEvicted& evicted) { handle_eviction(evicted.id); });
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
    backfilled_memory_bytes_ -= piece->is_backfilled ? piece->size : 0;
    unsynced_lsns_.erase(entry.mapped());
    std::string().swap(piece->contents.records);
    return;
  }
  unwritten_lsns_.push_back(entry.mapped());
  retry_time_ = now + context_.actor.config.durability.disk_retry_interval;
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
    if (piece != nullptr && piece->id == read.id && !read.records.bytes.empty()) {
      pending.callback(
          {piece->contents.base, std::string(read.records.bytes), piece->contents.last_lsn});
    } else if (!read.is_retryable) {
      pending.callback({});
    }
  }
}

TimePoint LogArchive::poll(TimePoint now) {
  const TimePoint deadline = write_pieces(now);
  if (!writing_lsns_.empty()) {
    stall_time_ = std::min(stall_time_, now + context_.actor.config.durability.disk_timeout);
  }
  return std::min(deadline, stall_time_ > now ? stall_time_ : kNever);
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
    context_.send_to_witness_store(make_piece_request(piece));
  }
  return kNever;
}

void LogArchive::handle_eviction(WitnessPieceId id) {
  const auto piece = std::ranges::find(pieces_, id, &Piece::id);
  if (piece == pieces_.end()) {
    return;
  }
  if (!std::exchange(has_dropped_piece_, true)) {
    spdlog::warn(
        "partition {}: dropping the oldest records of the witness log, because it has reached its "
        "size limit; an absent replica that lacks them needs another witness or a copy",
        partition_);
  }
  context_.witness_overflow_counter.add();
  remove_oldest_pieces(piece - pieces_.begin() + 1);
}

void LogArchive::remove_oldest_pieces(std::size_t count) {
  DiscardWitnessPieces discard{partition_};
  for (; count > 0; --count) {
    const Piece& piece = pieces_.front();
    total_bytes_ -= piece.size;
    memory_bytes_ -= piece.contents.records.size();
    backfilled_memory_bytes_ -= piece.is_backfilled ? piece.contents.records.size() : 0;
    unsynced_lsns_.erase(piece.contents.base.lsn + 1);
    discard.ids.push_back(piece.id);
    pieces_.pop_front();
  }
  if (!discard.ids.empty()) {
    std::erase_if(unwritten_lsns_, [&](Lsn lsn) { return lsn <= get_base().lsn; });
    context_.send_to_witness_store(discard);
  }
}

}  // namespace tessdb
