#pragma once

#include "gateway/catalog/triggers.h"
#include "gateway/planner/planning_state.h"
#include "gateway/planner/trigger_body.h"

namespace tessdb::gateway {

// IS DISTINCT FROM for two values of one column, of any type.
ExpressionPointer test_difference(const ExpressionPointer& left, const ExpressionPointer& right);

// Adds the triggers of a table to one write of it. Errors throw SqlError.
class TriggerPlanner {
 public:
  // Both have all columns, or none if the event has no such row.
  struct Rows {
    ExpressionList new_values;
    ExpressionList old_values;
  };

  TriggerPlanner(PlanningState& state, NameScope& scope) : state_(state), scope_(scope) {}

  // Precedes the other calls.
  void load_triggers(const SqlTablePointer& table);
  [[nodiscard]] bool has_before_trigger(TriggerEvent event) const;
  // For UPDATE OF.
  void add_updated_column(std::uint16_t column_index) {
    updated_names_.insert(table_->columns[column_index].name);
  }
  // Changes `rows.new_values`, which must have no effect before and have none afterwards. A trigger
  // that only computes fields from the rows needs no stage, so that the cluster can evaluate it.
  void apply_before_triggers(TriggerEvent event, Rows& rows, RowStages& stages);
  // Adds the AFTER triggers to `query`, and their arguments to the results of `builder`.
  void add_calls(TableOperationBuilder& builder, Query& query);

 private:
  [[nodiscard]] bool is_fired(const Trigger& trigger, TriggerEvent event) const;
  [[nodiscard]] NameScope declare_rows(const Rows& rows) const;
  // Returns the TG_ variables in the order of their parameters.
  [[nodiscard]] NamedValues list_variables(const Trigger& trigger, TriggerEvent event) const;
  ExpressionPointer translate_condition(const Trigger& trigger, const Rows& rows);
  ExpressionPointer make_trigger_call(const Trigger& trigger, TriggerEvent event, const Rows& rows);
  ExpressionPointer store_effect(const ExpressionPointer& value, RowStages& stages);
  // Returns false, and changes nothing, if the function must be called. A null `condition` is true.
  bool inline_trigger(const Trigger& trigger, const std::vector<TriggerStep>& steps,
                      TriggerEvent event, const ExpressionPointer& condition, Rows& rows,
                      RowStages& stages);
  void call_before_trigger(const Trigger& trigger, const TriggerChanges& changes,
                           TriggerEvent event, const ExpressionPointer& condition, Rows& rows,
                           RowStages& stages);
  Rows return_rows(TriggerEvent event, TableOperationBuilder& builder);

  PlanningState& state_;
  NameScope& scope_;
  ExpressionTranslator translator_{state_.context, scope_, &state_};
  SqlTablePointer table_;
  std::vector<Trigger> triggers_;
  std::set<std::string> updated_names_;  // By the statement itself.
};

}  // namespace tessdb::gateway
