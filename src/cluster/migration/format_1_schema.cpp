#include "cluster/migration/format_1_schema.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "engine/program/compiled_expression.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/table.h"

namespace tessdb::format_1 {
namespace {

struct SqlType {
  std::string_view name;
  ValueType type;
  TypeVariant variant = TypeVariant::kDefault;
};

constexpr auto kSqlTypes = std::to_array<SqlType>({
    {"boolean", ValueType::kBool},
    {"smallint", ValueType::kInt64, TypeVariant::kInt16},
    {"integer", ValueType::kInt64, TypeVariant::kInt32},
    {"bigint", ValueType::kInt64},
    {"double precision", ValueType::kDouble},
    {"character varying", ValueType::kText, TypeVariant::kVarchar},
    {"character", ValueType::kText, TypeVariant::kChar},
    {"text", ValueType::kText},
    {"bytea", ValueType::kBytes},
    {"timestamp without time zone", ValueType::kTimestamp, TypeVariant::kLocalTimestamp},
    {"timestamp with time zone", ValueType::kTimestamp},
});

std::optional<TypeModifier> parse_sql_type(std::string_view text, ValueType type) {
  const std::string_view name = text.substr(0, text.find('('));
  const auto* match = std::ranges::find(kSqlTypes, name, &SqlType::name);
  if (match == kSqlTypes.end() || match->type != type) {
    return std::nullopt;
  }
  TypeModifier modifier{match->variant};
  if (name.size() < text.size()) {
    std::from_chars(name.end() + 1, text.end(), modifier.precision.emplace());
  }
  return check_column_type({type, modifier}).is_ok() ? std::optional(modifier) : std::nullopt;
}

// Returns an empty expression unless `hexadecimal` is a valid default.
Expression parse_computed_default(std::string_view hexadecimal) {
  Expression expression =
      decode<Expression>(absl::HexStringToBytes({hexadecimal.data(), hexadecimal.size()}))
          .value_or(Expression());
  rewrite_nodes(expression, [](ExpressionNode& node) {
    if (node.opcode == Opcode::kParameter) {
      node = {Opcode::kCurrentTime};
    }
  });
  return ExpressionPool().add_expression(expression, {}, ExpressionScope::kDefault).is_ok()
             ? expression
             : Expression();
}

}  // namespace

tessdb::ColumnSchema upgrade_column(const ColumnSchema& column) {
  tessdb::ColumnSchema upgraded{column.name, column.type, column.is_nullable, column.default_value,
                                column.annotation};
  const std::string_view annotation = column.annotation;
  const std::string_view type_name = annotation.substr(0, annotation.find(';'));
  if (const std::optional<TypeModifier> modifier = parse_sql_type(type_name, column.type)) {
    upgraded.annotation.clear();
    upgraded.modifier = *modifier;
    if (type_name.size() < annotation.size() && column.default_value.is_null()) {
      upgraded.computed_default = parse_computed_default(annotation.substr(type_name.size() + 1));
    }
  }
  return upgraded;
}

tessdb::TableSchema upgrade_table(const TableSchema& table) {
  tessdb::TableSchema upgraded{.name = table.name,
                               .primary_key = table.primary_key,
                               .partition_key = table.partition_key,
                               .is_reference = table.is_reference,
                               .expiry_column = table.expiry_column,
                               .annotation = table.annotation};
  for (const ColumnSchema& column : table.columns) {
    upgraded.columns.push_back(upgrade_column(column));
    if (column.name == kRowIdColumn && column.type == ValueType::kBytes &&
        column.default_value.is_null()) {
      upgraded.columns.back().computed_default = random_id();
    }
  }
  for (const UniqueKeySchema& key : table.unique_keys) {
    upgraded.unique_keys.push_back({key.name, key.columns});
  }
  for (const CheckSchema& check : table.checks) {
    upgraded.checks.push_back({check.name, check.condition});
  }
  return upgraded;
}

}  // namespace tessdb::format_1
