#include "text/csv_field.h"

#include <algorithm>
#include <charconv>

namespace tessdb::text {
namespace {

constexpr char kQuote = '"';
constexpr std::string_view kEscapedCharacters = "\b\f\n\r\t\v\\";
constexpr std::string_view kEscapeLetters = "bfnrtv\\";

std::string_view get_spaces(CsvSyntax syntax) { return syntax.delimiter == '\t' ? " " : " \t"; }

// Returns false if `input` starts with no space.
bool skip_spaces(std::string_view& input, CsvSyntax syntax) {
  const std::size_t count = std::min(input.find_first_not_of(get_spaces(syntax)), input.size());
  input.remove_prefix(count);
  return count > 0;
}

bool is_field_end(char character, CsvSyntax syntax) {
  return character == syntax.delimiter || character == '\n' || character == '\r';
}

// Searching a window with memchr is several times faster than testing each byte of a long field.
std::string_view consume_unquoted(std::string_view& input, CsvSyntax syntax) {
  constexpr std::size_t kWindowSize = 256;
  const char other_end = syntax.quoting == CsvQuoting::kAnywhere ? kQuote : '\r';
  std::size_t size = 0;
  for (std::size_t length = kWindowSize; length == kWindowSize; size += length) {
    std::string_view window = input.substr(size, kWindowSize);
    for (const char end : {syntax.delimiter, '\n', '\r', other_end}) {
      window = window.substr(0, window.find(end));
    }
    length = window.size();
  }
  const std::string_view text = input.substr(0, size);
  input.remove_prefix(size);
  return text;
}

// `input` starts with a quote. Returns the index of the closing one, or npos.
std::size_t find_closing_quote(std::string_view input) {
  std::size_t index = input.find(kQuote, 1);
  while (index < input.size() - 1 && input[index + 1] == kQuote) {
    index = input.find(kQuote, index + 2);
  }
  return index;
}

// `input` starts with a quote. Returns the contents, in which quotes are still doubled.
Result<std::string_view> consume_quoted(std::string_view& input) {
  const std::size_t end = find_closing_quote(input);
  if (end == std::string_view::npos) {
    return Status(ErrorCode::kInvalidArgument, "the field's opening quote is never closed");
  }
  return std::exchange(input, input.substr(end + 1)).substr(1, end - 1);
}

void append_undoubled(std::string& output, std::string_view contents) {
  for (std::size_t quote = 0; (quote = contents.find(kQuote)) != std::string_view::npos;) {
    output += contents.substr(0, quote + 1);
    contents.remove_prefix(quote + 2);
  }
  output += contents;
}

Result<CsvFieldText> consume_parts(std::string_view& input, CsvSyntax syntax,
                                   std::string& storage) {
  const std::string_view first_part = consume_unquoted(input, syntax);
  if (!input.starts_with(kQuote)) {
    return CsvFieldText{first_part};
  }
  for (storage = first_part; input.starts_with(kQuote);) {
    const Result<std::string_view> contents = consume_quoted(input);
    if (!contents.is_ok()) {
      return contents.get_status();
    }
    append_undoubled(storage, *contents);
    storage += consume_unquoted(input, syntax);
  }
  return CsvFieldText{storage, true};
}

// `input` follows a backslash and is not empty.
char consume_escape(std::string_view& input) {
  const bool is_hexadecimal = input[0] == 'x';
  const std::string_view digits = input.substr(is_hexadecimal, is_hexadecimal ? 2 : 3);
  unsigned code = 0;
  if (const auto [end, error] =
          std::from_chars(digits.begin(), digits.end(), code, is_hexadecimal ? 16 : 8);
      error == std::errc()) {
    input.remove_prefix(end - input.begin());
    return static_cast<char>(code);
  }
  const char letter = input[0];
  input.remove_prefix(1);
  const std::size_t index = kEscapeLetters.find(letter);
  return index == std::string_view::npos ? letter : kEscapedCharacters[index];
}

Result<CsvFieldText> consume_escaped(std::string_view& input, CsvSyntax syntax,
                                     std::string& storage) {
  for (storage.clear(); !input.empty() && !is_field_end(input[0], syntax);) {
    if (input.starts_with("\\.")) {
      return Status(ErrorCode::kInvalidArgument, "end-of-copy marker corrupt");
    }
    const char character = input[0];
    input.remove_prefix(1);
    storage += character == '\\' && !input.empty() ? consume_escape(input) : character;
  }
  return CsvFieldText{storage};
}

std::size_t measure_escaped_records(std::string_view input, char line_end) {
  std::size_t size = 0;
  for (std::size_t index = 0; index < input.size(); index += input[index] == '\\' ? 2 : 1) {
    size = input[index] == line_end ? index + 1 : size;
  }
  return size;
}

void append_escaped(Buffer& output, std::string_view text, CsvSyntax syntax) {
  for (char character : text) {
    const std::size_t index = kEscapedCharacters.find(character);
    if (index != std::string_view::npos || character == syntax.delimiter) {
      output.append("\\");
      character = index != std::string_view::npos ? kEscapeLetters[index] : character;
    }
    *output.extend(1) = character;
  }
}

}  // namespace

Result<CsvFieldText> consume_csv_field(std::string_view& input, CsvSyntax syntax,
                                       std::string& storage) {
  if (syntax.quoting == CsvQuoting::kAnywhere) {
    return consume_parts(input, syntax, storage);
  }
  if (syntax.quoting == CsvQuoting::kBackslash) {
    return consume_escaped(input, syntax, storage);
  }
  const std::string_view start = input;
  bool has_padding = skip_spaces(input, syntax);
  if (!input.starts_with(kQuote)) {
    std::string_view text = consume_unquoted(input, syntax);
    text = text.substr(0, text.find_last_not_of(get_spaces(syntax)) + 1);
    const std::string_view padded = start.substr(0, start.size() - input.size());
    return CsvFieldText{text, false, padded.size() > text.size(), padded};
  }
  const Result<std::string_view> contents = consume_quoted(input);
  if (!contents.is_ok()) {
    return contents.get_status();
  }
  has_padding |= skip_spaces(input, syntax);
  if (!input.empty() && !is_field_end(input.front(), syntax)) {
    return Status(ErrorCode::kInvalidArgument,
                  "text follows the closing quote; double the quotes within a quoted field");
  }
  if (contents->find(kQuote) == std::string_view::npos) {
    return CsvFieldText{*contents, true, has_padding};
  }
  storage.clear();
  append_undoubled(storage, *contents);
  return CsvFieldText{storage, true, has_padding};
}

std::size_t measure_whole_records(std::string_view input, CsvSyntax syntax, char line_end) {
  if (syntax.quoting == CsvQuoting::kBackslash) {
    return measure_escaped_records(input, line_end);
  }
  std::size_t size = 0;
  for (std::size_t offset = 0; offset < input.size();) {
    const std::size_t quote = std::min(input.find(kQuote, offset), input.size());
    if (const std::size_t end = input.substr(offset, quote - offset).rfind(line_end);
        end != std::string_view::npos) {
      size = offset + end + 1;
    }
    if (quote == input.size()) {
      break;
    }
    const std::size_t previous = input.substr(0, quote).find_last_not_of(get_spaces(syntax));
    const bool is_opening = syntax.quoting == CsvQuoting::kAnywhere ||
                            previous == std::string_view::npos ||
                            is_field_end(input[previous], syntax);
    const std::size_t length = is_opening ? find_closing_quote(input.substr(quote)) : 0;
    offset = quote + std::min(length, input.size()) + 1;
  }
  return size;
}

bool may_have_escapes(std::string_view text) {
  const std::size_t first = text.find('\\');
  for (std::size_t index = first; index != std::string_view::npos;
       index = text.find('\\', index + 2)) {
    if (index + 1 == text.size() ||
        kEscapeLetters.find(text[index + 1]) == std::string_view::npos) {
      return text == kEscapedNull;
    }
  }
  return first != std::string_view::npos;
}

void append_csv_field(Buffer& output, std::string_view text, CsvSyntax syntax, bool needs_quotes) {
  if (syntax.quoting == CsvQuoting::kBackslash) {
    return append_escaped(output, text, syntax);
  }
  const auto is_special = [&](char byte) { return byte == kQuote || is_field_end(byte, syntax); };
  const auto is_space = [](char byte) { return byte == ' ' || byte == '\t'; };
  const bool has_outer_space = syntax.quoting == CsvQuoting::kWholeField && !text.empty() &&
                               (is_space(text.front()) || is_space(text.back()));
  if (!needs_quotes && !has_outer_space && std::ranges::none_of(text, is_special)) {
    return output.append(text);
  }
  *output.extend(1) = kQuote;
  for (std::size_t quote = 0; (quote = text.find(kQuote)) != std::string_view::npos;) {
    output.append(text.substr(0, quote + 1));
    *output.extend(1) = kQuote;
    text.remove_prefix(quote + 1);
  }
  output.append(text);
  *output.extend(1) = kQuote;
}

}  // namespace tessdb::text
