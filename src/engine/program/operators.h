#pragma once

#include <optional>

#include "engine/program/scratch_arena.h"
#include "tessdb/expression.h"
#include "tessdb/status.h"

namespace tessdb {

// Applies an operator that evaluates all of its operands; `right` is null for a unary one. On
// failure it sets `error` and returns null.
ValueView apply_operator(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                         Status& error);

inline constexpr std::size_t kOperandBytesPerStep = 16;

// Returns the evaluation steps that apply_operator costs. A step takes at most about 40 ns.
std::size_t count_operator_steps(Opcode opcode, ValueView left, ValueView right);

// Most operators that transactions execute have two int64 operands and succeed. Returns null if
// apply_operator must compute the result.
[[gnu::always_inline]] inline ValueView apply_integer_operator(Opcode opcode, ValueView left,
                                                               ValueView right) {
  if (left.get_type() != ValueType::kInt64 || right.get_type() != ValueType::kInt64) {
    return {};
  }
  const std::int64_t first = left.get_bits();
  const std::int64_t second = right.get_bits();
  std::int64_t result = 0;
  switch (opcode) {
    case Opcode::kAdd:
      return __builtin_add_overflow(first, second, &result) ? ValueView() : result;
    case Opcode::kSubtract:
      return __builtin_sub_overflow(first, second, &result) ? ValueView() : result;
    case Opcode::kMultiply:
      return __builtin_mul_overflow(first, second, &result) ? ValueView() : result;
    case Opcode::kMinimum:
      return std::min(first, second);
    case Opcode::kMaximum:
      return std::max(first, second);
    case Opcode::kEqual:
      return first == second;
    case Opcode::kNotEqual:
      return first != second;
    case Opcode::kLess:
      return first < second;
    case Opcode::kLessOrEqual:
      return first <= second;
    case Opcode::kGreater:
      return first > second;
    case Opcode::kGreaterOrEqual:
      return first >= second;
    default:
      return {};
  }
}

// Returns a negative number, zero or a positive number, or std::nullopt if the types are not
// comparable. NaN equals itself and is above all other numbers. Precondition: neither is null.
std::optional<int> compare_values(ValueView left, ValueView right);

}  // namespace tessdb
