#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/buffer.h"
#include "common/file_descriptor.h"

struct io_uring;

namespace tessdb {

// Performs the non-blocking reads and writes of many sockets in one io_uring system call, or in one
// system call each where io_uring is unavailable. See journal/io_uring.md. Not thread-safe.
class SocketBatch {
 public:
  explicit SocketBatch(bool may_use_io_uring) : may_create_ring_(may_use_io_uring) {}

  // submit sets `result` to the byte count or the negated error number. All arguments must stay
  // valid until then.
  void add_receive(const FileDescriptor& socket, std::span<char> destination, int& result) {
    operations_.push_back({socket.get(), nullptr, destination.data(), destination.size(), &result});
  }
  void add_send(const FileDescriptor& socket, ByteView bytes, int& result) {
    operations_.push_back({socket.get(), bytes.data(), nullptr, bytes.size(), &result});
  }
  void submit();

 private:
  struct Operation {
    int socket;
    const char* source;
    char* destination;  // Null for a send.
    std::size_t size;
    int* result;
  };
  struct RingDeleter {
    void operator()(io_uring* ring) const;
  };

  void create_ring();
  // Returns the number of leading `operations` that were performed.
  std::size_t submit_to_ring(std::span<const Operation> operations);

  std::vector<Operation> operations_;
  std::unique_ptr<io_uring, RingDeleter> ring_;
  bool may_create_ring_;
};

}  // namespace tessdb
