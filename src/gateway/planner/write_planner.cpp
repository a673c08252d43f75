// The members of QueryPlanner that plan INSERT, UPDATE and DELETE.

#include <set>

#include "engine/program/time_zone_marker.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/sequence_mapping.h"
#include "gateway/expression/function_expansion.h"
#include "gateway/expression/row_function.h"
#include "gateway/memory_growth.h"
#include "gateway/planner/query_planner.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr const char* kKeyUpdateFeature = "UPDATE of a primary key column";
constexpr const char* kReferencedUpdateFeature = "UPDATE of a column that a FOREIGN KEY references";

std::vector<std::string> get_target_names(const std::vector<ParseNode>& targets) {
  std::vector<std::string> names;
  for (const ParseNode& target : targets) {
    target.allow_fields({"name", "val", "ordering", "nulls_ordering"});
    names.emplace_back(target.get_text("name"));
  }
  return names;
}

ExpressionList list_stored_values(const TableReference& target) {
  ExpressionList values;
  for (std::size_t index = 0; index < target.table->columns.size(); ++index) {
    values.push_back(target.reference_value(index));
  }
  return values;
}

bool is_default(const ParseNode& node) { return node.get_type() == "SetToDefault"; }

void check_value_count(std::size_t count, std::size_t expected_count) {
  if (count != expected_count) {
    throw SqlError(sqlstate::kSyntaxError, "a row of INSERT has {} expressions; expected {}", count,
                   expected_count);
  }
}

// Selects the item of `(a, b) = (x, y)` for one column.
ParseNode get_assigned_value(const ParseNode& node) {
  if (node.get_type() != "MultiAssignRef") {
    return node;
  }
  if (node["source"].get_type() != "RowExpr") {
    throw_unsupported("assignment of a subquery to a column list");
  }
  const std::vector<ParseNode> items = node["source"].get_list("args");
  if (std::ssize(items) != node.get_integer("ncolumns")) {
    throw SqlError(sqlstate::kSyntaxError, "number of columns does not match number of values");
  }
  return items[node.get_integer("colno") - 1];
}

bool changes_columns(const TableOperationBuilder& update,
                     const std::vector<std::uint16_t>& columns) {
  return std::ranges::find_first_of(columns, update.assignments, {}, {},
                                    &ColumnAssignment::column_index) != columns.end();
}

// Returns the columns in the conditions of all partial indexes.
std::vector<std::uint16_t> list_predicate_columns(const SqlTable& table) {
  std::vector<std::uint16_t> columns;
  for (const IndexSchema& index : table.get_schema().indexes) {
    for (const ExpressionNode& node : index.predicate.get_nodes()) {
      if (node.opcode == Opcode::kColumn) {
        columns.push_back(table.resolve_column(node.value.get_string()));
      }
    }
  }
  return columns;
}

void choose_conflict_targets(const ParseNode& target, TableOperationBuilder& builder) {
  target.allow_fields({"indexElems", "conname"});
  const SqlTable& table = *builder.result.target.table;
  if (!target && std::ranges::count(table.additions, TableAddition::Kind::kPartialKey,
                                    &TableAddition::kind) > 0) {
    throw_unsupported("ON CONFLICT without columns on a table with a partial unique index");
  }
  const std::vector<std::string> names = get_target_names(target.get_list("indexElems"));
  const std::vector<std::uint16_t> columns = table.resolve_columns(names);
  const auto is_target = [&](const std::string& name, const std::vector<std::uint16_t>& key) {
    return !target || (names.empty() ? target.get_text("conname") == name
                                     : std::ranges::is_permutation(columns, key));
  };
  const Table& definition = *table.definition;
  builder.result.conflict->handles_primary_key =
      is_target(table.get_primary_key_name(), definition.key_columns);
  for (std::size_t index = 0; index < definition.unique_keys.size(); ++index) {
    const UniqueKeySchema& key = definition.schema.unique_keys[index];
    // The cluster already enforces a key that is being built.
    if ((key.is_ready || !target) && is_target(key.name, definition.unique_keys[index].columns)) {
      builder.add_finder(index);
    }
  }
  if (!builder.result.conflict->handles_primary_key && builder.result.finders.empty()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "there is no unique constraint matching the ON CONFLICT specification");
  }
}

// Returns the assignments with which the cluster can execute `write` on the ranges of `access`.
std::optional<std::vector<ColumnAssignment>> find_range_assignments(
    const TableOperationBuilder& write, const AccessPath& access) {
  std::vector<ColumnAssignment> assignments = write.assignments;
  for (auto& [column_index, value] : assignments) {
    value = expand_epoch_functions(value);
    // A row must not move from one range of the statement into another.
    if (!value->is_pushable(write.result.target.source) ||
        (access.has_several_keys() &&
         std::ranges::count(access.key_columns, column_index, &KeyColumn::column_index) > 0)) {
      return std::nullopt;
    }
  }
  return assignments;
}

}  // namespace

void QueryPlanner::plan_insert(const ParseNode& statement) {
  statement.allow_fields({"withClause", "relation", "cols", "selectStmt", "onConflictClause",
                          "returningList", "override"});
  if (statement.get_text("override") == "OVERRIDING_USER_VALUE") {
    throw_unsupported("OVERRIDING USER VALUE");
  }
  overrides_identity_ = statement.get_text("override") == "OVERRIDING_SYSTEM_VALUE";
  TableOperationBuilder builder = start_insertion(statement["relation"]);
  translate_inserted_rows(statement, *builder.result.target.table);
  add_insertion_stages(builder);
  from_.declare_table(builder.result.target, statement["relation"]);
  translate_returning(statement);
  if (const ParseNode clause = statement["onConflictClause"]) {
    translate_conflict_clause(clause, builder);
  }
  from_.plan_joins();
  from_.build_sources({}, query_);
  finish_write(std::move(builder));
}

void QueryPlanner::plan_copy_from(const ParseNode& statement) {
  TableOperationBuilder builder = start_insertion(statement["relation"]);
  const SqlTable& table = *builder.result.target.table;
  const std::vector<std::uint16_t> columns =
      table.resolve_copied_columns(statement.get_names("attlist"));
  overrides_identity_ = true;
  ExpressionList values;
  std::vector<SqlType>& types = state_.context.parameter_types;
  types.clear();
  query_.copied_offset = scope_.allocate_entries(columns.size());
  for (const std::uint16_t column_index : columns) {
    const SqlType type = table.columns[column_index].type;
    types.push_back(type.get_category() == TypeCategory::kString ? SqlTypeId::kText
                                                                 : SqlType(type.id, type.is_array));
    if (find_column_sequence(table, column_index, state_.schema)) {
      state_.plan.copied_sequences.push_back({table.columns[column_index].name, values.size()});
    }
    values.push_back(
        make_column(kVariableSource, query_.copied_offset + values.size(), types.back()));
  }
  add_inserted_row(table, columns, values);
  add_insertion_stages(builder);
  finish_write(std::move(builder));
}

TableOperationBuilder QueryPlanner::start_insertion(const ParseNode& relation) {
  query_.kind = StatementKind::kInsert;
  TableOperationBuilder builder{{.kind = query_.kind, .target = from_.open_table(relation)}};
  triggers_.load_triggers(builder.result.target.table);
  const Table& table = builder.result.target.get_definition();
  defaults_.resize(table.schema.columns.size());
  builder.result.variable_offset = scope_.allocate_entries(defaults_.size());
  builder.result.access.kind = KeyKind::kPrimary;
  builder.result.adds_unique_entries = !table.unique_keys.empty();
  for (std::size_t index = 0; index < defaults_.size(); ++index) {
    check_expiry_assignment(*builder.result.target.table, index);
    if (std::ranges::count(table.key_columns, index) == 0) {
      builder.assignments.push_back(
          {static_cast<std::uint16_t>(index), builder.reference_variable(index)});
    }
  }
  return builder;
}

void QueryPlanner::translate_inserted_rows(const ParseNode& statement, const SqlTable& table) {
  const std::vector<std::uint16_t> columns =
      table.resolve_columns(get_target_names(statement.get_list("cols")));
  const auto get_expected_count = [&](std::size_t count) {
    return statement["cols"] ? columns.size() : std::min(columns.size(), count);
  };
  const ParseNode source = statement["selectStmt"];
  if (!source) {
    return add_inserted_row(table, columns, {});
  }
  if (source["withClause"]) {
    throw_unsupported("a nested WITH");
  }
  ExpressionList values;
  if (!source["valuesLists"]) {
    std::vector<SqlType> types(columns.size());
    std::ranges::transform(columns, types.begin(),
                           [&](auto index) { return table.columns[index].type; });
    Query query = QueryPlanner(state_).plan_query(source, std::move(types));
    state_.plan.queries.push_back(std::move(query));
    for (const NamedValue& column : from_.add_query_result(state_.plan.queries.size() - 1, "")) {
      values.push_back(column.value);
    }
    check_value_count(values.size(), get_expected_count(values.size()));
    return add_inserted_row(table, columns, values);
  }
  source.allow_fields({"valuesLists", "limitOption", "op"});
  const std::vector<ParseNode> rows = source.get_list("valuesLists");
  check_transaction_size(rows.size(), 0);
  std::optional<std::size_t> expected_count;
  for (const ParseNode& row : rows) {
    values.clear();
    for (const ParseNode& item : row.get_list("items")) {
      if (const std::optional<NamedValues> fields = translator_.expand_star(item)) {
        std::ranges::transform(*fields, std::back_inserter(values), &NamedValue::value);
      } else {
        values.push_back(is_default(item) ? nullptr : translator_.translate_node(item));
      }
    }
    expected_count = expected_count.value_or(get_expected_count(values.size()));
    check_value_count(values.size(), *expected_count);
    add_inserted_row(table, columns, values);
  }
}

// `values` belong to the first of `columns`. The other columns, and null pointers, get defaults.
void QueryPlanner::add_inserted_row(const SqlTable& table,
                                    const std::vector<std::uint16_t>& columns,
                                    const ExpressionList& values) {
  check_memory_growth();
  ExpressionList& row = query_.inserted_rows.emplace_back(table.columns.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index]) {
      check_generated_column(table, columns[index]);
      row[columns[index]] =
          translator_.convert_for_column(values[index], table.columns[columns[index]]);
    }
  }
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (!row[index] && !defaults_[index]) {
      defaults_[index] = translate_default(table, index);
    }
    row[index] = row[index] ? row[index] : defaults_[index];
  }
}

// The sequence of a column needs no privilege.
ExpressionPointer QueryPlanner::translate_default(const SqlTable& table,
                                                  std::uint16_t column_index) {
  Grants required_grants = state_.plan.required_grants;
  ExpressionPointer value = translator_.make_default(table, column_index);
  state_.plan.required_grants = std::move(required_grants);
  return value;
}

void QueryPlanner::add_insertion_stages(TableOperationBuilder& builder) {
  const SqlTable& table = *builder.result.target.table;
  RowStages& stages = builder.result.stages;
  ExpressionList variables;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    variables.push_back(builder.reference_variable(index));
  }
  TriggerPlanner::Rows rows{variables};
  triggers_.apply_before_triggers(TriggerEvent::kInsert, rows, stages);
  // No variable changes until all new values are computed.
  RowStages assignments;
  for (const bool is_generated : {false, true}) {
    for (const std::uint16_t index : table.visible_columns) {
      ExpressionPointer& value = rows.new_values[index];
      if (table.columns[index].generation_text.empty() != is_generated &&
          (is_generated || value != variables[index])) {
        value = store_in_row(
            is_generated ? translate_generated_value(table, index, rows.new_values) : value, scope_,
            stages);
        assignments.push_back({RowStage::Kind::kAssign, value, variables[index]->index});
      }
    }
  }
  std::ranges::move(assignments, std::back_inserter(stages));
}

void QueryPlanner::translate_conflict_clause(const ParseNode& clause,
                                             TableOperationBuilder& builder) {
  const TableReference& target = builder.result.target;
  ConflictHandling& conflict = builder.result.conflict.emplace();
  for (const CheckSchema& check : target.table->get_schema().checks) {
    conflict.checks.push_back(
        {check.name, target.import_condition(check.condition, builder.result.variable_offset)});
  }
  if (clause.get_text("action") == "ONCONFLICT_UPDATE") {
    state_.require_grant(Privilege::kSelect, builder.result.target);
    state_.require_grant(Privilege::kUpdate, builder.result.target);
    if (!clause["infer"]) {
      throw SqlError(sqlstate::kSyntaxError,
                     "ON CONFLICT DO UPDATE requires columns or a constraint name");
    }
    NamedValues excluded;
    for (const std::uint16_t index : target.table->visible_columns) {
      excluded.push_back({target.table->columns[index].name, builder.reference_variable(index)});
    }
    scope_.add_relation("excluded", std::move(excluded));
    builder.conflict_assignments =
        translate_assignments(clause.get_list("targetList"), builder, conflict.stages);
    if (clause["whereClause"]) {
      builder.conflict_filter = translator_.translate_predicate(clause["whereClause"], "WHERE");
      if (!conflict.stages.empty() || builder.conflict_filter->has_effect) {
        conflict.stages.insert(
            conflict.stages.begin(),
            {RowStage::Kind::kFilter, std::exchange(builder.conflict_filter, nullptr)});
      }
    }
  }
  choose_conflict_targets(clause["infer"], builder);
}

// If the cluster can evaluate all of it, the statement is one operation for each key. Otherwise it
// reads the rows first, and then writes each by its primary key.
void QueryPlanner::plan_update_or_delete(const ParseNode& statement) {
  statement.allow_fields({"withClause", "relation", "targetList", "fromClause", "usingClause",
                          "whereClause", "returningList"});
  query_.kind = statement["targetList"] ? StatementKind::kUpdate : StatementKind::kDelete;
  const TableReference target = from_.add_table(statement["relation"]);
  TableOperationBuilder builder{{.kind = query_.kind, .target = target}};
  triggers_.load_triggers(target.table);
  from_.add_items(statement.get_list(statement["targetList"] ? "fromClause" : "usingClause"));
  from_.add_condition(statement["whereClause"]);
  translate_returning(statement);
  RowStages& stages = builder.result.stages;
  if (query_.kind == StatementKind::kUpdate) {
    builder.assignments = translate_assignments(statement.get_list("targetList"), builder, stages);
  } else if (triggers_.has_before_trigger(TriggerEvent::kDelete)) {
    TriggerPlanner::Rows rows{{}, list_stored_values(target)};
    triggers_.apply_before_triggers(TriggerEvent::kDelete, rows, stages);
  }
  from_.plan_joins();

  bool are_assignments_pushable = true;
  ExpressionList needed_values;
  const auto need_other_sources = [&](const ExpressionPointer& value) {
    ExpressionList columns;
    collect_columns(value, columns);
    std::ranges::copy_if(columns, std::back_inserter(needed_values),
                         [&](const auto& column) { return column->sources != target.source; });
  };
  for (const auto& [column_index, value] : builder.assignments) {
    are_assignments_pushable &= value->is_pushable(target.source);
    value->is_pushable(target.source) ? need_other_sources(value) : needed_values.push_back(value);
  }
  std::ranges::for_each(output_.values, need_other_sources);
  std::ranges::transform(stages, std::back_inserter(needed_values), &RowStage::value);

  TableOperationBuilder* read = stages.empty() ? from_.find_single_read() : nullptr;
  bool is_pushed_down = read != nullptr && are_assignments_pushable;
  if (read != nullptr && !read->result.access.is_in_one_partition()) {
    auto assignments = find_range_assignments(builder, read->result.access);
    is_pushed_down = false;
    if (assignments && state_.policy == AccessPolicy::kRangeWrite) {
      builder.assignments = *std::move(assignments);
      is_pushed_down = true;
    } else if (assignments) {
      state_.range_write_targets.push_back(state_.plan.tables.size() - 1);
    }
  }
  if (is_pushed_down) {
    builder.result.access = std::move(read->result.access);
    builder.result.variable_offset = read->result.variable_offset;
    builder.filter = std::move(read->filter);
    return finish_write(std::move(builder));
  }
  builder.result.access.kind = KeyKind::kPrimary;
  for (const std::uint16_t column_index : target.get_definition().key_columns) {
    needed_values.push_back(target.reference_column(column_index));
    builder.result.access.key_columns.push_back({column_index, {needed_values.back()}});
  }
  from_.build_sources(std::move(needed_values), query_);
  finish_write(std::move(builder));
}

void QueryPlanner::assign_targets(const std::vector<ParseNode>& targets, const SqlTable& table,
                                  ExpressionList& row) {
  std::set<std::uint16_t> assigned_columns;
  for (const std::string& name : get_target_names(targets)) {
    const std::uint16_t column_index = table.resolve_column(name);
    if (std::ranges::count(table.definition->key_columns, column_index) > 0) {
      throw_unsupported(kKeyUpdateFeature,
                        "Delete the row and insert it again in one transaction.");
    }
    const ParseNode node = get_assigned_value(targets[assigned_columns.size()]["val"]);
    if (!assigned_columns.insert(column_index).second) {
      throw SqlError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"", name);
    }
    if (!is_default(node)) {
      check_generated_column(table, column_index);
    }
    if (is_referenced_column(table, name, state_.schema)) {
      throw_unsupported(kReferencedUpdateFeature);
    }
    row[column_index] = is_default(node)
                            ? translate_default(table, column_index)
                            : translator_.convert_for_column(translator_.translate_node(node),
                                                             table.columns[column_index]);
    triggers_.add_updated_column(column_index);
  }
}

std::vector<ColumnAssignment> QueryPlanner::translate_assignments(
    const std::vector<ParseNode>& targets, TableOperationBuilder& builder, RowStages& stages) {
  const SqlTable& table = *builder.result.target.table;
  TriggerPlanner::Rows rows{list_stored_values(builder.result.target)};
  rows.old_values = rows.new_values;
  ExpressionList& new_values = rows.new_values;
  assign_targets(targets, table, new_values);
  const bool has_effect = std::ranges::any_of(new_values, &SqlExpression::has_effect);
  for (ExpressionPointer& value : new_values) {
    value = value->has_effect || (has_effect && value->has_call)
                ? store_in_row(value, scope_, stages)
                : value;
  }
  // As in PostgreSQL, UPDATE OF counts every generated column if a trigger could change its source.
  const bool has_trigger = triggers_.has_before_trigger(TriggerEvent::kUpdate);
  for (const std::uint16_t index : table.visible_columns) {
    if (has_trigger && !table.columns[index].generation_text.empty()) {
      triggers_.add_updated_column(index);
    }
  }
  triggers_.apply_before_triggers(TriggerEvent::kUpdate, rows, stages);
  for (const auto& [index, value] : list_generated_changes(table, rows)) {
    new_values[index] = value;
    triggers_.add_updated_column(index);
  }

  std::vector<ColumnAssignment> assignments;
  for (const std::uint16_t index : table.visible_columns) {
    if (new_values[index] == rows.old_values[index]) {
      continue;
    }
    const bool is_key = std::ranges::count(table.definition->key_columns, index) > 0;
    if (is_key || is_referenced_column(table, table.columns[index].name, state_.schema)) {
      const ExpressionPointer is_changed =
          test_difference(new_values[index], rows.old_values[index]);
      stages.push_back({.kind = RowStage::Kind::kRequire,
                        .value = make_operator(Opcode::kNot, SqlTypeId::kBool, {is_changed}),
                        .feature = is_key ? kKeyUpdateFeature : kReferencedUpdateFeature});
    } else {
      check_expiry_assignment(table, index);
      assignments.push_back({index, new_values[index]});
    }
  }
  std::set<std::uint16_t> unique_columns;
  for (const auto& [column_index, value] : assignments) {
    for (const UniqueKey& key : table.definition->unique_keys) {
      if (std::ranges::count(key.columns, column_index) > 0) {
        unique_columns.insert(key.columns.begin(), key.columns.end());
      }
    }
  }
  builder.result.updated_unique_columns.assign(unique_columns.begin(), unique_columns.end());
  builder.result.adds_unique_entries |= !unique_columns.empty();
  return assignments;
}

// The cluster would read the session's local time as UTC, and could delete the row hours early.
void QueryPlanner::check_expiry_assignment(const SqlTable& table,
                                           std::uint16_t column_index) const {
  const SqlColumn& column = table.columns[column_index];
  if (column_index == table.definition->expiry_column && column.type.id == SqlTypeId::kTimestamp &&
      !state_.context.assumes_utc) {
    throw_unsupported(fmt::format("writing the expiry column \"{}\" of type timestamp without time "
                                  "zone in a time zone other than UTC",
                                  column.name),
                      "Use timestamptz for the column, or run SET TIME ZONE 'UTC'.");
  }
}

void QueryPlanner::translate_returning(const ParseNode& statement) {
  query_.returns_rows = static_cast<bool>(statement["returningList"]);
  translate_targets(statement.get_list("returningList"));
  pad_output_values();
}

void QueryPlanner::check_generated_column(const SqlTable& table, std::uint16_t column_index) const {
  const SqlColumn& column = table.columns[column_index];
  if ((!overrides_identity_ || !column.generation_text.empty()) &&
      table.is_always_generated(column_index)) {
    throw SqlError(sqlstate::kGeneratedAlways, "column \"{}\" is defined as GENERATED ALWAYS",
                   column.name);
  }
}

// `row` has a value for each column of `table`.
ExpressionPointer QueryPlanner::translate_generated_value(const SqlTable& table,
                                                          std::uint16_t column_index,
                                                          const ExpressionList& row) {
  NamedValues columns;
  for (const std::uint16_t index : table.visible_columns) {
    columns.push_back({table.columns[index].name, row[index]});
  }
  NameScope scope;
  scope.add_relation(table.get_real_name(), std::move(columns));
  const SqlColumn& column = table.columns[column_index];
  return translator_.convert_for_column(
      translator_.translate_stored_text(column.generation_text, scope), column);
}

std::vector<ColumnAssignment> QueryPlanner::list_generated_changes(
    const SqlTable& table, const TriggerPlanner::Rows& rows) {
  std::vector<ColumnAssignment> changes;
  for (const std::uint16_t index : table.visible_columns) {
    if (table.columns[index].generation_text.empty()) {
      continue;
    }
    ExpressionPointer value = translate_generated_value(table, index, rows.new_values);
    if (rows.new_values[index] != rows.old_values[index] ||
        !is_same_expression(*value, *translate_generated_value(table, index, rows.old_values))) {
      changes.push_back({index, std::move(value)});
    }
  }
  return changes;
}

void QueryPlanner::add_foreign_key_triggers(TableOperationBuilder& builder) {
  const TableReference& target = builder.result.target;
  const bool is_delete = query_.kind == StatementKind::kDelete;
  for (const auto& [routine, columns, array_routine, is_partial_key] :
       is_delete ? list_delete_triggers(*target.table, state_.schema)
                 : list_insert_triggers(*target.table, state_.schema)) {
    if (query_.kind == StatementKind::kUpdate && !changes_columns(builder, columns) &&
        !(is_partial_key && changes_columns(builder, list_predicate_columns(*target.table)))) {
      continue;
    }
    ExpressionList arguments;
    for (const std::uint16_t index : columns) {
      // The row also holds the old values that a join has read.
      const std::size_t row_index = scope_.allocate_entries(1);
      builder.add_result(target.reference_column(index), row_index);
      arguments.push_back(
          make_column(kVariableSource, row_index, target.table->columns[index].type));
    }
    const RowFunction function{RowFunction::Kind::kRoutine,
                               routine->name,
                               {{"", routine->result_type}},
                               true,
                               routine,
                               {},
                               array_routine};
    query_.triggers.push_back({make_call(std::make_shared<const RowFunction>(function),
                                         CallMode::kValue, std::move(arguments))});
    state_.record_routine_call();
    state_.get_dependencies().push_back(state_.schema.get_object_table());
  }
}

void QueryPlanner::add_gateway_checks(TableOperationBuilder& builder) {
  const TableReference& target = builder.result.target;
  const bool is_insert = query_.kind == StatementKind::kInsert;
  const auto translate_check = [&](const StoredCheck& check, bool is_proposed_row) {
    NamedValues columns;
    for (const std::uint16_t index : target.table->visible_columns) {
      columns.push_back({target.table->columns[index].name, is_proposed_row
                                                                ? builder.reference_variable(index)
                                                                : target.reference_value(index)});
    }
    if (!check.value_column.empty()) {
      columns = {{"value", find_named_value(columns, check.value_column)}};
    }
    NameScope scope;
    scope.add_relation(target.table->get_real_name(), std::move(columns));
    return translator_.translate_stored_text(check.text, scope);
  };
  const auto is_assigned = [&](const ExpressionPointer& column) {
    return std::ranges::count(is_insert ? builder.conflict_assignments : builder.assignments,
                              column->index - target.offset, &ColumnAssignment::column_index) > 0;
  };
  for (const StoredCheck& check : target.table->stored_checks) {
    if (is_insert) {
      builder.result.proposed_row_checks.push_back({check.name, translate_check(check, true)});
    }
    const ExpressionPointer condition = translate_check(check, false);
    ExpressionList columns;
    collect_columns(condition, columns);
    if (std::ranges::any_of(columns, is_assigned)) {
      builder.fetch_columns({condition});
      builder.result.time_zone_checks.push_back({check.name, condition});
    }
  }
}

void QueryPlanner::finish_write(TableOperationBuilder builder) {
  state_.require_grant(query_.kind == StatementKind::kInsert   ? Privilege::kInsert
                       : query_.kind == StatementKind::kUpdate ? Privilege::kUpdate
                                                               : Privilege::kDelete,
                       builder.result.target);
  if (query_.returns_rows) {
    state_.require_grant(Privilege::kSelect, builder.result.target);
  }
  add_foreign_key_triggers(builder);
  triggers_.add_calls(builder, query_);
  add_gateway_checks(builder);
  // The cluster skips the checks that depend on the time zone if the gateway has any.
  const bool checks_in_gateway = !state_.context.assumes_utc || builder.result.has_gateway_checks();
  push_down_output(builder);
  builder.fetch_columns(output_.values);
  const TableReference& target = builder.result.target;
  for (const CheckSchema& check : target.table->get_schema().checks) {
    if (checks_in_gateway && query_.kind != StatementKind::kDelete &&
        depends_on_time_zone(check.condition)) {
      const ExpressionPointer condition = target.import_condition(check.condition, target.offset);
      builder.fetch_columns({condition});
      builder.result.time_zone_checks.push_back({check.name, condition});
    }
  }
  query_.write = std::move(builder).build_operation();
}

}  // namespace tessdb::gateway
