#pragma once

#include <memory>
#include <memory_resource>
#include <string>
#include <string_view>
#include <vector>

struct ProtobufCMessage;
struct ProtobufCFieldDescriptor;

namespace tessdb::gateway {

// A node or field of libpg_query's parse tree, or an absent one. Field names are those of
// PostgreSQL's parsenodes.h. A field with a zero, false or empty value is absent.
class ParseNode {
 public:
  ParseNode() = default;
  explicit ParseNode(const ProtobufCMessage* message);

  friend bool operator==(const ParseNode&, const ParseNode&) = default;
  explicit operator bool() const { return is_present_; }
  // Returns a name such as "SelectStmt"; empty for a field that is not a node.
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
  // Returns null if the field is absent.
  [[nodiscard]] const ProtobufCFieldDescriptor* find_field(std::string_view field) const;

  const ProtobufCMessage* message_ = nullptr;  // Null for a list or scalar.
  std::string_view type_;
  bool is_present_ = false;
};

inline constexpr std::size_t kMaxSqlSize = 2 << 20;

// Owns the nodes of the statements of one query string.
class ParseTree {
 public:
  // Throws SqlError. Needs kParserStackSize bytes of stack.
  explicit ParseTree(std::string_view sql);
  ParseTree(const ParseTree&) = delete;

  static constexpr std::size_t kParserStackSize = 6 << 20;

  [[nodiscard]] std::string_view get_sql() const { return sql_; }
  // Returns an estimate of the tree's memory.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] const std::vector<ParseNode>& get_statements() const { return statements_; }
  // `statement` is one of get_statements().
  [[nodiscard]] std::string_view get_statement_sql(const ParseNode& statement) const;

 private:
  std::string sql_;
  std::size_t byte_count_ = 0;
  std::pmr::monotonic_buffer_resource arena_;
  ParseNode root_;
  std::vector<ParseNode> statements_;
};

}  // namespace tessdb::gateway
