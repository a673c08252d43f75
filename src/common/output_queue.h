#pragma once

#include <list>

#include "common/buffer.h"

namespace tessdb {

// Bytes that await their receiver: a backlog and then a tail. The backlog is kept in chunks, so
// that it never needs a large reallocation and its memory is freed as it drains. Not thread-safe.
class OutputQueue {
 public:
  // Returns the buffer to which new bytes are appended.
  Buffer& get_tail() { return tail_; }
  [[nodiscard]] std::size_t get_size() const { return backlog_size_ + tail_.size(); }
  [[nodiscard]] bool has_backlog() const { return backlog_size_ != 0; }

  void move_tail_to_backlog() {
    if (!tail_.empty()) {
      backlog_size_ += tail_.size();
      backlog_.push_back(std::exchange(tail_, Buffer()));
    }
  }
  // Call it regularly while there is a backlog.
  void move_full_tail_to_backlog() {
    constexpr std::size_t kChunkSize = 256 * kKiB;
    if (tail_.size() >= kChunkSize) {
      move_tail_to_backlog();
    }
  }

  // Calls `visit` with each chunk of the backlog, until it returns false.
  template <typename Visitor>
  void visit_backlog(Visitor&& visit) const {
    std::size_t offset = front_offset_;
    for (const Buffer& chunk : backlog_) {
      if (!visit(chunk.get_view().substr(std::exchange(offset, 0)))) {
        return;
      }
    }
  }
  // Precondition: the backlog has at least `count` bytes.
  void consume_backlog(std::size_t count) {
    backlog_size_ -= count;
    front_offset_ += count;
    while (!backlog_.empty() && front_offset_ >= backlog_.front().size()) {
      front_offset_ -= backlog_.front().size();
      backlog_.pop_front();
    }
  }

 private:
  std::list<Buffer> backlog_;
  std::size_t front_offset_ = 0;
  std::size_t backlog_size_ = 0;
  Buffer tail_;
};

}  // namespace tessdb
