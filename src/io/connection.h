#pragma once

#include <memory>

#include "io/input_arena.h"
#include "io/poller.h"
#include "io/send_queue.h"
#include "protocol/actor.h"
#include "security/tls.h"

namespace tessdb {

struct Link;

// A stream of frames over a non-blocking socket, with optional TLS. Its address is its token in the
// poller, so its owner keeps a closed connection until the current events have been handled. After
// an error the owner closes it. Not thread-safe.
class Connection {
 public:
  // `poller` must outlive the result. If `is_connecting`, writability is polled until the first
  // flush.
  static Result<std::unique_ptr<Connection>> create(FileDescriptor socket, Poller& poller,
                                                    std::uint64_t id, bool is_connecting);
  Connection(FileDescriptor socket, Poller& poller, std::uint64_t id)
      : socket_(std::move(socket)), poller_(poller), id_(id) {}

  // Encrypts all later traffic. Frames are held back until the TLS handshake completes.
  Status start_tls(std::unique_ptr<TlsSession> session);

  // Reads about `quota` bytes in one system call and returns the frames that are now complete. They
  // are valid until `arena` is cleared. A payload above `max_payload_size` is kLimitExceeded.
  Result<ByteView> read_frames(InputArena& arena, std::size_t quota, std::size_t max_payload_size);

  // Both make `batch` perform the system call of the next read_frames or flush.
  void prepare_read(SocketBatch& batch, char* data, std::size_t size) {
    prefetched_data_ = data;
    batch.add_receive(socket_, data, size, prefetch_result_);
  }
  void prepare_write(SocketBatch& batch) { send_queue_.prepare_write(batch, socket_); }

  Buffer& get_send_buffer() { return tls_ ? plaintext_ : send_queue_.get_tail(); }
  // Makes at most one system call, and none if the socket was full and `is_writable` is false.
  // Input is not polled while more than `backpressure_bytes` remain queued.
  Status flush(bool is_writable, std::size_t backpressure_bytes = SIZE_MAX);

  // Tells the peer why the connection ends, if the socket accepts that at once.
  void send_rejection(const Status& status);
  void close();

  // Frees send buffers that were mostly unused since the last call. Returns true if any remain.
  bool shrink_buffers();

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return plaintext_.size() + send_queue_.get_size();
  }
  [[nodiscard]] std::size_t get_buffered_bytes() const {
    return get_queued_bytes() + partial_frame_.size();
  }
  // Returns the payload size that the incomplete frame at the end of the input declares.
  [[nodiscard]] std::size_t get_partial_payload_size() const {
    return peek_payload_size(partial_frame_.get_view());
  }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  [[nodiscard]] std::uint64_t get_id() const { return id_; }

  // The link that uses this connection; null during the handshake.
  [[nodiscard]] Link* get_link() const { return link_; }
  void set_link(Link* link) { link_ = link; }

 private:
  Status receive_bytes(Buffer& destination, std::size_t count, InputArena& arena);

  FileDescriptor socket_;
  Poller& poller_;
  std::uint64_t id_;
  Link* link_ = nullptr;
  std::uint32_t polled_events_ = 0;
  std::unique_ptr<TlsSession> tls_;
  const char* prefetched_data_ = nullptr;
  std::optional<int> prefetch_result_;
  Buffer partial_frame_;
  Buffer plaintext_;  // Frames that await encryption.
  SendQueue send_queue_;
  std::size_t peak_queued_bytes_ = 0;
};

// Returns kLimitExceeded if `size` exceeds `max_size`.
Status check_payload_size(std::size_t size, std::size_t max_size);

// Maps the error that ended a connection, or an attempt to connect, to what the actor is told.
LinkFailure classify_failure(const Status& status);

}  // namespace tessdb
