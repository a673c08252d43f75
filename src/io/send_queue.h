#pragma once

#include <list>

#include "common/buffer.h"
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

  // Adds a send of the tail to `batch`, unless there is a backlog. The queue must not change until
  // the batch has been submitted and finish_write has been called.
  void start_write(const FileDescriptor& socket, SocketBatch& batch);
  Status finish_write();
  // Sends as much of the backlog as the socket accepts in one system call.
  Status write_backlog(const FileDescriptor& socket);

 private:
  void move_tail_to_backlog();
  void consume_backlog(std::size_t count);

  std::list<Buffer> backlog_;
  std::size_t front_offset_ = 0;
  std::size_t backlog_size_ = 0;
  Buffer tail_;
  int write_result_ = 0;
};

}  // namespace tessdb
