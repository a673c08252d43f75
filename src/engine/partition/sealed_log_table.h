#pragma once

#include <map>
#include <string>
#include <vector>

#include "engine/records/state_records.h"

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

  void add_piece(const SealedPieceRecord& record);
  void add_pieces(const PieceMap& pieces);
  void remove_piece(const Key& key);
  // Returns the removed pieces.
  PieceMap remove_log(const SealedLogId& log);

  [[nodiscard]] const PieceMap& get_pieces() const { return pieces_; }
  // Returns the pieces of `log` in log order. They are valid until the table changes.
  [[nodiscard]] std::vector<SealedPieceRecord> list_pieces(const SealedLogId& log) const;
  [[nodiscard]] std::vector<SealedLogId> list_logs() const;
  // Returns the last piece of `log` whose base is at most `position`.
  [[nodiscard]] std::optional<SealedPieceRecord> find_piece(const SealedLogId& log,
                                                            LogPosition position) const;
  // Returns the base of the first piece of `log`.
  [[nodiscard]] std::optional<LogPosition> find_base(const SealedLogId& log) const;
  [[nodiscard]] std::uint64_t get_bytes() const { return bytes_; }

 private:
  PieceMap pieces_;
  std::uint64_t bytes_ = 0;
};

}  // namespace tessdb
