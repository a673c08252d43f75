#include "io/connection.h"

#include "security/session_messages.h"

namespace tessdb {
namespace {

// A larger partial frame is extended in its own buffer instead of being copied to the arena.
constexpr std::size_t kMaxCopiedFrameSize = 256 * kKiB;
// The remainder of a large frame is cheap to handle, so this much of it is read beyond the quota.
constexpr std::size_t kLargeFrameReadSize = 256 * kKiB;
constexpr std::size_t kRetainedBufferSize = 4 * kKiB;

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

bool Connection::assembles_frames_in_arena() const {
  return partial_frame_.size() <= kMaxCopiedFrameSize;
}

void Connection::start_read(SocketBatch& batch, InputArena& arena, std::size_t quota) {
  const std::size_t payload_size = get_partial_payload_size();
  if (payload_size > partial_frame_.size() + quota) {
    quota = std::max(quota, std::min(payload_size - partial_frame_.size(), kLargeFrameReadSize));
  }
  const std::size_t prefix_size = assembles_frames_in_arena() ? partial_frame_.size() : 0;
  char* input = arena.allocate_bytes(prefix_size + quota);
  read_prefix_ = {input, prefix_size};
  batch.add_receive(socket_, {std::copy_n(partial_frame_.data(), prefix_size, input), quota},
                    read_result_);
}

Result<ByteView> Connection::finish_read(InputArena& arena, std::size_t max_payload_size) {
  const int result = std::exchange(read_result_, -EAGAIN);
  if (result == -EAGAIN) {
    return ByteView();
  }
  if (result <= 0) {
    errno = -result;
    return errno == 0 ? Status(ErrorCode::kIoError, "the peer closed the connection")
                      : make_system_error("read from", "the connection");
  }
  last_read_size_ = result;
  ByteView input(read_prefix_.data(), read_prefix_.size() + result);
  if (tls_) {
    TESSDB_RETURN_IF_ERROR(decrypt_input(input, arena));
  }
  const bool is_in_arena = assembles_frames_in_arena();
  if (!is_in_arena) {
    partial_frame_.append(input);
  }

  ByteView frames = is_in_arena ? input : partial_frame_.get_view();
  TESSDB_ASSIGN_OR_RETURN(remainder, find_partial_frame(frames, max_payload_size));
  frames.remove_suffix(remainder.size());
  if (!is_in_arena) {
    if (frames.empty()) {
      return frames;
    }
    arena.retain_buffer(std::move(partial_frame_));
  }
  partial_frame_ = Buffer();
  partial_frame_.append(remainder);
  return frames;
}

Status Connection::decrypt_input(ByteView& input, InputArena& arena) {
  Buffer& plaintext = arena.get_scratch_buffer();
  TESSDB_RETURN_IF_ERROR(
      tls_->decrypt(input.substr(read_prefix_.size()), plaintext, send_queue_.get_tail()));
  const std::size_t size = read_prefix_.size() + plaintext.size();
  char* start = read_prefix_.data();
  if (size > input.size()) {  // An earlier read had a part of the first TLS record.
    start = arena.allocate_bytes(size);
    std::ranges::copy(read_prefix_, start);
  }
  std::ranges::copy(plaintext.get_view(), start + read_prefix_.size());
  input = {start, size};
  return {};
}

Status Connection::start_write(SocketBatch& batch) {
  peak_queued_bytes_ = std::max(peak_queued_bytes_, get_queued_bytes());
  if (!plaintext_.empty() && tls_->is_established()) {
    TESSDB_RETURN_IF_ERROR(tls_->encrypt(plaintext_.get_view(), send_queue_.get_tail()));
    plaintext_.clear();
  }
  send_queue_.start_write(socket_, batch);
  return {};
}

Status Connection::finish_write(std::size_t backpressure_bytes) {
  TESSDB_RETURN_IF_ERROR(send_queue_.finish_write());
  const std::uint32_t events = (get_queued_bytes() > backpressure_bytes ? 0U : +EPOLLIN) |
                               (send_queue_.has_backlog() ? +EPOLLOUT : 0U);
  if (std::exchange(polled_events_, events) != events) {
    poller_.set_events(socket_, events, this);
  }
  return {};
}

Status Connection::flush() {
  SocketBatch batch(/*may_use_io_uring=*/false);
  TESSDB_RETURN_IF_ERROR(write_backlog());
  TESSDB_RETURN_IF_ERROR(start_write(batch));
  batch.submit();
  return finish_write(SIZE_MAX);
}

void Connection::send_rejection(const Status& status) {
  append_frame(get_send_buffer(), SessionRejection{status});
  static_cast<void>(flush());
}

FileDescriptor Connection::close() {
  // A forked child may hold a duplicate of the descriptor, which would keep it registered.
  poller_.remove_descriptor(socket_);
  link_ = nullptr;
  return std::exchange(socket_, FileDescriptor());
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
