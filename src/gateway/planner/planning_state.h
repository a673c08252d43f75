#pragma once

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// What the queries of one statement or subquery share while it is planned. Errors throw SqlError.
class PlanningState final : public SubqueryPlanner {
 public:
  PlanningState(const SchemaCache& schema, TranslationContext& context, AccessPolicy policy,
                Plan& plan)
      : schema(schema), context(context), policy(policy), plan(plan) {}

  // Plans the WITH queries of `statement` and then itself. `row_limit` is as for plan_statement.
  // Output columns of unknown type get `expected_types`.
  void plan_queries(const ParseNode& statement, std::uint32_t row_limit,
                    std::vector<SqlType> expected_types = {});
  // Both return a SqlFunction::kCall with the rows of `select`.
  ExpressionPointer plan_subquery(const ParseNode& select, const NameScope& outer,
                                  CallMode mode) override;
  ExpressionPointer plan_union(const ParseNode& select, const NameScope& outer);
  // Returns the plan of a view's query by itself. It changes nothing of `plan` or `context`.
  [[nodiscard]] std::shared_ptr<const Plan> plan_view(const ParseNode& select);
  // Like plan_view and plan_subquery, but all uses of the view `definition` share the result.
  // Otherwise nested views would take exponential time.
  std::shared_ptr<const Plan> get_view_plan(const std::string& definition, const ParseNode& select);
  ExpressionPointer get_view_call(const std::string& definition, const ParseNode& select,
                                  const NameScope& scope);

  [[nodiscard]] const SchemaCache& get_schema() const override { return schema; }
  std::vector<SqlTablePointer>& get_dependencies() override { return dependencies_; }
  void require_grant(Privilege privilege, const TableReference& table) {
    plan.required_grants.insert({privilege, std::string(table.table->get_real_name())});
  }
  void record_routine_call() override { plan.calls_routines = true; }
  void record_sequence_use(const SqlTablePointer& sequence) override {
    dependencies_.push_back(sequence);
    plan.sequences.push_back(sequence);
    require_grant(Privilege::kUpdate, {sequence});
  }

  const SchemaCache& schema;
  TranslationContext& context;
  AccessPolicy policy;
  Plan& plan;
  // The targets of the writes that AccessPolicy::kRangeWrite would change, as indexes of
  // plan.tables.
  std::vector<std::size_t> range_write_targets;
  // The index of a query, and that of an earlier one whose result it reads.
  std::vector<std::pair<std::size_t, std::size_t>> query_references;
  // The number of views around `plan`, and around the part of it that is being planned.
  std::size_t initial_view_depth = 0;
  std::size_t view_depth = 0;
  // These are null unless `plan` is that of a subquery.
  PlanningState* parent = nullptr;
  OuterScope* outer_scope = nullptr;

 private:
  // The number of views around a view, and its definition.
  using ViewKey = std::pair<std::size_t, std::string>;

  // Returns the outermost state with this `context`, and that of the whole statement.
  PlanningState& get_context_owner() {
    return parent != nullptr ? parent->get_context_owner() : *this;
  }
  PlanningState& get_statement_state();
  void add_nested_plan(const Plan& nested_plan);
  void plan_with_queries(const ParseNode& clause);
  void clear_unused_queries();
  [[nodiscard]] bool allows_range_writes() const;
  std::shared_ptr<Plan> plan_nested(const ParseNode& select, OuterScope& outer,
                                    std::uint32_t row_limit,
                                    std::vector<SqlType> expected_types = {});

  std::size_t depth_ = 0;
  PlanningState* view_user_ = nullptr;                         // For the state of plan_view.
  std::map<ViewKey, std::shared_ptr<const Plan>> view_plans_;  // Only of the statement's state.
  std::map<ViewKey, ExpressionPointer> view_calls_;            // Only of the owner of `context`.
  std::vector<SqlTablePointer>
      dependencies_;  // The tables of `plan` that it does not access itself.
};

}  // namespace tessdb::gateway
