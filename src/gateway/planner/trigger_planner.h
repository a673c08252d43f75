#pragma once

#include "gateway/catalog/triggers.h"
#include "gateway/planner/planning_state.h"

namespace tessdb::gateway {

// Adds the triggers of a table to one write of it. Errors throw SqlError.
class TriggerPlanner {
 public:
  TriggerPlanner(PlanningState& state, NameScope& scope) : state_(state), scope_(scope) {}

  // Precedes the other calls.
  void load_triggers(const SqlTablePointer& table);
  // These apply the triggers that assign fields of NEW. `row` has all columns.
  void change_inserted_row(ExpressionList& row);
  void change_assignments(const TableReference& target, std::vector<ColumnAssignment>& assignments);
  // Adds the other triggers to `query`, and their arguments to the results of `builder`.
  void add_calls(TableOperationBuilder& builder, Query& query);

 private:
  // Both have all columns, or none if the event has no such row.
  struct Rows {
    ExpressionList new_values;
    ExpressionList old_values;
  };

  [[nodiscard]] bool is_fired(const Trigger& trigger, TriggerEvent event) const;
  [[nodiscard]] NameScope declare_rows(const Rows& rows) const;
  ExpressionPointer translate_condition(const Trigger& trigger, const Rows& rows);
  // Changes `rows.new_values`.
  void update_guards(TriggerStep::Kind kind, const std::string& text, NameScope& scope,
                     ExpressionList& guards);
  void assign_fields(TriggerEvent event, Rows& rows);
  Rows return_rows(TriggerEvent event, TableOperationBuilder& builder);

  PlanningState& state_;
  NameScope& scope_;
  ExpressionTranslator translator_{state_.context, scope_, &state_};
  SqlTablePointer table_;
  std::vector<Trigger> triggers_;
  std::set<std::string> assigned_names_;  // By the statement itself.
};

}  // namespace tessdb::gateway
