#include "gateway/parser/parse_tree.h"

#include <pg_query.h>

#include <nlohmann/json.hpp>

#include "gateway/runtime/fiber.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

// libpg_query recurses without a depth limit, and a statement can nest once per byte.
constexpr std::size_t kStackBytesPerSqlByte = 256;

constexpr std::pair<std::string_view, std::string_view> kConstructNames[] = {
    {"A_ArrayExpr", "an array"},
    {"A_Indirection", "a subscript or field selection"},
    {"CollateClause", "COLLATE"},
    {"IndexStmt", "CREATE INDEX"},
    {"JoinExpr", "JOIN"},
    {"MultiAssignRef", "assignment of a column list"},
    {"RangeFunction", "a function in FROM"},
    {"RangeSubselect", "a subquery"},
    {"RowExpr", "a row constructor"},
    {"SubLink", "a subquery"},
    {"ViewStmt", "CREATE VIEW"},
    {"agg_distinct", "DISTINCT"},
    {"agg_filter", "FILTER"},
    {"agg_order", "ORDER BY in an aggregate"},
    {"all", "UNION, INTERSECT or EXCEPT"},
    {"arrayBounds", "an array"},
    {"collClause", "COLLATE"},
    {"colnames", "a column alias list"},
    {"filename", "COPY with a server file or program"},
    {"groupClause", "GROUP BY"},
    {"indirection", "a subscript or field selection"},
    {"inhRelations", "INHERITS"},
    {"larg", "UNION, INTERSECT or EXCEPT"},
    {"over", "a window function"},
    {"partspec", "PARTITION BY"},
    {"sortClause", "ORDER BY"},
    {"valuesLists", "VALUES as a query"}};

// Without an entry above, turns a name such as "withClause" or "TruncateStmt" into keywords.
std::string get_construct_name(std::string_view identifier) {
  for (const auto& [candidate, name] : kConstructNames) {
    if (candidate == identifier) {
      return std::string(name);
    }
  }
  std::string name;
  for (const char character :
       identifier.substr(0, std::min(identifier.find("Stmt"), identifier.find("Clause")))) {
    name += std::isupper(character) && !name.empty() ? " " : "";
    name += character == '_' ? ' ' : static_cast<char>(std::toupper(character));
  }
  return name;
}

PgQueryParseResult run_parser(const std::string& sql) {
  const std::size_t stack_size = sql.size() * kStackBytesPerSqlByte;
  if (stack_size <= ParseTree::kParserStackSize) {
    return pg_query_parse(sql.c_str());
  }
  PgQueryParseResult result{};
  Fiber(stack_size + ParseTree::kParserStackSize, [&] {
    result = pg_query_parse(sql.c_str());
  }).resume();
  return result;
}

}  // namespace

ParseNode::ParseNode(const nlohmann::json& json, std::string_view sql) : json_(&json), sql_(sql) {
  if (json.is_object() && json.size() == 1 && std::isupper(json.begin().key()[0])) {
    type_ = json.begin().key();
    json_ = &json.front();
  }
}

ParseNode ParseNode::operator[](std::string_view field) const {
  if (json_ == nullptr) {
    return {};
  }
  const auto entry = json_->find(field);
  return entry == json_->end() ? ParseNode() : ParseNode(*entry, sql_);
}

std::string_view ParseNode::get_text(std::string_view field) const {
  const ParseNode node = (*this)[field];
  return node ? node.json_->get_ref<const std::string&>() : std::string_view();
}

std::int64_t ParseNode::get_integer(std::string_view field) const {
  const ParseNode node = (*this)[field];
  return node ? node.json_->get<std::int64_t>() : 0;
}

std::vector<ParseNode> ParseNode::get_list(std::string_view field) const {
  std::vector<ParseNode> elements;
  if (const ParseNode list = (*this)[field]) {
    for (const nlohmann::json& element : *list.json_) {
      elements.emplace_back(element, sql_);
    }
  }
  return elements;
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
  if (json_ == nullptr || type_ == "TypeName") {
    return json_ == nullptr ? "true" : get_builtin_name("names");
  }
  const bool is_wrapped = type_ == "A_Const";
  if ((*this)["ival"] || type_ == "Integer") {
    return is_wrapped ? get_integer_literal() : std::to_string(get_integer("ival"));
  }
  if ((*this)["boolval"] || type_ == "Boolean") {
    return (is_wrapped ? (*this)["boolval"] : *this)["boolval"] ? "true" : "false";
  }
  allow_fields({"sval", "fval"});
  const std::string_view field = (*this)["fval"] ? "fval" : "sval";
  return std::string((is_wrapped ? (*this)[field] : *this).get_text(field));
}

// The JSON of libpg_query 15-4.0.0 omits negative integers like zero, so they are read from the
// SQL.
std::string ParseNode::get_integer_literal() const {
  const std::int64_t value = (*this)["ival"].get_integer("ival");
  const std::int64_t location = get_integer("location");
  if (value != 0 || location < 0 || sql_[location] != '-') {
    return std::to_string(value);
  }
  const std::size_t begin = sql_.find_first_not_of("-( \t\r\n", location);
  const std::size_t end = sql_.find_first_not_of("0123456789", begin);
  if (begin == end ||
      sql_.substr(location, begin - location).find("--") != std::string_view::npos) {
    throw_unsupported("a comment between a minus sign and its number");
  }
  return "-" + std::string(sql_.substr(begin, end - begin));
}

void ParseNode::allow_fields(std::initializer_list<std::string_view> fields) const {
  if (json_ == nullptr) {
    return;
  }
  for (auto entry = json_->begin(); entry != json_->end(); ++entry) {
    if (entry.key() != "location" &&
        std::find(fields.begin(), fields.end(), entry.key()) == fields.end()) {
      throw_unsupported(get_construct_name(entry.key()));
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
  check_text_encoding(sql);
  PgQueryParseResult result = run_parser(sql_);
  const std::unique_ptr<PgQueryParseResult, void (*)(PgQueryParseResult*)> owner(
      &result, [](PgQueryParseResult* owned) { pg_query_free_parse_result(*owned); });
  if (result.error != nullptr) {
    SqlError error(sqlstate::kSyntaxError, "{}", result.error->message);
    error.position = result.error->cursorpos;
    throw std::move(error);
  }
  json_ = std::make_unique<nlohmann::json>(nlohmann::json::parse(result.parse_tree));
  for (const ParseNode& statement : ParseNode(*json_, sql_).get_list("stmts")) {
    statements_.push_back(statement["stmt"]);
  }
}

ParseTree::~ParseTree() = default;

}  // namespace tessdb::gateway
