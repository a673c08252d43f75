#include "cluster/replication/witness_log.h"

#include <algorithm>

namespace tessdb {
namespace {

// Returns the most recent of `archives` that satisfies `predicate`, or nullptr.
auto* find_newest_archive(auto& archives, const auto& predicate) {
  auto& newest = *std::ranges::max_element(archives, {}, [&](const LogArchive& archive) {
    return std::tuple(predicate(archive), archive.get_generation(), archive.get_end());
  });
  return predicate(newest) ? &newest : nullptr;
}

void truncate_after_close(Epoch epoch, LogPiece& piece) {
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    if (find_closed_epoch(*record) >= epoch) {
      piece.last_lsn = record->position.lsn;
      piece.records.resize(piece.records.size() - remainder.size());
      return;
    }
  }
}

// Returns the part of `records` after `position`, or nullopt if no record has that position.
std::optional<ByteView> find_records_after(LogPosition position, ByteView records) {
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    if (record->position == position) {
      return records;
    }
  }
  return std::nullopt;
}

}  // namespace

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

// The rest of an earlier generation is known to be discarded only once a later record follows.
bool WitnessLog::supersedes_archive(const LogArchive& earlier) const {
  const LogArchive& current = get_archive();
  const LogPosition synced_end = current.find_synced_end();
  return earlier.get_base().lsn >= current.get_base().lsn &&
         (earlier.get_end().lsn <= synced_end.lsn ||
          (earlier.get_generation() < current.get_generation() &&
           synced_end.term >= context_.view.generation_term));
}

void WitnessLog::join_archives() {
  LogArchive& current = archives_.back();
  for (auto earlier = archives_.begin(); is_started() && &*earlier != &current;) {
    if (current.take_preceding_pieces(*earlier)) {
      earlier = archives_.begin();
    } else if (supersedes_archive(*earlier)) {
      earlier->reset({});
      earlier = archives_.erase(earlier);
    } else {
      ++earlier;
    }
  }
}

void WitnessLog::add_stored_archives(std::vector<StoredWitnessPiece> pieces) {
  std::ranges::sort(pieces, std::greater(), [](const StoredWitnessPiece& piece) {
    return std::tuple(piece.header.last, !piece.header.is_increment, piece.id);
  });
  std::list<LogArchive> stored_archives;
  DiscardWitnessPieces replaced_increments{partition_};
  for (const StoredWitnessPiece& piece : pieces) {
    if (piece.header.is_increment &&
        std::ranges::any_of(stored_archives, [&](const LogArchive& archive) {
          return archive.get_generation() == piece.header.generation &&
                 archive.contains(piece.header.base.lsn + 1) &&
                 archive.contains(piece.header.last.lsn);
        })) {
      replaced_increments.ids.push_back(piece.id);
      continue;
    }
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
  context_.send_to_witness_store(replaced_increments);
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
  ByteView tail_records = stored.tail_records;
  if (stored.tail) {
    const WitnessPieceHeader& header = stored.tail->header;
    tail_ids_.insert(tail_ids_.begin(), stored.tail->id);
    if (header.generation == generation && header.last.lsn == 0) {
      // The log was empty, so its writer has acknowledged nothing. Any pieces of this generation
      // belong to a log that an earlier view released, and their files had not been removed yet.
      coverage = header.coverage;
    } else if (header.generation == generation && header.base >= commit) {
      commit = header.base;
      coverage = header.coverage;
    } else if (header.generation == generation && commit) {
      // A later process that could not read the tail has followed the primary, and has archived
      // some of the tail's records as committed. The log still ends with the tail.
      if (const std::optional<ByteView> remainder = find_records_after(*commit, tail_records)) {
        tail_records = *remainder;
        coverage = header.coverage;
      }
    }
  }
  add_stored_archives(std::move(stored.pieces));
  if (is_started()) {
    return std::nullopt;
  }
  if (!commit) {
    return coverage;
  }
  recent_log_.start_witness_log(*commit);
  handle_restart();
  if (coverage) {
    recent_log_.append_encoded(tail_records);
    // The stream of that later process may have started within the tail.
    const WitnessPieceHeader& header = stored.tail.value().header;
    prepend_piece({header.base, std::move(stored.tail_records), header.last.lsn});
  }
  return coverage;
}

void WitnessLog::restore_mirrored_tail(const MirroredTail& tail) {
  const LogPosition base = tail.piece.base;
  if (!is_started() || (base.lsn > get_commit_lsn() && !recent_log_.get_buffer().contains(base))) {
    archive_records(0);
    recent_log_.start_witness_log(base);
    handle_restart();
  }
  recent_log_.merge_piece(tail.piece, tail.commit_lsn);
}

bool WitnessLog::remove_lost_piece(WitnessPieceId id) {
  const LogPosition base = get_base();
  for (auto archive = archives_.begin(); archive != archives_.end(); ++archive) {
    LogArchive older(context_, partition_, archive->get_generation());
    archive->split_at_lost_piece(id, older);
    if (older.get_total_bytes() > 0) {
      archives_.insert(archive, std::move(older));
    }
  }
  return get_base() != base;
}

void WitnessLog::update_mirror(ReplicaMirror& mirror) const {
  if (!is_started()) {
    return mirror.record_end(partition_, std::nullopt);
  }
  mirror.record_log(partition_, recent_log_.get_buffer(),
                    get_archive().find_synced_end(/*includes_backfill=*/false).lsn,
                    get_commit_lsn(), /*is_witness=*/true);
}

void WitnessLog::start_generation() {
  archive_records(0);
  recent_log_ = {};
  closes_ = {};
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

std::optional<Epoch> WitnessLog::find_restart_epoch(const LogArchive& archive) const {
  const std::vector<Epoch>& epochs = context_.view.restart_epochs;
  return archive.get_generation() <= epochs.size()
             ? std::optional(epochs[archive.get_generation() - 1])
             : std::nullopt;
}

bool WitnessLog::has_surviving_record(const LogArchive& archive, Lsn lsn,
                                      Epoch closed_epoch) const {
  const std::optional<Epoch> restart_epoch = find_restart_epoch(archive);
  return archive.contains(lsn) &&
         (!restart_epoch ||
          (closed_epoch < restart_epoch && archive.get_min_restart_epoch(lsn) <= restart_epoch &&
           !may_have_discarded_history(context_.view, archive.get_generation())));
}

const LogArchive* WitnessLog::find_forward_source(Lsn lsn, Epoch closed_epoch) const {
  return is_recent(lsn) ? nullptr : find_newest_archive(archives_, [&](const LogArchive& archive) {
    return has_surviving_record(archive, lsn, closed_epoch);
  });
}

bool WitnessLog::has_pending_read(NodeId reader) const {
  return std::ranges::any_of(
      archives_, [&](const LogArchive& archive) { return archive.has_pending_read(reader); });
}

bool WitnessLog::has_bad_disk(TimePoint now) const {
  return std::ranges::any_of(archives_,
                             [&](const LogArchive& archive) { return archive.has_bad_disk(now); });
}

void WitnessLog::read_backward(Lsn lsn, NodeId reader, PieceCallback callback) {
  LogArchive* archive = find_newest_archive(
      archives_, [&](const LogArchive& candidate) { return candidate.contains(lsn); });
  if (archive != nullptr && !is_recent(lsn)) {
    archive->read_piece(lsn, reader, std::move(callback));
  } else {
    callback(recent_log_.get_buffer().copy_piece(lsn, ReadDirection::kBackward,
                                                 context_.settings.copy_piece_bytes));
  }
}

void WitnessLog::read_forward(Lsn lsn, Epoch closed_epoch, NodeId reader, PieceCallback callback) {
  LogArchive* archive = find_newest_archive(archives_, [&](const LogArchive& candidate) {
    return has_surviving_record(candidate, lsn, closed_epoch);
  });
  if (archive == nullptr || is_recent(lsn)) {
    callback(recent_log_.get_buffer().copy_piece(lsn, ReadDirection::kForward,
                                                 context_.settings.copy_piece_bytes));
  } else if (const std::optional<Epoch> restart_epoch = find_restart_epoch(*archive)) {
    archive->read_piece(lsn, reader, [restart_epoch, callback](LogPiece piece) {
      truncate_after_close(*restart_epoch, piece);
      callback(piece);
    });
  } else {
    archive->read_piece(lsn, reader, std::move(callback));
  }
}

void WitnessLog::discount_pause(TimePoint now) {
  const TimePoint last_time = std::min(std::exchange(last_call_time_, now), now);
  const Duration pause = now - last_time - get_max_counted_interval();
  if (pause <= Duration{}) {
    return;
  }
  closes_.postpone_deadlines(pause);
  for (LogArchive& archive : archives_) {
    if (archive.is_timing_write(last_time)) {
      archive.postpone_stall(pause);
    }
  }
}

void WitnessLog::handle_disk_message(const Message& message, TimePoint now) {
  discount_pause(now);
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

void WitnessLog::write_close_records(TimePoint now) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  // A slower disk would leave too little of max_durable_lag for the disks of the replicas.
  const Duration timeout = context_.actor.config.durability.disk_timeout / 2;
  closes_.scan_records(buffer, get_commit_lsn(), now + timeout);
  LogArchive& archive = archives_.back();
  const Lsn written_lsn = archive.get_increment_end().lsn;
  if (closes_.get_last_close_lsn() > written_lsn && archive.can_append_increment(now)) {
    archive.append_increment(
        buffer.copy_records(written_lsn, get_commit_lsn(), std::numeric_limits<std::size_t>::max()),
        buffer.get_position(get_commit_lsn()));
  }
}

TimePoint WitnessLog::poll(TimePoint now) {
  discount_pause(now);
  join_archives();
  archive_records(get_archive().needs_piece() ? 0 : context_.settings.copy_piece_bytes);
  write_close_records(now);
  recent_log_.trim(context_.get_retained_bytes(), get_archive().get_end().lsn);
  if (pending_coverage_ && get_archive().get_synced_lsn() >= pending_tail_base_) {
    send_tail(*pending_coverage_);
    pending_coverage_.reset();
  }
  TimePoint deadline = kNever;
  bool is_timing_disk = closes_.get_deadline() != kNever;
  for (LogArchive& archive : archives_) {
    deadline = std::min(deadline, archive.poll(now));
    is_timing_disk |= archive.is_timing_write(now);
  }
  return is_timing_disk ? std::min(deadline, now + get_max_counted_interval() / 2) : deadline;
}

}  // namespace tessdb
