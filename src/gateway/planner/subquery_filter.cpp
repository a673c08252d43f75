#include "gateway/planner/subquery_filter.h"

#include <algorithm>

#include "gateway/expression/row_function.h"

namespace tessdb::gateway {
namespace {

// Appends the subqueries of one value and the values of outer queries to `arguments`, if they are
// the same for all rows, and refers to them as the subquery with those arguments would.
ExpressionPointer extract_arguments(const ExpressionPointer& value, ExpressionList& arguments) {
  const bool is_value_subquery = value->row_function && !value->row_function->routine &&
                                 static_cast<CallMode>(value->index) == CallMode::kValue;
  if (value->is_function(SqlFunction::kArgument) ||
      (is_value_subquery && value->is_constant() && !value->has_effect)) {
    arguments.push_back(value);
    return make_node({.kind = SqlExpression::Kind::kFunction,
                      .type = value->type,
                      .function = SqlFunction::kArgument,
                      .index = static_cast<std::uint32_t>(arguments.size() - 1)});
  }
  ExpressionList operands;
  for (const ExpressionPointer& operand : value->operands) {
    operands.push_back(extract_arguments(operand, arguments));
  }
  return operands == value->operands ? value : replace_operands(*value, std::move(operands));
}

// Replaces the column at `offset` and the following ones by `values`. Returns null if the result
// would have an effect, a subquery, or a call in one of those values.
ExpressionPointer substitute_columns(const ExpressionPointer& value, std::size_t offset,
                                     const ExpressionList& values) {
  if (value->kind == SqlExpression::Kind::kColumn) {
    const ExpressionPointer& replacement = values[value->index - offset];
    return replacement->has_effect || replacement->has_call
               ? nullptr
               : relabel_type(replacement, value->type);
  }
  if (value->has_effect || has_subquery(value)) {
    return nullptr;
  }
  ExpressionList operands;
  for (const ExpressionPointer& operand : value->operands) {
    if (!operands.emplace_back(substitute_columns(operand, offset, values))) {
      return nullptr;
    }
  }
  return replace_operands(*value, std::move(operands));
}

bool has_independent_rows(const OutputPlan& output) {
  return !output.limit && !output.offset && !output.is_distinct && output.distinct_keys.empty() &&
         output.windows.empty() && output.sort_stages.empty() && !output.postpones_last_source;
}

// Returns false if it has changed nothing.
bool push_into_branch(const ExpressionPointer& condition, std::size_t offset,
                      RowFunction::Branch& branch) {
  const OutputPlan& output = branch.plan->get_main_query().output;
  ExpressionPointer filter =
      has_independent_rows(output) ? substitute_columns(condition, offset, branch.values) : nullptr;
  filter = filter ? substitute_columns(filter, 0, output.values) : nullptr;
  if (!filter) {
    return false;
  }
  const auto plan = std::make_shared<Plan>(*branch.plan);
  Query& query = plan->queries.back();
  query.output.outer_filter.push_back(filter);
  // As for UNION ALL, whose branches are the only source of a query.
  if (query.sources.size() == 1 && !output.combines_rows() &&
      (filter->sources & kVariableSource) == 0) {
    push_into_subquery(filter, query.sources[0]);
  }
  branch.plan = plan;
  return true;
}

}  // namespace

void push_into_subquery(const ExpressionPointer& condition, Source& source) {
  const RowFunction* original = source.call ? source.call->row_function.get() : nullptr;
  if (original == nullptr || original->kind != RowFunction::Kind::kQueries ||
      !original->is_volatile || original->set_operation != RowFunction::SetOperation::kUnion) {
    return;
  }
  RowFunction function = *original;
  ExpressionList arguments = source.call->operands;
  const ExpressionPointer inner_condition = extract_arguments(condition, arguments);
  bool is_pushed = false;
  for (RowFunction::Branch& branch : function.branches) {
    is_pushed |= push_into_branch(inner_condition, source.offset, branch);
  }
  if (is_pushed) {
    source.call = make_call(std::make_shared<const RowFunction>(std::move(function)),
                            CallMode::kArray, std::move(arguments));
  }
}

}  // namespace tessdb::gateway
