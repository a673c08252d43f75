#include "gateway/catalog/sql_table.h"

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"
#include "program/codecs.h"
#include "program/expression_rewriting.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::pair<SqlTypeId, TypeVariant> kTypeVariants[] = {
    {SqlTypeId::kInt2, TypeVariant::kInt16},
    {SqlTypeId::kInt4, TypeVariant::kInt32},
    {SqlTypeId::kVarchar, TypeVariant::kVarchar},
    {SqlTypeId::kChar, TypeVariant::kChar},
    {SqlTypeId::kTimestamp, TypeVariant::kLocalTimestamp}};

SqlColumn describe_column(const ColumnSchema& schema) {
  SqlColumn column{schema.name, get_default_sql_type(schema.type), schema.default_value};
  for (const auto& [id, variant] : kTypeVariants) {
    if (variant == schema.modifier.variant) {
      column.type = {id,
                     schema.type == ValueType::kText ? schema.modifier.precision.value_or(0) : 0};
    }
  }
  if (!schema.computed_default.is_empty() && schema.name != kRowIdColumn) {
    column.default_value = schema.computed_default;
    rewrite_nodes(column.default_value, [](ExpressionNode& node) {
      node.opcode = node.opcode == Opcode::kCurrentTime ? Opcode::kParameter : node.opcode;
    });
  }
  return column;
}

}  // namespace

TypeModifier get_type_modifier(SqlType type) {
  TypeModifier modifier{.precision = type.length > 0 ? std::optional(type.length) : std::nullopt};
  for (const auto& [id, variant] : kTypeVariants) {
    modifier.variant = id == type.id ? variant : modifier.variant;
  }
  return modifier;
}

SqlTable::SqlTable(const TableSchema& schema) : definition(get_or_throw(build_table({}, schema))) {
  for (const ColumnSchema& column : get_schema().columns) {
    if (column.name != kRowIdColumn) {
      visible_columns.push_back(columns.size());
    }
    columns.push_back(describe_column(column));
  }
}

std::uint16_t SqlTable::resolve_column(std::string_view name) const {
  const std::optional<std::uint16_t> index = definition->find_column(name);
  if (!index || name == kRowIdColumn) {
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   name, get_name());
  }
  return *index;
}

std::vector<std::uint16_t> SqlTable::resolve_columns(const std::vector<std::string>& names) const {
  std::vector<std::uint16_t> indexes;
  for (const std::string& name : names) {
    indexes.push_back(resolve_column(name));
    if (std::count(indexes.begin(), indexes.end(), indexes.back()) > 1) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
  }
  return names.empty() ? visible_columns : indexes;
}

void SchemaCache::update_tables(SchemaVersion version, const std::vector<TableSchema>& schemas) {
  TableMap tables;
  for (const TableSchema& schema : schemas) {
    const auto known = tables_.find(schema.name);
    const bool is_unchanged =
        known != tables_.end() &&
        encode_to_string(known->second->get_schema()) == encode_to_string(schema);
    tables[schema.name] = is_unchanged ? known->second : std::make_shared<const SqlTable>(schema);
  }
  tables_ = std::move(tables);
  version_ = version;
}

bool SchemaCache::is_current(const SqlTable& table) const {
  const auto entry = tables_.find(table.get_name());
  return entry != tables_.end() && entry->second.get() == &table;
}

void SchemaCache::check_current(const SqlTable& table) const {
  if (!is_current(table)) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "table \"{}\" was altered or dropped concurrently", table.get_name());
  }
}

SqlTablePointer SchemaCache::resolve_table(const ParseNode& relation) const {
  const std::string name = get_relation_name(relation);
  if (const auto entry = tables_.find(name); entry != tables_.end()) {
    return entry->second;
  }
  if (name.starts_with("pg_")) {
    throw_unsupported("the system catalog " + name);
  }
  throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
}

std::string get_relation_name(const ParseNode& relation) {
  relation.allow_fields({"schemaname", "relname", "inh", "relpersistence", "alias"});
  relation["alias"].allow_fields({"aliasname"});
  if (relation["schemaname"] && relation.get_text("schemaname") != "public") {
    throw_unsupported(fmt::format("the schema \"{}\"", relation.get_text("schemaname")));
  }
  if (relation.get_text("relpersistence") != "p") {
    throw_unsupported("a TEMPORARY or UNLOGGED table");
  }
  return std::string(relation.get_text("relname"));
}

SqlType resolve_type(const ParseNode& type_name) {
  type_name.allow_fields({"names", "typmods", "typemod"});
  const std::string name = type_name.get_builtin_name("names");
  SqlType type = find_type_by_name(name).value_or(SqlType());
  if (type == SqlTypeId::kUnknown || name != type.get_info().internal_name) {
    throw_unsupported("the type " + name);
  }
  const std::vector<ParseNode> modifiers = type_name.get_list("typmods");
  if (modifiers.empty()) {
    return type;
  }
  if (modifiers.size() > 1 || (type != SqlTypeId::kVarchar && type != SqlTypeId::kChar)) {
    throw_unsupported("a precision or other modifier of the type " + name);
  }
  type.length = parse_text_value(SqlTypeId::kInt4, modifiers[0].get_constant_text()).get_int64();
  if (type.length < 1 || type.length > kMaxRowSize) {
    throw SqlError(sqlstate::kInvalidParameterValue, "length for type {} must be from 1 to {}",
                   name, kMaxRowSize);
  }
  return type;
}

}  // namespace tessdb::gateway
