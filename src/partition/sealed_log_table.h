#pragma once

#include <map>
#include <string>
#include <vector>

#include "partition/state_records.h"

namespace tessdb {

// The log pieces that a partition holds for offline groups. Applying a record twice has no further
// effect, so a fuzzy snapshot may read the pieces at any time.
class SealedLogTable {
 public:
  struct Key {
    SealedLogId log;
    LogPosition base;  // The position before the piece's first record.

    friend constexpr auto operator<=>(const Key&, const Key&) = default;
  };
  using PieceMap = std::map<Key, std::string>;

  void add_piece(const SealedPieceRecord& record) {
    pieces_[{record.log, record.base}] = record.records.bytes;
  }
  void add_pieces(PieceMap pieces) { pieces_.merge(pieces); }
  void remove_piece(const Key& key) { pieces_.erase(key); }
  // Returns the removed pieces.
  PieceMap remove_log(const SealedLogId& log);

  [[nodiscard]] const PieceMap& get_pieces() const { return pieces_; }
  // Returns the pieces of `log` in log order. They are valid until the table changes.
  [[nodiscard]] std::vector<SealedPieceRecord> list_pieces(const SealedLogId& log) const;
  [[nodiscard]] std::vector<SealedLogId> list_logs() const;

 private:
  PieceMap pieces_;
};

}  // namespace tessdb
