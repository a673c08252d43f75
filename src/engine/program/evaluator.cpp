#include "engine/program/evaluator.h"

#include "engine/program/conversion.h"
#include "engine/program/key_encoding.h"
#include "engine/program/operators.h"
#include "engine/program/program_errors.h"

namespace tessdb {
namespace {

constexpr std::size_t kFittedBytesPerStep = 64;

// Precondition: `value` is null or a bool.
bool is_true(ValueView value) { return value.get_bits() != 0; }

}  // namespace

ValueView Evaluator::convert_operand(ValueView value, ValueType type, std::string_view subject) {
  if (!is_assignable(value.get_type(), type)) {
    set_error(make_type_error(subject, value, type));
    return {};
  }
  if (has_failed()) {
    return {};
  }
  const ValueView converted = convert_value(value, type, arena_, error_);
  has_failed_ = !error_.is_ok();
  return converted;
}

ValueView Evaluator::assign_to_column(ValueView value, const ColumnSchema& column) {
  Status error;
  const ValueView assigned = assign_value(value, column.get_type(), arena_, error);
  if (!error.is_ok()) [[unlikely]] {
    set_error(is_assignable(value.get_type(), column.type) ? add_column_context(error, column)
                                                           : make_column_type_error(column, value));
  }
  consume_steps(assigned.get_string_size() / kFittedBytesPerStep);
  return assigned;
}

bool Evaluator::evaluate_key(std::span<const ExpressionId> values, std::span<const ValueType> types,
                             Buffer& key, ValueView* decoded) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    const ValueView value = evaluate_as_type(values[index], types[index], "key value");
    if (value.is_null()) {
      return false;
    }
    if (value.get_string_size() <= kMaxKeySize) {
      append_key_value(key, value);
    }
    if (const std::size_t size = std::max(key.size(), value.get_string_size());
        size > kMaxKeySize) {
      set_error(make_limit_error("key size", size, kMaxKeySize));
      return false;
    }
    if (decoded != nullptr) {
      decoded[index] = value;
    }
  }
  return !has_failed();
}

void Evaluator::fail_condition(const CompiledOperation& operation, std::size_t index) {
  const CompiledCondition& condition = operation.conditions[index];
  if (has_failed()) {
    return;
  }
  switch (condition.action) {
    case ConditionAction::kSkipTimeZoneChecks:  // The compiler removes these three.
    case ConditionAction::kDeferUniqueChecks:
    case ConditionAction::kOmitReads:
    case ConditionAction::kBackfillOneKey:
    case ConditionAction::kSkip:
      break;
    case ConditionAction::kAbort:
    case ConditionAction::kConflict:
      set_error(make_error(
          condition.action == ConditionAction::kAbort ? ErrorCode::kConditionFailed
                                                      : ErrorCode::kConflict,
          "condition {} is not true{}", index,
          inputs_.row.is_present() || !operation.has_table() ? "" : "; the row does not exist"));
      break;
    case ConditionAction::kExceedLimit:
      set_error({ErrorCode::kLimitExceeded, "for_each_row has more rows than max_row_count"});
      break;
  }
}

void Evaluator::append_returned_values(const CompiledOperation& operation, Buffer& output,
                                       std::size_t size_limit) {
  for (const ExpressionId root : operation.returned_values) {
    encode(output, evaluate_expression(root));
    if (output.size() > size_limit) {
      fail_results_size();
      return;
    }
  }
}

void Evaluator::fail_results_size() {
  set_work_limit_error(
      make_error(ErrorCode::kLimitExceeded, "the results exceed {} bytes", kMaxResultsSize));
}

void Evaluator::fail_step_limit() {
  if (!has_failed()) {
    set_work_limit_error(
        step_count_ > kMaxEvaluationStepCount
            ? make_limit_error("evaluation step count", step_count_, kMaxEvaluationStepCount)
            : make_total_step_error());
  }
}

void Evaluator::set_work_limit_error(Status error) {
  has_work_limit_error_ |= !has_failed();
  set_error(std::move(error));
}

void Evaluator::set_error(Status error) {
  if (!has_failed()) {
    error_ = std::move(error);
    has_failed_ = !error_.is_ok();
  }
}

ValueView Evaluator::evaluate_node(const CompiledNode& node) {
  const auto& operands = node.operands;
  switch (node.opcode) {
    case Opcode::kLiteral:
      return inputs_.expressions->get_literal(operands[0]);
    case Opcode::kColumn:
      return inputs_.row.get_column(operands[0]);
    case Opcode::kResult:
      return evaluate_result(node);
    case Opcode::kNewColumn:
      return inputs_.new_row.get_column(operands[0]);
    case Opcode::kRowExists:
      return inputs_.row.is_present();
    case Opcode::kRowVersion:
      return inputs_.row_version;
    case Opcode::kResultRowCount:
      return get_result(operands[0]).row_count;
    case Opcode::kAnd:
    case Opcode::kOr:
      return evaluate_logical(node);
    case Opcode::kCheckRange:
      return evaluate_range_check(node);
    default:
      break;
  }
  if ((cached_mask_ & 1U << node.cache_index) != 0) {
    return cached_values_[node.cache_index];
  }
  return node.opcode >= Opcode::kAdd && node.opcode <= Opcode::kMaximum ? evaluate_arithmetic(node)
                                                                        : evaluate_operator(node);
}

// Also evaluates comparisons.
ValueView Evaluator::evaluate_arithmetic(const CompiledNode& node) {
  const ValueView left = evaluate_expression(node.operands[0]);
  const ValueView right = evaluate_expression(node.operands[1]);
  const ValueView result = apply_integer_operator(node.opcode, left, right);
  if (result.is_null()) [[unlikely]] {
    return cache_value(node, apply_operator(node.opcode, left, right));
  }
  consume_steps(1);
  return cache_value(node, result);
}

ValueView Evaluator::evaluate_operator(const CompiledNode& node) {
  const auto& operands = node.operands;
  if (node.opcode == Opcode::kIfElse) {
    const ValueView condition =
        evaluate_as_type(operands[0], ValueType::kBool, "if_else condition");
    return cache_value(node, consume_steps(1)
                                 ? evaluate_expression(operands[is_true(condition) ? 1 : 2])
                                 : ValueView());
  }
  const ValueView left = evaluate_expression(operands[0]);
  if (node.opcode == Opcode::kCoalesce) {
    return cache_value(
        node, consume_steps(1) && left.is_null() ? evaluate_expression(operands[1]) : left);
  }
  const bool is_unary = get_operand_count(node.opcode) == 1;
  return cache_value(
      node,
      apply_operator(node.opcode, left, is_unary ? ValueView() : evaluate_expression(operands[1])));
}

ValueView Evaluator::evaluate_logical(const CompiledNode& node) {
  const bool deciding_value = node.opcode == Opcode::kOr;
  bool has_null = false;
  consume_steps(1);
  for (const ExpressionId operand : std::span(node.operands).first<2>()) {
    const ValueView value = evaluate_as_type(operand, ValueType::kBool, "operand of && or ||");
    if (!value.is_null() && value.get_bool() == deciding_value) {
      return value;
    }
    has_null |= value.is_null();
  }
  return has_null ? ValueView() : ValueView(!deciding_value);
}

ValueView Evaluator::evaluate_range_check(const CompiledNode& node) {
  const ValueView value = evaluate_expression(node.operands[0]);
  const ValueView lowest = evaluate_expression(node.operands[1]);
  const ValueView highest = evaluate_expression(node.operands[2]);
  if (value.get_type() == ValueType::kText || value.get_type() == ValueType::kBytes) {
    set_error(make_type_error("operand of check_range", value, ValueType::kInt64));
  }
  const bool is_below = is_true(apply_operator(Opcode::kLess, value, lowest));
  const bool is_above = is_true(apply_operator(Opcode::kGreater, value, highest));
  if (is_below || is_above) {
    set_error(make_error(ErrorCode::kOverflow, "value is out of the range from {} to {}",
                         to_string(lowest), to_string(highest)));
  }
  return value;
}

ValueView Evaluator::apply_operator(Opcode opcode, ValueView left, ValueView right) {
  if (!consume_steps(count_operator_steps(opcode, left, right))) {
    return {};
  }
  const ValueView result = tessdb::apply_operator(opcode, left, right, arena_, error_);
  has_failed_ = !error_.is_ok();
  if (result.get_type() == ValueType::kDecimal) {
    consume_steps(result.get_string_size() / kOperandBytesPerStep);  // As for a cast of "1e999".
  }
  return result;
}

}  // namespace tessdb
