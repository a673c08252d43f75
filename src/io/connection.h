#pragma once

#include <memory>

#include "io/input_arena.h"
#include "io/poller.h"
#include "io/send_queue.h"
#include "protocol/frame_rules.h"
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

  // Each start method is followed by the submission of `batch` and then by its finish method.

  // Adds a read of about `quota` bytes to `batch`.
  void start_read(SocketBatch& batch, InputArena& arena, std::size_t quota);
  // Returns the frames that are now complete. They are valid until `arena` is cleared. A payload
  // above `max_payload_size` is kLimitExceeded. Without a started read, there are no frames.
  Result<ByteView> finish_read(InputArena& arena, std::size_t max_payload_size);
  [[nodiscard]] std::size_t get_last_read_size() const { return last_read_size_; }
  // The position of the last read in the ReadScheduler's order.
  [[nodiscard]] std::uint64_t get_read_sequence() const { return read_sequence_; }
  void set_read_sequence(std::uint64_t sequence) { read_sequence_ = sequence; }

  Buffer& get_send_buffer() { return tls_ ? plaintext_ : send_queue_.get_tail(); }
  // Adds a write of the send buffer to `batch`, unless the socket was full.
  Status start_write(SocketBatch& batch);
  // Input is not polled while more than `backpressure_bytes` remain queued.
  Status finish_write(std::size_t backpressure_bytes);
  // Call when the socket becomes writable, before the next start_write.
  Status write_backlog() { return send_queue_.write_backlog(socket_); }
  // Performs all steps of a write, outside any batch.
  Status flush();

  // Tells the peer why the connection ends, if the socket accepts that at once.
  void send_rejection(const Status& status);
  // Returns the socket, which closes unless the caller keeps it.
  FileDescriptor close();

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
  [[nodiscard]] bool assembles_frames_in_arena() const;
  // Replaces the ciphertext that follows `read_prefix_` in `input`.
  Status decrypt_input(ByteView& input, InputArena& arena);

  FileDescriptor socket_;
  Poller& poller_;
  std::uint64_t id_;
  Link* link_ = nullptr;
  std::uint32_t polled_events_ = 0;
  std::unique_ptr<TlsSession> tls_;
  Buffer partial_frame_;
  std::span<char> read_prefix_;  // The copy of `partial_frame_` that the current read extends.
  int read_result_ = -EAGAIN;
  std::size_t last_read_size_ = 0;
  std::uint64_t read_sequence_ = 0;
  Buffer plaintext_;  // Frames that await encryption.
  SendQueue send_queue_;
  std::size_t peak_queued_bytes_ = 0;
};

// Maps the error that ended a connection, or an attempt to connect, to what the actor is told.
LinkFailure classify_failure(const Status& status);

}  // namespace tessdb
