#include "io/send_queue.h"

#include <sys/socket.h>

#include <array>

namespace tessdb {
namespace {

constexpr std::size_t kChunkSize = 256 * kKiB;
constexpr std::size_t kChunksPerWrite = 4;

// `result` is a byte count or a negated error number.
Result<std::size_t> check_sent_count(ssize_t result) {
  if (result < 0 && result != -EAGAIN) {
    errno = static_cast<int>(-result);
    return make_system_error("write to", "the connection");
  }
  return static_cast<std::size_t>(std::max<ssize_t>(result, 0));
}

}  // namespace

void SendQueue::start_write(const FileDescriptor& socket, SocketBatch& batch) {
  if (!has_backlog() && !tail_.empty()) {
    batch.add_send(socket, tail_.get_view(), write_result_);
  } else if (tail_.size() >= kChunkSize) {
    move_tail_to_backlog();
  }
}

Status SendQueue::finish_write() {
  if (has_backlog() || tail_.empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(write_result_));
  if (count < tail_.size()) {
    move_tail_to_backlog();
    consume_backlog(count);
  }
  tail_.clear();
  return {};
}

Status SendQueue::write_backlog(const FileDescriptor& socket) {
  if (!has_backlog()) {
    return {};
  }
  std::array<iovec, kChunksPerWrite> chunks{};
  msghdr message{.msg_iov = chunks.data()};
  std::size_t offset = front_offset_;
  for (auto chunk = backlog_.begin(); chunk != backlog_.end() && message.msg_iovlen < chunks.size();
       ++chunk, offset = 0) {
    chunks[message.msg_iovlen++] = {chunk->data() + offset, chunk->size() - offset};
  }
  const ssize_t result = sendmsg(socket.get(), &message, MSG_NOSIGNAL);
  TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(result < 0 ? -errno : result));
  consume_backlog(count);
  return {};
}

void SendQueue::move_tail_to_backlog() {
  if (!tail_.empty()) {
    backlog_size_ += tail_.size();
    backlog_.push_back(std::exchange(tail_, Buffer()));
  }
}

void SendQueue::consume_backlog(std::size_t count) {
  backlog_size_ -= count;
  front_offset_ += count;
  while (!backlog_.empty() && front_offset_ >= backlog_.front().size()) {
    front_offset_ -= backlog_.front().size();
    backlog_.pop_front();
  }
}

}  // namespace tessdb
