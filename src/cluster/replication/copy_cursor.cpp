#include "cluster/replication/copy_cursor.h"

#include <algorithm>

namespace tessdb {

bool CopyCursor::read_piece(Buffer& output, std::size_t target_bytes, Lsn lsn) {
  for (const std::size_t start_size = output.size(); output.size() == start_size;) {
    if (!cursor_->read_piece(output, target_bytes)) {
      return false;
    }
  }
  positions_.push_back(
      {positions_.empty() ? 1 : positions_.back().piece_count + 1, lsn, cursor_->clone()});
  return true;
}

void CopyCursor::release_positions(Lsn lsn) {
  while (positions_.size() > 1 && positions_[1].lsn < lsn) {
    positions_.pop_front();
  }
}

bool CopyCursor::rewind_to_piece(std::uint64_t piece_count) {
  const auto position = std::ranges::find(positions_, piece_count, &Position::piece_count);
  if (position == positions_.end()) {
    return false;
  }
  cursor_ = position->cursor->clone();
  positions_.erase(std::next(position), positions_.end());
  return true;
}

}  // namespace tessdb
