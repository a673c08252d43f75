#include "program/operators.h"

#include <cmath>

#include "program/compiled_expression.h"
#include "program/program_errors.h"

namespace tessdb {
namespace {

using enum ValueType;

[[gnu::cold]] ValueView fail_operand_types(Opcode opcode, ValueView left, ValueView right,
                                           Status& error) {
  error = make_error(ErrorCode::kTypeMismatch, "operator {} is not defined for {} and {}",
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
  return value.get_type() == kInt64 || value.get_type() == kDouble;
}

double convert_to_double(ValueView number) {
  return number.get_type() == kDouble ? number.get_double()
                                      : static_cast<double>(number.get_bits());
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
  if (opcode == Opcode::kAdd) {
    result = left + right;
  } else if (opcode == Opcode::kSubtract) {
    result = left - right;
  } else if (opcode == Opcode::kMultiply) {
    result = left * right;
  } else if (right == 0 && !std::isnan(left)) {
    return fail_division(error);
  } else {
    result = opcode == Opcode::kDivide ? left / right : std::fmod(left, right);
  }
  const bool has_overflow = std::isinf(result) && !std::isinf(left) && !std::isinf(right);
  return has_overflow ? fail_overflow(opcode, kDouble, error) : ValueView(result);
}

// Returns the type of an operation on 64-bit integer representations, or kNull if there is none.
ValueType get_integer_result_type(Opcode opcode, ValueType left, ValueType right) {
  if (left == kInt64 && right == kInt64) {
    return kInt64;
  }
  const bool is_sum = opcode == Opcode::kAdd;
  const bool is_difference = opcode == Opcode::kSubtract;
  if ((left == kTimestamp && right == kInt64 && (is_sum || is_difference)) ||
      (left == kInt64 && right == kTimestamp && is_sum)) {
    return kTimestamp;
  }
  return left == kTimestamp && right == kTimestamp && is_difference ? kInt64 : kNull;
}

ValueView apply_arithmetic(Opcode opcode, ValueView left, ValueView right, Status& error) {
  const ValueType result_type = get_integer_result_type(opcode, left.get_type(), right.get_type());
  if (result_type != kNull) {
    return compute_integers(opcode, left.get_bits(), right.get_bits(), result_type, error);
  }
  if (is_number(left) && is_number(right)) {
    return compute_doubles(opcode, convert_to_double(left), convert_to_double(right), error);
  }
  return fail_operand_types(opcode, left, right, error);
}

template <typename T>
int compare_numbers(T left, T right) {
  return (left > right) - (left < right);
}

// NaN equals itself and is above all other numbers, so that the order is total.
std::optional<int> compare_values(ValueView left, ValueView right) {
  if (left.get_type() == right.get_type() && left.get_type() != kDouble) {
    return is_string_type(left.get_type()) ? left.get_string().compare(right.get_string())
                                           : compare_numbers(left.get_bits(), right.get_bits());
  }
  if (!is_number(left) || !is_number(right)) {
    return std::nullopt;
  }
  const double first = convert_to_double(left);
  const double second = convert_to_double(right);
  return std::isunordered(first, second) ? compare_numbers(std::isnan(first), std::isnan(second))
                                         : compare_numbers(first, second);
}

ValueView apply_comparison(Opcode opcode, ValueView left, ValueView right, Status& error) {
  const std::optional<int> order = compare_values(left, right);
  if (!order) {
    return fail_operand_types(opcode, left, right, error);
  }
  switch (opcode) {
    case Opcode::kEqual:
      return *order == 0;
    case Opcode::kLess:
      return *order < 0;
    case Opcode::kLessOrEqual:
      return *order <= 0;
    case Opcode::kGreater:
      return *order > 0;
    case Opcode::kGreaterOrEqual:
      return *order >= 0;
    case Opcode::kNotEqual:
    case Opcode::kIsDistinct:
      return *order != 0;
    default: {
      const ValueView extremum = (*order < 0) == (opcode == Opcode::kMinimum) ? left : right;
      return left.get_type() == right.get_type() ? extremum : convert_to_double(extremum);
    }
  }
}

ValueView concatenate_strings(ValueView left, ValueView right, ScratchArena& arena, Status& error) {
  if (left.get_type() != right.get_type() || !is_string_type(left.get_type())) {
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

ValueView round_to_int64(double number, Status& error) {
  const double rounded = std::nearbyint(number);
  return rounded >= -0x1p63 && rounded < 0x1p63 ? ValueView(static_cast<std::int64_t>(rounded))
                                                : fail_overflow(Opcode::kToInt64, kInt64, error);
}

std::size_t count_characters(std::string_view text) {
  return std::count_if(text.begin(), text.end(), [](char byte) { return (byte & 0xC0) != 0x80; });
}

std::string_view trim_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

ValueView fit_to_length(ValueView value, ValueView max_length, Status& error) {
  if (value.get_type() != kText || max_length.get_type() != kInt64) {
    return fail_operand_types(Opcode::kFitText, value, max_length, error);
  }
  const std::string_view text = value.get_string();
  const auto length = static_cast<std::int64_t>(count_characters(text));
  const std::size_t excess = length - std::clamp<std::int64_t>(max_length.get_int64(), 0, length);
  if (excess > text.size() - trim_spaces(text).size()) {
    error = make_error(ErrorCode::kOverflow, "{}: it has {} characters; expected at most {}",
                       kTextTooLongMessage, length, max_length.get_int64());
    return {};
  }
  return text.substr(0, text.size() - excess);
}

}  // namespace

ValueView apply_unary_operator(Opcode opcode, ValueView operand, ScratchArena& arena,
                               Status& error) {
  const ValueType type = operand.get_type();
  if (opcode == Opcode::kIsNull || type == kNull) {
    return opcode == Opcode::kIsNull ? ValueView(type == kNull) : operand;
  }
  if (opcode == Opcode::kNot && type == kBool) {
    return !operand.get_bool();
  }
  if (opcode == Opcode::kNegate && is_number(operand)) {
    return type == kDouble
               ? ValueView(-operand.get_double())
               : compute_integers(Opcode::kSubtract, 0, operand.get_bits(), type, error);
  }
  if (opcode == Opcode::kToInt64 && !is_string_type(type)) {
    return type == kDouble ? round_to_int64(operand.get_double(), error) : operand.get_bits();
  }
  if (opcode == Opcode::kToDouble && is_number(operand)) {
    return convert_to_double(operand);
  }
  if (opcode == Opcode::kToText) {
    return type == kText ? operand : arena.copy_bytes(to_string(operand));
  }
  if (opcode == Opcode::kTrimSpaces && type == kText) {
    return trim_spaces(operand.get_string());
  }
  if (opcode == Opcode::kLength && is_string_type(type)) {
    return type == kText ? count_characters(operand.get_string()) : operand.get_string_size();
  }
  error = make_error(ErrorCode::kTypeMismatch, "operator {} is not defined for {}",
                     to_string(opcode), to_string(type));
  return {};
}

ValueView apply_binary_operator(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                                Status& error) {
  if (left.is_null() || right.is_null()) {
    if (opcode == Opcode::kMinimum || opcode == Opcode::kMaximum) {
      return left.is_null() ? right : left;
    }
    return opcode == Opcode::kIsDistinct ? ValueView(left.is_null() != right.is_null())
                                         : ValueView();
  }
  if (opcode <= Opcode::kModulo) {
    return apply_arithmetic(opcode, left, right, error);
  }
  if (opcode == Opcode::kFitText) {
    return fit_to_length(left, right, error);
  }
  return opcode == Opcode::kConcatenate ? concatenate_strings(left, right, arena, error)
                                        : apply_comparison(opcode, left, right, error);
}

}  // namespace tessdb
