#include "gateway/protocol/client_stream.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include "gateway/process_memory.h"
#include "gateway/protocol/wire.h"
#include "io/poller.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kLengthSize = sizeof(std::uint32_t);
constexpr std::size_t kFlushThreshold = 64 * kKiB;
constexpr std::size_t kMaxIdleBufferSize = 256 * kKiB;
constexpr std::size_t kMaxIdleOutputSize = 2 * kMiB;

// The rest of a message cannot be skipped, so the session ends.
void check_input_memory(std::size_t size) {
  try {
    check_free_memory(size);
  } catch (const SqlError& error) {
    throw ConnectionEnd(sqlstate::kOutOfMemory, error.what());
  }
}

}  // namespace

void ClientStream::handle_events(std::uint32_t events) {
  has_hung_up_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_hung_up_;
  task_.wake();
}

void ClientStream::start_tls(const TlsContext& context) {
  // Such bytes would later pass for authenticated input.
  if (input_offset_ != input_.size()) {
    throw ConnectionEnd(sqlstate::kProtocolViolation,
                        "received unencrypted data after SSL request");
  }
  flush_output();
  tls_.emplace(context);
}

ByteView ClientStream::read_startup_packet() {
  const ByteView payload = peek_payload(0);
  input_offset_ += kLengthSize + payload.size();
  return payload;
}

void ClientStream::request_drain() {
  is_draining_ = true;
  if (is_between_transactions_) {
    request_shutdown("the gateway is shutting down");
  }
}

void ClientStream::wait_while_idle(bool is_in_transaction, Duration timeout) {
  task_.set_unreported_commit(std::nullopt);
  if (input_offset_ == input_.size()) {
    is_between_transactions_ = !is_in_transaction;
    if (is_draining_) {
      request_drain();
    }
    idle_deadline_ = timeout == Duration::zero() ? kNever : read_clock() + timeout;
    peek_bytes(1);
    idle_deadline_ = kNever;
    is_between_transactions_ = false;
    task_.discard_cancel_request();
  }
}

FrontendMessage ClientStream::peek_message() {
  const char type = peek_bytes(1)[0];
  return {type, peek_payload(1)};
}

FrontendMessage ClientStream::read_message() {
  // The Sync after a commit still gets its answer.
  if (!task_.get_unreported_commit()) {
    task_.check_shutdown();
  }
  const FrontendMessage message = peek_message();
  input_offset_ += 1 + kLengthSize + message.payload.size();
  return message;
}

void ClientStream::flush_output() {
  if (tls_ && !output_.empty()) {
    if (!tls_->is_established() || !tls_->encrypt(output_.get_view(), encrypted_output_).is_ok()) {
      throw ConnectionEnd();
    }
    output_.clear();
  }
  send_bytes(tls_ ? encrypted_output_ : output_);
  if (output_.capacity() > kMaxIdleOutputSize) {
    output_ = {};
    encrypted_output_ = {};
  }
}

void ClientStream::flush_if_full() {
  if (output_.size() >= kFlushThreshold) {
    flush_output();
  }
}

ByteView ClientStream::peek_bytes(std::size_t size) {
  while (input_.size() - input_offset_ < size) {
    if (input_offset_ > 0) {
      std::memmove(input_.data(), input_.data() + input_offset_, input_.size() - input_offset_);
      input_.truncate(input_.size() - std::exchange(input_offset_, 0));
    }
    if (input_.empty() && input_.capacity() > kMaxIdleBufferSize) {
      input_ = {};
    }
    check_input_memory(size);
    receive_input();
  }
  return input_.get_view().substr(input_offset_, size);
}

ByteView ClientStream::peek_payload(std::size_t length_offset) {
  const std::size_t length =
      WireReader(peek_bytes(length_offset + kLengthSize).substr(length_offset))
          .read_integer<std::uint32_t>();
  if (length < kLengthSize || length > max_message_size_) {
    throw ConnectionEnd(sqlstate::kProtocolViolation,
                        fmt::format("message length is {}; expected {} to {}", length, kLengthSize,
                                    max_message_size_));
  }
  return peek_bytes(length_offset + length).substr(length_offset + kLengthSize);
}

void ClientStream::receive_input() {
  // Yielding even when input is ready keeps one client from occupying the thread.
  if (is_readable_) {
    task_.wake();
  }
  do {
    wait_for_event();
  } while (!is_readable_);
  std::array<char, kTlsRecordSize> chunk;
  const ssize_t size = recv(socket_.get(), chunk.data(), chunk.size(), 0);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    throw ConnectionEnd();
  }
  // After a short read, new data raises a new event. An earlier hang-up does not.
  is_readable_ = size == std::ssize(chunk) || has_hung_up_;
  const ByteView bytes(chunk.data(), std::max<ssize_t>(size, 0));
  if (!tls_) {
    return input_.append(bytes);
  }
  const Status status = tls_->decrypt(bytes, input_, encrypted_output_);
  send_bytes(encrypted_output_);
  if (!status.is_ok()) {
    throw ConnectionEnd();
  }
}

void ClientStream::send_bytes(Buffer& bytes) {
  ByteView remainder = bytes.get_view();
  bytes.clear();
  while (!remainder.empty()) {
    const ssize_t size = send(socket_.get(), remainder.data(), remainder.size(), MSG_NOSIGNAL);
    if (size >= 0) {
      remainder.remove_prefix(size);
    } else if (errno == EAGAIN && !is_shutting_down() && read_clock() < deadline_) {
      task_.wait_for_wake(deadline_);
    } else {
      throw ConnectionEnd();
    }
  }
}

void ClientStream::wait_for_event() {
  task_.wait_for_wake(std::min(deadline_, idle_deadline_));
  task_.check_shutdown();
  if (idle_deadline_ != kNever && !is_readable_ && read_clock() >= idle_deadline_) {
    throw ConnectionEnd(sqlstate::kIdleInTransactionTimeout,
                        "terminating connection due to idle-in-transaction timeout");
  }
  if (deadline_ != kNever && read_clock() >= deadline_) {
    throw ConnectionEnd(sqlstate::kProtocolViolation, "authentication timed out");
  }
}

}  // namespace tessdb::gateway
