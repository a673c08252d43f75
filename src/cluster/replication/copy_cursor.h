#pragma once

#include <deque>
#include <memory>

#include "engine/partition/replicated_state.h"

namespace tessdb {

// Reads the pieces of one copy, and can return to the position after any piece that its receiver
// may have installed last. So a copy outlives its stream, and the role of its sender: the installed
// pieces show committed states, and only the later ones may have been lost or revoked.
// Not thread-safe.
class CopyCursor {
 public:
  // `id` is that of the copy's first stream. `state` must outlive the cursor's use.
  CopyCursor(std::uint64_t id, ReplicatedState& state) : id_(id), cursor_(state.start_snapshot()) {}

  // Appends the next piece, which shows the state at `lsn`. At the end it appends nothing, and
  // returns false.
  bool read_piece(Buffer& output, std::size_t target_bytes, Lsn lsn);
  // Call it when the receiver has installed the pieces that were read before `lsn`.
  void release_positions(Lsn lsn);
  // Continues after the first `piece_count` pieces. Returns false, and changes nothing, if that
  // position is unknown.
  [[nodiscard]] bool rewind_to_piece(std::uint64_t piece_count);

  [[nodiscard]] std::uint64_t get_id() const { return id_; }

 private:
  struct Position {
    std::uint64_t piece_count = 0;
    Lsn lsn = 0;  // Of the last of those pieces.
    std::unique_ptr<SnapshotCursor> cursor;
  };

  std::uint64_t id_;
  std::unique_ptr<SnapshotCursor> cursor_;
  std::deque<Position> positions_;  // Consecutive ones, up to the current one.
};

}  // namespace tessdb
