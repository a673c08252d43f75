#include "engine/program/text_operators.h"

#include <algorithm>

#include "engine/program/conversion.h"

namespace tessdb {
namespace {

// Precondition: `offset` is below the size of `text`.
std::size_t skip_character(std::string_view text, std::size_t offset) {
  do {
    ++offset;
  } while (offset < text.size() && (text[offset] & 0xC0) == 0x80);
  return offset;
}

std::size_t get_prefix_size(std::string_view text, std::int64_t character_count) {
  std::size_t size = 0;
  for (; character_count > 0 && size < text.size(); --character_count) {
    size = skip_character(text, size);
  }
  return size;
}

std::int64_t get_signed_length(std::string_view text) {
  return static_cast<std::int64_t>(count_characters(text));
}

}  // namespace

// After a mismatch, only the last % needs to match more characters.
std::optional<bool> match_like_pattern(std::string_view text, std::string_view pattern) {
  std::size_t pattern_offset = 0;
  std::size_t retry_pattern_offset = 0;  // After the last %, or 0.
  std::size_t retry_text_offset = 0;
  for (std::size_t text_offset = 0; text_offset < text.size();) {
    const std::string_view rest = pattern.substr(pattern_offset);
    const std::size_t literal_size = rest.starts_with('\\') ? 2 : 1;
    if (rest == "%") {
      return true;
    }
    if (rest == "\\") {
      return std::nullopt;
    }
    if (rest.starts_with('%')) {
      retry_pattern_offset = ++pattern_offset;
      retry_text_offset = text_offset;
    } else if (rest.starts_with('_')) {
      ++pattern_offset;
      text_offset = skip_character(text, text_offset);
    } else if (!rest.empty() && rest[literal_size - 1] == text[text_offset]) {
      pattern_offset += literal_size;
      ++text_offset;
    } else if (retry_pattern_offset != 0) {
      pattern_offset = retry_pattern_offset;
      text_offset = retry_text_offset = skip_character(text, retry_text_offset);
    } else {
      return false;
    }
  }
  return pattern.find_first_not_of('%', pattern_offset) == std::string_view::npos;
}

std::size_t count_like_comparisons(std::string_view text, std::string_view pattern) {
  const std::size_t repeated_size = pattern.size() - std::min(pattern.find('%'), pattern.size());
  return pattern.size() + (repeated_size > 1 ? repeated_size * text.size() : 0);
}

std::string_view take_left_characters(std::string_view text, std::int64_t length) {
  return text.substr(
      0, get_prefix_size(text, length >= 0 ? length : get_signed_length(text) + length));
}

std::string_view take_right_characters(std::string_view text, std::int64_t length) {
  return text.substr(get_prefix_size(
      text, length >= 0 ? get_signed_length(text) - length : -std::max(length, -INT64_MAX)));
}

}  // namespace tessdb
