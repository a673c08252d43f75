#pragma once

#include <list>

#include "common/buffer.h"
#include "common/file_descriptor.h"
#include "io/socket_batch.h"

namespace tessdb {

// The bytes that a socket has not accepted yet. A backlog is kept in chunks, so that it never needs
// a large reallocation and its memory is freed as it drains. Not thread-safe.
class SendQueue {
 public:
  // Returns the buffer to which new bytes are appended.
  Buffer& get_tail() { return tail_; }
  [[nodiscard]] std::size_t get_size() const { return backlog_size_ + tail_.size(); }
  [[nodiscard]] bool has_backlog() const { return backlog_size_ != 0; }

  // Makes `batch` perform the system call of the next write_to.
  void prepare_write(SocketBatch& batch, const FileDescriptor& socket) {
    if (!has_backlog() && !tail_.empty()) {
      batch.add_send(socket, tail_.get_view(), batch_result_);
    }
  }
  // Sends what the socket accepts in one system call.
  Status write_to(const FileDescriptor& socket);
  // Moves a large tail to the backlog. Called instead of write_to while the socket is full.
  void limit_tail();

 private:
  void move_tail_to_backlog();
  void consume_backlog(std::size_t count);

  std::list<Buffer> backlog_;
  std::size_t front_offset_ = 0;
  std::size_t backlog_size_ = 0;
  Buffer tail_;
  std::optional<int> batch_result_;
};

}  // namespace tessdb
