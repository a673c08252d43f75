// The scalar functions of regular expressions.

#include <boost/regex/pending/unicode_iterator.hpp>

#include "gateway/expression/regex_matcher.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::size_t kMaxPatternSize = 4096;
constexpr std::size_t kMaxCachedPatternCount = 64;
constexpr std::size_t kMaxCachedStateCount = 2048;

std::u32string decode_utf8(std::string_view text) {
  using Iterator = boost::u8_to_u32_iterator<const char*, char32_t>;
  try {
    return {Iterator(text.begin(), text.begin(), text.end()),
            Iterator(text.end(), text.begin(), text.end())};
  } catch (const std::out_of_range& error) {
    throw_invalid_regex(error.what());
  }
}

std::string encode_utf8(std::u32string_view text) {
  using Iterator = boost::u32_to_u8_iterator<const char32_t*>;
  return {Iterator(text.begin()), Iterator(text.end())};
}

std::shared_ptr<const RegexAutomaton> compile_pattern(std::string_view pattern, bool ignores_case) {
  thread_local std::map<std::pair<std::string, bool>, std::shared_ptr<const RegexAutomaton>> cache;
  if (pattern.size() > kMaxPatternSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the regular expression has {} bytes; expected at most {}", pattern.size(),
                   kMaxPatternSize);
  }
  std::pair key(std::string(pattern), ignores_case);
  if (const auto known = cache.find(key); known != cache.end()) {
    return known->second;
  }
  auto automaton =
      std::make_shared<const RegexAutomaton>(parse_regex(decode_utf8(pattern), ignores_case));
  // So the cache has at most one large automaton.
  if (cache.size() == kMaxCachedPatternCount || automaton->edges.size() > kMaxCachedStateCount) {
    cache.clear();
  }
  return cache[std::move(key)] = std::move(automaton);
}

// The first two arguments of a call, which are a text and a pattern.
class RegexSearch {
 public:
  // The argument at `flags_index` is optional.
  RegexSearch(const ScalarCall& call, std::size_t flags_index)
      : text_(decode_utf8(call.get_text(0))),
        flags_(flags_index < call.arguments.size() ? call.get_text(flags_index) : ""),
        automaton_(compile_pattern(call.get_text(1), flags_.find('i') != std::string_view::npos)),
        yield_([&call] { call.session.yield_if_due(); }) {
    if (flags_.find_first_not_of("gi") != std::string_view::npos) {
      throw_unsupported("a flag of a regular expression other than g and i");
    }
  }

  bool has_match() { return matcher_.has_match(); }

  // Returns the groups of the first match, or else that match. Returns nothing without a match.
  std::vector<Value> list_groups() {
    std::vector<Value> values;
    if (matcher_.find_match(0)) {
      const auto& groups = matcher_.get_groups();
      for (std::size_t index = groups.size() > 1 ? 1 : 0; index < groups.size(); ++index) {
        values.push_back(groups[index] ? Value(encode_utf8(get_group_text(index))) : Value());
      }
    }
    return values;
  }

  std::string replace_matches(std::u32string_view replacement) {
    std::u32string result;
    std::size_t copied_end = 0;
    for (std::size_t start = 0; matcher_.find_match(start);) {
      const auto [begin, end] = matcher_.get_groups()[0].value();
      result.append(text_, copied_end, begin - copied_end);
      append_replacement(replacement, result);
      copied_end = end;
      start = flags_.find('g') == std::string_view::npos ? SIZE_MAX : std::max(end, begin + 1);
    }
    return encode_utf8(result.append(text_, copied_end));
  }

 private:
  [[nodiscard]] std::u32string_view get_group_text(std::size_t index) const {
    const auto& groups = matcher_.get_groups();
    const auto [begin, end] =
        index < groups.size() ? groups[index].value_or(RegexMatcher::Span()) : RegexMatcher::Span();
    return std::u32string_view(text_).substr(begin, end - begin);
  }

  void append_replacement(std::u32string_view replacement, std::u32string& result) const {
    for (std::size_t index = 0; index < replacement.size(); ++index) {
      const char32_t escaped =
          replacement[index] == '\\' && index + 1 < replacement.size() ? replacement[index + 1] : 0;
      const bool is_group = escaped == '&' || (escaped >= '1' && escaped <= '9');
      result += is_group ? get_group_text(escaped == '&' ? 0 : escaped - '0')
                         : replacement.substr(index, 1);
      index += is_group || escaped == '\\' ? 1 : 0;
      check_value_size(result.size() * sizeof(char32_t));
    }
    yield_();
  }

  const std::u32string text_;
  std::string_view flags_;
  std::shared_ptr<const RegexAutomaton> automaton_;
  const std::function<void()> yield_;
  RegexMatcher matcher_{*automaton_, text_, yield_};
};

Value test_pattern(const ScalarCall& call) { return RegexSearch(call, 2).has_match(); }

Value list_matched_groups(const ScalarCall& call) {
  const std::vector<Value> groups = RegexSearch(call, 2).list_groups();
  return groups.empty() ? Value() : make_array(groups);
}

Value replace_pattern(const ScalarCall& call) {
  return RegexSearch(call, 3).replace_matches(decode_utf8(call.get_text(2)));
}

}  // namespace

std::vector<ScalarFunction> list_regex_functions() {
  return {
      {"regexp_like", kBool, {kText, kText}, test_pattern},
      {"regexp_like", kBool, {kText, kText, kText}, test_pattern},
      {"regexp_match", {kText, true}, {kText, kText}, list_matched_groups},
      {"regexp_match", {kText, true}, {kText, kText, kText}, list_matched_groups},
      {"regexp_replace", kText, {kText, kText, kText}, replace_pattern},
      {"regexp_replace", kText, {kText, kText, kText, kText}, replace_pattern},
  };
}

}  // namespace tessdb::gateway
