#include "gateway/expression/expression_evaluator.h"

#include "engine/program/column_type.h"
#include "engine/program/key_encoding.h"
#include "engine/program/operators.h"
#include "gateway/expression/functions.h"
#include "gateway/expression/row_function.h"
#include "gateway/memory_growth.h"
#include "gateway/sql_error.h"
#include "gateway/stack_space.h"
#include "gateway/types/array_value.h"
#include "security/crypto.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kRandomIdSize = 16;
constexpr std::size_t kStepsPerYield = 4096;  // Here each byte of an operand is a step.

bool is_true(ValueView value) { return !value.is_null() && value.get_bool(); }

std::string encode_element(ValueView value) {
  Buffer key;
  append_key_value(key, value);
  return std::string(key.get_view());
}

}  // namespace

Value SessionContext::call_session_function(SessionFunction /*function*/, ValueView /*argument*/) {
  throw_unsupported("a session function other than now() in a table definition");
}

std::int64_t SessionContext::allocate_sequence_values(const std::string& /*table*/,
                                                      const std::string& /*column*/,
                                                      std::size_t /*count*/) {
  throw_unsupported("a sequence in a table definition");
}

ExpressionEvaluator ExpressionEvaluator::make_nested(RowView arguments) const {
  ExpressionEvaluator nested(session_, parameters_);
  nested.arguments_ = arguments;
  return nested;
}

const FormatContext& ExpressionEvaluator::get_format_context() {
  if (format_version_ != session_.get_format_version()) [[unlikely]] {
    format_version_ = session_.get_format_version();
    time_ = session_.get_format_context();
  }
  return time_;
}

Value ExpressionEvaluator::evaluate_expression(const SqlExpression& expression, RowView row) {
  return evaluate_part(expression, row, true);
}

std::vector<Value> ExpressionEvaluator::evaluate_expressions(const ExpressionList& expressions,
                                                             RowView row) {
  std::vector<Value> values;
  values.reserve(expressions.size());
  for (const ExpressionPointer& expression : expressions) {
    values.emplace_back(evaluate_part(*expression, row, values.empty()));
  }
  return values;
}

bool ExpressionEvaluator::check_predicates(const ExpressionList& predicates, RowView row) {
  return std::ranges::all_of(predicates, [&](const ExpressionPointer& predicate) {
    return is_true(evaluate_part(*predicate, row, &predicate == predicates.data()));
  });
}

ValueView ExpressionEvaluator::evaluate_part(const SqlExpression& expression, RowView row,
                                             bool is_first) {
  check_memory_growth();
  row_ = row;
  step_count_ = 0;
  if (is_first || volatile_values_.empty()) {
    arena_.clear();
    volatile_values_.clear();
  }
  return evaluate_node(expression);
}

ValueView ExpressionEvaluator::evaluate_node(const SqlExpression& node) {
  switch (node.kind) {
    case SqlExpression::Kind::kLiteral:
      return node.value;
    case SqlExpression::Kind::kParameter:
      return parameters_[node.index];
    case SqlExpression::Kind::kColumn:
      return row_[node.index];
    case SqlExpression::Kind::kOperator:
      return evaluate_operator(node);
    case SqlExpression::Kind::kFunction:
      break;
  }
  return evaluate_function(node);
}

ValueView ExpressionEvaluator::evaluate_operator(const SqlExpression& node) {
  check_stack_space();
  const ExpressionList& operands = node.operands;
  if (operands.empty()) {
    return node.opcode == Opcode::kCurrentTime
               ? time_.now
               : keep_value(Bytes{generate_random_bytes(kRandomIdSize)});
  }
  if (node.opcode == Opcode::kAnd || node.opcode == Opcode::kOr) {
    return evaluate_logical(node);
  }
  const ValueView left = evaluate_node(*operands[0]);
  if (node.opcode == Opcode::kIfElse) {
    return evaluate_node(*operands[is_true(left) ? 1 : 2]);
  }
  if (node.opcode == Opcode::kCoalesce) {
    return left.is_null() ? evaluate_node(*operands[1]) : left;
  }
  const ValueView right = operands.size() > 1 ? evaluate_node(*operands[1]) : ValueView();
  step_count_ += count_operator_steps(node.opcode, left, right) - 1;
  consume_steps(0);
  if (node.opcode == Opcode::kCheckRange) {
    if (is_true(compute_operator(Opcode::kLess, left, right)) ||
        is_true(compute_operator(Opcode::kGreater, left, evaluate_node(*operands[2])))) {
      throw SqlError(sqlstate::kNumericValueOutOfRange, "value out of range");
    }
    return left;
  }
  Status error;
  const ValueView result = apply_operator(node.opcode, left, right, arena_, error);
  throw_if_error(error);
  return result;
}

ValueView ExpressionEvaluator::evaluate_logical(const SqlExpression& node) {
  const bool deciding_value = node.opcode == Opcode::kOr;
  bool has_null = false;
  for (const ExpressionPointer& operand : node.operands) {
    const ValueView value = evaluate_node(*operand);
    if (value == ValueView(deciding_value)) {
      return value;
    }
    has_null |= value.is_null();
  }
  return has_null ? ValueView() : ValueView(!deciding_value);
}

ValueView ExpressionEvaluator::evaluate_function(const SqlExpression& node) {
  check_stack_space();
  if (node.function == SqlFunction::kIsElement) {
    return find_element(node);
  }
  if (node.function == SqlFunction::kArgument) {
    return arguments_[node.index];
  }
  if (!node.is_volatile || !node.has_volatile_root()) {
    return apply_function(node);
  }
  const auto [entry, is_new] = volatile_values_.try_emplace(node.call_id);
  if (is_new) {
    entry->second = node.function == SqlFunction::kNextValue ? ValueView(take_sequence_value(node))
                                                             : apply_function(node);
  }
  return entry->second;
}

ValueView ExpressionEvaluator::apply_function(const SqlExpression& node) {
  std::vector<ValueView> arguments;
  for (const ExpressionPointer& operand : node.operands) {
    consume_steps(arguments.emplace_back(evaluate_node(*operand)).get_string_size());
  }
  if (node.function == SqlFunction::kCall) {
    return evaluate_call(node, arguments);
  }
  if (!accepts_nulls(node) && std::ranges::any_of(arguments, &ValueView::is_null)) {
    return {};
  }
  return keep_value(call_function(node, arguments, get_format_context(), session_));
}

ValueView ExpressionEvaluator::evaluate_call(const SqlExpression& node, RowView arguments) {
  const RowFunction& function = *node.row_function;
  if (const auto known = constant_calls_.find(&function); known != constant_calls_.end()) {
    return known->second;
  }
  const auto mode = static_cast<CallMode>(node.index);
  std::vector<Value> values;
  std::size_t byte_count = 0;
  bool has_second_row = false;
  function_runner_->run_function(function, arguments, [&](RowView row) {
    // The error waits for the end of the request, because its statement may defer it.
    if (mode == CallMode::kValue && !values.empty()) {
      has_second_row = true;
      return;
    }
    byte_count += values.emplace_back(mode == CallMode::kExists ? ValueView() : row[0])
                      .get_view()
                      .get_string_size();
    check_array_size(values.size());
    check_value_size(byte_count);
  });
  if (has_second_row) {
    throw SqlError(sqlstate::kCardinalityViolation,
                   "more than one row returned by a subquery used as an expression");
  }
  Value result = mode == CallMode::kExists  ? Value(!values.empty())
                 : mode == CallMode::kArray ? make_array(values)
                 : values.empty()           ? Value()
                                            : std::move(values[0]);
  return node.is_constant() ? ValueView(constant_calls_[&function] = std::move(result))
                            : keep_value(result);
}

ValueView ExpressionEvaluator::find_element(const SqlExpression& node) {
  const ValueView value = evaluate_node(*node.operands[0]);
  const SqlExpression& array = *node.operands[1];
  const auto [entry, is_new] = element_sets_.try_emplace(&node);
  ElementSet& elements = entry->second;
  if (is_new || !array.is_constant()) {
    const ValueView array_value = evaluate_node(array);
    check_memory_growth();
    elements = {.has_null = array_value.is_null()};
    for (const Value& element : list_elements(array_value)) {
      element.is_null() ? void(elements.has_null = true)
                        : void(elements.keys.insert(encode_element(element)));
    }
  }
  consume_steps(value.get_string_size());
  if (!value.is_null() && elements.keys.contains(encode_element(value))) {
    return true;
  }
  return elements.has_null || (value.is_null() && !elements.keys.empty()) ? ValueView()
                                                                          : ValueView(false);
}

std::int64_t ExpressionEvaluator::take_sequence_value(const SqlExpression& node) {
  SequenceRange& range = sequence_ranges_[node.call_id];
  if (range.count == 0) {
    range = {session_.allocate_sequence_values(std::string(node.operands[0]->value.get_string()),
                                               std::string(node.operands[1]->value.get_string()),
                                               expected_row_count_),
             expected_row_count_};
  }
  --range.count;
  return range.next++;
}

ValueView ExpressionEvaluator::keep_value(ValueView value) {
  consume_steps(value.get_string_size());
  return is_string_type(value.get_type())
             ? ValueView(value.get_type(), arena_.copy_bytes(value.get_string()))
             : value;
}

void ExpressionEvaluator::consume_steps(std::size_t byte_count) {
  step_count_ += 1 + byte_count / kOperandBytesPerStep;
  unyielded_step_count_ += 1 + byte_count;
  if (unyielded_step_count_ > kStepsPerYield) {
    unyielded_step_count_ = 0;
    session_.yield_if_due();
  }
  if (step_count_ > kMaxEvaluationStepCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "an expression needs more than {} evaluation steps", kMaxEvaluationStepCount);
  }
}

Value compute_operator(Opcode opcode, ValueView left, ValueView right) {
  ScratchArena arena;
  Status error;
  Value result = apply_operator(opcode, left, right, arena, error);
  throw_if_error(error);
  return result;
}

Value compute_cast(ValueView value, SqlType type) {
  return compute_operator(Opcode::kCast, value, pack_column_type(type.get_column_type()));
}

void append_grouping_key(Buffer& key, ValueView value) {
  key.append(value.is_null() ? "0" : "1");
  if (!value.is_null()) {
    append_key_value(key, value);
  }
}

}  // namespace tessdb::gateway
