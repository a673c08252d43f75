#include "gateway/expression/regex_matcher.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <set>

#include "gateway/memory_growth.h"
#include "gateway/process_memory.h"
#include "gateway/stack_space.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kRegexStepsPerYield = 20'000;
constexpr std::size_t kMaxBackReferenceFailureCount = 1'000'000;
constexpr std::size_t kBackReferenceFailuresPerCharacter = 16;  // In addition.

}  // namespace

bool RegexMatcher::has_match() {
  if (automaton_.root.has_back_reference) {
    return find_match(0);
  }
  bool is_found = false;
  scan_text(automaton_.root, {0, text_.size()}, false, [&](Span /*match*/) {
    is_found = true;
    return 0;
  });
  return is_found;
}

bool RegexMatcher::find_match(std::size_t start) {
  const RegexPart& root = automaton_.root;
  const auto try_match = [&](Span match) {
    groups_.assign(automaton_.pattern.group_count + 1, std::nullopt);
    groups_[0] = match;
    return assign_groups(root, match);
  };
  while (start <= text_.size()) {
    std::optional<Span> best;
    scan_text(root, {start, text_.size()}, false, [&](Span match) {
      best = match;
      return match.begin + (root.preference == RegexPreference::kShortest ? 0 : 1);
    });
    if (!best || !root.has_back_reference) {
      return best && try_match(*best);
    }
    for (const std::size_t end : list_ends(root, {best->begin, text_.size()})) {
      if (try_match({best->begin, end})) {
        return true;
      }
    }
    start = best->begin + 1;
  }
  return false;
}

void RegexMatcher::scan_text(const RegexPart& part, Span range, bool is_anchored,
                             MatchVisitor visit) {
  check_stack_space();
  struct Thread {
    std::uint32_t state = 0;
    std::size_t begin = 0;
  };
  // They are ordered by their beginnings, and only the first that reaches a state continues.
  boost::container::small_vector<Thread, 16> threads;
  boost::container::small_vector<Thread, 16> next_threads;
  boost::container::small_vector<std::uint32_t, 16> pending_states;
  std::size_t begin_bound = is_anchored ? range.begin + 1 : SIZE_MAX;
  for (std::size_t position = range.begin;
       position <= range.end && (position < begin_bound || !threads.empty()); ++position) {
    threads.push_back({part.begin, position});
    const std::uint64_t round = ++round_count_;
    for (const Thread& thread : threads) {
      for (pending_states.assign(1, thread.state);
           !pending_states.empty() && thread.begin < begin_bound;) {
        const std::uint32_t state = pending_states.back();
        pending_states.pop_back();
        if (std::exchange(state_rounds_[state], round) == round) {
          continue;
        }
        if (state == part.end) {
          begin_bound = std::min(begin_bound, visit({thread.begin, position}));
          continue;
        }
        count_steps(1);
        for (const auto& edge : automaton_.edges[state]) {
          if (edge.node != nullptr && edge.node->kind == RegexNode::Kind::kCharacter) {
            if (position < range.end && edge.node->characters.contains(text_[position])) {
              next_threads.push_back({edge.target, thread.begin});
            }
          } else if (edge.node == nullptr || passes_test(edge, position)) {
            pending_states.push_back(edge.target);
          }
        }
      }
    }
    threads.swap(next_threads);
    next_threads.clear();
  }
}

bool RegexMatcher::passes_anchor(RegexAnchor anchor, std::size_t position) const {
  const bool follows_word = position > 0 && is_word_character(text_[position - 1]);
  const bool precedes_word = position < text_.size() && is_word_character(text_[position]);
  switch (anchor) {
    case RegexAnchor::kTextStart:
      return position == 0;
    case RegexAnchor::kTextEnd:
      return position == text_.size();
    case RegexAnchor::kLineStart:
      return position == 0 || text_[position - 1] == '\n';
    case RegexAnchor::kLineEnd:
      return position == text_.size() || text_[position] == '\n';
    case RegexAnchor::kWordStart:
      return !follows_word && precedes_word;
    case RegexAnchor::kWordEnd:
      return follows_word && !precedes_word;
    case RegexAnchor::kWordBoundary:
      return follows_word != precedes_word;
    case RegexAnchor::kNoWordBoundary:
      break;
  }
  return follows_word == precedes_word;
}

bool RegexMatcher::passes_test(const RegexAutomaton::Edge& edge, std::size_t position) {
  if (edge.node->kind == RegexNode::Kind::kAnchor) {
    return passes_anchor(edge.node->anchor, position);
  }
  const RegexPart& part = automaton_.lookarounds[edge.lookaround_index];
  std::vector<std::optional<bool>>& results = lookaround_results_[edge.lookaround_index];
  const bool is_lookahead = edge.node->kind == RegexNode::Kind::kLookahead;
  if (results.empty()) {
    check_free_memory(text_.size() * sizeof(results[0]));
    results.resize(text_.size() + 1, is_lookahead ? std::nullopt : std::optional(false));
    if (!is_lookahead) {
      scan_text(part, {0, text_.size()}, false, [&](Span match) {
        results[match.end] = true;
        return SIZE_MAX;
      });
    }
  }
  if (!results[position].has_value()) {
    results[position] = false;
    scan_text(part, {position, text_.size()}, true, [&](Span /*match*/) {
      results[position] = true;
      return 0;
    });
  }
  return results[position] != edge.node->is_negated;
}

std::vector<std::size_t> RegexMatcher::list_ends(const RegexPart& part, Span range) {
  std::vector<std::size_t> ends;
  scan_text(part, range, true, [&](Span match) {
    ends.push_back(match.end);
    return SIZE_MAX;
  });
  check_memory_growth();
  if (part.preference != RegexPreference::kShortest) {
    std::ranges::reverse(ends);
  }
  return ends;
}

bool RegexMatcher::accepts_span(const RegexPart& part, Span span) {
  bool is_accepted = false;
  scan_text(part, span, true, [&](Span match) {
    is_accepted = match.end == span.end;
    return SIZE_MAX;
  });
  return is_accepted;
}

bool RegexMatcher::assign_groups(const RegexPart& part, Span span) {
  check_stack_space();
  switch (part.kind) {
    case RegexPart::Kind::kPlain:
      return true;
    case RegexPart::Kind::kConcatenation:
      return divide_concatenation(part, span);
    case RegexPart::Kind::kAlternatives:
      return std::ranges::any_of(part.children, [&](const RegexPart& branch) {
        clear_groups(part);
        return accepts_span(branch, span) && assign_groups(branch, span);
      });
    case RegexPart::Kind::kGroup:
      groups_[part.node->group_number] = span;
      return assign_groups(part.children[0], span);
    case RegexPart::Kind::kIteration:
      return divide_iteration(part, span);
    case RegexPart::Kind::kBackReference:
      break;
  }
  count_steps(1 + span.end - span.begin);
  if (repeats_group(part.node->group_number, span)) {
    return true;
  }
  if (++failure_count_ >
      kMaxBackReferenceFailureCount + kBackReferenceFailuresPerCharacter * text_.size()) {
    throw_invalid_regex("its back references need too many attempts");
  }
  return false;
}

bool RegexMatcher::divide_concatenation(const RegexPart& part, Span span) {
  const RegexPart& left = part.children[0];
  const RegexPart& right = part.children[1];
  return std::ranges::any_of(list_ends(left, span), [&](std::size_t middle) {
    if (!accepts_span(right, {middle, span.end})) {
      return false;
    }
    clear_groups(part);
    return assign_groups(left, {span.begin, middle}) && assign_groups(right, {middle, span.end});
  });
}

// The iterations are not empty, and the earlier ones get their preferred lengths first.
bool RegexMatcher::divide_iteration(const RegexPart& part, Span span) {
  const RegexPart& atom = part.children[0];
  const RegexNode& node = *part.node;
  const auto assign_iteration = [&](Span iteration) {
    clear_groups(atom);
    return assign_groups(atom, iteration);
  };
  const auto match_empty_text = [&] {
    return accepts_span(atom, {span.end, span.end}) && assign_iteration({span.end, span.end});
  };
  if (span.begin == span.end) {
    if ((node.min_count > 0 || atom.preference != RegexPreference::kShortest) &&
        match_empty_text()) {
      return true;
    }
    clear_groups(atom);
    return node.min_count == 0;
  }
  // The position and, if it matters, the number of each iteration after which no division exists.
  std::set<std::pair<std::size_t, std::size_t>> failed_ends;
  std::vector<Span> iterations = {{span.begin, span.begin}};
  const auto get_last_key = [&] {
    return std::pair(iterations.back().end, node.max_count == RegexNode::kUnbounded
                                                ? std::min(iterations.size(), node.min_count)
                                                : iterations.size());
  };
  while (!iterations.empty()) {
    check_memory_growth();
    Span& last = iterations.back();
    const std::optional<std::size_t> end = find_next_end(atom, {last.begin, span.end}, last.end);
    if (!end) {
      iterations.pop_back();
      continue;
    }
    last.end = *end;
    if (failed_ends.contains(get_last_key()) ||
        ((atom.has_back_reference || *end == span.end) && !assign_iteration(last))) {
      continue;
    }
    if (*end == span.end && (iterations.size() >= node.min_count || match_empty_text())) {
      return true;
    }
    if (*end < span.end && iterations.size() < node.max_count) {
      failed_ends.insert(get_last_key());  // The search returns here only after a failure.
      iterations.push_back({*end, *end});
    }
  }
  return false;
}

std::optional<std::size_t> RegexMatcher::find_next_end(const RegexPart& part, Span range,
                                                       std::size_t previous_end) {
  const bool is_shortest = part.preference == RegexPreference::kShortest;
  const std::size_t lower_bound = is_shortest ? previous_end : range.begin;
  range.end = is_shortest || previous_end == range.begin ? range.end : previous_end - 1;
  std::optional<std::size_t> end;
  scan_text(part, range, true, [&](Span match) {
    end = match.end > lower_bound ? std::optional(match.end) : end;
    return end && is_shortest ? 0 : SIZE_MAX;
  });
  return end;
}

bool RegexMatcher::repeats_group(std::size_t group_number, Span span) const {
  const std::optional<Span>& group = groups_[group_number];
  const auto fold_case = [&](char32_t character) -> char32_t {
    return automaton_.pattern.ignores_case && character < CharacterSet::kAsciiSize
               ? absl::ascii_tolower(character)
               : character;
  };
  return group && std::ranges::equal(text_.substr(group->begin, group->end - group->begin),
                                     text_.substr(span.begin, span.end - span.begin), {}, fold_case,
                                     fold_case);
}

void RegexMatcher::clear_groups(const RegexPart& part) {
  count_steps(1);
  if (part.kind == RegexPart::Kind::kGroup) {
    groups_[part.node->group_number].reset();
  }
  for (const RegexPart& child : part.children) {
    clear_groups(child);
  }
}

void RegexMatcher::count_steps(std::size_t count) {
  step_count_ += count;
  if (step_count_ >= kRegexStepsPerYield) {
    step_count_ = 0;
    yield_();
  }
}

}  // namespace tessdb::gateway
