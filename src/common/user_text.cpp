#include "common/user_text.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <boost/locale/utf.hpp>

#include "common/buffer.h"

namespace tessdb {

std::size_t get_valid_text_size(std::string_view text) {
  namespace utf = boost::locale::utf;
  constexpr std::uint64_t kLowBits = 0x0101010101010101;
  const char* position = text.begin();
  while (position != text.end()) {
    // Subtracting 1 sets the high bit of a zero byte.
    if (text.end() - position >= 8) {
      const auto word = load_unaligned<std::uint64_t>(position);
      if (((word | (word - kLowBits)) & kLowBits << 7) == 0) {
        position += sizeof(word);
        continue;
      }
    }
    const char* next = position;
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, text.end());
    if (code_point == 0 || !utf::is_valid_codepoint(code_point)) {
      break;
    }
    position = next;
  }
  return position - text.begin();
}

std::string quote_excerpt(std::string_view text, std::size_t max_size) {
  const std::string excerpt(text.substr(0, max_size));
  const bool is_utf8 = get_valid_text_size(excerpt) == excerpt.size();
  return fmt::format("\"{}{}\"",
                     is_utf8 ? absl::Utf8SafeCHexEscape(excerpt) : absl::CHexEscape(excerpt),
                     text.size() > max_size ? "..." : "");
}

}  // namespace tessdb
