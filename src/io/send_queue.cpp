#include "io/send_queue.h"

#include <sys/socket.h>

#include <array>

namespace tessdb {
namespace {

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
  if (!has_backlog() && !get_tail().empty()) {
    batch.add_send(socket, get_tail().get_view(), write_result_);
  } else {
    move_full_tail_to_backlog();
  }
}

Status SendQueue::finish_write() {
  if (has_backlog() || get_tail().empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(write_result_));
  if (count < get_tail().size()) {
    move_tail_to_backlog();
    consume_backlog(count);
  }
  get_tail().clear();
  return {};
}

Status SendQueue::write_backlog(const FileDescriptor& socket) {
  if (!has_backlog()) {
    return {};
  }
  std::array<iovec, kChunksPerWrite> chunks{};
  msghdr message{.msg_iov = chunks.data()};
  visit_backlog([&](ByteView chunk) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): sendmsg only reads it.
    chunks[message.msg_iovlen++] = {const_cast<char*>(chunk.data()), chunk.size()};
    return message.msg_iovlen < chunks.size();
  });
  const ssize_t result = sendmsg(socket.get(), &message, MSG_NOSIGNAL);
  TESSDB_ASSIGN_OR_RETURN(count, check_sent_count(result < 0 ? -errno : result));
  consume_backlog(count);
  return {};
}

}  // namespace tessdb
