#include "cluster/replication/witness_log.h"

#include <algorithm>

namespace tessdb {

WitnessLog::WitnessLog(ReplicationContext& context, PartitionId partition)
    : context_(context), partition_(partition) {
  archives_.emplace_back(context, partition, context.view.get_generation());
}

void WitnessLog::prepare_start(LogPosition start) {
  if (!recent_log_.get_buffer().contains(start)) {
    archive_records(0);
  }
}

bool WitnessLog::handle_restart() {
  const LogPosition base = recent_log_.get_buffer().get_base();
  if (base.lsn <= get_archive().get_end().lsn) {
    return false;
  }
  if (get_archive().get_total_bytes() > 0) {
    archives_.emplace_back(context_, partition_, context_.view.get_generation());
  }
  archives_.back().reset(base);
  join_archives();
  return true;
}

void WitnessLog::join_archives() {
  LogArchive& current = archives_.back();
  for (auto earlier = archives_.begin(); is_started() && &*earlier != &current;) {
    if (current.take_preceding_pieces(*earlier)) {
      earlier = archives_.begin();
    } else if (earlier->get_base().lsn >= current.get_base().lsn &&
               (earlier->get_end().lsn <= current.get_synced_lsn() ||
                (earlier->get_generation() < current.get_generation() &&
                 current.get_memory_bytes() == 0))) {
      earlier->reset({});
      earlier = archives_.erase(earlier);
    } else {
      ++earlier;
    }
  }
}

void WitnessLog::add_stored_archives(std::vector<StoredWitnessPiece> pieces) {
  std::ranges::sort(pieces, std::greater(), [](const StoredWitnessPiece& piece) {
    return std::pair(piece.header.last, piece.id);
  });
  std::list<LogArchive> stored_archives;
  for (const StoredWitnessPiece& piece : pieces) {
    const auto successor = std::ranges::find(stored_archives.rbegin(), stored_archives.rend(),
                                             piece.header.last, &LogArchive::get_base);
    if (successor != stored_archives.rend()) {
      successor->prepend_stored_piece(piece);
    } else {
      LogArchive& archive =
          stored_archives.emplace_front(context_, partition_, piece.header.generation);
      archive.reset(piece.header.last);
      archive.prepend_stored_piece(piece);
    }
  }
  archives_.splice(archives_.begin(), stored_archives);
}

std::optional<AckCoverage> WitnessLog::restore_pieces(StoredWitnessLog stored) {
  const std::uint32_t generation = context_.view.get_generation();
  std::optional<LogPosition> commit;
  for (const StoredWitnessPiece& piece : stored.pieces) {
    if (piece.header.generation == generation && piece.header.last > commit) {
      commit = piece.header.last;
    }
  }
  std::optional<AckCoverage> coverage;
  if (stored.tail) {
    const WitnessPieceHeader& header = stored.tail->header;
    if (header.generation < generation && header.record_bytes > 0) {
      stored.pieces.push_back(*stored.tail);
    } else {
      tail_ids_.insert(tail_ids_.begin(), stored.tail->id);
    }
    if (header.generation == generation && header.base >= commit) {
      commit = header.base;
      coverage = header.coverage;
    } else if (header.generation == generation && header.last.lsn == 0) {
      // The log was empty, so its writer has acknowledged nothing. The pieces belong to a log that
      // an earlier view released, and their files had not been removed yet.
      coverage = header.coverage;
    }
  }
  add_stored_archives(std::move(stored.pieces));
  if (is_started() || !commit) {
    return std::nullopt;
  }
  recent_log_.start_witness_log(*commit);
  handle_restart();
  if (coverage) {
    recent_log_.append_encoded(stored.tail_records);
  }
  return coverage;
}

void WitnessLog::start_generation() {
  // The witness may not have learned that the restart epoch is committed.
  recent_log_.advance_commit(get_tail().lsn);
  archive_records(0);
  recent_log_ = {};
  pending_coverage_.reset();
  if (get_archive().get_total_bytes() == 0) {
    archives_.pop_back();
  }
  archives_.emplace_back(context_, partition_, context_.view.get_generation());
}

void WitnessLog::write_tail(AckCoverage coverage) {
  archive_records(0);
  pending_coverage_ = coverage;
  pending_tail_base_ = get_commit_lsn();
}

void WitnessLog::send_tail(AckCoverage coverage) {
  archive_records(0);
  const LogPiece tail = recent_log_.get_buffer().copy_records(
      get_commit_lsn(), get_tail().lsn, std::numeric_limits<std::size_t>::max());
  WriteWitnessPiece request =
      make_write_request(context_, partition_, tail.base, get_tail(), tail.records);
  request.id = tail_ids_.emplace_back(++context_.last_witness_piece);
  request.header.coverage = coverage;
  context_.send_to_witness_store(request);
  is_writing_tail_ = true;
}

void WitnessLog::discard_archive() {
  for (LogArchive& archive : archives_) {
    archive.reset(archive.get_end());
  }
  if (!tail_ids_.empty()) {
    context_.send_to_witness_store(DiscardWitnessPieces{partition_, tail_ids_});
  }
}

// Two logs that hold one position are equal up to it, so the records before the base are committed.
bool WitnessLog::prepend_piece(LogPiece piece) {
  const LogPosition base = get_base();
  std::vector<std::optional<LogPosition>> earlier_ends;
  for (const LogArchive& archive : archives_) {
    earlier_ends.push_back(archive.find_piece_end(base.lsn - 1));
  }
  std::size_t first_offset = 0;
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    const std::size_t end_offset = piece.records.size() - remainder.size();
    if (record->position == base) {
      piece.records.resize(end_offset);
      piece.records.erase(0, first_offset);
      piece.last_lsn = base.lsn;
      archives_.back().prepend_piece(std::move(piece));
      join_archives();
      return true;
    }
    // An earlier archive has the older records.
    if (std::ranges::count(earlier_ends, std::optional(record->position)) > 0) {
      piece.base = record->position;
      first_offset = end_offset;
    }
  }
  return false;
}

Lsn WitnessLog::find_common_lsn(const LogSummary& summary) const {
  Lsn archived_lsn = summary.commit.lsn;
  // A suspended replica may not have learned that the base of its witnesses is committed.
  for (const LogArchive& archive : archives_) {
    if (summary.contains_uncommitted(archive.get_base())) {
      archived_lsn = std::max(archived_lsn, archive.get_base().lsn);
    }
  }
  return recent_log_.get_buffer().find_common_prefix(summary).value_or(archived_lsn);
}

bool WitnessLog::is_readable(const LogArchive& archive, Lsn lsn, ReadDirection direction) const {
  return archive.contains(lsn) && (direction == ReadDirection::kBackward ||
                                   archive.get_generation() == get_archive().get_generation());
}

bool WitnessLog::contains(Lsn lsn) const {
  return (lsn > recent_log_.get_buffer().get_base().lsn && lsn <= get_tail().lsn) ||
         std::ranges::any_of(archives_, [&](const LogArchive& archive) {
           return is_readable(archive, lsn, ReadDirection::kForward);
         });
}

LogArchive* WitnessLog::find_archive(std::uint32_t generation, Lsn lsn) {
  LogArchive* best = nullptr;
  for (LogArchive& archive : archives_) {
    if (archive.get_generation() == generation && archive.contains(lsn) &&
        (best == nullptr || archive.get_end() > best->get_end())) {
      best = &archive;
    }
  }
  return best;
}

bool WitnessLog::has_pending_read(NodeId reader) const {
  return std::ranges::any_of(
      archives_, [&](const LogArchive& archive) { return archive.has_pending_read(reader); });
}

bool WitnessLog::has_bad_disk(TimePoint now) const {
  return std::ranges::any_of(archives_,
                             [&](const LogArchive& archive) { return archive.has_bad_disk(now); });
}

void WitnessLog::read_piece(Lsn lsn, ReadDirection direction, NodeId reader,
                            PieceCallback callback) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  const auto archive = std::ranges::max_element(archives_, {}, [&](const LogArchive& candidate) {
    return std::tuple(is_readable(candidate, lsn, direction), candidate.get_generation(),
                      candidate.get_end());
  });
  const bool is_recent = lsn > buffer.get_base().lsn && lsn <= get_tail().lsn;
  if (!is_recent && is_readable(*archive, lsn, direction)) {
    archive->read_piece(lsn, reader, std::move(callback));
  } else {
    callback(buffer.copy_piece(lsn, direction, context_.settings.copy_piece_bytes));
  }
}

void WitnessLog::handle_disk_message(const Message& message, TimePoint now) {
  dispatch_message<WitnessPieceWritten>(message, [&](const WitnessPieceWritten& written) {
    if (is_writing_tail_ && written.id == tail_ids_.back()) {
      is_writing_tail_ = false;
      has_failed_tail_write_ = !written.is_ok;
    }
  });
  for (LogArchive& archive : archives_) {
    archive.handle_message(message, now);
  }
}

void WitnessLog::archive_records(std::size_t retained_bytes) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  LogArchive& archive = archives_.back();
  while (buffer.count_bytes_after(archive.get_end().lsn) -
             buffer.count_bytes_after(get_commit_lsn()) >
         retained_bytes) {
    LogPiece piece = buffer.copy_records(archive.get_end().lsn, get_commit_lsn(),
                                         context_.settings.copy_piece_bytes);
    const LogPosition last = buffer.get_position(piece.last_lsn);
    archive.append_piece(std::move(piece), last);
  }
}

std::uint64_t WitnessLog::count_unwritten_bytes() const {
  std::uint64_t byte_count = 0;
  for (const LogArchive& archive : archives_) {
    byte_count += archive.get_memory_bytes();
  }
  return byte_count;
}

TimePoint WitnessLog::poll(TimePoint now) {
  join_archives();
  // Records that reach the disk early keep a TailMirror small.
  archive_records((context_.shared_memory != nullptr ? 0 : context_.get_retained_bytes()) +
                  context_.settings.copy_piece_bytes);
  recent_log_.trim(context_.get_retained_bytes(), get_archive().get_end().lsn);
  if (pending_coverage_ && get_archive().get_synced_lsn() >= pending_tail_base_) {
    send_tail(*pending_coverage_);
    pending_coverage_.reset();
  }
  TimePoint deadline = kNever;
  for (LogArchive& archive : archives_) {
    deadline = std::min(deadline, archive.poll(now));
  }
  return deadline;
}

}  // namespace tessdb
