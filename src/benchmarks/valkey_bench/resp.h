#pragma once

// The part of Valkey's protocol (RESP2) that the workload needs. Unlike hiredis it does not
// allocate for each reply, so that the generator does not limit Valkey's result.

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

namespace tessdb::bench::valkey {

struct Reply {
  bool is_error = false;
  // The text of a scalar, or of an array's elements. That of a null is empty.
  std::array<std::string_view, 5> values;
};

void append_command(std::string& output, std::initializer_list<std::string_view> arguments);

// Removes the first reply from `input`. Returns std::nullopt, and keeps `input`, if the reply is
// incomplete. An array that is nested or longer than Reply::values counts as an error.
std::optional<Reply> take_reply(std::string_view& input);

}  // namespace tessdb::bench::valkey
