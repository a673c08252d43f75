#pragma once

#include <vector>

#include "benchmarks/valkey_bench/resp.h"
#include "common/buffer.h"
#include "common/file_descriptor.h"

namespace tessdb::bench::valkey {

// A pipelined connection to a server on the loopback address.
class Connection {
 public:
  static Result<Connection> open(std::uint16_t port);

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  void add_command(std::initializer_list<std::string_view> arguments) {
    append_command(output_, arguments);
  }

  // Both make at most one system call, and fail if the connection is closed.
  Status send_commands(bool may_block);
  Status receive_replies(bool may_block);

  // The reply is valid until the next receive_replies.
  std::optional<Reply> take_next_reply() { return take_reply(unread_input_); }

 private:
  FileDescriptor socket_;
  std::string output_;
  std::vector<char> input_ = std::vector<char>(256 * kKiB);
  std::string_view unread_input_;
};

}  // namespace tessdb::bench::valkey
