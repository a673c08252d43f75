#include "gateway/expression/regex_automaton.h"

#include <algorithm>
#include <span>

#include "gateway/stack_space.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxRegexStateCount = 50'000;

// Gives `whole` the properties of its next part. The first preference decides.
void inherit_properties(RegexPart& whole, const RegexPart& part) {
  using enum RegexPreference;
  whole.has_mixed_preferences |=
      part.has_mixed_preferences || (whole.preference != kNone && part.preference != kNone &&
                                     whole.preference != part.preference);
  whole.preference = whole.preference == kNone ? part.preference : whole.preference;
  whole.has_back_reference |= part.has_back_reference;
}

// Returns `whole` with `children`, unless none of them has a group or a back reference.
RegexPart combine_parts(RegexPart whole, std::vector<RegexPart> children) {
  for (const RegexPart& child : children) {
    inherit_properties(whole, child);
  }
  if (whole.kind == RegexPart::Kind::kGroup ||
      std::ranges::count(children, RegexPart::Kind::kPlain, &RegexPart::kind) <
          std::ssize(children)) {
    whole.children = std::move(children);
  } else {
    whole.kind = RegexPart::Kind::kPlain;
  }
  return whole;
}

template <typename... Parts>
std::vector<RegexPart> list_parts(Parts... parts) {
  std::vector<RegexPart> list;
  (list.push_back(std::move(parts)), ...);
  return list;
}

bool has_group(const RegexNode& node) {
  return node.kind == RegexNode::Kind::kGroup || std::ranges::any_of(node.children, has_group);
}

const RegexNode* find_group(const RegexNode& node, std::size_t group_number) {
  if (node.kind == RegexNode::Kind::kGroup && node.group_number == group_number) {
    return &node;
  }
  for (const RegexNode& child : node.children) {
    if (const RegexNode* group = find_group(child, group_number)) {
      return group;
    }
  }
  return nullptr;
}

bool has_reference(const RegexNode& node) {
  return node.kind == RegexNode::Kind::kBackReference ||
         std::ranges::any_of(node.children, has_reference);
}

// No edge of a part leads to its `begin` or leaves its `end`, so a part can be run by itself.
class AutomatonBuilder {
 public:
  explicit AutomatonBuilder(RegexAutomaton& automaton) : automaton_(automaton) {}

  RegexPart add_fragment(const RegexNode& node) {
    const std::uint32_t begin = add_state();
    return add_node(node, begin, add_state());
  }

 private:
  using Kind = RegexPart::Kind;

  std::uint32_t add_state() {
    if (automaton_.edges.size() == kMaxRegexStateCount) {
      throw_invalid_regex("regular expression is too complex");
    }
    automaton_.edges.emplace_back();
    return automaton_.edges.size() - 1;
  }

  void add_edge(std::uint32_t source, std::uint32_t target, const RegexNode* node = nullptr) {
    automaton_.edges[source].push_back({target, node});
  }

  RegexPart add_node(const RegexNode& node, std::uint32_t begin, std::uint32_t end) {
    check_stack_space();
    // The constraints of a group do not apply where its text is repeated.
    if (is_in_reference_ &&
        (node.kind == RegexNode::Kind::kAnchor || node.kind >= RegexNode::Kind::kLookahead)) {
      add_edge(begin, end);
      return {Kind::kPlain, begin, end};
    }
    switch (node.kind) {
      case RegexNode::Kind::kCharacter:
      case RegexNode::Kind::kAnchor:
        add_edge(begin, end, &node);
        break;
      case RegexNode::Kind::kBackReference: {
        const bool was_in_reference = std::exchange(is_in_reference_, true);
        add_node(*find_group(automaton_.pattern.root, node.group_number), begin, end);
        is_in_reference_ = was_in_reference;
        return {.kind = Kind::kBackReference,
                .begin = begin,
                .end = end,
                .has_back_reference = true,
                .node = &node};
      }
      case RegexNode::Kind::kSequence:
        return add_sequence(node.children, begin, end);
      case RegexNode::Kind::kAlternatives:
        return add_alternatives(node, begin, end);
      case RegexNode::Kind::kGroup:
        return combine_parts({.kind = Kind::kGroup, .begin = begin, .end = end, .node = &node},
                             list_parts(add_node(node.children[0], begin, end)));
      case RegexNode::Kind::kRepetition:
        return add_repetition(node, begin, end);
      case RegexNode::Kind::kLookahead:
      case RegexNode::Kind::kLookbehind:
        automaton_.lookarounds.push_back(add_fragment(node.children[0]));
        add_edge(begin, end, &node);
        automaton_.edges[begin].back().lookaround_index = automaton_.lookarounds.size() - 1;
        break;
    }
    return {Kind::kPlain, begin, end};
  }

  // Consecutive plain atoms with one preference are one part, which takes its text as a whole.
  RegexPart add_sequence(std::span<const RegexNode> nodes, std::uint32_t begin, std::uint32_t end) {
    std::vector<RegexPart> parts;
    bool can_extend_last = false;
    for (const RegexNode& node : nodes) {
      RegexPart part = add_node(node, parts.empty() ? begin : parts.back().end,
                                &node == &nodes.back() ? end : add_state());
      RegexPart extended{Kind::kPlain, part.begin, part.end};
      if (can_extend_last) {
        extended.begin = parts.back().begin;
        extended.preference = parts.back().preference;
      }
      inherit_properties(extended, part);
      const bool is_plain = part.kind == Kind::kPlain && !extended.has_mixed_preferences;
      is_plain&& can_extend_last ? parts.back() = std::move(extended)
                                 : parts.emplace_back(std::move(part));
      can_extend_last = is_plain;
    }
    if (parts.empty()) {
      add_edge(begin, end);
      return {Kind::kPlain, begin, end};
    }
    for (; parts.size() > 1; parts.pop_back()) {
      RegexPart& left = parts[parts.size() - 2];
      const RegexPart whole{Kind::kConcatenation, left.begin, end};
      left = combine_parts(whole, list_parts(std::move(left), std::move(parts.back())));
    }
    return std::move(parts[0]);
  }

  RegexPart add_alternatives(const RegexNode& node, std::uint32_t begin, std::uint32_t end) {
    std::vector<RegexPart> branches;
    for (const RegexNode& child : node.children) {
      const RegexPart& branch = branches.emplace_back(add_fragment(child));
      add_edge(begin, branch.begin);
      add_edge(branch.end, end);
    }
    return combine_parts({Kind::kAlternatives, begin, end, RegexPreference::kLongest},
                         std::move(branches));
  }

  // Returns the last copy, or an empty part.
  RegexPart add_copies(const RegexNode& atom, std::size_t min_count, std::size_t max_count,
                       std::uint32_t begin, std::uint32_t end) {
    const bool is_unbounded = max_count == RegexNode::kUnbounded;
    RegexPart copy{Kind::kPlain, begin, begin};
    for (std::size_t count = 0;
         count < (is_unbounded ? std::max<std::size_t>(min_count, 1) : max_count); ++count) {
      const std::uint32_t previous_end = copy.end;
      copy = add_fragment(atom);
      add_edge(previous_end, copy.begin);
      if (count >= min_count) {
        add_edge(previous_end, end);
      }
    }
    add_edge(copy.end, end);
    if (is_unbounded) {
      add_edge(copy.end, copy.begin);
    }
    return copy;
  }

  RegexPart add_repetition(const RegexNode& node, std::uint32_t begin, std::uint32_t end) {
    const RegexNode& atom = node.children[0];
    RegexPart whole{.kind = Kind::kIteration, .begin = begin, .end = end, .node = &node};
    whole.preference = node.max_count == 0 ? RegexPreference::kNone : node.preference;
    if (node.min_count == 0 || !has_group(atom) || has_reference(atom)) {
      return combine_parts(
          whole, list_parts(add_copies(atom, node.min_count, node.max_count, begin, end)));
    }
    // Only the last iteration sets the groups, so the earlier ones are one plain part.
    const std::uint32_t middle = add_state();
    add_copies(atom, node.min_count - 1,
               node.max_count - (node.max_count == RegexNode::kUnbounded ? 0 : 1), begin, middle);
    RegexPart last = add_node(atom, middle, end);
    whole.kind = Kind::kConcatenation;
    inherit_properties(whole, last);
    return combine_parts(whole, list_parts(RegexPart{Kind::kPlain, begin, middle, whole.preference},
                                           std::move(last)));
  }

  RegexAutomaton& automaton_;
  bool is_in_reference_ = false;
};

}  // namespace

RegexAutomaton::RegexAutomaton(ParsedRegex parsed) : pattern(std::move(parsed)) {
  root = AutomatonBuilder(*this).add_fragment(pattern.root);
}

}  // namespace tessdb::gateway
