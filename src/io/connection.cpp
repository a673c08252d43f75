#include "io/connection.h"

#include <sys/socket.h>

#include "security/session_messages.h"

namespace tessdb {
namespace {

// A larger partial frame is extended in its own buffer instead of being copied to the arena.
constexpr std::size_t kMaxCopiedFrameSize = 64 * kKiB;
// The remainder of a large frame is cheap to handle, so this much of it is read beyond the quota.
constexpr std::size_t kLargeFrameReadSize = 256 * kKiB;
constexpr std::size_t kRetainedBufferSize = 4 * kKiB;

Status receive_from_socket(const FileDescriptor& socket, Buffer& destination, std::size_t limit) {
  const std::size_t size = destination.size();
  const ssize_t count = recv(socket.get(), destination.extend(limit), limit, 0);
  destination.truncate(size + std::max<ssize_t>(count, 0));
  if (count == 0) {
    return {ErrorCode::kIoError, "the peer closed the connection"};
  }
  return count > 0 || errno == EAGAIN ? Status() : make_system_error("read from", "the connection");
}

// Returns the incomplete frame at the end of `input`.
Result<ByteView> find_partial_frame(ByteView input, std::size_t max_payload_size) {
  do {
    if (peek_payload_size(input) > max_payload_size) [[unlikely]] {
      return check_payload_size(peek_payload_size(input), max_payload_size);
    }
  } while (consume_frame(input));
  return input;
}

}  // namespace

Result<std::unique_ptr<Connection>> Connection::create(FileDescriptor socket, Poller& poller,
                                                       std::uint64_t id, bool is_connecting) {
  auto connection = std::make_unique<Connection>(std::move(socket), poller, id);
  connection->polled_events_ = is_connecting ? EPOLLOUT : EPOLLIN;
  TESSDB_RETURN_IF_ERROR(
      poller.add_descriptor(connection->socket_, connection->polled_events_, connection.get()));
  return connection;
}

Status Connection::start_tls(std::unique_ptr<TlsSession> session) {
  tls_ = std::move(session);
  Buffer no_plaintext;
  return tls_->decrypt({}, no_plaintext, send_queue_.get_tail());
}

Result<ByteView> Connection::read_frames(InputArena& arena, std::size_t quota,
                                         std::size_t max_payload_size) {
  const std::size_t payload_size = get_partial_payload_size();
  if (payload_size > partial_frame_.size() + quota) {
    quota = std::max(quota, std::min(payload_size - partial_frame_.size(), kLargeFrameReadSize));
  }
  const bool is_large = partial_frame_.size() > kMaxCopiedFrameSize;
  Buffer& buffer =
      is_large
          ? partial_frame_
          : arena.reserve_block(partial_frame_.size() + quota + (tls_ ? 2 * kTlsRecordSize : 0));
  const std::size_t offset = is_large ? 0 : buffer.size();
  if (!is_large) {
    buffer.append(partial_frame_.get_view());
  }
  TESSDB_RETURN_IF_ERROR(receive_bytes(buffer, quota, arena));

  ByteView frames = buffer.get_view().substr(offset);
  TESSDB_ASSIGN_OR_RETURN(remainder, find_partial_frame(frames, max_payload_size));
  frames.remove_suffix(remainder.size());
  if (is_large) {
    if (frames.empty()) {
      return frames;
    }
    arena.retain_buffer(std::move(partial_frame_));
  }
  partial_frame_ = Buffer();
  partial_frame_.append(remainder);
  return frames;
}

Status Connection::receive_bytes(Buffer& destination, std::size_t count, InputArena& arena) {
  if (const int size = std::exchange(prefetch_result_, std::nullopt).value_or(0); size > 0) {
    const ByteView bytes(prefetched_data_, size);
    if (tls_) {
      return tls_->decrypt(bytes, destination, send_queue_.get_tail());
    }
    destination.append(bytes);
    return {};
  }
  if (!tls_) {
    return receive_from_socket(socket_, destination, count);
  }
  Buffer& ciphertext = arena.get_scratch_buffer();
  TESSDB_RETURN_IF_ERROR(receive_from_socket(socket_, ciphertext, count));
  return tls_->decrypt(ciphertext.get_view(), destination, send_queue_.get_tail());
}

Status Connection::flush(bool is_writable, std::size_t backpressure_bytes) {
  peak_queued_bytes_ = std::max(peak_queued_bytes_, get_queued_bytes());
  if (!plaintext_.empty() && tls_->is_established()) {
    TESSDB_RETURN_IF_ERROR(tls_->encrypt(plaintext_.get_view(), send_queue_.get_tail()));
    plaintext_.clear();
  }
  if (is_writable || !send_queue_.has_backlog()) {
    TESSDB_RETURN_IF_ERROR(send_queue_.write_to(socket_));
  } else {
    send_queue_.limit_tail();
  }
  const std::uint32_t events = (get_queued_bytes() > backpressure_bytes ? 0U : +EPOLLIN) |
                               (send_queue_.has_backlog() ? +EPOLLOUT : 0U);
  if (std::exchange(polled_events_, events) != events) {
    poller_.set_events(socket_, events, this);
  }
  return {};
}

void Connection::send_rejection(const Status& status) {
  append_frame(get_send_buffer(), SessionRejection{status});
  static_cast<void>(flush(/*is_writable=*/true));
}

void Connection::close() {
  // A forked child may hold a duplicate of the descriptor, which would keep it registered.
  poller_.remove_descriptor(socket_);
  socket_ = FileDescriptor();
  link_ = nullptr;
}

bool Connection::shrink_buffers() {
  const std::size_t limit = std::max(4 * std::exchange(peak_queued_bytes_, 0), kRetainedBufferSize);
  bool has_large_buffer = false;
  for (Buffer* buffer : {&plaintext_, &send_queue_.get_tail()}) {
    if (buffer->capacity() > std::max(limit, 4 * buffer->size())) {
      Buffer smaller;
      smaller.append(buffer->get_view());
      *buffer = std::move(smaller);
    }
    has_large_buffer |= buffer->capacity() > kRetainedBufferSize;
  }
  return has_large_buffer;
}

Status check_payload_size(std::size_t size, std::size_t max_size) {
  if (size > max_size) {
    return make_error(ErrorCode::kLimitExceeded,
                      "frame payload size is {} bytes; expected at most {}", size, max_size);
  }
  return {};
}

LinkFailure classify_failure(const Status& status) {
  switch (status.get_code()) {
    case ErrorCode::kUnauthenticated:
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kFailedPrecondition:
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kLimitExceeded:
    case ErrorCode::kCorruption:
      return LinkFailure::kRejected;
    default:
      return LinkFailure::kClosed;
  }
}

}  // namespace tessdb
