#include "gateway/parser/parse_tree.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <pg_query.h>
#include <pg_query/pg_query.pb-c.h>

#include <span>

#include "common/errors.h"
#include "gateway/parser/protobuf_arena.h"
#include "gateway/parser/sql_tokens.h"
#include "gateway/parser/statement_depth.h"
#include "gateway/sql_error.h"
#include "gateway/stack_space.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

// The protobuf schema spells PostgreSQL's "targetList" as "target_list", and "A_Star" as "AStar".
bool is_same_name(std::string_view left, std::string_view right) {
  while (true) {
    left.remove_prefix(left.starts_with('_') ? 1 : 0);
    right.remove_prefix(right.starts_with('_') ? 1 : 0);
    if (left.empty() || right.empty() ||
        absl::ascii_tolower(left[0]) != absl::ascii_tolower(right[0])) {
      return left.empty() && right.empty();
    }
    left.remove_prefix(1);
    right.remove_prefix(1);
  }
}

constexpr std::pair<std::string_view, std::string_view> kConstructNames[] = {
    {"GroupingSet", "GROUPING SETS, ROLLUP or CUBE"},
    {"A_Indirection", "a subscript or field selection"},
    {"CollateClause", "COLLATE"},
    {"MultiAssignRef", "assignment of a column list"},
    {"AlterFunctionStmt", "ALTER FUNCTION"},
    {"AlterOwnerStmt", "ALTER ... OWNER"},
    {"AlterSeqStmt", "ALTER SEQUENCE"},
    {"CreateEnumStmt", "CREATE TYPE ... AS ENUM"},
    {"CreateSeqStmt", "CREATE SEQUENCE"},
    {"CreateTrigStmt", "CREATE TRIGGER"},
    {"ConstraintsSetStmt", "SET CONSTRAINTS"},
    {"CurrentOfExpr", "WHERE CURRENT OF"},
    {"LockStmt", "LOCK TABLE"},
    {"NamedArgExpr", "a named argument of this function"},
    {"VariableSetStmt", "SET"},
    {"intoClause", "SELECT INTO a table"},
    {"opclass", "an operator class"},
    {"recursive", "WITH RECURSIVE"},
    {"ViewStmt", "CREATE VIEW"},
    {"agg_filter", "FILTER"},
    {"agg_order", "ORDER BY in an aggregate"},
    {"arrayBounds", "an array"},
    {"collClause", "COLLATE"},
    {"aliascolnames", "a column alias list"},
    {"colnames", "a column alias list"},
    {"filename", "COPY with a server file or program"},
    {"indirection", "a subscript or field selection"},
    {"initdeferred", "INITIALLY DEFERRED"},
    {"inhRelations", "INHERITS"},
    {"over", "a window function"},
    {"partspec", "PARTITION BY"},
    {"sortClause", "ORDER BY"}};

// Without an entry above, turns a name such as "with_clause" or "TruncateStmt" into keywords.
std::string get_construct_name(std::string_view identifier) {
  for (const auto& [candidate, name] : kConstructNames) {
    if (is_same_name(candidate, identifier)) {
      return std::string(name);
    }
  }
  std::string name;
  for (const char character : identifier.substr(
           0, std::min(identifier.find("Stmt"),
                       std::min(identifier.find("Clause"), identifier.find("_clause"))))) {
    name += std::isupper(character) && !name.empty() ? " " : "";
    name += character == '_' ? ' ' : static_cast<char>(std::toupper(character));
  }
  return name;
}

std::string_view get_type_name(const ProtobufCMessageDescriptor& descriptor) {
  const std::string_view name = descriptor.short_name;
  if (name[0] == 'A') {
    for (const std::string_view spelling :
         {"A_ArrayExpr", "A_Const", "A_Expr", "A_Indirection", "A_Star"}) {
      if (is_same_name(name, spelling)) {
        return spelling;
      }
    }
  }
  return name;
}

template <typename T>
T load_member(const ProtobufCMessage* message, unsigned offset) {
  return load_unaligned<T>(reinterpret_cast<const char*>(message) + offset);
}

std::span<const ProtobufCFieldDescriptor> get_fields(const ProtobufCMessage* message) {
  return message == nullptr ? std::span<const ProtobufCFieldDescriptor>()
                            : std::span(message->descriptor->fields, message->descriptor->n_fields);
}

bool has_field(const ProtobufCMessage* message, const ProtobufCFieldDescriptor& field) {
  if (field.label == PROTOBUF_C_LABEL_REPEATED) {
    return load_member<std::size_t>(message, field.quantifier_offset) > 0;
  }
  if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0) {
    return load_member<std::uint32_t>(message, field.quantifier_offset) == field.id;
  }
  if (field.type == PROTOBUF_C_TYPE_STRING) {
    return *load_member<const char*>(message, field.offset) != '\0';
  }
  if (field.type == PROTOBUF_C_TYPE_MESSAGE) {
    return load_member<const void*>(message, field.offset) != nullptr;
  }
  // Every other field starts with a 32-bit integer.
  return load_member<std::int32_t>(message, field.offset) != 0;
}

}  // namespace

ParseNode::ParseNode(const ProtobufCMessage* message) : message_(message), is_present_(true) {
  if (message != nullptr && message->descriptor == &pg_query__node__descriptor) {
    // A Node is a union of pointers to all node types. An empty one stands for null in a list.
    const auto* node = reinterpret_cast<const PgQuery__Node*>(message);
    is_present_ = node->node_case != PG_QUERY__NODE__NODE__NOT_SET;
    message_ = is_present_ ? reinterpret_cast<const ProtobufCMessage*>(node->alias) : nullptr;
  }
  if (message_ != nullptr) {
    type_ = get_type_name(*message_->descriptor);
  }
}

const ProtobufCFieldDescriptor* ParseNode::find_field(std::string_view field) const {
  for (const ProtobufCFieldDescriptor& candidate : get_fields(message_)) {
    if (candidate.name[0] == field[0] && is_same_name(candidate.name, field)) {
      return has_field(message_, candidate) ? &candidate : nullptr;
    }
  }
  return nullptr;
}

ParseNode ParseNode::operator[](std::string_view field) const {
  const ProtobufCFieldDescriptor* descriptor = find_field(field);
  if (descriptor == nullptr) {
    return {};
  }
  const bool is_node =
      descriptor->type == PROTOBUF_C_TYPE_MESSAGE && descriptor->label != PROTOBUF_C_LABEL_REPEATED;
  return ParseNode(is_node ? load_member<const ProtobufCMessage*>(message_, descriptor->offset)
                           : nullptr);
}

std::string_view ParseNode::get_text(std::string_view field) const {
  const ProtobufCFieldDescriptor* descriptor = find_field(field);
  if (descriptor == nullptr) {
    return {};
  }
  if (descriptor->type == PROTOBUF_C_TYPE_ENUM) {
    return protobuf_c_enum_descriptor_get_value(
               static_cast<const ProtobufCEnumDescriptor*>(descriptor->descriptor),
               load_member<int>(message_, descriptor->offset))
        ->name;
  }
  TESSDB_CHECK(descriptor->type == PROTOBUF_C_TYPE_STRING);
  return load_member<const char*>(message_, descriptor->offset);
}

std::int64_t ParseNode::get_integer(std::string_view field) const {
  const ProtobufCFieldDescriptor* descriptor = find_field(field);
  return descriptor == nullptr ? 0 : load_member<std::int32_t>(message_, descriptor->offset);
}

std::vector<ParseNode> ParseNode::get_list(std::string_view field) const {
  const ProtobufCFieldDescriptor* descriptor = find_field(field);
  if (descriptor == nullptr) {
    return {};
  }
  TESSDB_CHECK(descriptor->label == PROTOBUF_C_LABEL_REPEATED);
  const std::span elements(load_member<const ProtobufCMessage**>(message_, descriptor->offset),
                           load_member<std::size_t>(message_, descriptor->quantifier_offset));
  return std::vector<ParseNode>(elements.begin(), elements.end());
}

std::vector<std::string> ParseNode::get_names(std::string_view field) const {
  std::vector<std::string> names;
  for (const ParseNode& element : get_list(field)) {
    names.emplace_back(element.get_text("sval"));
  }
  return names;
}

std::string ParseNode::get_builtin_name(std::string_view field) const {
  const std::vector<std::string> names = get_names(field);
  return names.size() == 2 && names[0] == "pg_catalog" ? names[1]
                                                       : fmt::format("{}", fmt::join(names, "."));
}

std::string ParseNode::get_constant_text() const {
  if (!is_present_ || type_ == "TypeName") {
    return is_present_ ? get_builtin_name("names") : "true";
  }
  if (type_ == "A_Const") {
    allow_fields({"ival", "fval", "boolval", "sval"});
    for (const std::string_view field : {"ival", "sval", "fval", "boolval"}) {
      if (const ParseNode value = (*this)[field]) {
        return value.get_constant_text();
      }
    }
  }
  if (type_ == "Integer") {
    return std::to_string(get_integer("ival"));
  }
  if (type_ == "Boolean") {
    return (*this)["boolval"] ? "true" : "false";
  }
  allow_fields({"sval", "fval"});
  return std::string(get_text(type_ == "Float" ? "fval" : "sval"));
}

void ParseNode::allow_fields(std::initializer_list<std::string_view> fields) const {
  for (const ProtobufCFieldDescriptor& field : get_fields(message_)) {
    const auto is_match = [&](std::string_view name) { return is_same_name(name, field.name); };
    if (has_field(message_, field) && !is_match("location") &&
        std::none_of(fields.begin(), fields.end(), is_match)) {
      throw_unsupported(get_construct_name(field.name));
    }
  }
}

void ParseNode::reject_node() const { throw_unsupported(get_construct_name(type_)); }

ParseTree::ParseTree(std::string_view sql) : sql_(sql) {
  if (sql.size() > kMaxSqlSize) {
    throw_if_error(
        {ErrorCode::kLimitExceeded,
         fmt::format("the query has {} bytes; expected at most {}", sql.size(), kMaxSqlSize)});
  }
  // A space creates no node, and at most a copy in a literal.
  constexpr std::size_t kBytesPerSpace = 2;
  constexpr std::size_t kBytesPerOtherByte = 64;
  const std::size_t space_count = std::ranges::count_if(sql, absl::ascii_isspace);
  byte_count_ = space_count * kBytesPerSpace + (sql.size() - space_count) * kBytesPerOtherByte;
  check_text_encoding(sql);
  check_statement_depth(sql_);
  check_stack_space(kParserStackSize);
  // libpg_query rejects a comment between the words of NOT IN, NULLS FIRST and WITH TIME ZONE.
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(blank_comments(sql_).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) {
    SqlError error(sqlstate::kSyntaxError, "{}", result.error->message);
    error.position = result.error->cursorpos;
    throw std::move(error);
  }
  root_ = ParseNode(unpack_message(pg_query__parse_result__descriptor, result.parse_tree, arena_));
  for (const ParseNode& statement : root_.get_list("stmts")) {
    statements_.push_back(statement["stmt"]);
  }
}

std::string_view ParseTree::get_statement_sql(const ParseNode& statement) const {
  const ParseNode extent =
      root_.get_list("stmts").at(std::ranges::find(statements_, statement) - statements_.begin());
  return get_sql().substr(extent.get_integer("stmt_location"),
                          extent["stmt_len"] ? extent.get_integer("stmt_len") : sql_.size());
}

}  // namespace tessdb::gateway
