#include "gateway/planner/trigger_planner.h"

#include "gateway/catalog/foreign_keys.h"
#include "gateway/expression/row_function.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

bool contains_node(const ExpressionPointer& tree, const ExpressionPointer& node) {
  return tree == node || std::ranges::any_of(tree->operands, [&](const ExpressionPointer& operand) {
           return contains_node(operand, node);
         });
}

// Returns true for OLD, NEW, OLD.* and NEW.*.
bool is_whole_row(const ParseNode& node) {
  return node.get_type() == "ColumnRef" &&
         (node.get_list("fields").size() == 1 || node.get_names("fields").back().empty());
}

}  // namespace

void TriggerPlanner::load_triggers(const SqlTablePointer& table) {
  table_ = table;
  for (const std::string& definition : table->triggers) {
    triggers_.push_back(parse_trigger(definition, table, state_.schema));
    state_.get_dependencies().push_back(state_.schema.get_object_table());
  }
  std::stable_partition(triggers_.begin(), triggers_.end(), std::mem_fn(&Trigger::is_before));
}

bool TriggerPlanner::is_fired(const Trigger& trigger, TriggerEvent event) const {
  const std::vector<std::string> columns = trigger.statement.get_names("columns");
  return trigger.has_event(event) &&
         (event != TriggerEvent::kUpdate || columns.empty() ||
          std::ranges::find_first_of(columns, assigned_names_) != columns.end());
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

ExpressionPointer TriggerPlanner::translate_condition(const Trigger& trigger, const Rows& rows) {
  const ParseNode node = trigger.statement["whenClause"];
  if (!node) {
    return make_literal(true, kBool);
  }
  if (node.get_text("kind") == "AEXPR_DISTINCT" && is_whole_row(node["lexpr"]) &&
      is_whole_row(node["rexpr"]) && rows.new_values.size() == rows.old_values.size()) {
    ExpressionList differences;
    for (std::size_t index = 0; index < rows.new_values.size(); ++index) {
      differences.push_back(make_operator(Opcode::kIsDistinct, kBool,
                                          {rows.new_values[index], rows.old_values[index]}));
    }
    return reduce_operands(Opcode::kOr, kBool, differences);
  }
  NameScope scope = declare_rows(rows);
  return translator_.convert_type(translator_.translate_stored_node(node, scope), kBool,
                                  CastContext::kImplicit, "argument of WHEN");
}

void TriggerPlanner::update_guards(TriggerStep::Kind kind, const std::string& text,
                                   NameScope& scope, ExpressionList& guards) {
  if (kind == TriggerStep::Kind::kEndIf) {
    return guards.pop_back();
  }
  if (kind == TriggerStep::Kind::kElse) {
    guards.back() =
        make_operator(Opcode::kIsDistinct, kBool, {guards.back(), make_literal(true, kBool)});
    return;
  }
  guards.push_back(translator_.convert_type(translator_.translate_stored_text(text, scope), kBool,
                                            CastContext::kVariable, "argument of IF"));
  if (guards.back()->is_volatile) {
    throw_unsupported("a volatile condition in a BEFORE trigger that assigns fields");
  }
}

void TriggerPlanner::assign_fields(TriggerEvent event, Rows& rows) {
  for (const Trigger& trigger : triggers_) {
    if (!trigger.assignments || !is_fired(trigger, event)) {
      continue;
    }
    // For the trigger and each open IF, whether its current branch runs. Null stands for true.
    ExpressionList guards = {trigger.statement["whenClause"] ? translate_condition(trigger, rows)
                                                             : nullptr};
    for (const auto& [kind, text, index] : *trigger.assignments) {
      NameScope scope = declare_rows(rows);
      scope.add_scalar_alias(
          "tg_op", make_literal(event == TriggerEvent::kInsert ? "INSERT" : "UPDATE", kText));
      if (kind != TriggerStep::Kind::kAssign) {
        update_guards(kind, text, scope, guards);
        continue;
      }
      const SqlColumn& column = table_->columns[index];
      ExpressionPointer value =
          translator_.convert_type(translator_.translate_stored_text(text, scope), column.type,
                                   CastContext::kVariable, column.name);
      for (auto guard = guards.rbegin(); guard != guards.rend() && *guard; ++guard) {
        value =
            make_operator(Opcode::kIfElse, column.type, {*guard, value, rows.new_values[index]});
      }
      // Each column is evaluated by itself.
      for (const ExpressionPointer& other : rows.new_values) {
        if (other->is_volatile && &other != &rows.new_values[index] &&
            contains_node(value, other)) {
          throw_unsupported("a BEFORE trigger that uses a volatile value of another column");
        }
      }
      rows.new_values[index] = std::move(value);
    }
  }
}

void TriggerPlanner::change_inserted_row(ExpressionList& row) {
  Rows rows{std::move(row)};
  assign_fields(TriggerEvent::kInsert, rows);
  row = std::move(rows.new_values);
}

void TriggerPlanner::change_assignments(const TableReference& target,
                                        std::vector<ColumnAssignment>& assignments) {
  if (triggers_.empty() || assignments.empty()) {
    return;
  }
  Rows rows;
  for (std::size_t index = 0; index < table_->columns.size(); ++index) {
    rows.old_values.push_back(target.reference_value(index));
  }
  rows.new_values = rows.old_values;
  for (const auto& [index, value] : std::exchange(assignments, {})) {
    rows.new_values[index] = value;
    assigned_names_.insert(table_->columns[index].name);
  }
  assign_fields(TriggerEvent::kUpdate, rows);
  for (const std::uint16_t index : table_->visible_columns) {
    if (rows.new_values[index] == rows.old_values[index]) {
      continue;
    }
    if (!assigned_names_.contains(table_->columns[index].name) &&
        (std::ranges::count(table_->definition->key_columns, index) > 0 ||
         std::ranges::count(table_->unique_columns, index) > 0)) {
      throw_unsupported("a BEFORE UPDATE trigger that assigns a column of a key");
    }
    assignments.push_back({index, rows.new_values[index]});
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
  const auto [event, event_name] =
      query.kind == StatementKind::kInsert   ? std::pair(kInsert, "INSERT")
      : query.kind == StatementKind::kUpdate ? std::pair(kUpdate, "UPDATE")
                                             : std::pair(kDelete, "DELETE");
  std::optional<Rows> rows;
  for (const Trigger& trigger : triggers_) {
    if (trigger.is_called && !builder.conflict_assignments.empty() &&
        (is_fired(trigger, kInsert) || is_fired(trigger, kUpdate))) {
      throw_unsupported("ON CONFLICT DO UPDATE with a trigger that does more than assign fields");
    }
    if (!trigger.is_called || !is_fired(trigger, event)) {
      continue;
    }
    rows = rows ? rows : return_rows(event, builder);
    const SqlType& row_type = trigger.routine->result_type;
    ExpressionList arguments;
    for (const ExpressionList* values : {&rows->new_values, &rows->old_values}) {
      ExpressionList fields;
      for (std::size_t index = 0; !values->empty() && index < table_->visible_columns.size();
           ++index) {
        fields.push_back(restore_padding((*values)[table_->visible_columns[index]]));
      }
      arguments.push_back(values->empty()
                              ? make_literal({}, row_type)
                              : make_function(SqlFunction::kMakeRecord, row_type, fields));
    }
    for (const std::string& text :
         {std::string(event_name), std::string(trigger.statement.get_text("trigname")),
          std::string(trigger.is_before() ? "BEFORE" : "AFTER"), table_->get_real_name()}) {
      arguments.push_back(make_literal(text, kText));
    }
    const ExpressionPointer condition = translate_condition(trigger, *rows);
    if (condition->has_call) {
      throw_unsupported("a function or a subquery in the WHEN of a trigger");
    }
    const RowFunction function{RowFunction::Kind::kRoutine,
                               trigger.routine->name,
                               {{"", row_type}},
                               true,
                               trigger.routine};
    query.triggers.push_back({make_call(std::make_shared<const RowFunction>(function),
                                        CallMode::kValue, std::move(arguments)),
                              condition});
    state_.record_routine_call();
  }
}

}  // namespace tessdb::gateway
