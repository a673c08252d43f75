#pragma once

#include "common/file_descriptor.h"
#include "gateway/runtime/session_task.h"
#include "security/tls.h"

namespace tessdb::gateway {

struct FrontendMessage {
  char type = 0;
  ByteView payload;  // Valid until the next read from the stream.
};

// A buffered, optionally encrypted socket whose calls block their SessionTask. A disconnection, an
// oversized message, the deadline and a shutdown throw ConnectionEnd.
class ClientStream {
 public:
  ClientStream(FileDescriptor socket, SessionTask& task)
      : socket_(std::move(socket)), task_(task) {}

  // For the event loop, which watches the socket in edge-triggered mode.
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  void handle_events(std::uint32_t events);
  void request_shutdown(std::string reason) { task_.request_shutdown(std::move(reason)); }
  [[nodiscard]] bool is_shutting_down() const { return task_.is_shutting_down(); }

  // Ends the session with 57P01 once it is idle without a transaction.
  void request_drain();

  [[nodiscard]] SessionTask& get_task() const { return task_; }
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }
  void set_max_message_size(std::size_t size) { max_message_size_ = size; }
  // Flushes, and encrypts everything after that.
  void start_tls(const TlsContext& context);
  [[nodiscard]] bool is_encrypted() const { return tls_.has_value(); }

  // Reads a message without a type byte, such as the startup message.
  ByteView read_startup_packet();
  // Call it when the client has all answers. Unless the next message has begun to arrive, waits for
  // that and discards cancel requests, because they found no statement to cancel.
  // After a `timeout` other than zero, it ends the session with 25P03.
  void wait_while_idle(bool is_in_transaction = true, Duration timeout = {});
  FrontendMessage peek_message();
  FrontendMessage read_message();

  [[nodiscard]] Buffer& get_output() { return output_; }
  void flush_output();
  void flush_if_full();

 private:
  // Returns the first `size` unread bytes, waiting for them if necessary.
  ByteView peek_bytes(std::size_t size);
  ByteView peek_payload(std::size_t length_offset);
  void receive_input();
  void send_bytes(Buffer& bytes);
  void wait_for_event();

  FileDescriptor socket_;
  SessionTask& task_;
  std::optional<TlsSession> tls_;
  Buffer input_;
  std::size_t input_offset_ = 0;
  Buffer output_;
  Buffer encrypted_output_;
  std::size_t max_message_size_ = 10'000;
  TimePoint deadline_ = kNever;
  TimePoint idle_deadline_ = kNever;
  bool is_readable_ = true;
  bool has_hung_up_ = false;
  bool is_draining_ = false;
  bool is_between_transactions_ = false;  // And waiting for the client.
};

}  // namespace tessdb::gateway
