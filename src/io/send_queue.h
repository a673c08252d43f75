#pragma once

#include "common/output_queue.h"
#include "io/socket_batch.h"

namespace tessdb {

// The bytes that a socket has not accepted yet. Not thread-safe.
class SendQueue : public OutputQueue {
 public:
  // Adds a send of the tail to `batch`, unless there is a backlog. The queue must not change until
  // the batch has been submitted and finish_write has been called.
  void start_write(const FileDescriptor& socket, SocketBatch& batch);
  Status finish_write();
  // Sends as much of the backlog as the socket accepts in one system call.
  Status write_backlog(const FileDescriptor& socket);

 private:
  int write_result_ = 0;
};

}  // namespace tessdb
