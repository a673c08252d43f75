#include "gateway/planner/slots.h"

#include "gateway/sql_error.h"
#include "program/evaluator.h"

namespace tessdb::gateway {
namespace {

Value evaluate_with_slots(const ExpressionPool& pool, ExpressionId root,
                          std::span<const ValueView> slots) {
  Evaluator evaluator;
  evaluator.reset(&pool, slots);
  Value value = evaluator.evaluate_expression(root);
  throw_if_error(evaluator.get_error());
  return value;
}

}  // namespace

SlotIndex SlotTable::add_parameter(std::uint32_t parameter_index) {
  return add_slot({parameter_index});
}

SlotIndex SlotTable::add_function(SessionFunction function, const Expression& argument) {
  return add_slot({.function = function, .expression = compile_expression(argument)});
}

SlotIndex SlotTable::add_expression(const Expression& expression) {
  const std::vector<ExpressionNode>& nodes = expression.get_nodes();
  if (nodes.size() == 1 && nodes[0].opcode == Opcode::kParameter) {
    return nodes[0].index;
  }
  return add_slot({.expression = compile_expression(expression)});
}

SlotIndex SlotTable::add_variables(std::size_t count) {
  slots_.resize(slots_.size() + count);
  return slots_.size() - count;
}

ExpressionId SlotTable::compile_expression(const Expression& expression) {
  static const Table kNoTable;
  return get_or_throw(
      expressions_.add_expression(expression, kNoTable, ExpressionScope::kParameters));
}

SlotValues SlotTable::compute_values(const std::vector<Value>& parameters,
                                     FunctionCaller call_function) const {
  SlotValues values(slots_.size());
  std::vector<ValueView> views(slots_.size());
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const Slot& slot = slots_[index];
    if (slot.parameter_index) {
      values[index] = parameters.at(*slot.parameter_index);
    } else if (slot.expression != kNoExpression) {
      values[index] = evaluate_with_slots(expressions_, slot.expression, views);
    }
    if (slot.function) {
      values[index] = call_function(*slot.function, values[index]);
    }
    views[index] = values[index];
  }
  return values;
}

Value SlotTable::evaluate_expression(ExpressionId root, const SlotValues& values) const {
  return evaluate_with_slots(expressions_, root,
                             std::vector<ValueView>(values.begin(), values.end()));
}

SlotIndex SlotTable::add_slot(Slot slot) {
  slots_.push_back(slot);
  return slots_.size() - 1;
}

Value evaluate_constant(const Expression& expression) {
  SlotTable slots;
  return slots.evaluate_expression(slots.compile_expression(expression), {});
}

}  // namespace tessdb::gateway
