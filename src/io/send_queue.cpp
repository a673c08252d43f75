#include "io/send_queue.h"

#include <sys/socket.h>

#include <array>

namespace tessdb {
namespace {

constexpr std::size_t kChunkSize = 256 * kKiB;
constexpr std::size_t kChunksPerWrite = 4;

Result<std::size_t> check_sent_count(ssize_t count) {
  if (count < 0 && errno != EAGAIN) {
    return make_system_error("write to", "the connection");
  }
  return static_cast<std::size_t>(std::max<ssize_t>(count, 0));
}

}  // namespace

Status SendQueue::write_to(const FileDescriptor& socket) {
  if (get_size() == 0) {
    return {};
  }
  if (!has_backlog()) {
    const std::optional<int> result = std::exchange(batch_result_, std::nullopt);
    errno = -result.value_or(0);
    TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(result ? *result
                                                           : send(socket.get(), tail_.data(),
                                                                  tail_.size(), MSG_NOSIGNAL)));
    if (count < tail_.size()) {
      move_tail_to_backlog();
      consume_backlog(count);
    }
    tail_.clear();
    return {};
  }
  move_tail_to_backlog();
  std::array<iovec, kChunksPerWrite> chunks{};
  msghdr message{.msg_iov = chunks.data()};
  std::size_t offset = front_offset_;
  for (auto chunk = backlog_.begin(); chunk != backlog_.end() && message.msg_iovlen < chunks.size();
       ++chunk, offset = 0) {
    chunks[message.msg_iovlen++] = {chunk->data() + offset, chunk->size() - offset};
  }
  TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(sendmsg(socket.get(), &message, MSG_NOSIGNAL)));
  consume_backlog(count);
  return {};
}

void SendQueue::limit_tail() {
  if (tail_.size() >= kChunkSize) {
    move_tail_to_backlog();
  }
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
