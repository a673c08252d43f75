// The scalar functions of regular expressions. Boost's Perl syntax is close to that of PostgreSQL.

// It bounds the time of one match to some tens of milliseconds.
#define BOOST_REGEX_MAX_STATE_COUNT 4000000

#include <boost/regex.hpp>
#include <boost/regex/pending/unicode_iterator.hpp>

#include "gateway/expression/scalar_functions.h"
#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::size_t kMaxPatternSize = 4096;
constexpr std::size_t kMaxCachedPatternCount = 64;

std::wstring decode_utf8(std::string_view text) {
  using Iterator = boost::u8_to_u32_iterator<const char*>;
  return {Iterator(text.begin()), Iterator(text.end())};
}

std::string encode_utf8(std::wstring_view text) {
  using Iterator = boost::u32_to_u8_iterator<const wchar_t*>;
  return {Iterator(text.begin()), Iterator(text.end())};
}

std::wstring translate_escapes(std::wstring_view pattern) {
  static const std::map<wchar_t, std::wstring> kEscapes = {
      {'y', L"\\b"},  {'Y', L"\\B"}, {'m', L"\\<"}, {'M', L"\\>"}, {'Z', L"\\z"}, {'b', L"\\x08"},
      {'B', L"\\\\"}, {'<', L"<"},   {'>', L">"},   {'\'', L"'"},  {'`', L"`"},   {'v', L"\\x0b"}};
  std::wstring result;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    if (pattern[index] != '\\' || index + 1 == pattern.size()) {
      result += pattern[index];
    } else if (const auto escape = kEscapes.find(pattern[++index]); escape != kEscapes.end()) {
      result += escape->second;
    } else {
      result += pattern.substr(index - 1, 2);
    }
  }
  return result;
}

boost::wregex compile_pattern(std::string_view pattern, bool ignores_case) {
  thread_local std::map<std::pair<std::string, bool>, boost::wregex> cache;
  if (pattern.size() > kMaxPatternSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the regular expression has {} bytes; expected at most {}", pattern.size(),
                   kMaxPatternSize);
  }
  if (cache.size() == kMaxCachedPatternCount) {
    cache.clear();
  }
  boost::wregex& regex = cache[{std::string(pattern), ignores_case}];
  if (regex.empty()) {
    regex = boost::wregex(translate_escapes(decode_utf8(pattern)),
                          boost::wregex::perl | boost::wregex::no_mod_m | boost::wregex::mod_s |
                              (ignores_case ? boost::wregex::icase : boost::wregex::perl));
  }
  return regex;
}

// In PostgreSQL, the first quantifier decides whether the whole match is the shortest or the
// longest. Perl has the same result only if all choices agree, or if both ends are anchored.
void reject_mixed_quantifiers(std::string_view pattern) {
  bool has_lazy_choice = false;
  bool has_greedy_choice = false;
  bool is_in_brackets = false;
  for (std::size_t index = 0; index < pattern.size(); ++index) {
    const std::string_view rest = pattern.substr(index);
    if (rest[0] == '\\' || rest.starts_with("(?")) {
      ++index;
    } else if (is_in_brackets || rest[0] == '[') {
      is_in_brackets = rest[0] != ']';
    } else if (std::string_view("*+?}|").find(rest[0]) != std::string_view::npos) {
      const bool is_lazy = rest.substr(1).starts_with('?');
      (is_lazy ? has_lazy_choice : has_greedy_choice) = true;
      index += is_lazy ? 1 : 0;
    }
  }
  const bool is_anchored = pattern.starts_with('^') && pattern.ends_with('$') &&
                           !pattern.ends_with("\\$") && pattern.find('|') == std::string_view::npos;
  if (has_lazy_choice && has_greedy_choice && !is_anchored) {
    throw_unsupported("a lazy quantifier together with a greedy one or an alternative",
                      "Anchor the pattern with ^ and $.");
  }
}

// The first two arguments of a call, which are a text and a pattern.
class RegexSearch {
 public:
  // The argument at `flags_index` is optional.
  RegexSearch(const ScalarCall& call, std::size_t flags_index)
      : text_(decode_utf8(call.get_text(0))),
        flags_(flags_index < call.arguments.size() ? call.get_text(flags_index) : "") {
    if (flags_.find_first_not_of("gi") != std::string_view::npos) {
      throw_unsupported("a flag of a regular expression other than g and i");
    }
    const std::string_view pattern = call.get_text(1);
    regex_ = compile_pattern(pattern, flags_.find('i') != std::string_view::npos);
    // PostgreSQL prefers the longest alternative, unless a quantifier is lazy.
    constexpr std::array<std::string_view, 5> kPerlTokens = {"*?", "+?", "??", "}?", "(?"};
    const auto is_used = [&](std::string_view token) {
      return pattern.find(token) != std::string_view::npos;
    };
    mode_ = is_used("|") && std::ranges::none_of(kPerlTokens, is_used) ? boost::match_posix
                                                                       : boost::match_default;
  }

  [[nodiscard]] bool has_match() const { return boost::regex_search(text_, regex_); }

  // Returns the groups of the first match, or else that match. Returns nothing without a match.
  [[nodiscard]] std::vector<Value> list_groups() const {
    std::vector<Value> groups;
    if (boost::wsmatch match; boost::regex_search(text_, match, regex_, mode_)) {
      for (int index = match.size() > 1 ? 1 : 0; std::cmp_less(index, match.size()); ++index) {
        groups.push_back(match[index].matched ? Value(encode_utf8(match.str(index))) : Value());
      }
    }
    return groups;
  }

  [[nodiscard]] std::string replace_matches(std::wstring_view replacement) const {
    std::wstring result;
    auto copied_end = text_.begin();
    for (boost::wsregex_iterator match(text_.begin(), text_.end(), regex_, mode_), end;
         match != end; ++match) {
      result.append(std::exchange(copied_end, (*match)[0].second), (*match)[0].first);
      append_replacement(*match, replacement, result);
      if (flags_.find('g') == std::string_view::npos) {
        break;
      }
    }
    return encode_utf8(result.append(copied_end, text_.end()));
  }

 private:
  static void append_replacement(const boost::wsmatch& match, std::wstring_view replacement,
                                 std::wstring& result) {
    for (std::size_t index = 0; index < replacement.size(); ++index) {
      const wchar_t escaped =
          replacement[index] == '\\' && index + 1 < replacement.size() ? replacement[index + 1] : 0;
      const bool is_group = escaped == '&' || (escaped >= '1' && escaped <= '9');
      result += is_group ? match.str(escaped == '&' ? 0 : escaped - '0')
                         : std::wstring(1, replacement[index]);
      index += is_group || escaped == '\\' ? 1 : 0;
      check_value_size(result.size() * sizeof(wchar_t));
    }
  }

  const std::wstring text_;
  std::string_view flags_;
  boost::wregex regex_;
  boost::match_flag_type mode_{};
};

Value test_pattern(const ScalarCall& call) { return RegexSearch(call, 2).has_match(); }

Value list_matched_groups(const ScalarCall& call) {
  reject_mixed_quantifiers(call.get_text(1));
  const std::vector<Value> groups = RegexSearch(call, 2).list_groups();
  return groups.empty() ? Value() : make_array(groups);
}

Value replace_pattern(const ScalarCall& call) {
  reject_mixed_quantifiers(call.get_text(1));
  return RegexSearch(call, 3).replace_matches(decode_utf8(call.get_text(2)));
}

template <Value (*kCompute)(const ScalarCall&)>
Value convert_regex_errors(const ScalarCall& call) {
  const auto make_regex_error = [](const std::exception& error) {
    return SqlError(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}",
                    error.what());
  };
  try {
    return kCompute(call);
  } catch (const SqlError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw make_regex_error(error);
  } catch (const std::logic_error& error) {
    throw make_regex_error(error);
  }
}

}  // namespace

std::vector<ScalarFunction> list_regex_functions() {
  return {
      {"regexp_like", kBool, {kText, kText}, convert_regex_errors<test_pattern>},
      {"regexp_like", kBool, {kText, kText, kText}, convert_regex_errors<test_pattern>},
      {"regexp_match", {kText, true}, {kText, kText}, convert_regex_errors<list_matched_groups>},
      {"regexp_match",
       {kText, true},
       {kText, kText, kText},
       convert_regex_errors<list_matched_groups>},
      {"regexp_replace", kText, {kText, kText, kText}, convert_regex_errors<replace_pattern>},
      {"regexp_replace",
       kText,
       {kText, kText, kText, kText},
       convert_regex_errors<replace_pattern>},
  };
}

}  // namespace tessdb::gateway
