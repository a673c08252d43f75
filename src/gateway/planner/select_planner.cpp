#include "gateway/planner/planner.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

void check_select_clauses(const ParseNode& statement) {
  statement.allow_fields({"targetList", "fromClause", "whereClause", "sortClause", "limitCount",
                          "limitOffset", "limitOption", "lockingClause", "op"});
  if (statement.get_text("limitOption") == "LIMIT_OPTION_WITH_TIES") {
    throw_unsupported("WITH TIES");
  }
  // The commit validates every read, which gives FOR UPDATE and FOR SHARE their guarantee.
  for (const ParseNode& locking : statement.get_list("lockingClause")) {
    if (locking.get_text("waitPolicy") != "LockWaitBlock" || locking["lockedRels"]) {
      throw_unsupported("a locking clause with OF, NOWAIT or SKIP LOCKED");
    }
  }
  const std::vector<ParseNode> relations = statement.get_list("fromClause");
  if (relations.size() > 1) {
    throw_unsupported("JOIN");
  }
  if (!relations.empty() && relations[0].get_type() != "RangeVar") {
    relations[0].reject_node();
  }
}

}  // namespace

void Planner::plan_select(const ParseNode& statement) {
  check_select_clauses(statement);
  for (const ParseNode& relation : statement.get_list("fromClause")) {
    open_table(relation, StatementKind::kSelect, OperationKind::kRead);
  }
  plan_.returns_rows = true;
  translator_.get_scope().aggregates = &plan_.output.aggregates;
  std::vector<TypedExpression> values = translate_targets(statement.get_list("targetList"));
  plan_sort_keys(statement.get_list("sortClause"), values);
  translator_.get_scope().aggregates = nullptr;
  plan_row_selection(statement["whereClause"]);
  plan_.output.limit = translate_row_count(statement["limitCount"], "LIMIT");
  plan_.output.offset = translate_row_count(statement["limitOffset"], "OFFSET");
  if (!plan_.table || !plan_.output.aggregates.empty()) {
    plan_computed_row(values);
  } else {
    push_down_order(values);
    add_returned_values(std::move(values));
  }
  finish_operation();
}

void Planner::plan_copy_to(const ParseNode& statement) {
  open_table(statement["relation"], StatementKind::kSelect, OperationKind::kRead);
  plan_.returns_rows = true;
  for (const std::uint16_t column_index :
       plan_.table->resolve_columns(statement.get_names("attlist"))) {
    const SqlColumn& source = plan_.table->columns[column_index];
    plan_.output.columns.push_back({source.name, source.type});
    operation_.returned_values.push_back(column(source.name));
  }
  plan_row_selection({});
  finish_operation();
}

// Appends to `values` the sort expressions that are not output columns.
void Planner::plan_sort_keys(const std::vector<ParseNode>& sort_clause,
                             std::vector<TypedExpression>& values) {
  for (const ParseNode& item : sort_clause) {
    if (item["useOp"]) {
      throw_unsupported("ORDER BY with USING");
    }
    const std::size_t value_index = find_output_column(item["node"]).value_or(values.size());
    if (value_index == values.size()) {
      values.push_back(translator_.resolve_unknown(translator_.translate_node(item["node"])));
    }
    const bool is_descending = item.get_text("sortby_dir") == "SORTBY_DESC";
    const std::string_view nulls = item.get_text("sortby_nulls");
    plan_.output.sort_keys.push_back(
        {value_index, is_descending,
         nulls.ends_with("DEFAULT") ? is_descending : nulls.ends_with("FIRST")});
  }
}

std::optional<std::size_t> Planner::find_output_column(const ParseNode& node) const {
  const std::vector<OutputColumn>& columns = plan_.output.columns;
  if (node.get_type() == "A_Const") {
    const std::int64_t position = node["ival"].get_integer("ival");
    if (position < 1 || position > std::ssize(columns)) {
      throw SqlError(node["ival"] ? sqlstate::kInvalidColumnReference : sqlstate::kSyntaxError,
                     "a constant in ORDER BY must be a position in the select list");
    }
    return position - 1;
  }
  const std::vector<std::string> names = node.get_names("fields");
  for (std::size_t index = 0; names.size() == 1 && index < columns.size(); ++index) {
    if (columns[index].name == names[0]) {
      return index;
    }
  }
  return std::nullopt;
}

std::optional<SlotIndex> Planner::translate_row_count(const ParseNode& node,
                                                      std::string_view clause) {
  if (!node) {
    return std::nullopt;
  }
  const TypedExpression count =
      translator_.convert_type(translator_.translate_node(node), SqlTypeId::kInt8,
                               CastContext::kAssignment, fmt::format("argument of {}", clause));
  if (!count.is_constant) {
    throw SqlError(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables",
                   clause);
  }
  return plan_.slots.add_expression(count.expression);
}

void Planner::plan_computed_row(const std::vector<TypedExpression>& values) {
  for (const TypedExpression& value : values) {
    for (const ExpressionNode& node : value.expression.get_nodes()) {
      if (node.opcode == Opcode::kColumn) {
        throw SqlError(sqlstate::kGroupingError,
                       "column \"{}\" must be used in an aggregate function",
                       node.value.get_string());
      }
    }
    plan_.output.computed_columns.push_back(
        plan_.slots.compile_expression(translator_.get_server_expression(value)));
  }
  plan_.output.sort_keys.clear();
  for (const Aggregate& aggregate : plan_.output.aggregates) {
    operation_.returned_values.push_back(aggregate.argument);
  }
}

// If the requested order is the key order of a prefix, the cluster can stop at the limit.
void Planner::push_down_order(const std::vector<TypedExpression>& values) {
  if (plan_.key_kind != KeyKind::kPrefix) {
    return;
  }
  const std::vector<std::uint16_t>& key_columns = get_definition().key_columns;
  const auto prefix_end = key_columns.begin() + std::ssize(plan_.key_values);
  auto next_column = prefix_end;
  for (const SortKey& key : plan_.output.sort_keys) {
    const auto position =
        std::find(key_columns.begin(), key_columns.end(), values[key.value_index].column_index);
    if (position < next_column || next_column == key_columns.end()) {
      continue;
    }
    if (position != next_column++ ||
        (position != prefix_end && key.is_descending != operation_.is_descending)) {
      return;
    }
    operation_.is_descending = key.is_descending;
  }
  if (plan_.output.limit) {
    const auto clamp_count = [](SlotIndex slot) {
      return maximum(0, minimum(parameter(slot), INT32_MAX));
    };
    const Expression offset = plan_.output.offset ? clamp_count(*plan_.output.offset) : 0;
    operation_.row_limit =
        parameter(plan_.slots.add_expression(clamp_count(*plan_.output.limit) + offset));
  }
}

}  // namespace tessdb::gateway
