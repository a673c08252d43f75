#include "replication/witness_log.h"

namespace tessdb {

bool WitnessLog::handle_restart() {
  const LogPosition base = recent_log_.get_buffer().get_base();
  const bool has_gap = base.lsn > archive_.get_end().lsn;
  if (has_gap) {
    archive_.reset(base);
  }
  return has_gap;
}

// Two logs that hold one position are equal up to it, so the records before the base are committed.
bool WitnessLog::prepend_piece(LogPiece piece) {
  ByteView remainder = piece.records;
  while (const std::optional<LogRecord> record = consume_log_record(remainder)) {
    if (record->position == get_base()) {
      piece.records.resize(piece.records.size() - remainder.size());
      archive_.prepend_piece(std::move(piece));
      return true;
    }
  }
  return false;
}

Lsn WitnessLog::find_common_lsn(const LogSummary& summary) const {
  return recent_log_.get_buffer().find_common_prefix(summary).value_or(summary.commit.lsn);
}

void WitnessLog::read_piece(Lsn lsn, ReadDirection direction, NodeId reader,
                            PieceCallback callback) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  if (lsn > get_base().lsn && lsn <= buffer.get_base().lsn) {
    archive_.read_piece(lsn, reader, std::move(callback));
  } else {
    callback(buffer.copy_piece(lsn, direction, context_.settings.copy_piece_bytes));
  }
}

TimePoint WitnessLog::poll(TimePoint now) {
  const LogBuffer& buffer = recent_log_.get_buffer();
  const ReplicationSettings& settings = context_.settings;
  const auto count_archivable_bytes = [&] {
    return buffer.count_bytes_after(archive_.get_end().lsn) -
           buffer.count_bytes_after(get_commit_lsn());
  };
  while (count_archivable_bytes() > settings.retained_log_bytes + settings.copy_piece_bytes) {
    const auto [piece, last_lsn] =
        buffer.copy_records(archive_.get_end().lsn, get_commit_lsn(), settings.copy_piece_bytes);
    archive_.append_piece(piece, buffer.get_position(last_lsn));
  }
  recent_log_.trim(0, archive_.get_end().lsn);
  return archive_.poll(now);
}

}  // namespace tessdb
