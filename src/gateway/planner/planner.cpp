#include "gateway/planner/planner.h"

#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

// Returns the name that PostgreSQL gives to an output column without AS, or an empty string.
std::string derive_column_name(const ParseNode& node, bool allows_generic_name = true) {
  const std::string_view type = node.get_type();
  if (type == "ColumnRef" || type == "FuncCall") {
    return node.get_names(type == "ColumnRef" ? "fields" : "funcname").back();
  }
  if (type == "TypeCast" || type == "CaseExpr") {
    std::string name = derive_column_name(node[type == "TypeCast" ? "arg" : "defresult"], false);
    if (name.empty() && allows_generic_name) {
      name = type == "TypeCast" ? node["typeName"].get_names("names").back() : "case";
    }
    return name;
  }
  if (type == "MinMaxExpr" || type == "SQLValueFunction") {
    const std::string_view keyword = node.get_text("op");
    std::string name(keyword.substr(keyword.find('_') + 1));
    std::transform(name.begin(), name.end(), name.begin(), ::tolower);
    return name;
  }
  return type == "CoalesceExpr"                    ? "coalesce"
         : node.get_text("kind") == "AEXPR_NULLIF" ? "nullif"
                                                   : "";
}

bool is_star(const ParseNode& node) {
  return node.get_type() == "ColumnRef" && node.get_list("fields").back().get_type() == "A_Star";
}

std::vector<Expression> reference_slots(SlotIndex first,
                                        const std::vector<std::uint16_t>& columns) {
  std::vector<Expression> values(columns.size());
  std::transform(columns.begin(), columns.end(), values.begin(),
                 [&](std::uint16_t column_index) { return parameter(first + column_index); });
  return values;
}

}  // namespace

void Planner::open_table(const ParseNode& relation, StatementKind kind,
                         OperationKind operation_kind) {
  plan_.kind = kind;
  plan_.table = schema_.resolve_table(relation);
  plan_.key_slots = plan_.slots.add_variables(plan_.table->columns.size());
  plan_.row_slots = plan_.slots.add_variables(plan_.table->columns.size());
  translator_.set_table(*plan_.table, relation);
  operation_.kind = operation_kind;
  operation_.table = plan_.table->get_name();
}

std::vector<TypedExpression> Planner::translate_targets(const std::vector<ParseNode>& targets) {
  std::vector<TypedExpression> values;
  const auto add_column = [&](const std::string& name, TypedExpression value) {
    if (value.type == SqlTypeId::kInterval) {
      throw_unsupported("a result of type interval");
    }
    if (values.size() == kMaxReturnedValueCount) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "the result has more than {} columns",
                     values.size());
    }
    plan_.output.columns.push_back({name.empty() ? "?column?" : name, value.type});
    values.push_back(std::move(value));
  };
  for (const ParseNode& target : targets) {
    const ParseNode node = target["val"];
    if (!is_star(node)) {
      TypedExpression value = translator_.resolve_unknown(translator_.translate_node(node));
      add_column(target["name"] ? std::string(target.get_text("name")) : derive_column_name(node),
                 std::move(value));
      continue;
    }
    const std::vector<std::string> names = node.get_names("fields");
    if (!plan_.table || names.size() > 2 ||
        (names.size() == 2 && names[0] != translator_.get_scope().table_alias)) {
      throw SqlError(sqlstate::kUndefinedTable, "* refers to no table of the FROM clause");
    }
    for (const std::uint16_t column_index : plan_.table->visible_columns) {
      add_column(plan_.table->columns[column_index].name,
                 translator_.reference_column(column_index));
    }
  }
  return values;
}

void Planner::add_returned_values(std::vector<TypedExpression> values) {
  for (TypedExpression& value : values) {
    operation_.returned_values.push_back(translator_.get_server_expression(std::move(value)));
  }
}

// The whole WHERE clause remains as a filter, so the key only has to cover the matching rows.
void Planner::plan_row_selection(const ParseNode& where_clause) {
  if (where_clause) {
    TypedExpression predicate = translator_.translate_predicate(where_clause, "WHERE");
    constraints_ = std::move(predicate.constraints);
    const Expression filter = translator_.get_server_expression(std::move(predicate));
    operation_.conditions.push_back(
        {plan_.table ? row_exists() && filter : filter, ConditionAction::kSkip});
  }
  if (plan_.table) {
    choose_key();
    plan_.key_kind = operation_.key.kind;
  }
}

void Planner::choose_key() {
  const Table& table = get_definition();
  plan_.key_values = match_key_prefix(table.key_columns);
  operation_.key = select_primary_key();
  if (plan_.key_values.size() == table.key_columns.size()) {
    return;
  }
  for (std::size_t index = 0; index < table.unique_keys.size(); ++index) {
    const std::vector<std::uint16_t>& columns = table.unique_keys[index].columns;
    if (auto values = match_key_prefix(columns); values.size() == columns.size()) {
      plan_.key_values = std::move(values);
      operation_.key = select_unique_key(index);
      return add_finder(index);
    }
  }
  const bool has_partition_key = plan_.key_values.size() >= table.partition_key_length;
  operation_.key.kind = has_partition_key ? KeyKind::kPrefix : KeyKind::kScan;
  operation_.key.values.resize(has_partition_key ? plan_.key_values.size() : 0);
}

const ColumnConstraint* Planner::find_constraint(std::uint16_t column_index,
                                                 ColumnConstraint::Kind kind) const {
  const auto match = std::find_if(
      constraints_.begin(), constraints_.end(), [&](const ColumnConstraint& constraint) {
        return constraint.column_index == column_index && constraint.kind == kind;
      });
  return match == constraints_.end() ? nullptr : &*match;
}

std::vector<ColumnConstraint> Planner::match_key_prefix(
    const std::vector<std::uint16_t>& columns) const {
  std::vector<ColumnConstraint> prefix;
  for (const std::uint16_t column_index : columns) {
    const ColumnConstraint* constraint =
        find_constraint(column_index, ColumnConstraint::Kind::kOneOf);
    if (constraint == nullptr) {
      break;
    }
    prefix.push_back(*constraint);
  }
  return prefix;
}

KeySelector Planner::select_primary_key() const {
  return reference_slots(plan_.key_slots, get_definition().key_columns);
}

KeySelector Planner::select_unique_key(std::size_t unique_key_index) const {
  const Table& table = get_definition();
  return by_unique_key(
      table.schema.unique_keys[unique_key_index].name,
      reference_slots(plan_.row_slots, table.unique_keys[unique_key_index].columns));
}

void Planner::add_finder(std::size_t unique_key_index) {
  const TableSchema& schema = plan_.table->get_schema();
  const KeySelector key = select_unique_key(unique_key_index);
  Program program;
  program.read(schema.name, key).returning_columns(schema.primary_key);
  OperationBuilder verification =
      program.read(schema.name, select_primary_key()).returning_columns(schema.primary_key);
  for (std::size_t index = 0; index < key.values.size(); ++index) {
    verification.skip_unless(column(schema.unique_keys[unique_key_index].columns[index]) ==
                             key.values[index]);
  }
  plan_.finders.push_back({unique_key_index,
                           std::make_shared<OperationTemplate>(program.operations[0]),
                           std::make_shared<OperationTemplate>(program.operations[1])});
}

void Planner::finish_operation() {
  const std::size_t prefix_length = operation_.key.values.size();
  if (plan_.key_kind == KeyKind::kPrefix && prefix_length < get_definition().key_columns.size()) {
    using Kind = ColumnConstraint::Kind;
    if (const ColumnConstraint* bound =
            find_constraint(get_definition().key_columns[prefix_length],
                            operation_.is_descending ? Kind::kAtMost : Kind::kAtLeast)) {
      operation_.start_key = {parameter(bound->values[0])};
    }
  }
  if (plan_.key_kind == KeyKind::kUnique) {
    Operation operation = operation_;
    operation.key = select_primary_key();
    plan_.operation_by_primary_key = std::make_shared<OperationTemplate>(std::move(operation));
  }
  plan_.operation = std::make_shared<OperationTemplate>(operation_);
}

}  // namespace tessdb::gateway
