#include "cluster/replication/witness_log.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr std::size_t kMaxArchiveCount = 4;

}  // namespace

WitnessLog::WitnessLog(ReplicationContext& context, PartitionId partition)
    : context_(context), partition_(partition) {
  archives_.emplace_back(context, partition);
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
    archives_.emplace_back(context_, partition_);
  }
  archives_.back().reset(base);
  if (archives_.size() > kMaxArchiveCount) {
    archives_.front().drop_all_pieces("it has too many gaps");
    archives_.pop_front();
  }
  return true;
}

void WitnessLog::discard_archive() {
  discard_earlier_archives();
  archives_.back().reset(get_archive().get_end());
}

void WitnessLog::discard_earlier_archives() {
  while (has_earlier_archives()) {
    archives_.front().reset({});
    archives_.pop_front();
  }
}

// Two logs that hold one position are equal up to it, so the records before the base are committed.
bool WitnessLog::prepend_piece(LogPiece piece) {
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    if (record->position == get_base()) {
      piece.records.resize(piece.records.size() - remainder.size());
      piece.last_lsn = record->position.lsn;
      archives_.back().prepend_piece(std::move(piece));
      return true;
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

void WitnessLog::read_piece(Lsn lsn, ReadDirection direction, NodeId reader,
                            PieceCallback callback) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  const auto archive = std::ranges::find_if(
      archives_, [&](const LogArchive& candidate) { return candidate.contains(lsn); });
  if (lsn <= buffer.get_base().lsn && archive != archives_.end()) {
    archive->read_piece(lsn, reader, std::move(callback));
  } else {
    callback(buffer.copy_piece(lsn, direction, context_.settings.copy_piece_bytes));
  }
}

void WitnessLog::handle_disk_message(const Message& message, TimePoint now) {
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
  recent_log_.trim(0, archive.get_end().lsn);
}

std::uint64_t WitnessLog::count_unwritten_bytes() const {
  std::uint64_t byte_count = 0;
  for (const LogArchive& archive : archives_) {
    byte_count += archive.get_memory_bytes();
  }
  return byte_count;
}

TimePoint WitnessLog::poll(bool is_memory_full, TimePoint now) {
  archive_records(context_.get_retained_bytes() + context_.settings.copy_piece_bytes);
  TimePoint deadline = kNever;
  for (LogArchive& archive : archives_) {
    deadline = std::min(deadline, archive.poll(is_memory_full, now));
  }
  return deadline;
}

}  // namespace tessdb
