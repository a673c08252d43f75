#include "benchmarks/valkey_bench/resp.h"

#include <fmt/compile.h>

#include <charconv>

namespace tessdb::bench::valkey {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

struct Element {
  char type = 0;
  std::string_view text;
  std::size_t length = 0;  // Of a string or an array.
};

void append_length(std::string& output, char type, std::size_t length) {
  char line[24];
  output.append(line, fmt::format_to(line, FMT_COMPILE("{}{}\r\n"), type, length) - line);
}

// Removes a scalar or the header of an array from `input`.
std::optional<Element> take_element(std::string_view& input) {
  const std::size_t line_size = input.find(kLineEnd, 1);
  if (line_size == std::string_view::npos) {
    return std::nullopt;
  }
  Element element{input[0], input.substr(1, line_size - 1)};
  input.remove_prefix(line_size + kLineEnd.size());
  const bool has_length =
      std::from_chars(element.text.begin(), element.text.end(), element.length).ec == std::errc();
  if (element.type == '$') {
    element.text = input.substr(0, element.length);
    const std::size_t consumed_size = has_length ? element.text.size() + kLineEnd.size() : 0;
    if (consumed_size > input.size()) {
      return std::nullopt;
    }
    input.remove_prefix(consumed_size);
  }
  return element;
}

}  // namespace

void append_command(std::string& output, std::initializer_list<std::string_view> arguments) {
  append_length(output, '*', arguments.size());
  for (const std::string_view argument : arguments) {
    append_length(output, '$', argument.size());
    output.append(argument).append(kLineEnd);
  }
}

std::optional<Reply> take_reply(std::string_view& input) {
  std::string_view remaining = input;
  const std::optional<Element> first = take_element(remaining);
  if (!first) {
    return std::nullopt;
  }
  Reply reply{.is_error = first->type == '-'};
  if (first->type != '*') {
    reply.values[0] = first->text;
  }
  for (std::size_t index = 0; first->type == '*' && index < first->length; ++index) {
    const std::optional<Element> element = take_element(remaining);
    if (!element) {
      return std::nullopt;
    }
    reply.is_error |= element->type == '*' || index >= reply.values.size();
    reply.values[index % reply.values.size()] = element->text;
  }
  input = remaining;
  return reply;
}

}  // namespace tessdb::bench::valkey
