#include "benchmarks/valkey_bench/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace tessdb::bench::valkey {

Result<Connection> Connection::open(std::uint16_t port) {
  Connection connection;
  connection.socket_ = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int descriptor = connection.get_descriptor();
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int enabled = 1;
  if (connect(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled) != 0) {
    return make_system_error("connect to port", std::to_string(port));
  }
  return connection;
}

Status Connection::send_commands(bool may_block) {
  if (output_.empty()) {
    return {};
  }
  const ssize_t byte_count = send(socket_.get(), output_.data(), output_.size(),
                                  MSG_NOSIGNAL | (may_block ? 0 : MSG_DONTWAIT));
  if (byte_count < 0) {
    return errno == EAGAIN ? Status() : make_system_error("send to", "Valkey");
  }
  output_.erase(0, byte_count);
  return {};
}

Status Connection::receive_replies(bool may_block) {
  char* end = std::copy(unread_input_.begin(), unread_input_.end(), input_.data());
  const ssize_t byte_count =
      recv(socket_.get(), end, input_.size() - unread_input_.size(), may_block ? 0 : MSG_DONTWAIT);
  unread_input_ = {input_.data(), end + std::max<ssize_t>(byte_count, 0)};
  if (byte_count == 0) {
    return make_error(ErrorCode::kUnavailable, "Valkey closed the connection");
  }
  return byte_count > 0 || errno == EAGAIN ? Status() : make_system_error("receive from", "Valkey");
}

}  // namespace tessdb::bench::valkey
