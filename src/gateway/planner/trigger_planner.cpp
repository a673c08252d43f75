#include "gateway/planner/trigger_planner.h"

#include "gateway/catalog/foreign_keys.h"
#include "gateway/expression/row_function.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// Returns true for OLD, NEW, OLD.* and NEW.*.
bool is_whole_row(const ParseNode& node) {
  return node.get_type() == "ColumnRef" &&
         (node.get_list("fields").size() == 1 || node.get_names("fields").back().empty());
}

// Returns `if_true` where `guard` is true. A null pointer stands for true.
ExpressionPointer apply_guard(const ExpressionPointer& guard, ExpressionPointer if_true,
                              const ExpressionPointer& otherwise) {
  return guard ? make_operator(Opcode::kIfElse, otherwise->type,
                               {guard, std::move(if_true), otherwise})
               : if_true;
}

// Returns the expression of `SELECT expression`, or an empty node for any other query.
ParseNode find_sole_expression(const ParseNode& select) {
  select.allow_fields({"targetList", "limitOption", "op"});
  const std::vector<ParseNode> targets = select.get_list("targetList");
  return targets.size() == 1 ? targets[0]["val"] : ParseNode();
}

}  // namespace

ExpressionPointer test_difference(const ExpressionPointer& left, const ExpressionPointer& right) {
  if (left == right) {
    return make_literal(false, kBool);
  }
  const SqlType& type = left->type;
  ExpressionPointer has_other_encoding = make_operator(Opcode::kIsDistinct, kBool, {left, right});
  if (type == kInterval) {
    return make_operator(Opcode::kIsDistinct, kBool, {get_sort_value(left), get_sort_value(right)});
  }
  if (type.is_array ? type.id != kNumeric && type.id != kFloat4 && type.id != kFloat8
                    : type != kJsonb) {
    return has_other_encoding;
  }
  // Equal numbers in them can have different scales.
  const ExpressionPointer is_equal =
      make_scalar_call(type.is_array ? "$equal_arrays" : "$equal_json", {left, right});
  return make_operator(Opcode::kCoalesce, kBool,
                       {make_operator(Opcode::kNot, kBool, {is_equal}), has_other_encoding});
}

void TriggerPlanner::load_triggers(const SqlTablePointer& table) {
  table_ = table;
  for (const std::string& definition : table->triggers) {
    triggers_.push_back(parse_trigger(definition, table, state_.schema));
    state_.get_dependencies().push_back(state_.schema.get_object_table());
  }
}

bool TriggerPlanner::has_before_trigger(TriggerEvent event) const {
  return std::ranges::any_of(triggers_, [&](const Trigger& trigger) {
    return trigger.is_before() && trigger.has_event(event);
  });
}

bool TriggerPlanner::is_fired(const Trigger& trigger, TriggerEvent event) const {
  const std::vector<std::string> columns = trigger.statement.get_names("columns");
  return trigger.has_event(event) &&
         (event != TriggerEvent::kUpdate || columns.empty() ||
          std::ranges::find_first_of(columns, updated_names_) != columns.end());
}

NameScope TriggerPlanner::declare_rows(const Rows& rows) const {
  NameScope scope;
  for (const ExpressionList* values : {&rows.new_values, &rows.old_values}) {
    NamedValues fields;
    for (const std::uint16_t index : table_->visible_columns) {
      const std::string& name = table_->columns[index].name;
      const SqlType& type = table_->columns[index].type;
      fields.push_back({name, values->empty() ? make_literal({}, type) : (*values)[index]});
    }
    scope.add_relation(values == &rows.new_values ? "new" : "old", std::move(fields));
  }
  return scope;
}

NamedValues TriggerPlanner::list_variables(const Trigger& trigger, TriggerEvent event) const {
  const std::string_view operation = event == TriggerEvent::kInsert   ? "INSERT"
                                     : event == TriggerEvent::kUpdate ? "UPDATE"
                                                                      : "DELETE";
  return {{"tg_op", make_literal(operation, kText)},
          {"tg_name", make_literal(trigger.statement.get_text("trigname"), kText)},
          {"tg_when", make_literal(trigger.is_before() ? "BEFORE" : "AFTER", kText)},
          {"tg_table_name", make_literal(table_->get_real_name(), kText)}};
}

ExpressionPointer TriggerPlanner::translate_condition(const Trigger& trigger, const Rows& rows) {
  const ParseNode node = trigger.statement["whenClause"];
  if (!node) {
    return make_literal(true, kBool);
  }
  if (node.get_text("kind") == "AEXPR_DISTINCT" && is_whole_row(node["lexpr"]) &&
      is_whole_row(node["rexpr"]) && rows.new_values.size() == rows.old_values.size()) {
    ExpressionList differences;
    for (const std::uint16_t index : table_->visible_columns) {
      differences.push_back(test_difference(rows.new_values[index], rows.old_values[index]));
    }
    return reduce_operands(Opcode::kOr, kBool, differences);
  }
  NameScope scope = declare_rows(rows);
  return translator_.convert_type(translator_.translate_stored_node(node, scope), kBool,
                                  CastContext::kImplicit, "argument of WHEN");
}

ExpressionPointer TriggerPlanner::make_trigger_call(const Trigger& trigger, TriggerEvent event,
                                                    const Rows& rows) {
  const SqlType& row_type = trigger.routine->result_type;
  ExpressionList arguments;
  for (const ExpressionList* values : {&rows.new_values, &rows.old_values}) {
    ExpressionList fields;
    for (std::size_t index = 0; !values->empty() && index < table_->visible_columns.size();
         ++index) {
      fields.push_back(restore_padding((*values)[table_->visible_columns[index]]));
    }
    arguments.push_back(values->empty()
                            ? make_literal({}, row_type)
                            : make_function(SqlFunction::kMakeRecord, row_type, fields));
  }
  std::ranges::transform(list_variables(trigger, event), std::back_inserter(arguments),
                         &NamedValue::value);
  state_.record_routine_call();
  const RowFunction function{
      RowFunction::Kind::kRoutine, trigger.routine->name, {{"", row_type}}, true, trigger.routine};
  return make_call(std::make_shared<const RowFunction>(function), CallMode::kValue,
                   std::move(arguments));
}

ExpressionPointer TriggerPlanner::store_effect(const ExpressionPointer& value, RowStages& stages) {
  return value->has_effect ? store_in_row(value, scope_, stages) : value;
}

bool TriggerPlanner::inline_trigger(const Trigger& trigger, const std::vector<TriggerStep>& steps,
                                    TriggerEvent event, const ExpressionPointer& condition,
                                    Rows& rows, RowStages& stages) {
  Plan plan;
  TranslationContext context{state_.context.time, state_.context.assumes_utc};
  PlanningState state(state_.schema, context, state_.policy, plan);
  ExpressionTranslator translator(context, scope_, &state);
  Rows changed_rows = rows;
  RowStages new_stages;
  const auto translate_value = [&](const TriggerStep& step, const SqlType& type) {
    NameScope scope = declare_rows(changed_rows);
    for (const auto& [name, value] : list_variables(trigger, event)) {
      scope.add_scalar_alias(name, value);
    }
    return translator.convert_type(
        translator.translate_stored_node(find_sole_expression(step.query->get_node()), scope), type,
        CastContext::kVariable, "value");
  };
  const ExpressionPointer never = make_literal(false, kBool);
  // For the trigger and each open IF, whether its current branch runs.
  ExpressionList guards = {condition};
  try {
    for (const TriggerStep& step : steps) {
      if (step.kind == TriggerStep::Kind::kEndIf) {
        guards.pop_back();
      } else if (step.kind == TriggerStep::Kind::kElse) {
        guards.back() = apply_guard(
            guards[guards.size() - 2],
            make_operator(Opcode::kIsDistinct, kBool, {guards.back(), make_literal(true, kBool)}),
            never);
      } else if (step.kind == TriggerStep::Kind::kIf) {
        guards.push_back(store_effect(
            apply_guard(guards.back(), translate_value(step, kBool), never), new_stages));
      } else {
        const std::uint16_t index = table_->resolve_column(step.query->targets[0].field);
        ExpressionPointer& value = changed_rows.new_values[index];
        value = store_effect(
            apply_guard(guards.back(), translate_value(step, table_->columns[index].type), value),
            new_stages);
      }
    }
  } catch (const SqlError&) {
    return false;  // A call reports the error if it reaches the statement.
  }
  // Subqueries and calls need their own statement: its names, its rights and its view of the rows.
  if (plan.has_subqueries || plan.calls_routines || context.has_current_time_literal ||
      (trigger.routine->is_security_definer && !plan.required_grants.empty())) {
    return false;
  }
  state_.plan.required_grants.insert(plan.required_grants.begin(), plan.required_grants.end());
  std::ranges::copy(state.get_dependencies(), std::back_inserter(state_.get_dependencies()));
  std::ranges::copy(plan.sequences, std::back_inserter(state_.plan.sequences));
  std::ranges::move(new_stages, std::back_inserter(stages));
  rows = std::move(changed_rows);
  return true;
}

void TriggerPlanner::call_before_trigger(const Trigger& trigger, const TriggerChanges& changes,
                                         TriggerEvent event, const ExpressionPointer& condition,
                                         Rows& rows, RowStages& stages) {
  // The subqueries of the statement precede the writes of the function.
  for (ExpressionPointer& value : rows.new_values) {
    value = value->has_call ? store_in_row(value, scope_, stages) : value;
  }
  const ExpressionPointer call = make_trigger_call(trigger, event, rows);
  const ExpressionPointer is_called = condition ? store_in_row(condition, scope_, stages) : nullptr;
  const ExpressionPointer result =
      store_in_row(apply_guard(is_called, call, make_literal({}, call->type)), scope_, stages);
  const ExpressionPointer has_row =
      make_operator(Opcode::kNot, kBool, {make_operator(Opcode::kIsNull, kBool, {result})});
  stages.push_back(
      {RowStage::Kind::kFilter, apply_guard(is_called, has_row, make_literal(true, kBool))});
  for (const auto& [name, field] :
       event == TriggerEvent::kDelete ? NamedValues() : list_fields(result)) {
    const std::uint16_t index = table_->resolve_column(name);
    ExpressionPointer& value = rows.new_values[index];
    if (changes.may_change_any_field || changes.assigned_fields.contains(name) ||
        (changes.may_return_old && event == TriggerEvent::kUpdate &&
         value != rows.old_values[index])) {
      value = apply_guard(is_called, translator_.convert_for_column(field, table_->columns[index]),
                          value);
    }
  }
}

void TriggerPlanner::apply_before_triggers(TriggerEvent event, Rows& rows, RowStages& stages) {
  for (const Trigger& trigger : triggers_) {
    if (!trigger.is_before() || !is_fired(trigger, event)) {
      continue;
    }
    const ExpressionPointer condition =
        trigger.statement["whenClause"] ? store_effect(translate_condition(trigger, rows), stages)
                                        : nullptr;
    const std::shared_ptr<const RoutineBody> body =
        parse_routine_body(trigger.routine, state_.schema);
    const auto steps = event == TriggerEvent::kDelete ? std::nullopt : list_trigger_steps(*body);
    if (!steps || !inline_trigger(trigger, *steps, event, condition, rows, stages)) {
      call_before_trigger(trigger, find_trigger_changes(*body), event, condition, rows, stages);
    }
  }
}

TriggerPlanner::Rows TriggerPlanner::return_rows(TriggerEvent event,
                                                 TableOperationBuilder& builder) {
  Rows rows;
  for (const bool is_old : {false, true}) {
    if (event == (is_old ? TriggerEvent::kInsert : TriggerEvent::kDelete)) {
      continue;
    }
    for (std::size_t index = 0; index < table_->columns.size(); ++index) {
      if (is_old && event == TriggerEvent::kUpdate &&
          std::ranges::count(builder.assignments, index, &ColumnAssignment::column_index) == 0) {
        rows.old_values.push_back(rows.new_values[index]);
        continue;
      }
      if (is_old) {
        builder.old_value_indexes.push_back(builder.returned_values.size());
      }
      const std::size_t row_index = scope_.allocate_entries(1);
      builder.add_result(builder.result.target.reference_column(index), row_index);
      (is_old ? rows.old_values : rows.new_values)
          .push_back(validate_stored_value(
              make_column(kVariableSource, row_index, table_->columns[index].type)));
    }
  }
  return rows;
}

void TriggerPlanner::add_calls(TableOperationBuilder& builder, Query& query) {
  using enum TriggerEvent;
  const TriggerEvent event = query.kind == StatementKind::kInsert   ? kInsert
                             : query.kind == StatementKind::kUpdate ? kUpdate
                                                                    : kDelete;
  std::optional<Rows> rows;
  for (const Trigger& trigger : triggers_) {
    if (!trigger.is_before() && !builder.conflict_assignments.empty() &&
        (is_fired(trigger, kInsert) || is_fired(trigger, kUpdate))) {
      throw_unsupported("ON CONFLICT DO UPDATE with an AFTER trigger");
    }
    if (trigger.is_before() || !is_fired(trigger, event)) {
      continue;
    }
    rows = rows ? rows : return_rows(event, builder);
    const ExpressionPointer condition = translate_condition(trigger, *rows);
    if (condition->has_call) {
      throw_unsupported("a function or a subquery in the WHEN of a trigger");
    }
    query.triggers.push_back({make_trigger_call(trigger, event, *rows), condition});
  }
}

}  // namespace tessdb::gateway
