#include "cluster/replication/log_archive.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/errors.h"

namespace tessdb {

Epoch find_min_restart_epoch(const GroupView& group, LogPosition position) {
  Epoch epoch;
  const auto add_seal = [&](const Seal& seal) {
    if (seal.state == SealState::kResumed && position.term >= seal.return_term) {
      epoch = seal.resume_epoch;
    }
  };
  std::ranges::for_each(group.earlier_seals, add_seal);
  if (group.seal) {
    add_seal(*group.seal);
  }
  return epoch;
}

WriteWitnessPiece make_write_request(const ReplicationContext& context, PartitionId partition,
                                     LogPosition base, LogPosition last, ByteView records) {
  const View& view = context.view;
  return {.header = {.cluster_id = view.cluster_id,
                     .partition = partition,
                     .group = view.topology.get_group(partition),
                     .view = view.number,
                     .generation = view.get_generation(),
                     .base = base,
                     .last = last,
                     .max_group_bytes = context.get_witness_log_limit(),
                     .common_durable_lsn = context.common_durable_lsns.at(partition),
                     .min_restart_epoch = find_min_restart_epoch(view.get_group(partition), last)},
          .records = {records}};
}

void LogArchive::reset(LogPosition position) {
  remove_oldest_pieces(pieces_.size());
  end_ = position;
  discard_ids(std::exchange(increments_, {end_, end_}).ids);
  has_dropped_piece_ = false;
  last_backfilled_lsn_ = 0;
}

LogArchive::Piece LogArchive::register_piece(LogPiece contents, LogPosition last) {
  const std::size_t size = contents.records.size();
  TESSDB_CHECK(size > 0);
  total_bytes_ += size;
  memory_bytes_ += size;
  unwritten_lsns_.push_back(contents.base.lsn + 1);
  unsynced_lsns_.insert(contents.base.lsn + 1);
  return {++context_.last_witness_piece, size, std::move(contents), last,
          find_min_restart_epoch(context_.view.get_group(partition_), last)};
}

void LogArchive::append_piece(LogPiece piece, LogPosition last) {
  TESSDB_CHECK(piece.base == end_, "the piece follows LSN {}; expected LSN {}", piece.base.lsn,
               end_.lsn);
  TESSDB_CHECK(last >= increments_.end);
  pieces_.push_back(register_piece(std::move(piece), last));
  end_ = last;
  pieces_.back().increment_ids = std::exchange(increments_, {end_, end_}).ids;
}

void LogArchive::append_increment(const LogPiece& piece, LogPosition last) {
  TESSDB_CHECK(piece.base == increments_.end && !writing_increment_);
  WriteWitnessPiece request =
      make_write_request(context_, partition_, piece.base, last, piece.records);
  request.id = increments_.ids.emplace_back(++context_.last_witness_piece);
  request.header.is_increment = true;
  context_.send_to_witness_store(request);
  writing_increment_ = request.id;
  increments_.end = last;
  if (memory_bytes_ == 0) {
    stall_time_ = kNever;
  }
}

bool LogArchive::needs_piece() const {
  constexpr std::size_t kMaxIncrementCount = 256;
  return increments_.has_failed || increments_.ids.size() >= kMaxIncrementCount;
}

LogPosition LogArchive::find_synced_end(bool includes_backfill) const {
  const auto lsn =
      includes_backfill ? unsynced_lsns_.begin() : unsynced_lsns_.upper_bound(last_backfilled_lsn_);
  return lsn == unsynced_lsns_.end() ? increments_.synced_end
                                     : pieces_[find_piece_index(*lsn)].contents.base;
}

void LogArchive::prepend_piece(LogPiece piece) {
  TESSDB_CHECK(piece.base < get_base());
  pieces_.push_front(register_piece(std::move(piece), get_base()));
  pieces_.front().is_backfilled = true;
  last_backfilled_lsn_ = std::max(last_backfilled_lsn_, pieces_.front().last.lsn);
  backfilled_memory_bytes_ += pieces_.front().size;
}

void LogArchive::prepend_stored_piece(const StoredWitnessPiece& stored) {
  const WitnessPieceHeader& header = stored.header;
  TESSDB_CHECK(header.last == get_base());
  total_bytes_ += header.record_bytes;
  // A piece that leads to a record of a later generation has survived its own.
  pieces_.push_front({stored.id,
                      header.record_bytes,
                      {header.base, {}, header.last.lsn},
                      header.last,
                      header.generation < generation_ ? Epoch{} : header.min_restart_epoch});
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
    if (other.generation_ < generation_) {
      pieces_.front().min_restart_epoch = {};
    }
  }
  other.pieces_.erase(other.pieces_.begin(), end);
  has_dropped_piece_ = other.has_dropped_piece_;
  return true;
}

void LogArchive::split_at_lost_piece(WitnessPieceId id, LogArchive& older) {
  if (std::ranges::count(increments_.ids, id) > 0) {
    increments_.has_failed = true;  // The next piece has its records.
    increments_.synced_end = end_;
  }
  const auto lost = std::ranges::find(pieces_, id, &Piece::id);
  if (lost == pieces_.end()) {
    return;
  }
  older.reset(lost->contents.base);
  auto first_moved = lost;
  for (; first_moved != pieces_.begin() && std::prev(first_moved)->contents.records.empty();) {
    older.pieces_.push_front(*--first_moved);
    older.total_bytes_ += first_moved->size;
  }
  older.has_dropped_piece_ = std::exchange(has_dropped_piece_, false);
  total_bytes_ -= older.total_bytes_;
  const std::size_t removed_count = first_moved - pieces_.begin() + 1;
  pieces_.erase(first_moved, lost);
  remove_oldest_pieces(removed_count);
  for (auto read = pending_reads_.begin(); read != pending_reads_.end();) {
    if (const auto current = read++; older.contains(current->second.lsn)) {
      older.pending_reads_.insert(pending_reads_.extract(current));
    }
  }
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
  request.header.min_restart_epoch = piece.min_restart_epoch;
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
  if (written.id == writing_increment_) {
    return handle_written_increment(written, now);
  }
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
    discard_ids(std::exchange(piece->increment_ids, {}));
    return;
  }
  unwritten_lsns_.push_back(entry.mapped());
  retry_time_ = now + context_.actor.config.durability.disk_retry_interval;
}

void LogArchive::handle_written_increment(const WitnessPieceWritten& written, TimePoint now) {
  writing_increment_.reset();
  stall_time_ = written.is_ok ? kNever : now;
  if (!increments_.ids.empty()) {  // Otherwise a piece has replaced it.
    increments_.has_failed |= !written.is_ok;
    increments_.synced_end = increments_.has_failed ? increments_.synced_end : increments_.end;
  }
}

void LogArchive::discard_ids(std::vector<WitnessPieceId> ids) const {
  if (!ids.empty()) {
    context_.send_to_witness_store(DiscardWitnessPieces{partition_, std::move(ids)});
  }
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
  if (!writing_lsns_.empty() || writing_increment_) {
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
  std::vector<WitnessPieceId> ids;
  for (; count > 0; --count) {
    const Piece& piece = pieces_.front();
    total_bytes_ -= piece.size;
    memory_bytes_ -= piece.contents.records.size();
    backfilled_memory_bytes_ -= piece.is_backfilled ? piece.contents.records.size() : 0;
    unsynced_lsns_.erase(piece.contents.base.lsn + 1);
    ids.push_back(piece.id);
    std::ranges::copy(piece.increment_ids, std::back_inserter(ids));
    pieces_.pop_front();
  }
  std::erase_if(unwritten_lsns_, [&](Lsn lsn) { return lsn <= get_base().lsn; });
  discard_ids(std::move(ids));
}

}  // namespace tessdb
