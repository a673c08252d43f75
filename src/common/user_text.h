#pragma once

// Validation and quoting of text that users supply.

#include <string>
#include <string_view>

namespace tessdb {

// Returns the size of the longest prefix of `text` that is UTF-8 without a zero byte.
std::size_t get_valid_text_size(std::string_view text);

// Returns `text` in quotes, shortened and with control characters escaped, for an error or a log.
// Use it instead of the format "{:?}", which in spdlog 1.10's copy of fmt aborts on invalid UTF-8.
std::string quote_excerpt(std::string_view text, std::size_t max_size = 60);

}  // namespace tessdb
