#include "gateway/catalog/table_definition.h"

#include <absl/strings/str_split.h>

#include <set>

#include "engine/program/time_zone_marker.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/stored_expression.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

bool is_computed(const Expression& expression) {
  const std::vector<ExpressionNode>& nodes = expression.get_nodes();
  return std::any_of(nodes.begin(), nodes.end(), [](const ExpressionNode& node) {
    return node.opcode == Opcode::kCurrentTime;
  });
}

// A key or check, with the column in whose definition it stands, if any.
struct PendingConstraint {
  ParseNode node;
  std::vector<std::string> columns;
};

// Returns std::nullopt unless `type_name` is serial or one of its variants.
std::optional<SqlType> find_serial_type(const ParseNode& type_name) {
  constexpr std::pair<std::string_view, SqlTypeId> kTypes[] = {
      {"smallserial", SqlTypeId::kInt2}, {"serial2", SqlTypeId::kInt2},
      {"serial", SqlTypeId::kInt4},      {"serial4", SqlTypeId::kInt4},
      {"bigserial", SqlTypeId::kInt8},   {"serial8", SqlTypeId::kInt8}};
  for (const auto& [name, type] : kTypes) {
    if (name == type_name.get_builtin_name("names")) {
      type_name.allow_fields({"names", "typemod"});
      return type;
    }
  }
  return std::nullopt;
}

void set_default(const ParseNode& node, const FormatContext& time, ColumnSchema& column) {
  if (!column.computed_default.is_empty()) {
    throw SqlError(sqlstate::kSyntaxError, "multiple default values specified for column \"{}\"",
                   column.name);
  }
  TranslationContext context{time, false};
  NameScope scope;
  ExpressionTranslator translator(context, scope);
  const Expression value =
      export_expression(*translator.convert_for_column(translator.translate_node(node),
                                                       {column.name, SqlType(column.get_type())}),
                        "DEFAULT");
  const bool is_local_current_time = column.modifier.variant == TypeVariant::kLocalTimestamp &&
                                     value.get_nodes().size() == 3 && is_computed(value) &&
                                     depends_on_time_zone(value);
  if (is_local_current_time) {
    column.computed_default = current_time();  // The column's type implies the conversion.
  } else if (is_computed(value) || depends_on_time_zone(value)) {
    column.computed_default = value;
  } else {
    column.default_value = value.get_nodes()[0].value;
  }
}

ColumnSchema translate_column(const ParseNode& definition, const FormatContext& time,
                              std::vector<PendingConstraint>& pending) {
  if (definition.get_type() != "ColumnDef") {
    definition.reject_node();
  }
  definition.allow_fields({"colname", "typeName", "is_local", "constraints"});
  const std::optional<SqlType> serial_type = find_serial_type(definition["typeName"]);
  const SqlType type = serial_type ? *serial_type : resolve_type(definition["typeName"]);
  if (!type.is_storable()) {
    throw_unsupported("a column of type " + to_string(type));
  }
  ColumnSchema column{.name = std::string(definition.get_text("colname")),
                      .type = type.get_info().value_type,
                      .is_nullable = !serial_type,
                      .modifier = type.get_column_type().modifier,
                      .computed_default = serial_type ? next_value() : Expression()};
  if (column.name == kRowIdColumn) {
    throw SqlError(sqlstate::kDuplicateColumn, "column name \"{}\" is reserved", column.name);
  }
  for (const ParseNode& constraint : definition.get_list("constraints")) {
    const std::string_view kind = constraint.get_text("contype");
    if (kind == "CONSTR_NOTNULL") {
      column.is_nullable = false;
    } else if (kind == "CONSTR_DEFAULT") {
      set_default(constraint["raw_expr"], time, column);
    } else if (kind != "CONSTR_NULL") {
      pending.push_back({constraint, {column.name}});
    }
  }
  return column;
}

class TableBuilder {
 public:
  TableBuilder(const ParseNode& statement, const FormatContext& time,
               const SchemaCache& other_tables)
      : statement_(statement), time_(time), other_tables_(other_tables) {}

  TableSchema build_schema() {
    statement_.allow_fields({"relation", "tableElts", "options", "oncommit", "if_not_exists"});
    schema_.name = get_relation_name(statement_["relation"]);
    if (statement_.get_text("oncommit") != "ONCOMMIT_NOOP") {
      throw_unsupported("ON COMMIT");
    }
    add_elements();
    for (const PendingConstraint& constraint : constraints_) {
      constraint_names_.emplace(constraint.node.get_text("conname"));
    }
    for (const PendingConstraint& constraint : constraints_) {
      add_key(constraint);
    }
    for (const ParseNode& option : statement_.get_list("options")) {
      set_option(option);
    }
    const SqlTable table(schema_);
    for (const PendingConstraint& constraint : constraints_) {
      if (constraint.node["raw_expr"]) {
        add_check(constraint.node, table);
      }
    }
    return schema_;
  }

 private:
  void add_elements() {
    std::set<std::string> column_names;
    for (const ParseNode& element : statement_.get_list("tableElts")) {
      if (element.get_type() == "Constraint") {
        constraints_.push_back({element, element.get_names("keys")});
        continue;
      }
      schema_.columns.push_back(translate_column(element, time_, constraints_));
      if (const std::string& name = schema_.columns.back().name;
          !column_names.insert(name).second) {
        throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" is defined more than once", name);
      }
    }
  }

  void add_key(const PendingConstraint& constraint) {
    const std::string_view kind =
        constraint.node.get_text("contype").substr(std::strlen("CONSTR_"));
    if (kind == "PRIMARY") {
      if (!schema_.primary_key.empty()) {
        throw SqlError(sqlstate::kInvalidTableDefinition,
                       "multiple primary keys for table \"{}\" are not allowed", schema_.name);
      }
      schema_.primary_key = constraint.columns;
      schema_.annotation = constraint.node.get_text("conname");
    } else if (kind == "UNIQUE") {
      schema_.unique_keys.push_back({.name = choose_name(constraint, "key"),
                                     .columns = constraint.columns,
                                     .annotation = kConstraintAnnotation});
    } else if (kind != "CHECK") {
      throw_unsupported(kind == "FOREIGN"
                            ? "FOREIGN KEY"
                            : kind.substr(kind.starts_with("ATTR_") ? std::strlen("ATTR_") : 0));
    }
    constraint.node.allow_fields({"contype", "conname", "keys", "raw_expr", "initially_valid"});
  }

  void add_check(const ParseNode& node, const SqlTable& table) {
    const Expression condition = translate_condition(node["raw_expr"], table, time_, "CHECK");
    std::set<std::string> columns;
    for (const ExpressionNode& operand : condition.get_nodes()) {
      if (operand.opcode == Opcode::kColumn) {
        columns.emplace(operand.value.get_string());
      }
    }
    const auto named_end = columns.size() == 1 ? columns.end() : columns.begin();
    schema_.checks.push_back(
        {choose_name({node, {columns.begin(), named_end}}, "check"), condition});
  }

  std::string choose_name(const PendingConstraint& constraint, std::string_view suffix) {
    if (constraint.node["conname"]) {
      return std::string(constraint.node.get_text("conname"));
    }
    return generate_object_name(schema_.name, constraint.columns, suffix,
                                [&](const std::string& name) {
                                  return other_tables_.find_index_owner(name) ||
                                         other_tables_.is_table_or_key_name(name, schema_.name) ||
                                         !constraint_names_.insert(name).second;
                                });
  }

  void set_option(const ParseNode& option) {
    option.allow_fields({"defname", "arg", "defaction"});
    const std::string_view name = option.get_text("defname");
    const std::string value = option["arg"].get_constant_text();
    if (name == "partition_key") {
      schema_.partition_key = absl::StrSplit(value, absl::ByAnyChar(", "), absl::SkipEmpty());
    } else if (name == "expiry_column") {
      schema_.expiry_column = value;
    } else if (name == "reference") {
      schema_.is_reference = parse_bool(value);
    } else if (name != "fillfactor") {  // It concerns pages, which tables do not have.
      throw_unsupported(fmt::format("the table option {}", name),
                        "The options are partition_key, expiry_column and reference.");
    }
  }

  ParseNode statement_;
  FormatContext time_;
  const SchemaCache& other_tables_;
  TableSchema schema_;
  std::vector<PendingConstraint> constraints_;
  std::set<std::string> constraint_names_;
};

}  // namespace

Expression translate_condition(const ParseNode& node, const SqlTable& table,
                               const FormatContext& time, std::string_view clause) {
  NamedValues columns;
  for (const std::uint16_t index : table.visible_columns) {
    const auto& [name, type] = table.columns[index];
    columns.push_back({name, make_column(1, index, type, name)});
  }
  // The rows of an index must be the same for all sessions.
  TranslationContext context{time, clause != "CHECK"};
  NameScope scope;
  scope.add_relation(table.get_name(), std::move(columns));
  Expression condition = export_expression(
      *ExpressionTranslator(context, scope).translate_predicate(node, clause), clause);
  if (is_computed(condition)) {
    throw_unsupported(fmt::format("the current time in {}", clause));
  }
  return condition;
}

AddColumn translate_added_column(const ParseNode& definition, std::string table,
                                 const FormatContext& time) {
  std::vector<PendingConstraint> constraints;
  ColumnSchema column = translate_column(definition, time, constraints);
  if (depends_on_time_zone(column.computed_default) && !is_computed(column.computed_default)) {
    move_default_to_annotation(column, time);
  }
  if (!constraints.empty() || !column.computed_default.is_empty() ||
      (!column.is_nullable && column.default_value.is_null())) {
    throw_unsupported(
        "ADD COLUMN with a key, a CHECK, a default that is not constant, or NOT NULL without a "
        "default");
  }
  return {std::move(table), column};
}

std::string generate_object_name(std::string_view table, const std::vector<std::string>& columns,
                                 std::string_view suffix,
                                 absl::FunctionRef<bool(const std::string&)> is_taken) {
  const std::string column_list = fmt::format("{}", fmt::join(columns, "_"));
  const std::string_view separator = columns.empty() ? "" : "_";
  for (int number = 0;; ++number) {
    const std::string ending =
        fmt::format("_{}{}", suffix, number == 0 ? "" : std::to_string(number));
    std::size_t table_size = table.size();
    std::size_t list_size = column_list.size();
    while (table_size + separator.size() + list_size + ending.size() > kMaxIdentifierSize) {
      --(table_size > list_size ? table_size : list_size);
    }
    std::string name = fmt::format("{}{}{}{}", truncate_identifier(table, table_size), separator,
                                   truncate_identifier(column_list, list_size), ending);
    if (!is_taken(name)) {
      return name;
    }
  }
}

TableSchema translate_table(const ParseNode& statement, const FormatContext& time,
                            const SchemaCache& schema) {
  return TableBuilder(statement, time, schema).build_schema();
}

}  // namespace tessdb::gateway
