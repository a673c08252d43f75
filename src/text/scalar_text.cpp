#include "text/scalar_text.h"

#include <absl/strings/ascii.h>

namespace tessdb::text {

std::optional<bool> parse_bool(std::string_view text) {
  const std::string word = absl::AsciiStrToLower({text.data(), text.size()});
  const auto abbreviates = [&](std::string_view full_word) {
    return !word.empty() && full_word.starts_with(word);
  };
  if (abbreviates("true") || abbreviates("yes") || word == "on" || word == "1") {
    return true;
  }
  if (abbreviates("false") || abbreviates("no") || word == "of" || word == "off" || word == "0") {
    return false;
  }
  return std::nullopt;
}

// The two hexadecimal loops have no branch or table, so that the compiler vectorizes them. Bytes
// columns make up most of a typical file.
bool parse_bytes(std::string_view text, Buffer& bytes) {
  if (!text.starts_with(kBytesPrefix) || text.size() % 2 != 0) {
    return false;
  }
  const std::string_view digits = text.substr(kBytesPrefix.size());
  bytes.clear();
  char* output = bytes.extend(digits.size() / 2);
  std::uint8_t is_invalid = 0;
  const auto decode_digit = [&is_invalid](std::uint8_t digit) -> std::uint8_t {
    is_invalid |= (static_cast<std::uint8_t>(digit - '0') > 9) &
                  (static_cast<std::uint8_t>((digit | 0x20) - 'a') > 5);
    return (digit & 0xF) + 9 * (digit >> 6);
  };
  for (std::size_t index = 0; index < digits.size() / 2; ++index) {
    const std::uint8_t high = decode_digit(digits[2 * index]);
    output[index] = static_cast<char>(high << 4 | decode_digit(digits[2 * index + 1]));
  }
  return is_invalid == 0;
}

void append_bytes_text(Buffer& output, ByteView bytes) {
  output.append(kBytesPrefix);
  char* digits = output.extend(2 * bytes.size());
  const auto encode_digit = [](std::uint8_t value) {
    return static_cast<char>(value + (value < 10 ? '0' : 'a' - 10));
  };
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<std::uint8_t>(bytes[index]);
    digits[2 * index] = encode_digit(byte >> 4);
    digits[2 * index + 1] = encode_digit(byte & 0xF);
  }
}

}  // namespace tessdb::text
