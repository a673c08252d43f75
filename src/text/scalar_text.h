#pragma once

// The text forms of bools, numbers and bytes, for SQL and for the import and export commands.

#include <charconv>
#include <optional>
#include <string_view>

#include "common/buffer.h"

namespace tessdb::text {

inline constexpr std::string_view kBytesPrefix = "\\x";

// Accepts true, yes, on, 1, their opposites and unambiguous prefixes, in any case.
std::optional<bool> parse_bool(std::string_view text);

// Like std::from_chars, but it accepts a plus sign and requires the whole text.
template <typename Number>
std::errc parse_number(std::string_view text, Number& number) {
  text.remove_prefix(text.starts_with('+') && !text.starts_with("+-") ? 1 : 0);
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return end == text.end() ? error : std::errc::invalid_argument;
}

// Replaces `bytes`. Returns false unless `text` is kBytesPrefix and pairs of hexadecimal digits.
bool parse_bytes(std::string_view text, Buffer& bytes);
void append_bytes_text(Buffer& output, ByteView bytes);

}  // namespace tessdb::text
