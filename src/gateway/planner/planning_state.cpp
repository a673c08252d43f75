#include "gateway/planner/planning_state.h"

#include "gateway/expression/row_function.h"
#include "gateway/memory_growth.h"
#include "gateway/planner/query_effects.h"
#include "gateway/planner/query_planner.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxSubqueryDepth = 32;

// Returns the operands of a chain of the same UNION.
std::vector<ParseNode> list_union_operands(const ParseNode& select) {
  std::vector<ParseNode> operands;
  ParseNode node = select;
  do {
    operands.push_back(node["rarg"]);
    node = node["larg"];
  } while (select.get_text("op") == "SETOP_UNION" && node.get_text("op") == "SETOP_UNION" &&
           (node["all"] || !select["all"]) && !node["withClause"] && !node["limitCount"] &&
           !node["limitOffset"] && !node["sortClause"]);
  operands.push_back(node);
  std::ranges::reverse(operands);
  return operands;
}

// A column that is always null has no type of its own.
ExpressionList reference_output_columns(const Plan& plan) {
  const OutputPlan& output = plan.get_main_query().output;
  ExpressionList values;
  for (const auto& [name, type] : output.columns) {
    const SqlExpression& value = *output.values[values.size()];
    const bool is_null = value.kind == SqlExpression::Kind::kLiteral && value.value.is_null() &&
                         type == SqlTypeId::kText;
    values.push_back(is_null ? make_literal({}, SqlTypeId::kUnknown)
                             : make_column(kVariableSource, values.size(), type, name));
  }
  return values;
}

bool has_plan_effect(const Plan& plan) {
  return std::ranges::any_of(plan.queries, &Query::has_effect);
}

// As in PostgreSQL, EXISTS does not compute a select list on which no row depends.
void discard_output_values(const ParseNode& select, OutputPlan& output) {
  if (select["larg"] || output.combines_rows() || output.offset || output.postpones_last_source) {
    return;
  }
  for (ExpressionPointer& value : output.values) {
    value = make_literal({}, value->type);
  }
  output.sort_stages.clear();
}

}  // namespace

void PlanningState::plan_queries(const ParseNode& statement, std::uint32_t row_limit,
                                 std::vector<SqlType> expected_types) {
  plan_with_queries(statement["withClause"]);
  Query query =
      QueryPlanner(*this, true, row_limit).plan_query(statement, std::move(expected_types));
  plan.queries.push_back(std::move(query));
  std::vector<std::size_t> reference_counts(plan.queries.size());
  for (const auto& [reader_index, query_index] : query_references) {
    ++reference_counts[query_index];
  }
  clear_unused_queries();
  analyze_effects(plan, reference_counts, schema);
  for (Query& planned : plan.queries) {
    planned.hides_written_rows = planned.writes_each_row && plan.has_subqueries &&
                                 std::ranges::count(dependencies_, planned.write->target.table) > 0;
  }
  if (allows_range_writes()) {
    plan.add_fallback(AccessPolicy::kRangeWrite);
  }
  // The sequence of a serial column stands for its table, which a query may also read.
  std::erase_if(plan.sequences, [&](const SqlTablePointer& table) {
    return plan.has_subqueries || std::ranges::count(plan.tables, table) > 0;
  });
  std::ranges::sort(dependencies_);
  std::ranges::unique_copy(dependencies_, std::back_inserter(plan.tables));
}

void PlanningState::plan_with_queries(const ParseNode& clause) {
  clause.allow_fields({"ctes"});
  for (const ParseNode& item : clause.get_list("ctes")) {
    item.allow_fields({"ctename", "ctequery", "ctematerialized", "aliascolnames"});
    if (item["ctequery"]["withClause"]) {
      throw_unsupported("a nested WITH");
    }
    Query query = QueryPlanner(*this, true).plan_query(item["ctequery"]);
    query.name = item.get_text("ctename");
    rename_columns(item.get_names("aliascolnames"), query.name, query.output.columns);
    if (std::ranges::count(plan.queries, query.name, &Query::name) > 0) {
      throw SqlError(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once",
                     query.name);
    }
    plan.queries.push_back(std::move(query));
  }
}

// As in PostgreSQL, a WITH query runs only if it writes or its result is read.
void PlanningState::clear_unused_queries() {
  std::vector<bool> is_used(plan.queries.size());
  std::ranges::sort(query_references);
  for (std::size_t index = plan.queries.size(); index-- > 0;) {
    Query& query = plan.queries[index];
    const bool must_run = is_used[index] || query.write || &query == &plan.get_main_query();
    for (; !query_references.empty() && query_references.back().first == index;
         query_references.pop_back()) {
      is_used[query_references.back().second] = is_used[query_references.back().second] || must_run;
    }
    if (!must_run) {
      query = {.name = query.name};
    }
  }
}

// The rows of a range write are unknown, so every later access to its table would count as one to
// rows that the statement has written.
bool PlanningState::allows_range_writes() const {
  const std::span<const SqlTablePointer> tables = plan.tables;
  return !range_write_targets.empty() &&
         std::ranges::all_of(range_write_targets, [&](std::size_t index) {
           return std::ranges::count(tables.subspan(index), tables[index]) == 1;
         });
}

std::shared_ptr<Plan> PlanningState::plan_nested(const ParseNode& select, OuterScope& outer,
                                                 std::uint32_t row_limit,
                                                 std::vector<SqlType> expected_types) {
  if (depth_ == kMaxSubqueryDepth) {
    throw SqlError(sqlstate::kStatementTooComplex, "subqueries are nested more than {} deep",
                   kMaxSubqueryDepth);
  }
  auto nested_plan = std::make_shared<Plan>();
  PlanningState nested(schema, context, policy, *nested_plan);
  nested.parent = this;
  nested.outer_scope = &outer;
  nested.depth_ = depth_ + 1;
  nested.initial_view_depth = nested.view_depth = view_depth;
  nested.plan_queries(select, row_limit, std::move(expected_types));
  if (nested_plan->has_write()) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "WITH clause containing a data-modifying statement must be at the top level");
  }
  add_nested_plan(*nested_plan);
  return nested_plan;
}

void PlanningState::add_nested_plan(const Plan& nested_plan) {
  plan.has_subqueries = true;
  plan.required_grants.insert(nested_plan.required_grants.begin(),
                              nested_plan.required_grants.end());
  plan.calls_routines |= nested_plan.calls_routines;
  plan.has_locking_subquery |= nested_plan.locks_rows();
  std::ranges::copy(nested_plan.tables, std::back_inserter(dependencies_));
  if (nested_plan.fallback) {
    plan.add_fallback(*nested_plan.fallback);
  }
}

PlanningState& PlanningState::get_statement_state() {
  PlanningState& owner = get_context_owner();
  return owner.view_user_ != nullptr ? owner.view_user_->get_statement_state() : owner;
}

std::shared_ptr<const Plan> PlanningState::get_view_plan(const std::string& definition,
                                                         const ParseNode& select) {
  std::shared_ptr<const Plan>& view_plan =
      get_statement_state().view_plans_[{view_depth, definition}];
  if (!view_plan) {
    view_plan = plan_view(select);
  }
  return view_plan;
}

ExpressionPointer PlanningState::get_view_call(const std::string& definition,
                                               const ParseNode& select, const NameScope& scope) {
  ExpressionPointer& call = get_context_owner().view_calls_[{view_depth, definition}];
  if (call) {
    add_nested_plan(*call->row_function->branches[0].plan);
  } else {
    call = plan_subquery(select, scope, CallMode::kArray);
  }
  return call;
}

std::shared_ptr<const Plan> PlanningState::plan_view(const ParseNode& select) {
  check_memory_growth();
  auto view_plan = std::make_shared<Plan>();
  TranslationContext view_context{context.time, context.assumes_utc};
  view_context.definition = context.definition;
  view_context.column_counts = context.column_counts;
  PlanningState state(schema, view_context, policy, *view_plan);
  state.depth_ = depth_;
  state.view_user_ = this;
  state.initial_view_depth = state.view_depth = view_depth;
  state.plan_queries(select, 0);
  if (!view_context.parameter_types.empty()) {
    throw SqlError(sqlstate::kUndefinedParameter, "a view cannot have a parameter");
  }
  if (view_plan->has_write()) {
    throw_unsupported("a view with a WITH query that writes");
  }
  return view_plan;
}

ExpressionPointer PlanningState::plan_subquery(const ParseNode& select, const NameScope& outer,
                                               CallMode mode) {
  OuterScope scope{outer};
  // A second row is an error for a value.
  const std::shared_ptr<Plan> nested = plan_nested(select, scope,
                                                   mode == CallMode::kExists  ? 1
                                                   : mode == CallMode::kValue ? 2
                                                                              : 0);
  RowFunction function{RowFunction::Kind::kQueries, "subquery",
                       nested->get_main_query().output.columns, has_plan_effect(*nested)};
  if (mode == CallMode::kExists && function.is_volatile) {
    discard_output_values(select, nested->queries.back().output);
  }
  // Otherwise the gateway computes it in advance, which would run a deferred query.
  function.is_volatile |=
      nested->reads_outer_calls && mode != CallMode::kArray && scope.arguments.empty();
  if (function.columns.empty() && mode != CallMode::kExists) {
    throw_unsupported("a subquery without columns");
  }
  ExpressionList values;
  for (const auto& [name, type] : function.columns) {
    values.push_back(make_column(kVariableSource, values.size(), type, name));
  }
  function.branches.push_back({nested, std::move(values)});
  return make_call(std::make_shared<const RowFunction>(std::move(function)), mode,
                   std::move(scope.arguments));
}

ExpressionPointer PlanningState::plan_union(const ParseNode& select, const NameScope& outer) {
  OuterScope scope{outer};
  using enum RowFunction::SetOperation;
  const std::string name(select.get_text("op").substr(std::strlen("SETOP_")));
  RowFunction function{RowFunction::Kind::kQueries, name};
  function.set_operation = name == "UNION" ? kUnion : name == "EXCEPT" ? kExcept : kIntersect;
  std::vector<SqlType> first_types;
  for (const ParseNode& operand : list_union_operands(select)) {
    const std::shared_ptr<const Plan> nested = plan_nested(operand, scope, 0, first_types);
    function.is_volatile |= has_plan_effect(*nested) || nested->reads_outer_calls;
    const ExpressionList& values =
        function.branches
            .emplace_back(RowFunction::Branch{nested, reference_output_columns(*nested)})
            .values;
    if (function.branches.size() == 1) {
      function.columns = nested->get_main_query().output.columns;
      std::ranges::transform(values, std::back_inserter(first_types), &SqlExpression::type);
      std::ranges::replace(first_types, SqlType(), SqlType(SqlTypeId::kText));
    }
    if (values.size() != first_types.size() || values.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "each {} query must have the same number of columns",
                     name);
    }
  }
  TypeRules rules(context);
  for (std::size_t index = 0; index < function.columns.size(); ++index) {
    ExpressionList values;
    for (const RowFunction::Branch& branch : function.branches) {
      values.push_back(branch.values[index]);
    }
    function.columns[index].type = rules.unify_types(values, name);
    for (std::size_t number = 0; number < values.size(); ++number) {
      function.branches[number].values[index] = restore_padding(values[number]);
    }
  }
  return make_call(std::make_shared<const RowFunction>(std::move(function)), CallMode::kArray,
                   std::move(scope.arguments));
}

}  // namespace tessdb::gateway
