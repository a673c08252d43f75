#include "gateway/planner/plan.h"

#include "gateway/expression/row_function.h"
#include "gateway/planner/planning_state.h"
#include "gateway/planner/query_effects.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

bool is_routine_call(const ExpressionPointer& value) {
  return value && value->row_function && value->row_function->routine &&
         std::ranges::none_of(value->operands, &SqlExpression::has_call);
}

// Returns true if `value` only selects a part of the call's result.
bool is_result_part(const ExpressionPointer& value) {
  if (value->is_function(SqlFunction::kGetElement) || value->is_function(SqlFunction::kPadSpaces) ||
      value->is_operator(Opcode::kTrimSpaces)) {
    return is_result_part(value->operands[0]) &&
           (value->operands.size() == 1 ||
            value->operands[1]->kind == SqlExpression::Kind::kLiteral);
  }
  return value->kind == SqlExpression::Kind::kColumn || is_routine_call(value);
}

bool is_sole_call(const Plan& plan) {
  const Query& query = plan.get_main_query();
  const OutputPlan& output = query.output;
  if (plan.queries.size() > 1 || query.write || query.sources.size() > 1 ||
      output.combines_rows() || output.is_distinct || output.limit || output.offset ||
      !query.filter.empty() || !output.sort_stages.empty() ||
      !std::ranges::all_of(output.values, is_result_part)) {
    return false;
  }
  if (query.sources.empty()) {
    return output.values.size() == 1;
  }
  return is_routine_call(query.sources[0].call) && query.sources[0].join_filter.empty() &&
         std::ranges::none_of(output.values, &SqlExpression::has_call);
}

}  // namespace

bool Plan::has_write() const {
  return std::ranges::any_of(queries, [](const Query& query) { return query.write.has_value(); });
}

bool Plan::locks_rows() const {
  return has_locking_subquery || std::ranges::any_of(queries, &Query::locks_rows);
}

bool is_plannable(const ParseNode& statement) {
  const std::string_view type = statement.get_type();
  return type == "SelectStmt" || type == "InsertStmt" || type == "UpdateStmt" ||
         type == "DeleteStmt" || type == "CallStmt" || type == "DoStmt";
}

std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           TranslationContext context, AccessPolicy policy,
                                           std::uint32_t row_limit) {
  if (statement.get_type() == "CopyStmt") {
    statement.allow_fields({"relation", "query", "attlist", "is_from", "options"});
    if (statement["query"]) {
      return plan_statement(statement["query"], schema, std::move(context), policy);
    }
  }
  auto plan = std::make_shared<Plan>();
  PlanningState(schema, context, policy, *plan).plan_queries(statement, row_limit);
  plan->is_sole_call = plan->calls_routines && is_sole_call(*plan);
  if (context.assumes_utc && !plan->is_sole_call && can_change_setting(*plan, schema)) {
    context.assumes_utc = false;
    return plan_statement(statement, schema, std::move(context), policy, row_limit);
  }
  const std::vector<SqlType>& types = context.parameter_types;
  if (const auto unknown = std::ranges::find(types, SqlType()); unknown != types.end()) {
    throw SqlError(sqlstate::kIndeterminateDatatype,
                   "could not determine data type of parameter ${}", unknown - types.begin() + 1);
  }
  plan->parameter_types = std::move(context.parameter_types);
  plan->has_current_time_literal = context.has_current_time_literal;
  plan->assumes_utc = context.assumes_utc;
  return plan;
}

}  // namespace tessdb::gateway
