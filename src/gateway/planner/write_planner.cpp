#include "gateway/planner/planner.h"
#include "gateway/sql_error.h"
#include "program/expression_rewriting.h"

namespace tessdb::gateway {
namespace {

std::vector<std::string> get_target_names(const std::vector<ParseNode>& targets) {
  std::vector<std::string> names;
  for (const ParseNode& target : targets) {
    target.allow_fields({"name", "val", "ordering", "nulls_ordering"});
    names.emplace_back(target.get_text("name"));
  }
  return names;
}

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

}  // namespace

void Planner::plan_insert(const ParseNode& statement) {
  statement.allow_fields(
      {"relation", "cols", "selectStmt", "onConflictClause", "returningList", "override"});
  if (statement.get_text("override") != "OVERRIDING_NOT_SET") {
    throw_unsupported("OVERRIDING");
  }
  open_table(statement["relation"], StatementKind::kInsert, OperationKind::kInsert);
  plan_inserted_values(statement);
  plan_insertion(statement);
  if (const ParseNode clause = statement["onConflictClause"]) {
    plan_conflict_operation(clause);
    plan_conflict_targets(clause);
  }
}

void Planner::plan_copy_from(const ParseNode& statement) {
  open_table(statement["relation"], StatementKind::kInsert, OperationKind::kInsert);
  const std::vector<std::uint16_t> columns =
      plan_.table->resolve_columns(statement.get_names("attlist"));
  std::vector<Expression> values;
  for (const std::uint16_t column_index : columns) {
    const SqlColumn& target = plan_.table->columns[column_index];
    const TypedExpression field{parameter(plan_.slots.add_parameter(values.size())),
                                target.type.id};
    plan_.slots.parameter_types.push_back(field.type);
    values.push_back(
        translator_.convert_type(field, target.type, CastContext::kAssignment, target.name)
            .expression);
  }
  add_inserted_row(columns, values);
  plan_insertion(statement);
}

void Planner::plan_update(const ParseNode& statement) {
  statement.allow_fields({"relation", "targetList", "whereClause", "returningList"});
  open_table(statement["relation"], StatementKind::kUpdate, OperationKind::kUpdate);
  plan_row_selection(statement["whereClause"]);
  operation_.assignments = translate_assignments(statement.get_list("targetList"));
  finish_keyed_write(statement);
}

void Planner::plan_delete(const ParseNode& statement) {
  statement.allow_fields({"relation", "whereClause", "returningList"});
  open_table(statement["relation"], StatementKind::kDelete, OperationKind::kErase);
  plan_row_selection(statement["whereClause"]);
  finish_keyed_write(statement);
}

void Planner::plan_inserted_values(const ParseNode& statement) {
  const std::vector<std::uint16_t> columns =
      plan_.table->resolve_columns(get_target_names(statement.get_list("cols")));
  const ParseNode source = statement["selectStmt"];
  if (!source) {
    return add_inserted_row(columns, {});
  }
  if (!source["valuesLists"]) {
    throw_unsupported("INSERT with SELECT");
  }
  source.allow_fields({"valuesLists", "limitOption", "op"});
  const std::vector<ParseNode> rows = source.get_list("valuesLists");
  const std::size_t expected_count =
      statement["cols"] ? columns.size()
                        : std::min(columns.size(), rows[0].get_list("items").size());
  for (const ParseNode& row : rows) {
    const std::vector<ParseNode> items = row.get_list("items");
    if (items.size() != expected_count) {
      throw SqlError(sqlstate::kSyntaxError, "a row of INSERT has {} expressions; expected {}",
                     items.size(), expected_count);
    }
    std::vector<Expression> values(items.size());
    for (std::size_t index = 0; index < items.size(); ++index) {
      values[index] =
          translator_.translate_assignment(items[index], plan_.table->columns[columns[index]])
              .expression;
    }
    add_inserted_row(columns, values);
  }
}

// `values` belong to the first of `columns`. All other columns get their defaults.
void Planner::add_inserted_row(const std::vector<std::uint16_t>& columns,
                               const std::vector<Expression>& values) {
  constexpr SlotIndex kUnassigned = UINT32_MAX;
  std::vector<SlotIndex> row(plan_.table->columns.size(), kUnassigned);
  for (std::size_t index = 0; index < values.size(); ++index) {
    row[columns[index]] = plan_.slots.add_expression(values[index]);
  }
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index] == kUnassigned) {
      const auto [entry, is_new] = default_slots_.emplace(index, 0);
      if (is_new) {
        entry->second = plan_.slots.add_expression(
            translator_.translate_assignment({}, plan_.table->columns[index]).expression);
      }
      row[index] = entry->second;
    }
  }
  plan_.inserted_rows.push_back(std::move(row));
}

void Planner::plan_insertion(const ParseNode& statement) {
  const TableSchema& schema = plan_.table->get_schema();
  operation_.key = select_primary_key();
  for (std::size_t index = 0; index < schema.columns.size(); ++index) {
    if (!contains_name(schema.primary_key, schema.columns[index].name)) {
      operation_.assignments.push_back(
          {schema.columns[index].name, parameter(plan_.row_slots + index)});
    }
  }
  plan_.adds_unique_entries = !schema.unique_keys.empty();
  plan_returning(statement);
  finish_operation();
}

void Planner::plan_conflict_targets(const ParseNode& clause) {
  const ParseNode target = clause["infer"];
  target.allow_fields({"indexElems", "conname"});
  const std::vector<std::string> names = get_target_names(target.get_list("indexElems"));
  const std::vector<std::uint16_t> columns = plan_.table->resolve_columns(names);
  const auto is_target = [&](const std::string& name, const std::vector<std::uint16_t>& key) {
    return !target || (names.empty() ? target.get_text("conname") == name
                                     : std::is_permutation(columns.begin(), columns.end(),
                                                           key.begin(), key.end()));
  };
  const Table& table = get_definition();
  plan_.handles_primary_key_conflict =
      is_target(plan_.table->get_primary_key_name(), table.key_columns);
  for (std::size_t index = 0; index < table.unique_keys.size(); ++index) {
    if (is_target(table.schema.unique_keys[index].name, table.unique_keys[index].columns)) {
      add_finder(index);
    }
  }
  if (!plan_.handles_primary_key_conflict && plan_.finders.empty()) {
    throw SqlError(sqlstate::kInvalidColumnReference,
                   "there is no unique constraint matching the ON CONFLICT specification");
  }
}

void Planner::plan_conflict_operation(const ParseNode& clause) {
  Operation operation = operation_;
  // Reading the proposed row makes the cluster check its constraints even if it is then skipped.
  Expression may_write =
      !is_null(new_column(plan_.table->get_schema().primary_key[0])) && !row_exists();
  if (clause.get_text("action") == "ONCONFLICT_UPDATE") {
    if (!clause["infer"]) {
      throw SqlError(sqlstate::kSyntaxError,
                     "ON CONFLICT DO UPDATE requires columns or a constraint name");
    }
    translator_.get_scope().excluded_row = plan_.row_slots;
    operation.kind = OperationKind::kUpsert;
    operation.conflict_assignments = translate_assignments(clause.get_list("targetList"));
    const ParseNode where_clause = clause["whereClause"];
    may_write = where_clause
                    ? may_write || translator_.get_server_expression(
                                       translator_.translate_predicate(where_clause, "WHERE"))
                    : true;
  }
  operation.conditions.push_back({std::move(may_write), ConditionAction::kSkip});
  plan_.conflict_operation = std::make_shared<OperationTemplate>(std::move(operation));
}

std::vector<Assignment> Planner::translate_assignments(const std::vector<ParseNode>& targets) {
  const TableSchema& schema = plan_.table->get_schema();
  const std::vector<std::string> names = get_target_names(targets);
  std::vector<Assignment> assignments;
  for (const std::string& name : names) {
    const SqlColumn& target = plan_.table->columns[plan_.table->resolve_column(name)];
    if (contains_name(schema.primary_key, name)) {
      throw_unsupported("UPDATE of a primary key column",
                        "Delete the row and insert it again in one transaction.");
    }
    if (std::count(names.begin(), names.end(), name) > 1) {
      throw SqlError(sqlstate::kSyntaxError, "multiple assignments to same column \"{}\"", name);
    }
    for (const UniqueKeySchema& unique_key : schema.unique_keys) {
      plan_.updates_unique_columns |= contains_name(unique_key.columns, name);
    }
    TypedExpression value =
        translator_.translate_assignment(targets[assignments.size()]["val"], target);
    assignments.push_back({name, translator_.get_server_expression(std::move(value))});
  }
  plan_.adds_unique_entries |= plan_.updates_unique_columns;
  return assignments;
}

void Planner::plan_returning(const ParseNode& statement) {
  plan_.returns_rows = static_cast<bool>(statement["returningList"]);
  const Opcode source = plan_.kind == StatementKind::kDelete ? Opcode::kColumn : Opcode::kNewColumn;
  for (TypedExpression& value : translate_targets(statement.get_list("returningList"))) {
    operation_.returned_values.push_back(translator_.get_server_expression(std::move(value)));
    rewrite_nodes(operation_.returned_values.back(), [&](ExpressionNode& node) {
      node.opcode = node.opcode == Opcode::kColumn ? source : node.opcode;
    });
  }
  if (plan_.adds_unique_entries) {
    for (const std::string& name : plan_.table->get_schema().primary_key) {
      operation_.returned_values.push_back(new_column(name));
    }
  }
}

void Planner::finish_keyed_write(const ParseNode& statement) {
  plan_returning(statement);
  if (plan_.key_kind == KeyKind::kScan) {
    throw_unsupported("UPDATE or DELETE without a key",
                      "Compare all columns of the partition key or of a unique key with = or IN.");
  }
  finish_operation();
  if (operation_.returned_values.empty()) {
    operation_.kind = OperationKind::kRead;
    operation_.assignments.clear();
    plan_.row_count_probe = std::make_shared<OperationTemplate>(std::move(operation_));
  }
}

}  // namespace tessdb::gateway
