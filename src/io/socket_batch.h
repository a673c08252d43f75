#pragma once

#include <liburing.h>

#include <optional>

#include "common/buffer.h"
#include "common/file_descriptor.h"

namespace tessdb {

// Performs the non-blocking reads or writes of many sockets in one io_uring system call.
class SocketBatch {
 public:
  SocketBatch() {
    TESSDB_CHECK(io_uring_queue_init(kCapacity, &ring_, IORING_SETUP_COOP_TASKRUN) == 0);
  }
  SocketBatch(const SocketBatch&) = delete;
  ~SocketBatch() { io_uring_queue_exit(&ring_); }

  // submit sets `result` to the byte count or to the negated error number.
  void add_receive(const FileDescriptor& socket, char* data, std::size_t size,
                   std::optional<int>& result) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_recv(entry, socket.get(), data, size, MSG_DONTWAIT);
    io_uring_sqe_set_data(entry, &result);
  }
  void add_send(const FileDescriptor& socket, ByteView bytes, std::optional<int>& result) {
    io_uring_sqe* entry = get_entry();
    io_uring_prep_send(entry, socket.get(), bytes.data(), bytes.size(),
                       MSG_DONTWAIT | MSG_NOSIGNAL);
    io_uring_sqe_set_data(entry, &result);
  }

  void submit() {
    for (; pending_count_ > 0; --pending_count_) {
      io_uring_cqe* completion = nullptr;
      while (io_uring_peek_cqe(&ring_, &completion) != 0) {
        io_uring_submit_and_wait(&ring_, pending_count_);
      }
      *static_cast<std::optional<int>*>(io_uring_cqe_get_data(completion)) = completion->res;
      io_uring_cqe_seen(&ring_, completion);
    }
  }

 private:
  static constexpr unsigned kCapacity = 256;

  io_uring_sqe* get_entry() {
    if (pending_count_ == kCapacity) {
      submit();
    }
    ++pending_count_;
    return io_uring_get_sqe(&ring_);
  }

  io_uring ring_{};
  unsigned pending_count_ = 0;
};

}  // namespace tessdb
