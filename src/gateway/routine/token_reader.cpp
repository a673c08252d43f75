#include "gateway/routine/token_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "gateway/catalog/sql_table.h"
#include "gateway/parser/sql_tokens.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {

TokenReader::TokenReader(std::string source) : source_(std::move(source)) {
  std::pmr::monotonic_buffer_resource arena;
  const auto scanned = scan_tokens(source_, arena);
  if (scanned.empty() && !absl::StripAsciiWhitespace(source_).empty()) {
    throw SqlError(sqlstate::kSyntaxError,
                   "the body has an invalid or unterminated string, identifier, number or comment");
  }
  for (std::size_t index = 0; index < scanned.size(); ++index) {
    const PgQuery__ScanToken& token = *scanned[index];
    if (is_comment(token)) {
      continue;
    }
    // The scanner's own end is not reliable for all kinds of quotes.
    const std::size_t begin = std::min<std::size_t>(token.start, source_.size());
    const std::size_t end = index + 1 < scanned.size() ? scanned[index + 1]->start : source_.size();
    std::string text(absl::StripTrailingAsciiWhitespace(source_.substr(begin, end - begin)));
    std::string lower_case_text = absl::AsciiStrToLower(text);
    tokens_.push_back({begin, std::move(text), std::move(lower_case_text),
                       token.token == PG_QUERY__TOKEN__IDENT ||
                           token.keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD,
                       token.token == PG_QUERY__TOKEN__SCONST});
  }
}

std::string_view TokenReader::peek_token(std::size_t distance) const {
  return position_ + distance < tokens_.size()
             ? std::string_view(tokens_[position_ + distance].lower_case_text)
             : "";
}

bool TokenReader::is_at_any(Tokens tokens) const {
  return std::ranges::count(tokens, peek_token()) > 0;
}

bool TokenReader::consume_token(std::string_view token) {
  const bool is_match = !is_at_end() && is_at(token);
  position_ += is_match ? 1 : 0;
  return is_match;
}

void TokenReader::expect_token(std::string_view token) {
  if (!consume_token(token)) {
    throw_syntax_error();
  }
}

std::string TokenReader::read_token() {
  if (is_at_end()) {
    throw_syntax_error();
  }
  return tokens_[position_++].text;
}

std::string TokenReader::read_name() {
  if (!is_at_name()) {
    throw_syntax_error();
  }
  const Token& token = tokens_[position_++];
  return std::string(truncate_identifier(
      token.text.starts_with('"')
          ? absl::StrReplaceAll(token.text.substr(1, token.text.size() - 2), {{"\"\"", "\""}})
          : token.lower_case_text));
}

std::vector<std::string> TokenReader::read_qualified_name() {
  std::vector<std::string> names;
  do {
    names.push_back(read_name());
  } while (consume_token("."));
  return names;
}

std::string TokenReader::read_string() {
  if (!is_at_string()) {
    throw_syntax_error();
  }
  const auto tree = parse_embedded_sql("SELECT " + read_token());
  return tree->get_statements()[0].get_list("targetList")[0]["val"].get_constant_text();
}

std::size_t TokenReader::find_text_end(Tokens terminators) const {
  std::size_t depth = 0;
  for (std::size_t distance = 0;; ++distance) {
    const std::string_view token = peek_token(distance);
    const bool is_label =
        distance > 0 && peek_token(distance - 1) == "." && token != ";" && !token.empty();
    if (depth == 0 && !is_label && std::ranges::count(terminators, token) > 0) {
      return position_ + distance;
    }
    const bool closes_bracket = token == ")" || token == "]";
    if (token.empty() || token == ";" || (closes_bracket && depth == 0)) {
      throw_syntax_error(position_ + distance);
    }
    depth += token == "(" || token == "[" ? 1 : closes_bracket ? -1 : 0;
  }
}

std::string TokenReader::read_text_until(Tokens terminators) {
  const std::size_t end = find_text_end(terminators);
  if (end == position_) {
    throw_syntax_error();
  }
  const std::size_t begin = tokens_[std::exchange(position_, end)].begin;
  return source_.substr(begin, tokens_[end - 1].begin + tokens_[end - 1].text.size() - begin);
}

std::string_view TokenReader::find_terminator(Tokens terminators) const {
  return peek_token(find_text_end(terminators) - position_);
}

void TokenReader::throw_syntax_error() const { throw_syntax_error(position_); }

void TokenReader::throw_syntax_error(std::size_t position) const {
  if (position >= tokens_.size()) {
    throw SqlError(sqlstate::kSyntaxError, "syntax error at end of input");
  }
  const Token& token = tokens_[position];
  throw SqlError(sqlstate::kSyntaxError, "syntax error at or near \"{}\" in line {} of the body",
                 truncate_identifier(token.text),
                 std::ranges::count(std::string_view(source_).substr(0, token.begin), '\n') + 1);
}

std::shared_ptr<const ParseTree> parse_embedded_sql(const std::string& sql) {
  try {
    auto tree = std::make_shared<const ParseTree>(sql);
    if (tree->get_statements().size() != 1) {
      throw SqlError(sqlstate::kSyntaxError, "expected exactly one statement");
    }
    return tree;
  } catch (SqlError& error) {
    error.position = 0;
    error.detail = fmt::format("The statement is: {}", truncate_identifier(sql, 200));
    throw;
  }
}

}  // namespace tessdb::gateway
