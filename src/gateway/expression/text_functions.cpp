// The scalar functions of text.

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <openssl/evp.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <cstring>

#include "engine/program/conversion.h"
#include "engine/program/text_operators.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/types/array_value.h"
#include "gateway/types/value_format.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

std::vector<std::string_view> split_characters(std::string_view text) {
  check_array_size(text.size());
  std::vector<std::string_view> characters;
  for (; !text.empty(); text.remove_prefix(characters.back().size())) {
    characters.push_back(take_left_characters(text, 1));
  }
  return characters;
}

// Unlike std::string_view::find, memmem takes linear time.
std::size_t find_substring(std::string_view text, std::string_view part) {
  const void* match =
      part.empty() ? text.data() : memmem(text.data(), text.size(), part.data(), part.size());
  return part.empty()       ? 0
         : match == nullptr ? std::string_view::npos
                            : static_cast<const char*>(match) - text.data();
}

std::vector<std::string_view> split_text(std::string_view text, std::string_view separator) {
  std::vector<std::string_view> parts;
  for (std::size_t size = 0;
       !separator.empty() && (size = find_substring(text, separator)) != std::string_view::npos;) {
    parts.push_back(text.substr(0, size));
    text.remove_prefix(size + separator.size());
    check_array_size(parts.size());
  }
  parts.push_back(text);
  return parts;
}

Value take_substring(const ScalarCall& call) {
  const std::int64_t skipped_count = call.get_integer(1) - 1;
  std::string_view text = call.get_text(0);
  if (call.arguments.size() > 2) {
    if (call.get_integer(2) < 0) {
      throw SqlError(sqlstate::kSubstringError, "negative substring length not allowed");
    }
    text =
        take_left_characters(text, std::max<std::int64_t>(skipped_count + call.get_integer(2), 0));
  }
  return skipped_count > 0 ? take_right_characters(text, -skipped_count) : text;
}

Value find_text_position(const ScalarCall& call) {
  const std::size_t offset = find_substring(call.get_text(0), call.get_text(1));
  return static_cast<std::int64_t>(offset == std::string_view::npos
                                       ? 0
                                       : count_characters(call.get_text(0).substr(0, offset)) + 1);
}

template <bool kTrimsLeft, bool kTrimsRight>
Value trim_text(const ScalarCall& call) {
  std::vector<std::string_view> trimmed =
      split_characters(call.arguments.size() > 1 ? call.get_text(1) : " ");
  std::ranges::sort(trimmed);
  const auto is_trimmed = [&](std::string_view character) {
    return std::ranges::binary_search(trimmed, character);
  };
  const std::vector<std::string_view> characters = split_characters(call.get_text(0));
  auto begin = characters.begin();
  auto end = characters.end();
  while (kTrimsLeft && begin != end && is_trimmed(*begin)) {
    ++begin;
  }
  while (kTrimsRight && begin != end && is_trimmed(end[-1])) {
    --end;
  }
  return begin == end ? std::string_view("") : std::string_view(begin->begin(), end[-1].end());
}

Value replace_text(const ScalarCall& call) {
  const std::vector<std::string_view> parts = split_text(call.get_text(0), call.get_text(1));
  check_value_size((parts.size() - 1) * call.get_text(2).size());
  return fmt::format("{}", fmt::join(parts, call.get_text(2)));
}

Value translate_characters(const ScalarCall& call) {
  const std::vector<std::string_view> targets = split_characters(call.get_text(2));
  boost::unordered_flat_map<std::string_view, std::string_view> replacements;
  std::size_t index = 0;
  for (const std::string_view character : split_characters(call.get_text(1))) {
    replacements.emplace(character, index < targets.size() ? targets[index] : "");
    ++index;
  }
  std::string result;
  for (const std::string_view character : split_characters(call.get_text(0))) {
    const auto replacement = replacements.find(character);
    result += replacement == replacements.end() ? character : replacement->second;
  }
  return result;
}

Value select_text_part(const ScalarCall& call) {
  const std::int64_t number = call.get_integer(2);
  if (number == 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "field position must not be zero");
  }
  const std::vector<std::string_view> parts = split_text(call.get_text(0), call.get_text(1));
  return std::abs(number) > std::ssize(parts)
             ? ""
             : parts[number > 0 ? number - 1 : std::ssize(parts) + number];
}

Value split_into_array(const ScalarCall& call) {
  if (call.arguments[0].is_null()) {
    return {};
  }
  const std::vector<std::string_view> parts = call.arguments[1].is_null()
                                                  ? split_characters(call.get_text(0))
                                                  : split_text(call.get_text(0), call.get_text(1));
  return make_array(call.get_text(0).empty() ? std::vector<Value>()
                                             : std::vector<Value>(parts.begin(), parts.end()));
}

// Omits those that are too long for a key.
Value list_prefixes(const ScalarCall& call) {
  std::vector<Value> prefixes = {""};
  const std::string_view text = call.get_text(0);
  for (std::size_t size = 1; size <= std::min(text.size(), kMaxKeySize); ++size) {
    if (size == text.size() || (text[size] & 0xC0) != 0x80) {
      prefixes.emplace_back(text.substr(0, size));
    }
  }
  return make_array(prefixes);
}

std::string repeat_text(std::string_view text, std::int64_t count) {
  count = text.empty() ? 0 : std::max<std::int64_t>(count, 0);
  check_value_size(text.size() * count);
  std::string result(count > 0 ? text : "");
  for (const std::size_t size = text.size() * count; result.size() < size;) {
    result.append(result, 0, size - result.size());
  }
  return result;
}

template <bool kPadsLeft>
Value pad_to_length(const ScalarCall& call) {
  const std::int64_t length = std::max<std::int64_t>(call.get_integer(1), 0);
  const std::string_view text = take_left_characters(call.get_text(0), length);
  const std::string_view filler = call.arguments.size() > 2 ? call.get_text(2) : " ";
  const auto missing_count = static_cast<std::int64_t>(length - count_characters(text));
  const auto filler_length =
      static_cast<std::int64_t>(std::max<std::size_t>(count_characters(filler), 1));
  const std::string padding =
      repeat_text(filler, missing_count / filler_length)
          .append(take_left_characters(filler, missing_count % filler_length));
  return kPadsLeft ? fmt::format("{}{}", padding, text) : fmt::format("{}{}", text, padding);
}

Value reverse_text(const ScalarCall& call) {
  const std::vector<std::string_view> characters = split_characters(call.get_text(0));
  return fmt::format("{}", fmt::join(characters.rbegin(), characters.rend(), ""));
}

Value compute_md5_text(const ScalarCall& call) {
  std::array<unsigned char, 16> digest{};
  if (EVP_Digest(call.get_text(0).data(), call.get_text(0).size(), digest.data(), nullptr,
                 EVP_md5(), nullptr) != 1) {
    throw_unsupported("md5 in this build of OpenSSL");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Value encode_bytes(const ScalarCall& call) {
  if (call.get_text(1) != "hex") {
    throw_unsupported("encode with a format other than hex");
  }
  return absl::BytesToHexString(std::string(call.get_text(0)));
}

// The first argument separates the others.
Value join_texts(const ScalarCall& call) {
  if (call.arguments[0].is_null()) {
    return {};
  }
  std::vector<std::string_view> parts;
  for (const ValueView argument : call.arguments.subspan(1)) {
    if (!argument.is_null()) {
      parts.push_back(argument.get_string());
    }
  }
  check_value_size(parts.size() * call.get_text(0).size());
  return fmt::format("{}", fmt::join(parts, call.get_text(0)));
}

Value join_array(const ScalarCall& call) {
  std::vector<std::string> parts;
  for (const Value& element : list_elements(call.arguments[0])) {
    if (!element.is_null()) {
      parts.push_back(format_output(call.get_type(0).id, element, call.time));
    }
  }
  check_value_size(parts.size() * call.get_text(1).size());
  return fmt::format("{}", fmt::join(parts, call.get_text(1)));
}

std::string quote_literal_text(ValueView value) {
  if (value.is_null()) {
    return "NULL";
  }
  const std::string text(value.get_string());
  return fmt::format("{}'{}'", text.find('\\') == std::string::npos ? "" : "E",
                     absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}));
}

// All arguments are text.
Value format_arguments(const ScalarCall& call) {
  if (call.arguments[0].is_null()) {
    return {};
  }
  std::string result;
  std::size_t argument_index = 0;
  for (std::string_view rest = call.get_text(0); !rest.empty(); check_value_size(result.size())) {
    const std::size_t literal_size = std::min(rest.find('%'), rest.size());
    result += rest.substr(0, literal_size);
    const std::string_view specifier = rest.substr(literal_size, 2);
    rest.remove_prefix(literal_size + specifier.size());
    if (specifier.empty() || specifier == "%%") {
      result += specifier.substr(0, 1);
    } else if (specifier.size() == 2 && std::strchr("I-*0123456789", specifier[1]) != nullptr) {
      throw_unsupported("format with %I, a position or a width");
    } else if (specifier != "%s" && specifier != "%L") {
      throw SqlError(sqlstate::kInvalidParameterValue, "unrecognized format() type specifier");
    } else if (++argument_index == call.arguments.size()) {
      throw SqlError(sqlstate::kInvalidParameterValue, "too few arguments for format()");
    } else if (specifier == "%L") {
      result += quote_literal_text(call.arguments[argument_index]);
    } else if (!call.arguments[argument_index].is_null()) {
      result += call.get_text(argument_index);
    }
  }
  return result;
}

}  // namespace

std::vector<ScalarFunction> list_text_functions() {
  return {
      {"substr", kText, {kText, kInt4}, take_substring, false},
      {"substr", kText, {kText, kInt4, kInt4}, take_substring},
      {"strpos", kInt4, {kText, kText}, find_text_position, false},
      {"btrim", kText, {kText}, trim_text<true, true>, false},
      {"btrim", kText, {kText, kText}, trim_text<true, true>, false},
      {"ltrim", kText, {kText}, trim_text<true, false>, false},
      {"ltrim", kText, {kText, kText}, trim_text<true, false>, false},
      {"rtrim", kText, {kText}, trim_text<false, true>, false},
      {"rtrim", kText, {kText, kText}, trim_text<false, true>, false},
      {"replace", kText, {kText, kText, kText}, replace_text},
      {"translate", kText, {kText, kText, kText}, translate_characters, false},
      {"split_part", kText, {kText, kText, kInt4}, select_text_part},
      {"string_to_array", {kText, true}, {kText, kText}, split_into_array, false, true},
      {"lpad", kText, {kText, kInt4}, pad_to_length<true>},
      {"lpad", kText, {kText, kInt4, kText}, pad_to_length<true>},
      {"rpad", kText, {kText, kInt4}, pad_to_length<false>},
      {"rpad", kText, {kText, kInt4, kText}, pad_to_length<false>},
      {"repeat",
       kText,
       {kText, kInt4},
       [](const ScalarCall& call) {
         return Value(repeat_text(call.get_text(0), call.get_integer(1)));
       }},
      {"reverse", kText, {kText}, reverse_text, false},
      {"md5", kText, {kText}, compute_md5_text, false},
      {"md5", kText, {kBytea}, compute_md5_text, false},
      {"encode", kText, {kBytea, kText}, encode_bytes},
      {"octet_length",
       kInt4,
       {kText},
       [](const ScalarCall& call) { return Value(std::ssize(call.get_text(0))); },
       false},
      {"octet_length",
       kInt4,
       {kBytea},
       [](const ScalarCall& call) { return Value(std::ssize(call.get_text(0))); },
       false},
      {"$list_prefixes", {kText, true}, {}, list_prefixes, false},
      {"$join_texts", kText, {}, join_texts, false, true},
      {"$join_array", kText, {}, join_array},
      {"$format", kText, {}, format_arguments, true, true},
  };
}

}  // namespace tessdb::gateway
