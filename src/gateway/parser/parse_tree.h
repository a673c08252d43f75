#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tessdb::gateway {

// A node or field of libpg_query's parse tree, or an absent one. Field names are those of
// PostgreSQL's parsenodes.h. A field with a zero, false or empty value is absent.
class ParseNode {
 public:
  ParseNode() = default;
  ParseNode(const nlohmann::json& json, std::string_view sql);

  explicit operator bool() const { return json_ != nullptr; }
  // Returns a name such as "SelectStmt"; empty for a field whose type is fixed.
  [[nodiscard]] std::string_view get_type() const { return type_; }

  ParseNode operator[](std::string_view field) const;
  [[nodiscard]] std::string_view get_text(std::string_view field) const;
  [[nodiscard]] std::int64_t get_integer(std::string_view field) const;
  [[nodiscard]] std::vector<ParseNode> get_list(std::string_view field) const;
  // For a list of String nodes.
  [[nodiscard]] std::vector<std::string> get_names(std::string_view field) const;
  // Joins get_names with periods, without a leading "pg_catalog".
  [[nodiscard]] std::string get_builtin_name(std::string_view field) const;
  // Returns the text of an A_Const, or of the argument of an option; "true" if it is absent.
  [[nodiscard]] std::string get_constant_text() const;

  // Throws 0A000, naming the construct, if the node has a field that is not listed. Translators
  // call it for each node, so that no clause is silently ignored.
  void allow_fields(std::initializer_list<std::string_view> fields) const;
  // Throws 0A000, naming the node's type.
  [[noreturn]] void reject_node() const;

 private:
  [[nodiscard]] std::string get_integer_literal() const;

  const nlohmann::json* json_ = nullptr;
  std::string_view type_;
  std::string_view sql_;
};

inline constexpr std::size_t kMaxSqlSize = 2 << 20;

// Owns the nodes of the statements of one query string.
class ParseTree {
 public:
  // Throws SqlError. Needs kParserStackSize bytes of stack.
  explicit ParseTree(std::string_view sql);
  ParseTree(const ParseTree&) = delete;
  ~ParseTree();

  static constexpr std::size_t kParserStackSize = 1 << 20;

  [[nodiscard]] std::string_view get_sql() const { return sql_; }
  [[nodiscard]] const std::vector<ParseNode>& get_statements() const { return statements_; }

 private:
  std::string sql_;
  std::unique_ptr<nlohmann::json> json_;
  std::vector<ParseNode> statements_;
};

}  // namespace tessdb::gateway
