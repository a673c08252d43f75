#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <vector>

#include "gateway/parser/parse_tree.h"

namespace tessdb::gateway {

// The tokens of a routine's body, without comments. A token is named by its text in lower case,
// and the end by an empty string. Errors throw SqlError.
class TokenReader {
 public:
  using Tokens = std::initializer_list<std::string_view>;

  explicit TokenReader(std::string source);

  [[nodiscard]] bool is_at_end() const { return position_ == tokens_.size(); }
  // Returns the token `distance` after the next one.
  [[nodiscard]] std::string_view peek_token(std::size_t distance = 0) const;
  [[nodiscard]] bool is_at(std::string_view token) const { return peek_token() == token; }
  [[nodiscard]] bool is_at_any(Tokens tokens) const;
  [[nodiscard]] bool is_at_name() const { return !is_at_end() && tokens_[position_].is_name; }
  [[nodiscard]] bool is_at_string() const { return !is_at_end() && tokens_[position_].is_string; }

  bool consume_token(std::string_view token);
  void expect_token(std::string_view token);
  // Returns the token as it is written.
  std::string read_token();
  // Returns an identifier, without its quotes.
  std::string read_name();
  // Reads names that periods separate.
  std::vector<std::string> read_qualified_name();
  // Returns the value of a string constant.
  std::string read_string();
  // Returns the text before the next of `terminators` that is outside all brackets. It must not be
  // empty, and has no semicolon.
  std::string read_text_until(Tokens terminators);
  // Returns that terminator, and reads nothing.
  [[nodiscard]] std::string_view find_terminator(Tokens terminators) const;

  [[noreturn]] void throw_syntax_error() const;

 private:
  struct Token {
    std::size_t begin = 0;
    std::string text;
    std::string lower_case_text;
    bool is_name = false;
    bool is_string = false;
  };

  [[nodiscard]] std::size_t find_text_end(Tokens terminators) const;
  [[noreturn]] void throw_syntax_error(std::size_t position) const;

  std::string source_;
  std::vector<Token> tokens_;
  std::size_t position_ = 0;
};

// Parses exactly one statement. An error has no position, because the client has sent another text.
std::shared_ptr<const ParseTree> parse_embedded_sql(const std::string& sql);

}  // namespace tessdb::gateway
