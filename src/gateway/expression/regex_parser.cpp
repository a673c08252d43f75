#include "gateway/expression/regex_parser.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr char32_t kMaxCodePoint = 0x7FFFFFFE;
constexpr std::size_t kMaxQuantifierCount = 255;
constexpr std::size_t kMaxGroupDepth = 200;

// Adds the members of a class such as [:alpha:], or all other characters.
void add_character_class(std::u32string_view name, bool is_negated, CharacterSet& set) {
  static const std::map<std::u32string_view, bool (*)(unsigned char)> kClasses = {
      {U"alnum", absl::ascii_isalnum},
      {U"alpha", absl::ascii_isalpha},
      {U"ascii", absl::ascii_isascii},
      {U"blank", absl::ascii_isblank},
      {U"cntrl", absl::ascii_iscntrl},
      {U"digit", absl::ascii_isdigit},
      {U"graph", absl::ascii_isgraph},
      {U"lower", absl::ascii_islower},
      {U"print", absl::ascii_isprint},
      {U"punct", absl::ascii_ispunct},
      {U"space", absl::ascii_isspace},
      {U"upper", absl::ascii_isupper},
      {U"xdigit", absl::ascii_isxdigit},
      {U"word", [](unsigned char code) { return is_word_character(code); }}};
  const auto entry = kClasses.find(name);
  if (entry == kClasses.end()) {
    throw_invalid_regex("invalid character class");
  }
  for (unsigned char code = 0; code < CharacterSet::kAsciiSize; ++code) {
    if (entry->second(code) != is_negated) {
      set.ascii_members.set(code);
    }
  }
  if (is_negated) {
    set.add_range(CharacterSet::kAsciiSize, kMaxCodePoint);
  }
}

class RegexParser {
 public:
  RegexParser(std::u32string_view pattern, bool ignores_case)
      : rest_(pattern), ignores_case_(ignores_case) {}

  ParsedRegex parse_pattern() && {
    parse_options();
    RegexNode root = parse_alternatives();
    if (!rest_.empty()) {
      throw_invalid_regex("parentheses () not balanced");
    }
    return {std::move(root), is_group_closed_.size(), ignores_case_};
  }

 private:
  using Kind = RegexNode::Kind;

  bool consume_text(std::u32string_view text) {
    const bool is_match = rest_.starts_with(text);
    rest_.remove_prefix(is_match ? text.size() : 0);
    return is_match;
  }

  char32_t read_character(std::string_view reason_at_end) {
    if (rest_.empty()) {
      throw_invalid_regex(reason_at_end);
    }
    return std::exchange(rest_, rest_.substr(1)).front();
  }

  [[nodiscard]] bool is_at(bool (*test)(unsigned char), std::size_t distance = 0) const {
    return distance < rest_.size() && rest_[distance] < CharacterSet::kAsciiSize &&
           test(rest_[distance]);
  }

  // Returns std::nullopt if there are fewer than `min_count` digits.
  std::optional<std::uint64_t> read_number(unsigned base, std::size_t min_count,
                                           std::size_t max_count) {
    std::uint64_t number = 0;
    std::size_t count = 0;
    for (; count < max_count && is_at(absl::ascii_isxdigit); ++count, rest_.remove_prefix(1)) {
      const unsigned digit =
          is_at(absl::ascii_isdigit) ? rest_[0] - '0' : absl::ascii_tolower(rest_[0]) - 'a' + 10;
      if (digit >= base) {
        break;
      }
      number = std::min<std::uint64_t>(number * base + digit, UINT32_MAX);
    }
    return count < min_count ? std::nullopt : std::optional(number);
  }

  void parse_options() {
    if (!rest_.starts_with(U"(?") || !is_at(absl::ascii_isalpha, 2)) {
      return;
    }
    for (rest_.remove_prefix(2); !consume_text(U")");) {
      const char32_t option = read_character("invalid embedded option");
      if (option == 'i' || option == 'c') {
        ignores_case_ = option == 'i';
      } else if (option == 'x' || option == 't') {
        is_expanded_ = option == 'x';
      } else if (std::u32string_view(U"smnpw").find(option) != std::u32string_view::npos) {
        excludes_newline_ = option != 's' && option != 'w';
        anchors_lines_ = option != 's' && option != 'p';
      } else if (option == 'b' || option == 'e' || option == 'q') {
        throw_unsupported("the options b, e and q of a regular expression");
      } else {
        throw_invalid_regex("invalid embedded option");
      }
    }
  }

  void skip_comments() {
    while (true) {
      if (rest_.starts_with(U"(?#") || (is_expanded_ && rest_.starts_with('#'))) {
        const std::size_t end = rest_.find(rest_[0] == '#' ? '\n' : ')');
        rest_.remove_prefix(end == std::u32string_view::npos ? rest_.size() : end + 1);
      } else if (is_expanded_ && is_at(absl::ascii_isspace)) {
        rest_.remove_prefix(1);
      } else {
        return;
      }
    }
  }

  RegexNode parse_alternatives() {
    if (++depth_ > kMaxGroupDepth) {
      throw_invalid_regex("regular expression is too complex");
    }
    RegexNode node{Kind::kAlternatives};
    do {
      RegexNode& branch = node.children.emplace_back();
      for (skip_comments(); !rest_.empty() && rest_[0] != '|' && rest_[0] != ')'; skip_comments()) {
        branch.children.push_back(parse_quantified_atom());
      }
    } while (consume_text(U"|"));
    --depth_;
    return node.children.size() == 1 ? std::move(node.children[0]) : std::move(node);
  }

  [[nodiscard]] bool is_at_quantifier() const {
    return rest_.starts_with('*') || rest_.starts_with('+') || rest_.starts_with('?') ||
           (rest_.starts_with('{') && is_at(absl::ascii_isdigit, 1));
  }

  RegexNode parse_quantified_atom() {
    if (is_at_quantifier()) {
      throw_invalid_regex("quantifier operand invalid");
    }
    RegexNode atom = parse_atom();
    skip_comments();
    if (!is_at_quantifier() || atom.kind == Kind::kAnchor || atom.kind >= Kind::kLookahead) {
      return atom;
    }
    RegexNode node{Kind::kRepetition};
    node.children.push_back(std::move(atom));
    const char32_t symbol = read_character("");
    bool has_preference = true;
    if (symbol == '{') {
      node.min_count = node.max_count = read_number(10, 1, SIZE_MAX).value_or(0);
      has_preference = consume_text(U",");
      if (has_preference) {
        node.max_count = read_number(10, 1, SIZE_MAX).value_or(RegexNode::kUnbounded);
      }
      if (!consume_text(U"}") || node.min_count > std::min(node.max_count, kMaxQuantifierCount) ||
          (node.max_count > kMaxQuantifierCount && node.max_count != RegexNode::kUnbounded)) {
        throw_invalid_regex("invalid repetition count(s)");
      }
    } else {
      node.min_count = symbol == '+' ? 1 : 0;
      node.max_count = symbol == '?' ? 1 : RegexNode::kUnbounded;
    }
    const RegexPreference preference =
        consume_text(U"?") ? RegexPreference::kShortest : RegexPreference::kLongest;
    node.preference = has_preference ? preference : RegexPreference::kNone;
    return node;
  }

  static RegexNode make_anchor(RegexAnchor anchor) {
    return {.kind = Kind::kAnchor, .anchor = anchor};
  }

  [[nodiscard]] RegexNode make_set_node(CharacterSet set) const {
    for (char lower = 'a'; ignores_case_ && lower <= 'z'; ++lower) {
      if (const char upper = absl::ascii_toupper(lower);
          set.ascii_members[lower] || set.ascii_members[upper]) {
        set.ascii_members.set(lower).set(upper);
      }
    }
    if (set.is_negated && excludes_newline_) {
      set.ascii_members.set('\n');
    }
    return {.kind = Kind::kCharacter, .characters = std::move(set)};
  }

  [[nodiscard]] RegexNode make_character_node(char32_t character) const {
    CharacterSet set;
    set.add_range(character, character);
    return make_set_node(std::move(set));
  }

  RegexNode parse_atom() {
    using enum RegexAnchor;
    if (consume_text(U"[[:<:]]")) {
      return make_anchor(kWordStart);
    }
    if (consume_text(U"[[:>:]]")) {
      return make_anchor(kWordEnd);
    }
    switch (const char32_t character = read_character(""); character) {
      case '(':
        return parse_group();
      case '[':
        return parse_bracket_expression();
      case '\\':
        return parse_escape();
      case '.':
        return make_set_node({.is_negated = true});
      case '^':
        return make_anchor(anchors_lines_ ? kLineStart : kTextStart);
      case '$':
        return make_anchor(anchors_lines_ ? kLineEnd : kTextEnd);
      default:
        return make_character_node(character);
    }
  }

  RegexNode parse_group() {
    RegexNode node;
    node.is_negated = rest_.starts_with(U"?!") || rest_.starts_with(U"?<!");
    if (consume_text(U"?=") || consume_text(U"?!")) {
      node.kind = Kind::kLookahead;
    } else if (consume_text(U"?<=") || consume_text(U"?<!")) {
      node.kind = Kind::kLookbehind;
    } else if (!consume_text(U"?:") && !is_in_lookaround_) {
      node.kind = Kind::kGroup;
      is_group_closed_.push_back(false);
      node.group_number = is_group_closed_.size();
    }
    const bool was_in_lookaround =
        std::exchange(is_in_lookaround_, is_in_lookaround_ || node.kind >= Kind::kLookahead);
    node.children.push_back(parse_alternatives());
    is_in_lookaround_ = was_in_lookaround;
    if (!consume_text(U")")) {
      throw_invalid_regex("parentheses () not balanced");
    }
    if (node.kind == Kind::kGroup) {
      is_group_closed_[node.group_number - 1] = true;
    }
    return node;
  }

  // The backslash has been read, as for the next two functions.
  RegexNode parse_escape() {
    using enum RegexAnchor;
    static const std::map<char32_t, RegexAnchor> kAnchors = {
        {'A', kTextStart}, {'Z', kTextEnd},      {'m', kWordStart},
        {'M', kWordEnd},   {'y', kWordBoundary}, {'Y', kNoWordBoundary}};
    if (!rest_.empty() && kAnchors.contains(rest_[0])) {
      return make_anchor(kAnchors.at(read_character("")));
    }
    if (CharacterSet set; parse_class_escape(set)) {
      return make_set_node(std::move(set));
    }
    if (is_at(absl::ascii_isdigit) && rest_[0] != '0') {
      // Several digits are an octal code unless there are that many groups.
      const std::u32string_view digits = rest_;
      const std::size_t number = read_number(10, 1, SIZE_MAX).value_or(0);
      if (number <= std::max<std::size_t>(is_group_closed_.size(), 9)) {
        if (is_in_lookaround_ || number > is_group_closed_.size() ||
            !is_group_closed_[number - 1]) {
          throw_invalid_regex("invalid backreference number");
        }
        return {.kind = Kind::kBackReference, .group_number = number};
      }
      rest_ = digits;
    }
    return make_character_node(parse_character_escape());
  }

  bool parse_class_escape(CharacterSet& set) {
    static const std::map<char, std::u32string_view> kNames = {
        {'d', U"digit"}, {'s', U"space"}, {'w', U"word"}};
    const auto name =
        is_at(absl::ascii_isalpha) ? kNames.find(absl::ascii_tolower(rest_[0])) : kNames.end();
    if (name != kNames.end()) {
      add_character_class(name->second, absl::ascii_isupper(read_character("")), set);
    }
    return name != kNames.end();
  }

  char32_t parse_character_escape() {
    constexpr std::string_view kReason = "invalid escape \\ sequence";
    static const std::map<char32_t, char32_t> kCodes = {{'a', '\a'},   {'b', '\b'}, {'B', '\\'},
                                                        {'e', '\033'}, {'f', '\f'}, {'n', '\n'},
                                                        {'r', '\r'},   {'t', '\t'}, {'v', '\v'}};
    if (!is_at(absl::ascii_isalnum)) {
      return read_character(kReason);
    }
    std::optional<std::uint64_t> code;
    if (is_at(absl::ascii_isdigit)) {
      code = read_number(8, 1, rest_[0] > '3' ? 2 : 3);
    } else if (const char32_t letter = read_character(""); kCodes.contains(letter)) {
      code = kCodes.at(letter);
    } else if (letter == 'c') {
      code = read_character(kReason) % 32;
    } else if (letter == 'x') {
      code = read_number(16, 1, SIZE_MAX);
    } else if (letter == 'u' || letter == 'U') {
      code = letter == 'u' ? read_number(16, 4, 4) : read_number(16, 8, 8);
    }
    if (!code || *code > kMaxCodePoint) {
      throw_invalid_regex(kReason);
    }
    return *code;
  }

  // Returns std::nullopt after it has added a class to `set`.
  std::optional<char32_t> parse_bracket_element(CharacterSet& set) {
    constexpr std::string_view kReason = "brackets [] not balanced";
    if (consume_text(U"\\")) {
      return parse_class_escape(set) ? std::nullopt : std::optional(parse_character_escape());
    }
    if (!rest_.starts_with(U"[:") && !rest_.starts_with(U"[.") && !rest_.starts_with(U"[=")) {
      return read_character(kReason);
    }
    const char32_t delimiter = rest_[1];
    const std::size_t end = rest_.find(std::u32string{delimiter, ']'}, 2);
    if (end == std::u32string_view::npos) {
      throw_invalid_regex(kReason);
    }
    const std::u32string_view name = std::exchange(rest_, rest_.substr(end + 2)).substr(2, end - 2);
    if (delimiter == ':') {
      add_character_class(name, false, set);
      return std::nullopt;
    }
    if (name.size() != 1) {
      throw_unsupported("a named collating element in a regular expression");
    }
    return name[0];
  }

  RegexNode parse_bracket_expression() {
    CharacterSet set{.is_negated = consume_text(U"^")};
    const auto is_at_range = [&] { return rest_.starts_with('-') && !rest_.starts_with(U"-]"); };
    do {
      const std::optional<char32_t> first = parse_bracket_element(set);
      if (is_at_range()) {
        rest_.remove_prefix(1);
        const std::optional<char32_t> last = parse_bracket_element(set);
        if (!first || !last || *first > *last || is_at_range()) {
          throw_invalid_regex("invalid character range");
        }
        set.add_range(*first, *last);
      } else if (first) {
        set.add_range(*first, *first);
      }
    } while (!consume_text(U"]"));
    return make_set_node(std::move(set));
  }

  std::u32string_view rest_;
  bool ignores_case_;
  bool is_expanded_ = false;
  bool excludes_newline_ = false;  // From the dot and from negated brackets.
  bool anchors_lines_ = false;
  bool is_in_lookaround_ = false;
  std::size_t depth_ = 0;
  std::vector<bool> is_group_closed_;
};

}  // namespace

bool CharacterSet::contains(char32_t character) const {
  const auto is_in_range = [&](const auto& range) {
    return range.first <= character && character <= range.second;
  };
  return (character < kAsciiSize ? ascii_members[character]
                                 : std::ranges::any_of(other_ranges, is_in_range)) != is_negated;
}

void CharacterSet::add_range(char32_t first, char32_t last) {
  for (; first <= last && first < kAsciiSize; ++first) {
    ascii_members.set(first);
  }
  if (first <= last) {
    other_ranges.emplace_back(first, last);
  }
}

ParsedRegex parse_regex(std::u32string_view pattern, bool ignores_case) {
  return RegexParser(pattern, ignores_case).parse_pattern();
}

void throw_invalid_regex(std::string_view reason) {
  throw SqlError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}", reason);
}

bool is_word_character(char32_t character) {
  return character == '_' ||
         (character < CharacterSet::kAsciiSize && absl::ascii_isalnum(character));
}

}  // namespace tessdb::gateway
