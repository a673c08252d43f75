#include "engine/partition/sealed_log_table.h"

namespace tessdb {

void SealedLogTable::add_piece(const SealedPieceRecord& record) {
  std::string& records = pieces_[{record.log, record.base}];
  bytes_ += record.records.bytes.size() - records.size();
  records = record.records.bytes;
}

void SealedLogTable::add_pieces(const PieceMap& pieces) {
  for (const auto& [key, records] : pieces) {
    add_piece({key.log, key.base, {records}});
  }
}

void SealedLogTable::remove_piece(const Key& key) {
  bytes_ -= pieces_.extract(key).mapped().size();
}

std::optional<SealedPieceRecord> SealedLogTable::find_piece(const SealedLogId& log,
                                                            LogPosition position) const {
  auto piece = pieces_.upper_bound({log, position});
  if (piece == pieces_.begin() || (--piece)->first.log != log) {
    return std::nullopt;
  }
  return SealedPieceRecord{log, piece->first.base, {piece->second}};
}

std::optional<LogPosition> SealedLogTable::find_base(const SealedLogId& log) const {
  const auto piece = pieces_.lower_bound({log});
  return piece != pieces_.end() && piece->first.log == log ? std::optional(piece->first.base)
                                                           : std::nullopt;
}

SealedLogTable::PieceMap SealedLogTable::remove_log(const SealedLogId& log) {
  PieceMap removed;
  for (auto piece = pieces_.lower_bound({log});
       piece != pieces_.end() && piece->first.log == log;) {
    bytes_ -= piece->second.size();
    removed.insert(pieces_.extract(piece++));
  }
  return removed;
}

std::vector<SealedPieceRecord> SealedLogTable::list_pieces(const SealedLogId& log) const {
  std::vector<SealedPieceRecord> pieces;
  for (auto piece = pieces_.lower_bound({log}); piece != pieces_.end() && piece->first.log == log;
       ++piece) {
    pieces.push_back({log, piece->first.base, {piece->second}});
  }
  return pieces;
}

std::vector<SealedLogId> SealedLogTable::list_logs() const {
  std::vector<SealedLogId> logs;
  for (const auto& [key, records] : pieces_) {
    if (logs.empty() || logs.back() != key.log) {
      logs.push_back(key.log);
    }
  }
  return logs;
}

}  // namespace tessdb
