#pragma once

// Operators on UTF-8 text. Other bytes give an unspecified result, but are safe.

#include <cstdint>
#include <optional>
#include <string_view>

namespace tessdb {

inline constexpr std::string_view kTrailingEscapeMessage =
    "LIKE pattern must not end with escape character";

// SQL's LIKE. Returns std::nullopt if the comparison reaches a backslash that ends `pattern`.
std::optional<bool> match_like_pattern(std::string_view text, std::string_view pattern);
// Returns an upper bound of the bytes that match_like_pattern compares.
std::size_t count_like_comparisons(std::string_view text, std::string_view pattern);

// As take_left and take_right of an Expression.
std::string_view take_left_characters(std::string_view text, std::int64_t length);
std::string_view take_right_characters(std::string_view text, std::int64_t length);

}  // namespace tessdb
