#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "gateway/expression/regex_automaton.h"

namespace tessdb::gateway {

// Finds PostgreSQL's matches in one text: the earliest, and of those the longest, unless the
// pattern prefers the shortest. It runs all states of the automaton at once, so only back
// references can take exponential time. Errors throw SqlError.
class RegexMatcher {
 public:
  struct Span {
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  // It calls `yield` every few hundred microseconds.
  RegexMatcher(const RegexAutomaton& automaton, std::u32string_view text,
               absl::FunctionRef<void()> yield)
      : automaton_(automaton), text_(text), yield_(yield) {}

  bool has_match();
  // Returns false if no match begins at `start` or later.
  bool find_match(std::size_t start);
  // The whole match, and then each group of the pattern.
  [[nodiscard]] const std::vector<std::optional<Span>>& get_groups() const { return groups_; }

 private:
  // Receives each end of a match, with the earliest beginning for it. Returns the bound below which
  // further matches must begin.
  using MatchVisitor = absl::FunctionRef<std::size_t(Span)>;

  // Visits the matches of `part` within `range`. With `is_anchored`, they begin where that does.
  void scan_text(const RegexPart& part, Span range, bool is_anchored, MatchVisitor visit);
  [[nodiscard]] bool passes_anchor(RegexAnchor anchor, std::size_t position) const;
  bool passes_test(const RegexAutomaton::Edge& edge, std::size_t position);
  // Returns the ends of the matches that begin with `range`, in the order of preference.
  std::vector<std::size_t> list_ends(const RegexPart& part, Span range);
  bool accepts_span(const RegexPart& part, Span span);

  // These set the groups, and return false if a back reference fails. Precondition: the automaton
  // of `part` accepts `span`.
  bool assign_groups(const RegexPart& part, Span span);
  bool divide_concatenation(const RegexPart& part, Span span);
  bool divide_iteration(const RegexPart& part, Span span);
  // Returns the preferred end of an iteration after `previous_end`, which is `range.begin` at
  // first.
  std::optional<std::size_t> find_next_end(const RegexPart& part, Span range,
                                           std::size_t previous_end);
  [[nodiscard]] bool repeats_group(std::size_t group_number, Span span) const;
  void clear_groups(const RegexPart& part);
  void count_steps(std::size_t count);

  const RegexAutomaton& automaton_;
  std::u32string_view text_;
  absl::FunctionRef<void()> yield_;
  std::vector<std::optional<Span>> groups_;
  // For each lookaround and position, whether it matches, if that is known.
  std::vector<std::vector<std::optional<bool>>> lookaround_results_{automaton_.lookarounds.size()};
  // For each state, the last round of scan_text that has reached it.
  std::vector<std::uint64_t> state_rounds_ = std::vector<std::uint64_t>(automaton_.edges.size());
  std::uint64_t round_count_ = 0;
  std::size_t step_count_ = 0;
  std::size_t failure_count_ = 0;  // Of back references.
};

}  // namespace tessdb::gateway
