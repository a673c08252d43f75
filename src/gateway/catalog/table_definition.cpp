#include "gateway/catalog/table_definition.h"

#include <absl/strings/str_split.h>

#include <set>
#include <variant>

#include "engine/program/time_zone_marker.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/stored_expression.h"
#include "gateway/routine/token_reader.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

bool is_computed(const Expression& expression) {
  const std::vector<ExpressionNode>& nodes = expression.get_nodes();
  return std::any_of(nodes.begin(), nodes.end(), [](const ExpressionNode& node) {
    return node.opcode == Opcode::kCurrentTime;
  });
}

// Lets the expressions of CREATE TABLE name types and sequences.
class DefinitionPlanner final : public SubqueryPlanner {
 public:
  DefinitionPlanner(const SchemaCache& schema, std::string_view sql) : schema_(schema), sql_(sql) {}

  [[nodiscard]] const SchemaCache& get_schema() const override { return schema_; }
  std::vector<SqlTablePointer>& get_dependencies() override { return dependencies_; }
  void record_sequence_use(const SqlTablePointer& sequence) override {
    dependencies_.push_back(sequence);
  }
  void record_routine_call() override { throw_unsupported("a function in a table definition"); }
  ExpressionPointer plan_subquery(const ParseNode& /*select*/, const NameScope& /*outer*/,
                                  CallMode /*mode*/) override {
    throw_unsupported("a subquery in a table definition");
  }

  // Returns `value`, the expression of a DEFAULT or CHECK, or its text if the cluster cannot
  // evaluate it.
  [[nodiscard]] std::variant<Expression, std::string> export_constraint(
      const ParseNode& constraint, const SqlExpression& value, std::string_view clause) const {
    try {
      return export_expression(value, clause);
    } catch (const SqlError& error) {
      if (error.code != sqlstate::kFeatureNotSupported || sql_.empty()) {
        throw;
      }
    }
    return read_expression_text(constraint, clause != "DEFAULT");
  }

  [[nodiscard]] std::string read_expression_text(const ParseNode& constraint,
                                                 bool has_parentheses) const {
    if (sql_.empty()) {
      throw_unsupported("this expression in ADD COLUMN");
    }
    TokenReader reader{std::string(sql_.substr(constraint.get_integer("location"))) + "\n;"};
    if (reader.consume_token("constraint")) {
      reader.read_token();
    }
    reader.read_token();
    if (has_parentheses) {
      while (!reader.consume_token("(")) {
        reader.read_token();
      }
      return reader.read_text_until({")"});
    }
    const TokenReader::Tokens terminators = {
        ",",      ")",       ";",          "not",       "null", "check", "constraint",
        "unique", "primary", "references", "generated", "case", "end"};
    // NOT and NULL end the expression only outside CASE.
    std::string text;
    for (int case_depth = 0; text.empty() || case_depth > 0 || reader.is_at("case") ||
                             !reader.is_at_any(terminators);) {
      case_depth += reader.is_at("case") ? 1 : reader.is_at("end") ? -1 : 0;
      text += text.empty() ? "" : " ";
      text +=
          reader.is_at_any(terminators) ? reader.read_token() : reader.read_text_until(terminators);
    }
    parse_embedded_sql(fmt::format("SELECT ({})", text));
    return text;
  }

 private:
  const SchemaCache& schema_;
  std::string_view sql_;
  std::vector<SqlTablePointer> dependencies_;
};

// With a `value_column`, only that one is visible, as VALUE.
NameScope declare_columns(const SqlTable& table, std::string_view value_column = {}) {
  NamedValues columns;
  for (const std::uint16_t index : table.visible_columns) {
    const SqlColumn& column = table.columns[index];
    if (value_column.empty() || column.name == value_column) {
      columns.push_back({value_column.empty() ? column.name : "value",
                         make_column(1, index, column.type, column.name)});
    }
  }
  NameScope scope;
  scope.add_relation(table.get_name(), std::move(columns));
  return scope;
}

std::vector<std::string> list_column_names(const ExpressionPointer& value) {
  ExpressionList references;
  collect_columns(value, references);
  std::set<std::string> names;
  for (const ExpressionPointer& reference : references) {
    names.emplace(reference->value.get_string());
  }
  return {names.begin(), names.end()};
}

bool depends_on_session(const ExpressionPointer& value) {
  return value->is_operator(Opcode::kCurrentTime) || value->has_volatile_root() ||
         value->is_function(SqlFunction::kSessionCall) ||
         std::ranges::any_of(value->operands, depends_on_session);
}

ExpressionPointer translate_row_predicate(const ParseNode& node, const SqlTable& table,
                                          const FormatContext& time, std::string_view clause,
                                          SubqueryPlanner* planner,
                                          std::string_view value_column = {}) {
  // The rows of an index must be the same for all sessions.
  TranslationContext context{time, clause != "CHECK"};
  NameScope scope = declare_columns(table, value_column);
  return ExpressionTranslator(context, scope, planner).translate_predicate(node, clause);
}

void record_expression(const ParseNode& node, const SqlType& type, NameScope& scope,
                       const SchemaCache& schema, const FormatContext& time,
                       DefinitionRecord& record) {
  DefinitionPlanner planner(schema, "");
  TranslationContext context{.time = time, .assumes_utc = false, .definition = &record};
  ExpressionTranslator translator(context, scope, &planner);
  translator.convert_for_column(translator.translate_node(node), {"value", type});
  for (const SqlTablePointer& table : planner.get_dependencies()) {
    record.used_tables.insert(table->get_real_name());
  }
}

void reject_current_time(const Expression& condition, std::string_view clause) {
  if (is_computed(condition)) {
    throw_unsupported(fmt::format("the current time in {}", clause));
  }
}

// A key or check, with the column in whose definition it stands, if any.
struct PendingConstraint {
  ParseNode node;
  std::vector<std::string> columns;
  std::shared_ptr<const ParseTree> domain{};  // It owns `node`, if that is of the column's domain.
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

void set_default(const ParseNode& constraint, const FormatContext& time, DefinitionPlanner& planner,
                 ColumnSchema& column) {
  if (!column.computed_default.is_empty()) {
    throw SqlError(sqlstate::kSyntaxError, "multiple default values specified for column \"{}\"",
                   column.name);
  }
  TranslationContext context{time, false};
  NameScope scope;
  ExpressionTranslator translator(context, scope, &planner);
  const ExpressionPointer source = translator.convert_for_column(
      translator.translate_node(constraint["raw_expr"]), {column.name, get_sql_type(column)});
  if (source->is_function(SqlFunction::kScalar) && source->type == SqlTypeId::kUuid) {
    column.computed_default = random_id();  // The library sets no version bits.
    return;
  }
  const auto exported = planner.export_constraint(constraint, *source, "DEFAULT");
  if (const auto* text = std::get_if<std::string>(&exported)) {
    return add_encoded_annotation(
        column, "default_text",
        resolve_stored_expression(*text, get_sql_type(column), nullptr, planner.get_schema(), time)
            .text);
  }
  const auto& value = std::get<Expression>(exported);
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

void set_identity(const ParseNode& constraint, SqlType type, ColumnSchema& column) {
  if (!type.is_integer() || !column.computed_default.is_empty() ||
      !column.default_value.is_null()) {
    throw SqlError(type.is_integer() ? sqlstate::kSyntaxError : sqlstate::kInvalidParameterValue,
                   "identity column \"{}\" must be an integer without a default", column.name);
  }
  column.is_nullable = false;
  column.computed_default = next_value();
  for (const ParseNode& option : constraint.get_list("options")) {
    const std::string_view name = option.get_text("defname");
    if (name != "cache" && name != "start" &&
        (name != "increment" || option["arg"].get_constant_text() != "1")) {
      throw_unsupported("an identity column with an option other than START and CACHE");
    }
    const std::int64_t number =
        parse_text_value(SqlTypeId::kInt8, option["arg"].get_constant_text(), {}).get_int64();
    if (number < 1) {
      throw SqlError(sqlstate::kInvalidParameterValue, "{} is {}; expected at least 1", name,
                     number);
    }
    if (name == "start" && number > 1) {
      column.computed_default = next_value() + (number - 1);
    }
  }
  if (constraint.get_text("generated_when") == "a") {
    add_annotation(column, "identity", "always");
  }
}

// Without SET CONSTRAINTS, a DEFERRABLE constraint is checked at the end of each statement.
bool is_default_attribute(std::string_view kind) {
  return kind == "CONSTR_NULL" || kind == "CONSTR_ATTR_DEFERRABLE" ||
         kind == "CONSTR_ATTR_NOT_DEFERRABLE" || kind == "CONSTR_ATTR_IMMEDIATE";
}

void add_domain_constraints(const std::shared_ptr<const ParseTree>& domain, bool has_default,
                            const FormatContext& time, const SchemaCache& schema,
                            ColumnSchema& column, std::vector<PendingConstraint>& pending) {
  DefinitionPlanner planner(schema, domain->get_sql());
  for (const ParseNode& constraint : domain->get_statements()[0].get_list("constraints")) {
    const std::string_view kind = constraint.get_text("contype");
    if (kind == "CONSTR_NOTNULL") {
      column.is_nullable = false;
    } else if (kind == "CONSTR_DEFAULT" && !has_default) {
      set_default(constraint, time, planner, column);
    } else if (kind == "CONSTR_CHECK") {
      pending.push_back({constraint, {column.name}, domain});
    }
  }
}

ColumnSchema translate_column(const ParseNode& definition, const FormatContext& time,
                              DefinitionPlanner& planner, std::vector<PendingConstraint>& pending) {
  if (definition.get_type() != "ColumnDef") {
    definition.reject_node();
  }
  definition.allow_fields({"colname", "typeName", "is_local", "constraints"});
  const std::optional<SqlType> serial_type = find_serial_type(definition["typeName"]);
  const SqlType type = serial_type
                           ? *serial_type
                           : resolve_declared_type(definition["typeName"], planner.get_schema(),
                                                   planner.get_dependencies());
  if (!type.is_column_type()) {
    throw_unsupported("a column of type " + to_string(type));
  }
  ColumnSchema column{.name = std::string(definition.get_text("colname")),
                      .type = type.get_column_type().type,
                      .is_nullable = !serial_type,
                      .modifier = type.get_column_type().modifier,
                      .computed_default = serial_type ? next_value() : Expression()};
  if (column.name == kRowIdColumn) {
    throw SqlError(sqlstate::kDuplicateColumn, "column name \"{}\" is reserved", column.name);
  }
  if (type.enum_type) {
    add_encoded_annotation(column, "enum", *type.enum_type);
  } else if (SqlType(column.get_type()) != type) {
    add_annotation(column, "type",
                   fmt::format("{}{}", type.get_info().internal_name, type.is_array ? "[]" : ""));
  }
  bool has_default = false;
  for (const ParseNode& constraint : definition.get_list("constraints")) {
    const std::string_view kind = constraint.get_text("contype");
    has_default |= kind == "CONSTR_DEFAULT" || kind == "CONSTR_GENERATED";
    if (kind == "CONSTR_NOTNULL") {
      column.is_nullable = false;
    } else if (kind == "CONSTR_DEFAULT") {
      set_default(constraint, time, planner, column);
    } else if (kind == "CONSTR_IDENTITY") {
      set_identity(constraint, type, column);
    } else if (kind == "CONSTR_GENERATED") {
      add_encoded_annotation(column, "generated", planner.read_expression_text(constraint, true));
    } else if (!is_default_attribute(kind)) {
      pending.push_back({constraint, {column.name}});
    }
  }
  if (type.domain) {
    add_encoded_annotation(column, "domain", type.domain->name);
    add_domain_constraints(type.domain->definition, has_default, time, planner.get_schema(), column,
                           pending);
  }
  return column;
}

class TableBuilder {
 public:
  TableBuilder(const ParseNode& statement, const FormatContext& time,
               const SchemaCache& other_tables, std::string_view sql)
      : statement_(statement),
        time_(time),
        other_tables_(other_tables),
        planner_(other_tables, sql) {}

  TableSchema build_schema() {
    statement_.allow_fields({"relation", "tableElts", "options", "oncommit", "if_not_exists"});
    schema_.name = get_relation_name(statement_["relation"]);
    if (statement_.get_text("oncommit") != "ONCOMMIT_NOOP") {
      throw_unsupported("ON COMMIT");
    }
    add_elements();
    for (const PendingConstraint& constraint : constraints_) {
      constraint_names_.emplace(constraint.domain ? "" : constraint.node.get_text("conname"));
    }
    for (const PendingConstraint& constraint : constraints_) {
      add_key(constraint);
    }
    for (const ParseNode& option : statement_.get_list("options")) {
      set_option(option);
    }
    const SqlTable table(schema_);
    choose_partition_key(table);
    for (const SqlColumn& column : table.columns) {
      add_type_check(column);
      check_generation(column, table);
    }
    for (const PendingConstraint& constraint : constraints_) {
      if (constraint.node["raw_expr"]) {
        add_check(constraint, table);
      } else if (constraint.node["pktable"]) {
        ForeignKey key =
            translate_foreign_key(constraint.node, constraint.columns, table, other_tables_);
        key.name = choose_name(constraint, "fkey");
        add_encoded_annotation(schema_.columns[table.resolve_column(key.columns[0])], "foreign_key",
                               key);
      }
    }
    return schema_;
  }

 private:
  void add_elements() {
    std::set<std::string> column_names;
    for (const ParseNode& element : statement_.get_list("tableElts")) {
      if (element.get_type() == "Constraint") {
        constraints_.push_back(
            {element, element.get_names(element["pktable"] ? "fk_attrs" : "keys")});
        continue;
      }
      schema_.columns.push_back(translate_column(element, time_, planner_, constraints_));
      if (const std::string& name = schema_.columns.back().name;
          !column_names.insert(name).second) {
        throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" is defined more than once", name);
      }
    }
  }

  void add_key(const PendingConstraint& constraint) {
    const std::string_view kind =
        constraint.node.get_text("contype").substr(std::strlen("CONSTR_"));
    if (kind == "FOREIGN") {
      return;
    }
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
      throw_unsupported(kind == "ATTR_DEFERRED"
                            ? "INITIALLY DEFERRED"
                            : kind.substr(kind.starts_with("ATTR_") ? std::strlen("ATTR_") : 0));
    }
    constraint.node.allow_fields(
        {"contype", "conname", "keys", "raw_expr", "initially_valid", "deferrable"});
  }

  // Applications select rows by the first column of a key, which is a scan unless it chooses the
  // partition. These types usually have too few values, or too few at a time, to spread the rows.
  void choose_partition_key(const SqlTable& table) {
    if (schema_.primary_key.size() < 2 || !schema_.partition_key.empty() || schema_.is_reference) {
      return;
    }
    const SqlColumn& first = table.columns[table.definition->key_columns[0]];
    if (first.type != SqlTypeId::kBool && first.type != SqlTypeId::kInt2 &&
        first.type.get_category() != TypeCategory::kTime) {
      schema_.partition_key = {first.name};
    }
  }

  void add_type_check(const SqlColumn& typed) {
    const auto has_column = [&](const std::vector<std::string>& names) {
      return std::ranges::count(names, typed.name) > 0;
    };
    if (!typed.type.is_comparable() &&
        (has_column(schema_.primary_key) ||
         std::ranges::any_of(schema_.unique_keys, has_column, &UniqueKeySchema::columns))) {
      throw_unsupported("a key of type " + to_string(typed.type));
    }
    // The library sees only bytes or an integer.
    if (typed.type == SqlTypeId::kUuid || typed.type == SqlTypeId::kInterval) {
      schema_.checks.push_back(
          {choose_name({{}, {typed.name}}, typed.type.get_info().internal_name),
           get_length(column(typed.name)) == typed.type.get_info().size});
    }
    if (typed.type == SqlTypeId::kTimeOfDay) {
      schema_.checks.push_back(
          {choose_name({{}, {typed.name}}, "time"),
           column(typed.name) >= 0 && column(typed.name) <= kMicrosecondsPerDay});
    }
    if (typed.type.enum_type) {
      Expression has_label = is_null(column(typed.name));
      for (const std::string& label : typed.type.enum_type->labels) {
        has_label = has_label || column(typed.name) == Value(label);
      }
      schema_.checks.push_back({choose_name({{}, {typed.name}}, "enum"), has_label});
    }
  }

  void check_generation(const SqlColumn& column, const SqlTable& table) {
    if (column.generation_text.empty()) {
      return;
    }
    if (std::ranges::count(schema_.primary_key, column.name) > 0) {
      throw_unsupported("a generated column in a primary key");
    }
    TranslationContext context{time_, false};
    NameScope scope = declare_columns(table);
    ExpressionTranslator translator(context, scope, &planner_);
    const ExpressionPointer value = translator.convert_for_column(
        translator.translate_stored_text(column.generation_text, scope), column);
    if (depends_on_session(value) ||
        std::ranges::any_of(list_column_names(value), [&](const std::string& name) {
          return !table.columns[table.resolve_column(name)].generation_text.empty();
        })) {
      throw SqlError(sqlstate::kInvalidObjectDefinition,
                     "the expression of \"{}\" is not immutable, or uses a generated column",
                     column.name);
    }
    ColumnSchema& stored = schema_.columns[table.resolve_column(column.name)];
    remove_annotations(stored, "generated");
    add_encoded_annotation(
        stored, "generated",
        resolve_stored_expression(column.generation_text, column.type, &table, other_tables_, time_)
            .text);
  }

  void add_check(const PendingConstraint& constraint, const SqlTable& table) {
    const auto& [node, own_columns, domain] = constraint;
    const std::string value_column = domain ? own_columns[0] : "";
    const ExpressionPointer predicate =
        translate_row_predicate(node["raw_expr"], table, time_, "CHECK", &planner_, value_column);
    std::vector<std::string> columns = list_column_names(predicate);
    columns.resize(columns.size() == 1 ? 1 : 0);
    const std::string name = choose_name({domain ? ParseNode() : node, columns}, "check");
    const auto exported = domain ? DefinitionPlanner(other_tables_, domain->get_sql())
                                       .export_constraint(node, *predicate, "CHECK")
                                 : planner_.export_constraint(node, *predicate, "CHECK");
    if (const auto* text = std::get_if<std::string>(&exported)) {
      const ResolvedExpression resolved = resolve_stored_expression(
          *text, SqlTypeId::kBool, &table, other_tables_, time_, value_column);
      return add_encoded_annotation(schema_.columns[0], "check",
                                    StoredCheck{name, resolved.text, value_column});
    }
    reject_current_time(std::get<Expression>(exported), "CHECK");
    schema_.checks.push_back({name, std::get<Expression>(exported)});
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
    } else if (name != "fillfactor" && !name.starts_with("autovacuum_")) {  // There are no pages.
      throw_unsupported(fmt::format("the table option {}", name),
                        "The options are partition_key, expiry_column and reference.");
    }
  }

  ParseNode statement_;
  FormatContext time_;
  const SchemaCache& other_tables_;
  DefinitionPlanner planner_;
  TableSchema schema_;
  std::vector<PendingConstraint> constraints_;
  std::set<std::string> constraint_names_;
};

}  // namespace

Expression translate_condition(const ParseNode& node, const SqlTable& table,
                               const FormatContext& time, std::string_view clause,
                               const SchemaCache& schema) {
  DefinitionPlanner planner(schema, "");
  Expression condition =
      export_expression(*translate_row_predicate(node, table, time, clause, &planner), clause);
  reject_current_time(condition, clause);
  return condition;
}

AddColumn translate_added_column(const ParseNode& definition, std::string table,
                                 const FormatContext& time) {
  std::vector<PendingConstraint> constraints;
  const SchemaCache no_objects;
  DefinitionPlanner planner(no_objects, "");
  ColumnSchema column = translate_column(definition, time, planner, constraints);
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
                            const SchemaCache& schema, std::string_view sql) {
  return TableBuilder(statement, time, schema, sql).build_schema();
}

std::vector<std::string> list_checked_columns(const ParseNode& condition, const SqlTable& table,
                                              const SchemaCache& schema,
                                              const FormatContext& time) {
  DefinitionPlanner planner(schema, "");
  return list_column_names(translate_row_predicate(condition, table, time, "CHECK", &planner));
}

void check_default(const ParseNode& value, const SqlColumn& column, const SchemaCache& schema,
                   const FormatContext& time) {
  DefinitionPlanner planner(schema, "");
  TranslationContext context{time, false};
  NameScope scope;
  ExpressionTranslator translator(context, scope, &planner);
  translator.convert_for_column(translator.translate_stored_node(value, scope), column);
}

ResolvedExpression resolve_stored_expression(const std::string& text, const SqlType& type,
                                             const SqlTable* table, const SchemaCache& schema,
                                             const FormatContext& time,
                                             std::string_view value_column) {
  constexpr std::string_view kPrefix = "SELECT (";
  const std::string sql = fmt::format("{}{})", kPrefix, text);
  const auto tree = parse_embedded_sql(sql);
  ResolvedExpression resolved;
  NameScope scope = table != nullptr ? declare_columns(*table, value_column) : NameScope();
  record_expression(tree->get_statements()[0].get_list("targetList").at(0)["val"], type, scope,
                    schema, time, resolved.record);
  resolved.text = resolved.record.replace_time_literals(sql).substr(kPrefix.size());
  resolved.text.pop_back();
  return resolved;
}

ExpressionPointer translate_stored_check(const StoredCheck& check, const SqlTable& table,
                                         const SchemaCache& schema) {
  DefinitionPlanner planner(schema, "");
  TranslationContext context{.assumes_utc = false};
  NameScope scope = declare_columns(table, check.value_column);
  return ExpressionTranslator(context, scope, &planner).translate_stored_text(check.text, scope);
}

void check_domain(const std::shared_ptr<const ParseTree>& tree, const SchemaCache& schema,
                  const FormatContext& time, DefinitionRecord& record) {
  const ParseNode statement = tree->get_statements()[0];
  statement.allow_fields({"domainname", "typeName", "constraints"});
  const SqlColumn column{"value", resolve_type(statement["typeName"])};
  if (!column.type.is_column_type()) {
    throw_unsupported("a domain of " + to_string(column.type));
  }
  for (const ParseNode& constraint : statement.get_list("constraints")) {
    const std::string_view kind = constraint.get_text("contype");
    if (kind == "CONSTR_DEFAULT") {
      check_default(constraint["raw_expr"], column, schema, time);
    } else if (kind != "CONSTR_CHECK" && kind != "CONSTR_NOTNULL" && kind != "CONSTR_NULL") {
      throw SqlError(sqlstate::kSyntaxError, "a domain can have only DEFAULT, CHECK and NOT NULL");
    }
  }
  DefinitionPlanner planner(schema, "");
  TranslationContext context{time, false};
  NameScope scope;
  const ExpressionPointer value = make_column(1, 0, column.type);
  ExpressionTranslator(context, scope, &planner).apply_domain(value, *tree);
  scope.add_relation("", {{"value", value}});
  for (const ParseNode& constraint : statement.get_list("constraints")) {
    if (constraint["raw_expr"]) {
      const bool is_check = constraint.get_text("contype") == "CONSTR_CHECK";
      record_expression(constraint["raw_expr"], is_check ? SqlTypeId::kBool : column.type, scope,
                        schema, time, record);
    }
  }
}

TableSchema translate_sequence(const std::string& name, const std::vector<ParseNode>& options) {
  std::map<std::string_view, std::int64_t> numbers;
  SqlType type = SqlTypeId::kInt8;
  for (const ParseNode& option : options) {
    const std::string_view kind = option.get_text("defname");
    if (kind == "cycle" && option["arg"].get_constant_text() == "true") {
      throw_unsupported("a sequence with CYCLE");
    }
    type = kind == "as" ? resolve_type(option["arg"]) : type;
    if (!type.is_integer()) {
      throw SqlError(sqlstate::kInvalidParameterValue, "the type of a sequence must be an integer");
    }
    if (option["arg"] && kind != "as" && kind != "cycle" && kind != "owned_by") {
      numbers[kind] =
          parse_text_value(SqlTypeId::kInt8, option["arg"].get_constant_text(), {}).get_int64();
    }
  }
  numbers.insert({{"minvalue", 1}, {"maxvalue", get_max_integer(type)}, {"increment", 1}});
  numbers.emplace("start", numbers["minvalue"]);
  if (numbers["increment"] <= 0 || numbers["maxvalue"] < get_max_integer(type)) {
    throw_unsupported("a sequence with MAXVALUE, or with an increment below 1");
  }
  const SequenceOptions sequence{numbers["start"], numbers["increment"], numbers["minvalue"],
                                 get_max_integer(type)};
  if (sequence.start < sequence.minimum || sequence.start > sequence.maximum) {
    throw SqlError(sqlstate::kInvalidParameterValue, "START is {}; expected {} to {}",
                   sequence.start, sequence.minimum, sequence.maximum);
  }
  ColumnSchema column{
      .name = "number", .type = ValueType::kInt64, .computed_default = next_value()};
  add_encoded_annotation(column, "sequence", sequence);
  return {name, {column}, {column.name}};
}

}  // namespace tessdb::gateway
