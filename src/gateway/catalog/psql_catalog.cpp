#include "gateway/catalog/psql_catalog.h"

#include <absl/strings/str_replace.h>
#include <fnmatch.h>

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using Rows = std::vector<std::vector<Value>>;

std::string format_literal(ValueView value) {
  if (value.get_type() < ValueType::kTimestamp || value.get_type() == ValueType::kDecimal) {
    return tessdb::to_string(value);
  }
  Buffer text;
  append_text_value(text, SqlType(ColumnType{value.get_type()}), value, {});
  return "'" + absl::StrReplaceAll(std::string(text.get_view()), {{"'", "''"}}) + "'";
}

std::string format_node(const ExpressionNode& node, std::span<const std::string> operands) {
  static const std::map<Opcode, std::string_view> kPatterns = {
      {Opcode::kCurrentTime, "now()"},
      {Opcode::kNextValue, "nextval()"},
      {Opcode::kCast, "{}"},
      {Opcode::kAssign, "{}"},
      {Opcode::kTrimSpaces, "{}"},
      {Opcode::kNot, "(NOT {})"},
      {Opcode::kIsNull, "({} IS NULL)"},
      {Opcode::kEqual, "({} = {})"},
      {Opcode::kNotEqual, "({} <> {})"},
      {Opcode::kAnd, "({} AND {})"},
      {Opcode::kOr, "({} OR {})"},
      {Opcode::kConcatenate, "({} || {})"},
      {Opcode::kLength, "length({})"},
      {Opcode::kIsDistinct, "({} IS DISTINCT FROM {})"},
      {Opcode::kCheckRange, "{}"},
      {Opcode::kToDouble, "{}"}};
  if (node.opcode == Opcode::kLiteral || node.opcode == Opcode::kColumn) {
    return node.opcode == Opcode::kColumn ? tessdb::to_string(node.value)
                                          : format_literal(node.value);
  }
  if (const auto pattern = kPatterns.find(node.opcode); pattern != kPatterns.end()) {
    return fmt::format(fmt::runtime(pattern->second), operands.empty() ? "" : operands[0],
                       operands.empty() ? "" : operands.back());
  }
  const std::string_view name = tessdb::to_string(node.opcode);
  return operands.size() == 2 && !std::isalpha(name[0])
             ? fmt::format("({} {} {})", operands[0], name, operands[1])
             : fmt::format("{}({})", name, fmt::join(operands, ", "));
}

std::string format_expression(const Expression& expression) {
  std::vector<std::string> stack;
  for (const ExpressionNode& node : expression.get_nodes()) {
    const std::size_t count = get_operand_count(node.opcode);
    std::string text = format_node(node, std::span(stack).last(count));
    stack.resize(stack.size() - count);
    stack.push_back(std::move(text));
  }
  return stack[0].starts_with('(') ? stack[0].substr(1, stack[0].size() - 2) : stack[0];
}

// psql treats an OID as text, so a 64-bit hash serves and all gateways agree on it.
std::string get_oid(const SqlTable& table) { return std::to_string(table.name_hash); }

void add_listing(const SqlTable& table, Rows& rows) {
  rows.push_back({"public", table.get_name(), "table", "admin"});
}

void add_identity(const SqlTable& table, Rows& rows) {
  rows.push_back({get_oid(table), "public", table.get_name()});
}

void add_properties(const SqlTable& table, Rows& rows) {
  rows.push_back({std::to_string(table.get_schema().checks.size()), "r", "t", "f", "f", "f", "f",
                  "f", "f", "", "0", "", "p", "d", Value()});
}

void add_columns(const SqlTable& table, Rows& rows) {
  for (const std::uint16_t index : table.visible_columns) {
    const SqlColumn& column = table.columns[index];
    const ColumnSchema& schema = table.get_schema().columns[index];
    const std::string default_text = format_expression(
        schema.computed_default.is_empty() ? schema.default_value : schema.computed_default);
    rows.push_back({column.name, to_string(column.type), default_text == "null" ? "" : default_text,
                    schema.is_nullable ? "f" : "t", Value(), "", ""});
  }
}

void add_indexes(const SqlTable& table, Rows& rows) {
  const auto add_index = [&](const std::string& name, std::string_view kind, bool is_ready,
                             std::string_view method, const std::vector<std::string>& columns,
                             const std::string& suffix) {
    const std::string definition =
        fmt::format(" USING {} ({}){}", method, fmt::join(columns, ", "), suffix);
    rows.push_back({name, kind == "p" ? "t" : "f", kind.empty() ? "f" : "t", "f",
                    is_ready ? "t" : "f", definition, "", kind, "f", "f", "f", "0"});
  };
  const TableSchema& schema = table.get_schema();
  if (!table.has_hidden_key()) {
    add_index(table.get_primary_key_name(), "p", true,
              table.definition->is_ordered() ? "btree" : "hash", schema.primary_key,
              schema.partition_key.empty() ? ""
                                           : fmt::format(" WITH (partition_key='{}')",
                                                         fmt::join(schema.partition_key, ", ")));
  }
  for (const UniqueKeySchema& key : schema.unique_keys) {
    add_index(key.name, key.is_primary ? "p" : "u", key.is_ready, "hash", key.columns, "");
  }
  for (const IndexSchema& index : schema.indexes) {
    add_index(index.name, "", index.is_ready, "btree", index.columns,
              index.predicate.is_empty() ? "" : " WHERE " + format_expression(index.predicate));
  }
}

void add_checks(const SqlTable& table, Rows& rows) {
  for (const CheckSchema& check : table.get_schema().checks) {
    rows.push_back({check.name, fmt::format("CHECK ({})", format_expression(check.condition))});
  }
}

struct CatalogQuery {
  std::string_view prefix;
  void (*add_rows)(const SqlTable&, Rows&) = nullptr;  // Null for objects that never exist.
};

constexpr CatalogQuery kQueries[] = {
    {"SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",\n  CASE c.relkind", add_listing},
    {"SELECT c.oid,\n  n.nspname,\n  c.relname\nFROM pg_catalog.pg_class", add_identity},
    {"SELECT c.relchecks, c.relkind, c.relhasindex,", add_properties},
    {"SELECT a.attname,\n  pg_catalog.format_type(", add_columns},
    {"SELECT c2.relname, i.indisprimary,", add_indexes},
    {"SELECT r.conname, pg_catalog.pg_get_constraintdef(", add_checks},
    {"SELECT pol.polname, pol.polpermissive,"},
    {"SELECT oid, stxrelid::pg_catalog.regclass,"},
    {"SELECT pubname\n     , NULL"},
    {"SELECT c.oid::pg_catalog.regclass\nFROM pg_catalog.pg_class c, pg_catalog.pg_inherits"},
    {"SELECT c.oid::pg_catalog.regclass, c.relkind, inhdetachpending,"},
};

const CatalogQuery* find_query(std::string_view sql) {
  return std::find_if(std::begin(kQueries), std::end(kQueries),
                      [&](const CatalogQuery& query) { return sql.starts_with(query.prefix); });
}

bool contains_text(std::string_view sql, std::string_view text) {
  return sql.find(text) != std::string_view::npos;
}

// psql sends a name pattern as a regular expression, which this turns back into wildcards.
bool matches_pattern(std::string_view sql, std::string_view catalog_column,
                     const std::string& name) {
  const std::string marker = fmt::format("{} OPERATOR(pg_catalog.~) ", catalog_column);
  if (!contains_text(sql, marker)) {
    return true;
  }
  const std::size_t begin = sql.find("'^(", sql.find(marker)) + std::strlen("'^(");
  const std::string expression(sql.substr(begin, sql.find(")$'", begin) - begin));
  if (expression.find_first_of("|+{") != std::string::npos) {
    throw_unsupported("a name pattern with a regular expression operator");
  }
  const std::string pattern =
      absl::StrReplaceAll(expression, {{".*", "*"}, {".", "?"}, {"\\\\", "\\"}, {"''", "'"}});
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool is_selected(const SqlTable& table, std::string_view sql, bool is_by_name) {
  if (!is_by_name) {
    return contains_text(sql, "'" + get_oid(table) + "'");
  }
  return (!contains_text(sql, "c.relkind IN (") || contains_text(sql, "c.relkind IN ('r'")) &&
         matches_pattern(sql, "n.nspname", "public") &&
         matches_pattern(sql, "c.relname", table.get_name());
}

}  // namespace

bool is_psql_catalog_query(std::string_view sql) { return find_query(sql) != std::end(kQueries); }

CatalogAnswer answer_psql_catalog_query(std::string_view sql, const SchemaCache& schema) {
  for (const std::string_view marker : {"_description(", "reloptions", "relacl", "as \"Table\""}) {
    if (contains_text(sql, marker)) {
      throw_unsupported("this psql command", R"(Use \dt or \d TABLE.)");
    }
  }
  const auto add_rows = find_query(sql)->add_rows;
  CatalogAnswer answer;
  for (const auto& [name, table] : schema.get_tables()) {
    if (add_rows != nullptr &&
        is_selected(*table, sql, add_rows == add_listing || add_rows == add_identity)) {
      add_rows(*table, answer.rows);
    }
  }
  // psql shows the column names of only the listing.
  if (add_rows == add_listing) {
    answer.columns = {{"Schema"}, {"Name"}, {"Type"}, {"Owner"}};
  } else {
    answer.columns.resize(answer.rows.empty() ? 1 : answer.rows[0].size(), {"?column?"});
  }
  return answer;
}

}  // namespace tessdb::gateway
