#include "gateway/planner/subquery_filter.h"

#include <algorithm>

#include "gateway/expression/row_function.h"

namespace tessdb::gateway {
namespace {

// Replaces the column at `offset` and the following ones by `values`. Returns null if the result
// would have a call or an effect, or refer to an outer query.
ExpressionPointer substitute_columns(const ExpressionPointer& value, std::size_t offset,
                                     const ExpressionList& values) {
  if (value->kind == SqlExpression::Kind::kColumn) {
    const ExpressionPointer& replacement = values[value->index - offset];
    return replacement->has_effect || replacement->has_call
               ? nullptr
               : relabel_type(replacement, value->type);
  }
  if (value->has_effect || value->has_call || value->is_function(SqlFunction::kArgument)) {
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

void push_into_branch(const ExpressionPointer& condition, std::size_t offset,
                      RowFunction::Branch& branch) {
  const OutputPlan& output = branch.plan->get_main_query().output;
  ExpressionPointer filter =
      has_independent_rows(output) ? substitute_columns(condition, offset, branch.values) : nullptr;
  filter = filter ? substitute_columns(filter, 0, output.values) : nullptr;
  if (!filter) {
    return;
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
}

}  // namespace

void push_into_subquery(const ExpressionPointer& condition, Source& source) {
  const RowFunction* original = source.call ? source.call->row_function.get() : nullptr;
  if (original == nullptr || original->kind != RowFunction::Kind::kQueries ||
      !original->is_volatile || original->set_operation != RowFunction::SetOperation::kUnion) {
    return;
  }
  RowFunction function = *original;
  for (RowFunction::Branch& branch : function.branches) {
    push_into_branch(condition, source.offset, branch);
  }
  source.call = make_call(std::make_shared<const RowFunction>(std::move(function)),
                          CallMode::kArray, source.call->operands);
}

}  // namespace tessdb::gateway
