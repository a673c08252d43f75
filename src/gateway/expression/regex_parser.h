#pragma once

// The syntax of PostgreSQL's regular expressions. Classes and case are those of ASCII.

#include <bitset>
#include <cstdint>
#include <string_view>
#include <vector>

namespace tessdb::gateway {

struct CharacterSet {
  static constexpr char32_t kAsciiSize = 128;

  [[nodiscard]] bool contains(char32_t character) const;
  void add_range(char32_t first, char32_t last);

  std::bitset<kAsciiSize> ascii_members;
  std::vector<std::pair<char32_t, char32_t>> other_ranges;
  bool is_negated = false;
};

enum class RegexAnchor : std::uint8_t {
  kTextStart,
  kTextEnd,
  kLineStart,
  kLineEnd,
  kWordStart,
  kWordEnd,
  kWordBoundary,
  kNoWordBoundary,
};

// Whether a part of a pattern matches as much or as little as it can.
enum class RegexPreference : std::uint8_t { kNone, kLongest, kShortest };

struct RegexNode {
  static constexpr std::size_t kUnbounded = SIZE_MAX;

  enum class Kind : std::uint8_t {
    kCharacter,
    kAnchor,
    kBackReference,
    kSequence,
    kAlternatives,
    kGroup,  // This and the later kinds have one child.
    kRepetition,
    kLookahead,
    kLookbehind,
  };

  Kind kind = Kind::kSequence;
  std::vector<RegexNode> children{};
  CharacterSet characters{};
  RegexAnchor anchor = RegexAnchor::kTextStart;
  std::size_t group_number = 0;  // From 1.
  std::size_t min_count = 1;
  std::size_t max_count = 1;
  RegexPreference preference = RegexPreference::kNone;  // Of the quantifier.
  bool is_negated = false;                              // Of a lookahead or a lookbehind.
};

struct ParsedRegex {
  RegexNode root;
  std::size_t group_count = 0;
  bool ignores_case = false;
};

// Both throw SqlError.
ParsedRegex parse_regex(std::u32string_view pattern, bool ignores_case);
[[noreturn]] void throw_invalid_regex(std::string_view reason);

bool is_word_character(char32_t character);

}  // namespace tessdb::gateway
