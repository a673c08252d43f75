#pragma once

#include "gateway/expression/regex_parser.h"

namespace tessdb::gateway {

// The states from `begin` to `end` accept the texts of a part of the pattern. For a back reference
// they accept the texts of its group. The children say how the groups divide a match, by
// PostgreSQL's rules.
struct RegexPart {
  enum class Kind : std::uint8_t {
    kPlain,          // It has no group and no back reference.
    kConcatenation,  // Of two children.
    kAlternatives,
    kGroup,
    kIteration,
    kBackReference,
  };

  Kind kind = Kind::kPlain;
  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  RegexPreference preference = RegexPreference::kNone;
  bool has_mixed_preferences = false;
  bool has_back_reference = false;
  const RegexNode* node = nullptr;  // Of the last three kinds.
  std::vector<RegexPart> children{};
};

// A nondeterministic automaton. Immutable.
struct RegexAutomaton {
  struct Edge {
    std::uint32_t target = 0;
    // Null, a character, or a test that consumes nothing.
    const RegexNode* node = nullptr;
    std::uint32_t lookaround_index = 0;
  };

  // Throws 2201B if the pattern is too large.
  explicit RegexAutomaton(ParsedRegex parsed);
  RegexAutomaton(const RegexAutomaton&) = delete;

  ParsedRegex pattern;
  std::vector<std::vector<Edge>> edges;  // Of each state.
  std::vector<RegexPart> lookarounds;
  RegexPart root;
};

}  // namespace tessdb::gateway
