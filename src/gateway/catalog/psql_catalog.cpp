#include "gateway/catalog/psql_catalog.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fnmatch.h>

#include "gateway/catalog/column_annotations.h"
#include "gateway/routine/definition_analysis.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using Rows = std::vector<std::vector<Value>>;

std::string format_literal(ValueView value, const SqlType& type) {
  if (value.is_null() ||
      (type != SqlTypeId::kTimeOfDay &&
       (value.get_type() < ValueType::kTimestamp || value.get_type() == ValueType::kDecimal))) {
    return tessdb::to_string(value);
  }
  return "'" + absl::StrReplaceAll(format_output(type, value, {}), {{"'", "''"}}) + "'";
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
    return node.opcode == Opcode::kColumn
               ? tessdb::to_string(node.value)
               : format_literal(node.value, SqlType(ColumnType{node.value.get_type()}));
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
std::string get_oid(const std::string& name) {
  return std::to_string(std::hash<std::string>()(name));
}

std::string strip_definition(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

void add_listing(const SqlTable& table, Rows& rows) {
  rows.push_back({"public", table.get_name(), "table", "admin"});
}

void add_identity(const SqlTable& table, Rows& rows) {
  rows.push_back({get_oid(table.get_name()), "public", table.get_name()});
}

void add_properties(const SqlTable& table, Rows& rows) {
  rows.push_back({std::to_string(table.get_schema().checks.size() + table.stored_checks.size()),
                  "r", "t", "f", "t", "f", "f", "f", "f", "", "0", "", "p", "d", Value()});
}

void add_columns(const SqlTable& table, Rows& rows) {
  for (const std::uint16_t index : table.visible_columns) {
    const SqlColumn& column = table.columns[index];
    const ColumnSchema& schema = table.get_schema().columns[index];
    const bool is_generated = !column.generation_text.empty();
    const std::string default_text =
        is_generated                         ? strip_definition(column.generation_text)
        : !column.default_text.empty()       ? strip_definition(column.default_text)
        : schema.computed_default.is_empty() ? format_literal(schema.default_value, column.type)
                                             : format_expression(schema.computed_default);
    const std::vector<std::string> domains =
        list_encoded_annotations<std::string>(schema, "domain");
    rows.push_back({column.name, domains.empty() ? to_string(column.type) : domains[0],
                    absl::AsciiStrToLower(default_text) == "null" ? "" : default_text,
                    schema.is_nullable ? "f" : "t", Value(),
                    !is_generated && table.is_always_generated(index) ? "a" : "",
                    is_generated ? "s" : ""});
  }
}

void add_indexes(const SqlTable& table, Rows& rows) {
  const auto add_index = [&](const std::string& name, std::string_view kind, bool is_ready,
                             std::string_view method, const std::vector<std::string>& columns,
                             const std::string& suffix) {
    const std::string definition =
        fmt::format(" USING {} ({}){}", method, fmt::join(columns, ", "), suffix);
    const bool is_unique =
        !kind.empty() || std::ranges::any_of(table.additions, [&](const TableAddition& addition) {
          return addition.kind == TableAddition::Kind::kPartialKey && addition.name == name;
        });
    rows.push_back({name, kind == "p" ? "t" : "f", is_unique ? "t" : "f", "f", is_ready ? "t" : "f",
                    definition, "", kind, "f", "f", "f", "0"});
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
  for (const StoredCheck& check : table.stored_checks) {
    rows.push_back({check.name, fmt::format("CHECK ({})", strip_definition(check.text))});
  }
}

std::string format_foreign_key(const ForeignKey& key) {
  return fmt::format("FOREIGN KEY ({}) REFERENCES {}({}){}{}", fmt::join(key.columns, ", "),
                     key.parent, fmt::join(key.parent_columns, ", "),
                     key.delete_action.empty() ? "" : " ON DELETE ", key.delete_action);
}

void add_foreign_keys(const SqlTable& table, Rows& rows) {
  for (const ForeignKey& key : table.foreign_keys) {
    rows.push_back({"t", key.name, format_foreign_key(key), table.get_name()});
  }
}

// psql prints what follows " TRIGGER ".
void add_triggers(const SqlTable& table, Rows& rows) {
  for (const std::string& definition : table.triggers) {
    const std::size_t offset =
        absl::AsciiStrToLower(definition).find("trigger") + std::strlen("trigger");
    rows.push_back(
        {"", "CREATE TRIGGER " + strip_definition(definition.substr(offset)), "O", "f", Value()});
  }
}

struct CatalogQuery {
  std::string_view prefix;
  void (*add_rows)(const SqlTable&, Rows&) = nullptr;  // Null unless the rows describe a table.
};

constexpr std::string_view kReferencesPrefix =
    "SELECT conname, conrelid::pg_catalog.regclass AS ontable,";

constexpr CatalogQuery kQueries[] = {
    {"SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",\n  CASE c.relkind", add_listing},
    {"SELECT c.oid,\n  n.nspname,\n  c.relname\nFROM pg_catalog.pg_class", add_identity},
    {"SELECT c.relchecks, c.relkind, c.relhasindex,", add_properties},
    {"SELECT a.attname,\n  pg_catalog.format_type(", add_columns},
    {"SELECT c2.relname, i.indisprimary,", add_indexes},
    {"SELECT r.conname, pg_catalog.pg_get_constraintdef(", add_checks},
    {"SELECT true as sametable, conname,", add_foreign_keys},
    {kReferencesPrefix},
    {"SELECT t.tgname, pg_catalog.pg_get_triggerdef(", add_triggers},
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

// `kind` is that of pg_class.
bool is_selected(const std::string& name, char kind, std::string_view sql,
                 const CatalogQuery& query) {
  if (query.add_rows != add_listing && query.add_rows != add_identity) {
    return contains_text(sql, "'" + get_oid(name) + "'");
  }
  const std::size_t kinds_offset = sql.find("c.relkind IN (");
  return (kinds_offset == std::string_view::npos ||
          sql.find(fmt::format("'{}'", kind), kinds_offset) < sql.find(')', kinds_offset)) &&
         matches_pattern(sql, "n.nspname", "public") && matches_pattern(sql, "c.relname", name);
}

void add_view_rows(const CatalogQuery& query, const std::string& name,
                   const std::string& definition, const SchemaCache& schema, Rows& rows) {
  if (query.add_rows == add_listing) {
    rows.push_back({"public", name, "view", "admin"});
  } else if (query.add_rows == add_identity) {
    rows.push_back({get_oid(name), "public", name});
  } else if (query.add_rows == add_properties) {
    rows.push_back({"0", "v", "f", "f", "f", "f", "f", "f", "f", "", "0", "", "p", "n", Value()});
  } else if (query.add_rows == add_columns) {
    const auto tree = parse_stored_definition(definition, "ViewStmt");
    for (const OutputColumn& column :
         analyze_view(tree->get_statements()[0], read_column_counts(definition), schema, {})
             .columns) {
      rows.push_back({column.name, to_string(column.type), "", "f", Value(), "", ""});
    }
  }
}

}  // namespace

bool is_psql_catalog_query(std::string_view sql) { return find_query(sql) != std::end(kQueries); }

CatalogAnswer answer_psql_catalog_query(std::string_view sql, const SchemaCache& schema) {
  for (const std::string_view marker : {"_description(", "reloptions", "relacl", "as \"Table\""}) {
    if (contains_text(sql, marker)) {
      throw_unsupported("this psql command", R"(Use \dt or \d TABLE.)");
    }
  }
  const CatalogQuery& query = *find_query(sql);
  const auto add_rows = query.add_rows;
  CatalogAnswer answer;
  for (const auto& [name, table] : schema.get_tables()) {
    if (add_rows != nullptr && is_selected(name, 'r', sql, query)) {
      add_rows(*table, answer.rows);
    }
    for (const ForeignKey& key : table->foreign_keys) {
      if (query.prefix == kReferencesPrefix && !table->is_staged() &&
          is_selected(key.parent, 'r', sql, query)) {
        answer.rows.push_back({key.name, name, format_foreign_key(key)});
      }
    }
  }
  const std::string prefix = get_view_object_name("");
  for (const auto& [name, definition] : schema.get_objects()) {
    if (name.starts_with(prefix) && is_selected(name.substr(prefix.size()), 'v', sql, query)) {
      add_view_rows(query, name.substr(prefix.size()), definition, schema, answer.rows);
    }
  }
  // psql needs no other column names.
  if (add_rows == add_listing) {
    answer.columns = {{"Schema"}, {"Name"}, {"Type"}, {"Owner"}};
  } else if (add_rows == add_foreign_keys) {
    answer.columns = {{"sametable"}, {"conname"}, {"condef"}, {"ontable"}};
  } else if (query.prefix == kReferencesPrefix) {
    answer.columns = {{"conname"}, {"ontable"}, {"condef"}};
  } else {
    answer.columns.resize(answer.rows.empty() ? 1 : answer.rows[0].size(), {"?column?"});
  }
  return answer;
}

}  // namespace tessdb::gateway
