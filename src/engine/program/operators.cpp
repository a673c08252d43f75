#include "engine/program/operators.h"

#include <cmath>

#include "engine/program/column_type.h"
#include "engine/program/conversion.h"
#include "engine/program/decimal.h"
#include "engine/program/inet.h"
#include "engine/program/opcode_table.h"
#include "engine/program/program_errors.h"
#include "engine/program/text_operators.h"

namespace tessdb {
namespace {

using enum ValueType;

[[gnu::cold]] ValueView fail_operand_types(Opcode opcode, ValueView left, ValueView right,
                                           Status& error) {
  error =
      get_operand_count(opcode) == 1
          ? make_error(ErrorCode::kTypeMismatch, "operator {} is not defined for {}",
                       to_string(opcode), to_string(left.get_type()))
          : make_error(ErrorCode::kTypeMismatch, "operator {} is not defined for {} and {}",
                       to_string(opcode), to_string(left.get_type()), to_string(right.get_type()));
  return {};
}

[[gnu::cold]] ValueView fail_overflow(Opcode opcode, ValueType type, Status& error) {
  error = make_error(ErrorCode::kOverflow, "result of operator {} is out of the range of {}",
                     to_string(opcode), to_string(type));
  return {};
}

[[gnu::cold]] ValueView fail_division(Status& error) {
  error = Status(ErrorCode::kDivisionByZero, "division by zero");
  return {};
}

bool is_number(ValueView value) {
  return value.get_type() == kInt64 || value.get_type() == kDouble || value.get_type() == kDecimal;
}

bool is_time(ValueView value) {
  return value.get_type() == kTimestamp || value.get_type() == kDate;
}

bool is_text_or_bytes(ValueView value) {
  return value.get_type() == kText || value.get_type() == kBytes;
}

// Precondition: both are numbers of different types, or of the same type.
ValueType get_common_type(ValueView left, ValueView right) {
  return is_assignable(left.get_type(), right.get_type()) ? right.get_type() : left.get_type();
}

ValueView compute_integers(Opcode opcode, std::int64_t left, std::int64_t right,
                           ValueType result_type, Status& error) {
  std::int64_t result = 0;
  bool has_overflow = false;
  if (opcode == Opcode::kAdd) {
    has_overflow = __builtin_add_overflow(left, right, &result);
  } else if (opcode == Opcode::kSubtract) {
    has_overflow = __builtin_sub_overflow(left, right, &result);
  } else if (opcode == Opcode::kMultiply || (opcode == Opcode::kDivide && right == -1)) {
    has_overflow = __builtin_mul_overflow(left, right, &result);
  } else if (right == 0) {
    return fail_division(error);
  } else if (right != -1) {
    result = opcode == Opcode::kDivide ? left / right : left % right;
  }
  return has_overflow ? fail_overflow(opcode, result_type, error) : ValueView(result_type, result);
}

ValueView compute_doubles(Opcode opcode, double left, double right, Status& error) {
  double result = 0;
  bool has_underflow = false;
  if (opcode == Opcode::kAdd) {
    result = left + right;
  } else if (opcode == Opcode::kSubtract) {
    result = left - right;
  } else if (opcode == Opcode::kMultiply) {
    result = left * right;
    has_underflow = result == 0 && left != 0 && right != 0;
  } else if (right == 0 && !std::isnan(left)) {
    return fail_division(error);
  } else if (opcode == Opcode::kDivide) {
    result = left / right;
    has_underflow = result == 0 && left != 0 && !std::isinf(right);
  } else {
    result = std::fmod(left, right);
  }
  const bool has_overflow = std::isinf(result) && !std::isinf(left) && !std::isinf(right);
  return has_overflow || has_underflow ? fail_overflow(opcode, kDouble, error) : ValueView(result);
}

ValueView compute_decimals(Opcode opcode, std::string_view left, std::string_view right,
                           ScratchArena& arena, Status& error) {
  const Result<std::string> result =
      opcode == Opcode::kAdd        ? add_decimals(left, right)
      : opcode == Opcode::kSubtract ? add_decimals(left, negate_decimal(right))
      : opcode == Opcode::kMultiply ? multiply_decimals(left, right)
      : opcode == Opcode::kDivide   ? divide_decimals(left, right)
                                    : compute_decimal_remainder(left, right);
  if (!result.is_ok()) {
    error = result.get_status();
    return {};
  }
  return {kDecimal, arena.copy_bytes(*result)};
}

// Infinity stays infinite, and no finite time becomes infinite.
ValueView shift_time(Opcode opcode, ValueView time, std::int64_t offset, Status& error) {
  if (is_infinite_time(time.get_bits())) {
    return time;
  }
  const ValueView result =
      compute_integers(opcode, time.get_bits(), offset, time.get_type(), error);
  return is_time_in_range(time.get_type(), result.get_bits())
             ? result
             : fail_overflow(opcode, time.get_type(), error);
}

ValueView compute_times(Opcode opcode, ValueView left, ValueView right, Status& error) {
  if (right.get_type() == kInt64 && (opcode == Opcode::kAdd || opcode == Opcode::kSubtract)) {
    return shift_time(opcode, left, right.get_bits(), error);
  }
  if (left.get_type() == kInt64 && opcode == Opcode::kAdd) {
    return shift_time(opcode, right, left.get_bits(), error);
  }
  if (left.get_type() != right.get_type() || opcode != Opcode::kSubtract) {
    return fail_operand_types(opcode, left, right, error);
  }
  return is_infinite_time(left.get_bits()) || is_infinite_time(right.get_bits())
             ? fail_overflow(opcode, left.get_type(), error)
             : compute_integers(opcode, left.get_bits(), right.get_bits(), kInt64, error);
}

ValueView apply_arithmetic(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                           Status& error) {
  if (left.get_type() == kInt64 && right.get_type() == kInt64) [[likely]] {
    return compute_integers(opcode, left.get_bits(), right.get_bits(), kInt64, error);
  }
  if (is_time(left) || is_time(right)) {
    return compute_times(opcode, left, right, error);
  }
  if (!is_number(left) || !is_number(right)) {
    return fail_operand_types(opcode, left, right, error);
  }
  const ValueType type = get_common_type(left, right);
  left = convert_value(left, type, arena, error);
  right = convert_value(right, type, arena, error);
  if (left.is_null() || right.is_null()) {
    return {};
  }
  return type == kDouble
             ? compute_doubles(opcode, left.get_double(), right.get_double(), error)
             : compute_decimals(opcode, left.get_string(), right.get_string(), arena, error);
}

template <typename T>
int compare_numbers(T left, T right) {
  return (left > right) - (left < right);
}

// A decimal beyond the range of double becomes infinite or zero.
double approximate_number(ValueView number) {
  if (number.get_type() == kDecimal) {
    return std::strtod(to_string(number).c_str(), nullptr);
  }
  return number.get_type() == kDouble ? number.get_double()
                                      : static_cast<double>(number.get_bits());
}

int compare_doubles(double left, double right) {
  return std::isunordered(left, right) ? compare_numbers(std::isnan(left), std::isnan(right))
                                       : compare_numbers(left, right);
}

std::optional<int> compare_operands(ValueView left, ValueView right) {
  return left.get_type() == kInt64 && right.get_type() == kInt64
             ? compare_numbers(left.get_bits(), right.get_bits())
             : compare_values(left, right);
}

// `is_satisfied` receives the result of compare_values.
template <typename Predicate>
ValueView test_order(Opcode opcode, ValueView left, ValueView right, Status& error,
                     Predicate is_satisfied) {
  const std::optional<int> order = compare_operands(left, right);
  return order ? ValueView(is_satisfied(*order, 0))
               : fail_operand_types(opcode, left, right, error);
}

ValueView choose_extremum(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                          Status& error) {
  const std::optional<int> order = compare_operands(left, right);
  if (!order) {
    return fail_operand_types(opcode, left, right, error);
  }
  // Of equal values, such as 1.00 and 1, the first is the result.
  const ValueView extremum =
      (opcode == Opcode::kMinimum ? *order <= 0 : *order >= 0) ? left : right;
  return left.get_type() == right.get_type()
             ? extremum
             : convert_value(extremum, get_common_type(left, right), arena, error);
}

ValueView concatenate_strings(ValueView left, ValueView right, ScratchArena& arena, Status& error) {
  if (left.get_type() != right.get_type() || !is_text_or_bytes(left)) {
    return fail_operand_types(Opcode::kConcatenate, left, right, error);
  }
  const std::size_t size = left.get_string_size() + right.get_string_size();
  if (size > kMaxRowSize) {
    error = make_limit_error("size of a concatenation", size, kMaxRowSize);
    return {};
  }
  char* result = arena.allocate_array<char>(size).data();
  char* middle = std::copy_n(left.get_string().data(), left.get_string_size(), result);
  std::copy_n(right.get_string().data(), right.get_string_size(), middle);
  return {left.get_type(), ByteView(result, size)};
}

ValueView apply_text_operator(Opcode opcode, ValueView text, ValueView operand, Status& error) {
  if (text.get_type() != kText ||
      operand.get_type() != (opcode == Opcode::kLike ? kText : kInt64)) {
    return fail_operand_types(opcode, text, operand, error);
  }
  if (opcode != Opcode::kLike) {
    return opcode == Opcode::kLeft ? take_left_characters(text.get_string(), operand.get_bits())
                                   : take_right_characters(text.get_string(), operand.get_bits());
  }
  if (const std::optional<bool> is_match =
          match_like_pattern(text.get_string(), operand.get_string())) {
    return *is_match;
  }
  error = make_error(ErrorCode::kTypeMismatch, "{}", kTrailingEscapeMessage);
  return {};
}

ValueView negate_number(ValueView number, ScratchArena& arena, Status& error) {
  if (number.get_type() == kDecimal) {
    return {kDecimal, arena.copy_bytes(negate_decimal(number.get_string()))};
  }
  return number.get_type() == kDouble
             ? ValueView(-number.get_double())
             : compute_integers(Opcode::kSubtract, 0, number.get_bits(), kInt64, error);
}

ValueView cast_value(Opcode opcode, ValueView value, std::int64_t packed_type, ScratchArena& arena,
                     Status& error) {
  const Result<ColumnType> type = unpack_column_type(packed_type);
  if (!type.is_ok()) {
    error = type.get_status();
    return {};
  }
  if (opcode == Opcode::kCast) {
    value = convert_for_type(value, *type, arena, error);
  }
  return assign_value(value, *type, arena, error);
}

ValueView apply_to_null(Opcode opcode, ValueView left, ValueView right) {
  if (opcode == Opcode::kMinimum || opcode == Opcode::kMaximum) {
    return left.is_null() ? right : left;
  }
  if (opcode == Opcode::kIsDistinct) {
    return left.is_null() != right.is_null();
  }
  return opcode == Opcode::kIsNull ? ValueView(true) : ValueView();
}

}  // namespace

ValueView apply_operator(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                         Status& error) {
  if (left.is_null() || (right.is_null() && get_operand_count(opcode) == 2)) {
    return apply_to_null(opcode, left, right);
  }
  const ValueType type = left.get_type();
  const auto fail_types = [&] { return fail_operand_types(opcode, left, right, error); };
  switch (opcode) {
    case Opcode::kIsNull:
      return false;
    case Opcode::kNot:
      return type == kBool ? !left.get_bool() : fail_types();
    case Opcode::kNegate:
      return is_number(left) ? negate_number(left, arena, error) : fail_types();
    case Opcode::kToInt64:
      return convert_value(left, kInt64, arena, error);
    case Opcode::kToDouble:
      return convert_value(left, kDouble, arena, error);
    case Opcode::kToText:
      return convert_value(left, kText, arena, error);
    case Opcode::kCast:
    case Opcode::kAssign:
      return right.get_type() == kInt64 ? cast_value(opcode, left, right.get_bits(), arena, error)
                                        : fail_types();
    case Opcode::kTrimSpaces:
      return type == kText ? trim_spaces(left.get_string()) : fail_types();
    case Opcode::kLength:
      return type == kText    ? count_characters(left.get_string())
             : type == kBytes ? left.get_string_size()
                              : fail_types();
    case Opcode::kFitText:
      return type == kText && right.get_type() == kInt64
                 ? fit_to_length(left.get_string(), right.get_bits(), error)
                 : fail_types();
    case Opcode::kConcatenate:
      return concatenate_strings(left, right, arena, error);
    case Opcode::kLike:
    case Opcode::kLeft:
    case Opcode::kRight:
      return apply_text_operator(opcode, left, right, error);
    case Opcode::kAdd:
    case Opcode::kSubtract:
    case Opcode::kMultiply:
    case Opcode::kDivide:
    case Opcode::kModulo:
      return apply_arithmetic(opcode, left, right, arena, error);
    case Opcode::kEqual:
      return test_order(opcode, left, right, error, std::equal_to());
    case Opcode::kNotEqual:
    case Opcode::kIsDistinct:
      return test_order(opcode, left, right, error, std::not_equal_to());
    case Opcode::kLess:
      return test_order(opcode, left, right, error, std::less());
    case Opcode::kLessOrEqual:
      return test_order(opcode, left, right, error, std::less_equal());
    case Opcode::kGreater:
      return test_order(opcode, left, right, error, std::greater());
    case Opcode::kGreaterOrEqual:
      return test_order(opcode, left, right, error, std::greater_equal());
    case Opcode::kMinimum:
    case Opcode::kMaximum:
      return choose_extremum(opcode, left, right, arena, error);
    // The Evaluator handles leaves and the operators that may skip an operand.
    case Opcode::kLiteral:
    case Opcode::kParameter:
    case Opcode::kColumn:
    case Opcode::kNewColumn:
    case Opcode::kRowExists:
    case Opcode::kRowVersion:
    case Opcode::kResult:
    case Opcode::kResultRowCount:
    case Opcode::kCurrentTime:
    case Opcode::kNextValue:
    case Opcode::kRandomId:
    case Opcode::kAnd:
    case Opcode::kOr:
    case Opcode::kCoalesce:
    case Opcode::kIfElse:
    case Opcode::kCheckRange:
      break;
  }
  fail_check(__FILE__, __LINE__, "opcode is an operator", to_string(opcode));
}

std::size_t count_operator_steps(Opcode opcode, ValueView left, ValueView right) {
  const std::size_t size = std::size_t{left.get_string_size()} + right.get_string_size();
  const std::size_t linear_count = 1 + size / kOperandBytesPerStep;
  switch (opcode) {
    case Opcode::kAdd:
    case Opcode::kSubtract:
    case Opcode::kMultiply:
    case Opcode::kDivide:
    case Opcode::kModulo:
      // The conversions between digits and binary are quadratic.
      return left.get_type() == kDecimal || right.get_type() == kDecimal
                 ? (opcode == Opcode::kDivide ? 14 : 4) + size / 3 + size * size / 1024
                 : linear_count;
    case Opcode::kToInt64:
    case Opcode::kToDouble:
    case Opcode::kToText:
    case Opcode::kCast:
    case Opcode::kAssign:
      return left.get_type() == kInt64   ? linear_count
             : left.get_type() == kBytes ? linear_count + size / 2
                                         : linear_count + 6;
    case Opcode::kLike:
      return left.get_type() == kText && right.get_type() == kText
                 ? linear_count + count_like_comparisons(left.get_string(), right.get_string()) / 8
                 : linear_count;
    default:
      return linear_count + (left.get_type() == kInet ? 8 : 0);
  }
}

std::optional<int> compare_values(ValueView left, ValueView right) {
  if (left.get_type() != right.get_type()) {
    if (!is_number(left) || !is_number(right)) {
      return std::nullopt;
    }
    return get_common_type(left, right) == kDecimal
               ? compare_decimals(to_string(left), to_string(right))
               : compare_doubles(approximate_number(left), approximate_number(right));
  }
  switch (left.get_type()) {
    case kDouble:
      return compare_doubles(left.get_double(), right.get_double());
    case kDecimal:
      return compare_decimals(left.get_string(), right.get_string());
    case kInet:
      return get_inet_sort_key(left.get_string()).compare(get_inet_sort_key(right.get_string()));
    case kText:
    case kBytes:
      return left.get_string().compare(right.get_string());
    case kNull:
    case kBool:
    case kInt64:
    case kTimestamp:
    case kDate:
      break;
  }
  return compare_numbers(left.get_bits(), right.get_bits());
}

}  // namespace tessdb
