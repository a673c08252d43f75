#include "gateway/planner/table_operation.h"

#include "engine/program/index_key.h"

namespace tessdb::gateway {
namespace {

constexpr OperationKind get_operation_kind(StatementKind kind) {
  switch (kind) {
    case StatementKind::kInsert:
      return OperationKind::kInsert;
    case StatementKind::kUpdate:
      return OperationKind::kUpdate;
    case StatementKind::kDelete:
      return OperationKind::kErase;
    case StatementKind::kSelect:
      break;
  }
  return OperationKind::kRead;
}

// Builds the templates of one operation.
class TemplateFactory {
 public:
  explicit TemplateFactory(const TableOperationBuilder& operation_builder)
      : operation_builder_(operation_builder),
        plan_(operation_builder.result),
        table_(plan_.target.get_definition()) {}

  [[nodiscard]] TemplateBuilder select_by_primary_key() const {
    TemplateBuilder builder = start_read();
    for (const std::uint16_t column_index : table_.key_columns) {
      builder.get_operation().key.values.push_back(
          builder.add_argument(plan_.target.reference_column(column_index)));
    }
    return builder;
  }

  [[nodiscard]] TemplateBuilder select_by_unique_key(std::size_t unique_key_index) const {
    TemplateBuilder builder = start_read();
    std::vector<Expression> values;
    for (const std::uint16_t column_index : table_.unique_keys[unique_key_index].columns) {
      values.push_back(builder.add_argument(operation_builder_.reference_variable(column_index)));
    }
    const UniqueKeySchema& key = table_.schema.unique_keys[unique_key_index];
    builder.get_operation().key =
        by_unique_key(key.is_ready ? key.name : key.name + kUnfinishedKeySuffix, std::move(values));
    return builder;
  }

  // Selects by primary key, and skips the row unless it has the values of the unique key.
  [[nodiscard]] TemplateBuilder select_candidate(std::size_t unique_key_index) const {
    TemplateBuilder builder = select_by_primary_key();
    for (const std::uint16_t column_index : table_.unique_keys[unique_key_index].columns) {
      builder.get_operation().conditions.push_back(
          {column(table_.schema.columns[column_index].name) ==
               builder.add_argument(operation_builder_.reference_variable(column_index)),
           ConditionAction::kSkip});
    }
    return builder;
  }

  [[nodiscard]] TemplateBuilder select_by_access_path() const {
    const AccessPath& access = plan_.access;
    if (access.kind == KeyKind::kUnique) {
      return select_by_unique_key(access.unique_key_index);
    }
    if (access.kind == KeyKind::kPrimary) {
      return select_by_primary_key();
    }
    TemplateBuilder builder = start_read();
    std::vector<Expression> prefix;
    for (const KeyColumn& column : access.key_columns) {
      prefix.push_back(builder.add_argument(plan_.target.reference_column(column.column_index)));
    }
    Operation& operation = builder.get_operation();
    operation.key =
        access.kind == KeyKind::kPrefix ? by_prefix(std::move(prefix))
        : access.kind == KeyKind::kRange
            ? by_index(table_.schema.indexes[access.index_number].name, std::move(prefix))
        : access.is_unordered ? by_index(std::string(kUnorderedIndexName))
                              : by_key_range();
    operation.is_descending = access.is_descending;
    if (const KeyBound& start = access.is_descending ? access.upper_bound : access.lower_bound;
        start.value) {
      operation.start_key = {builder.add_argument(start.value)};
      operation.is_start_exclusive = start.is_exclusive;
    }
    if (const KeyBound& end = access.is_descending ? access.lower_bound : access.upper_bound;
        end.value) {
      operation.end_key = {builder.add_argument(end.value)};
      operation.is_end_exclusive = end.is_exclusive;
    }
    return builder;
  }

  [[nodiscard]] TemplateBuilder add_filter(TemplateBuilder builder) const {
    if (!operation_builder_.filter.empty()) {
      const ExpressionPointer filter =
          reduce_operands(Opcode::kAnd, SqlTypeId::kBool, operation_builder_.filter);
      builder.get_operation().conditions.push_back(
          {row_exists() && builder.lower_expression(filter), ConditionAction::kSkip});
    }
    if (operation_builder_.row_limit) {
      builder.get_operation().row_limit = builder.add_argument(operation_builder_.row_limit);
    }
    return builder;
  }

  [[nodiscard]] TemplateBuilder add_effects(TemplateBuilder builder) const {
    builder.get_operation().kind = get_operation_kind(plan_.kind);
    builder.get_operation().assignments =
        lower_assignments(operation_builder_.assignments, builder);
    return add_results(std::move(builder));
  }

  [[nodiscard]] TemplatePointer build_conflict_update() const {
    TemplateBuilder builder = add_results(select_by_primary_key());
    builder.defer_errors();
    Operation& operation = builder.get_operation();
    operation.kind = OperationKind::kUpdate;
    operation.assignments = lower_assignments(operation_builder_.conflict_assignments, builder);
    if (operation_builder_.conflict_filter) {
      operation.conditions.push_back(
          {row_exists() && builder.lower_expression(operation_builder_.conflict_filter),
           ConditionAction::kSkip});
    }
    return builder.build_template();
  }

  [[nodiscard]] TemplateBuilder add_results(TemplateBuilder builder) const {
    Operation& operation = builder.get_operation();
    if (plan_.kind != StatementKind::kSelect && plan_.target.table->has_sql_constraints()) {
      builder.require_marker();
    }
    if (!plan_.time_zone_checks.empty()) {
      operation.conditions.push_back({true, ConditionAction::kSkipTimeZoneChecks});
    }
    const bool returns_new_row =
        plan_.kind == StatementKind::kInsert || plan_.kind == StatementKind::kUpdate;
    for (const ExpressionPointer& value : operation_builder_.returned_values) {
      const bool is_new =
          returns_new_row && std::ranges::count(operation_builder_.old_value_indexes,
                                                operation.returned_values.size()) == 0;
      operation.returned_values.push_back(
          builder.lower_expression(value, is_new ? Opcode::kNewColumn : Opcode::kColumn));
    }
    for (const std::uint16_t column_index : plan_.updated_unique_columns) {
      operation.returned_values.push_back(new_column(table_.schema.columns[column_index].name));
    }
    if (plan_.adds_unique_entries || plan_.access.is_unordered) {
      for (const std::string& name : table_.schema.primary_key) {
        operation.returned_values.push_back(returns_new_row ? new_column(name) : column(name));
      }
    }
    return builder;
  }

  [[nodiscard]] TemplateBuilder add_conflict_handling(TemplateBuilder builder) const {
    Operation& operation = builder.get_operation();
    // Reading the proposed row makes the cluster check its constraints even if it is then skipped.
    Expression may_write = !is_null(new_column(table_.schema.primary_key[0])) && !row_exists();
    if (!operation_builder_.conflict_assignments.empty()) {
      operation.kind = OperationKind::kUpsert;
      builder.defer_errors();
      operation.conflict_assignments =
          lower_assignments(operation_builder_.conflict_assignments, builder);
      may_write = operation_builder_.conflict_filter
                      ? may_write || builder.lower_expression(operation_builder_.conflict_filter)
                      : true;
    }
    operation.conditions.push_back({std::move(may_write), ConditionAction::kSkip});
    return builder;
  }

  [[nodiscard]] TemplatePointer return_primary_key(TemplateBuilder builder) const {
    for (const std::string& name : table_.schema.primary_key) {
      builder.get_operation().returned_values.push_back(column(name));
    }
    return builder.build_template();
  }

 private:
  [[nodiscard]] TemplateBuilder start_read() const {
    return {plan_.target.source, OperationKind::kRead, table_.schema.name};
  }

  std::vector<Assignment> lower_assignments(const std::vector<ColumnAssignment>& assignments,
                                            TemplateBuilder& builder) const {
    std::vector<Assignment> lowered;
    lowered.reserve(assignments.size());
    for (const auto& [column_index, value] : assignments) {
      lowered.push_back(
          {table_.schema.columns[column_index].name, builder.lower_expression(value)});
    }
    return lowered;
  }

  const TableOperationBuilder& operation_builder_;
  const TableOperation& plan_;
  const Table& table_;
};

bool needs_existing_row(const TableOperationBuilder& operation_builder) {
  const SourceSet source = operation_builder.result.target.source;
  return !operation_builder.result.conflict->stages.empty() ||
         (operation_builder.conflict_filter &&
          !operation_builder.conflict_filter->is_pushable(source)) ||
         std::ranges::any_of(operation_builder.conflict_assignments,
                             [&](const ColumnAssignment& assignment) {
                               return !assignment.value->is_pushable(source);
                             });
}

}  // namespace

void TableOperationBuilder::add_result(ExpressionPointer value, std::size_t row_index) {
  returned_values.push_back(std::move(value));
  result.result_indexes.push_back(row_index);
}

void TableOperationBuilder::fetch_columns(const ExpressionList& values) {
  ExpressionList columns;
  for (const ExpressionPointer& value : values) {
    collect_columns(value, columns);
  }
  for (const ExpressionPointer& column : columns) {
    if (column->sources == result.target.source &&
        std::ranges::count(result.result_indexes, column->index) == 0) {
      add_result(column, column->index);
    }
  }
}

void TableOperationBuilder::add_finder(std::size_t unique_key_index) {
  const TemplateFactory factory(*this);
  result.finders.push_back(
      {unique_key_index, factory.return_primary_key(factory.select_by_unique_key(unique_key_index)),
       factory.return_primary_key(factory.select_candidate(unique_key_index))});
}

ExpressionPointer TableOperationBuilder::reference_variable(std::uint16_t column_index) const {
  return make_column(kVariableSource, result.variable_offset + column_index,
                     result.target.table->columns[column_index].type);
}

TableOperation TableOperationBuilder::build_operation() && {
  const TemplateFactory factory(*this);
  const TemplateBuilder selection = factory.add_filter(factory.select_by_access_path());
  const TemplateBuilder complete = factory.add_effects(selection);
  result.operation = complete.build_template();
  if ((result.kind == StatementKind::kUpdate || result.kind == StatementKind::kDelete) &&
      result.operation->operation.returned_values.empty()) {
    result.row_count_probe = selection.build_template();
  }
  if (result.access.kind == KeyKind::kUnique) {
    add_finder(result.access.unique_key_index);
    result.operation_by_primary_key =
        factory
            .add_effects(
                factory.add_filter(factory.select_candidate(result.access.unique_key_index)))
            .build_template();
  }
  if (result.conflict) {
    result.conflict->operation = factory.add_conflict_handling(complete).build_template();
    if (!conflict_assignments.empty() && !result.finders.empty()) {
      result.conflict->update = factory.build_conflict_update();
    }
    if (needs_existing_row(*this)) {
      result.conflict->existing_row_read = result.operation->make_covering_read();
    }
  }
  return std::move(result);
}

}  // namespace tessdb::gateway
