#include "partition/sealed_log_table.h"

namespace tessdb {

SealedLogTable::PieceMap SealedLogTable::remove_log(const SealedLogId& log) {
  PieceMap removed;
  for (auto piece = pieces_.lower_bound({log});
       piece != pieces_.end() && piece->first.log == log;) {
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
