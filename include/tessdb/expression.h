#pragma once

// Expressions that the server evaluates. They follow SQL: an operator with a null operand yields
// null, && and || use three-valued logic, and two numbers of different types yield the later of
// int64, decimal and double. Overflow, division by zero and operands of the wrong type abort the
// transaction.

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "tessdb/value.h"

namespace tessdb {

// The numeric values are part of the wire and log formats: append only.
enum class Opcode : std::uint8_t {
  kLiteral,
  kParameter,
  kColumn,
  kNewColumn,
  kRowExists,
  kRowVersion,
  kResult,
  kResultRowCount,
  kNot,
  kNegate,
  kIsNull,
  kToInt64,
  kToDouble,
  kToText,
  kLength,
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kModulo,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
  kIsDistinct,
  kMinimum,
  kMaximum,
  kConcatenate,
  kAnd,
  kOr,
  kCoalesce,
  kIfElse,
  kCheckRange,
  kTrimSpaces,
  kFitText,
  kCast,
  kCurrentTime,
  kNextValue,
  kRandomId,
  kAssign,  // Like kCast, with only the conversions of an assignment.
  kLike,
  kLeft,
  kRight,
};

struct ExpressionNode {
  Opcode opcode = Opcode::kLiteral;
  std::uint32_t index = 0;  // Of a parameter or an operation.
  Value value;              // A literal, a column name or an encoded ResultPosition.
};

class Expression {
 public:
  // An empty expression stands for "not given"; it is not a valid operand.
  Expression() = default;
  // A literal. std::nullopt is null.
  template <std::convertible_to<ValueView> T>
  Expression(const T& literal) : nodes_{{Opcode::kLiteral, 0, Value(literal)}} {}
  // `nodes` is in postfix order. The server validates it.
  explicit Expression(std::vector<ExpressionNode> nodes) : nodes_(std::move(nodes)) {}

  template <std::same_as<Expression>... Operands>
  static Expression apply_operator(Opcode opcode, Expression first, const Operands&... others) {
    (first.nodes_.insert(first.nodes_.end(), others.nodes_.begin(), others.nodes_.end()), ...);
    first.nodes_.push_back({opcode, 0, Value()});
    return first;
  }

  [[nodiscard]] bool is_empty() const { return nodes_.empty(); }
  [[nodiscard]] const std::vector<ExpressionNode>& get_nodes() const { return nodes_; }

  friend Expression operator!(Expression operand) {
    return apply_operator(Opcode::kNot, std::move(operand));
  }
  friend Expression operator-(Expression operand) {
    return apply_operator(Opcode::kNegate, std::move(operand));
  }

#define TESSDB_BINARY_OPERATOR(symbol, opcode)                                  \
  friend Expression operator symbol(Expression left, const Expression& right) { \
    return apply_operator(Opcode::opcode, std::move(left), right);              \
  }
  // A timestamp plus or minus an int64 of microseconds is a timestamp. The difference of two
  // timestamps is an int64 of microseconds. Dates do the same with days. Integer division truncates
  // toward zero.
  TESSDB_BINARY_OPERATOR(+, kAdd)
  TESSDB_BINARY_OPERATOR(-, kSubtract)
  TESSDB_BINARY_OPERATOR(*, kMultiply)
  TESSDB_BINARY_OPERATOR(/, kDivide)
  TESSDB_BINARY_OPERATOR(%, kModulo)
  // Text and bytes compare bytewise.
  TESSDB_BINARY_OPERATOR(==, kEqual)
  TESSDB_BINARY_OPERATOR(!=, kNotEqual)
  TESSDB_BINARY_OPERATOR(<, kLess)
  TESSDB_BINARY_OPERATOR(<=, kLessOrEqual)
  TESSDB_BINARY_OPERATOR(>, kGreater)
  TESSDB_BINARY_OPERATOR(>=, kGreaterOrEqual)
  // The server evaluates the right operand only if the left one does not decide the result.
  TESSDB_BINARY_OPERATOR(&&, kAnd)
  TESSDB_BINARY_OPERATOR(||, kOr)
#undef TESSDB_BINARY_OPERATOR

 private:
  std::vector<ExpressionNode> nodes_;
};

// The value at `index` (from 0) of the parameters that are passed with each execution.
Expression parameter(std::uint32_t index);
// A column of the operation's row before the operation; null if the row does not exist.
Expression column(std::string_view name);
// In `returning`: a column after the operation. In the conditions of an insert or upsert, and in
// `set_on_conflict`: a column of the row proposed for insertion.
Expression new_column(std::string_view name);
// True if the operation's row exists before the operation.
Expression row_exists();
// The row's version at the start of the transaction, an int64. Absent rows have versions too.
Expression row_version();

Expression is_null(Expression operand);
// Like !=, but never null: null is distinct from every other value and not from null.
Expression is_distinct(Expression left, const Expression& right);
// These two ignore a null operand.
Expression minimum(Expression left, const Expression& right);
Expression maximum(Expression left, const Expression& right);
// `value`, or `fallback` if `value` is null.
Expression coalesce(Expression value, const Expression& fallback);
// Evaluates only the chosen branch. A null condition chooses `if_false`.
Expression if_else(Expression condition, const Expression& if_true, const Expression& if_false);
Expression concatenate(Expression left, const Expression& right);
// The number of UTF-8 characters of text, or the size of bytes.
Expression get_length(Expression operand);
Expression trim_trailing_spaces(Expression text);
// Cuts trailing spaces beyond `max_length` characters, as SQL's varchar does. If `text` is still
// longer, aborts with kOverflow and a message that contains kTextTooLongMessage.
Expression fit_text(Expression text, const Expression& max_length);
inline constexpr std::string_view kTextTooLongMessage = "value too long";
// The next three are SQL's LIKE, left and right for text. A table definition cannot use them.
// In `pattern`, % matches any characters, _ matches one, and a backslash escapes the next one.
Expression matches_pattern(Expression text, const Expression& pattern);
// The first or the last `length` characters. A negative `length` omits that many at the other end.
Expression take_left(Expression text, const Expression& length);
Expression take_right(Expression text, const Expression& length);
// Converts a bool, a timestamp, a date, a double (rounded half to even) or a decimal (half away
// from zero).
Expression cast_to_int64(Expression operand);
Expression cast_to_double(Expression operand);
// Converts as to_string(ValueView) does, but null stays null.
Expression cast_to_text(Expression operand);
// `value`, but aborts with kOverflow if it is below `lowest` or above `highest`.
Expression check_range(Expression value, const Expression& lowest, const Expression& highest);

// Converts between numbers, between date and timestamp (in UTC), from text to decimal or inet, or
// as the cast functions above do. It then checks and rounds the value as a column of `type` does.
Expression cast_to_type(Expression operand, const ColumnType& type);

// These are allowed only in ColumnSchema::computed_default.
// The cluster's time when the client starts the program, a timestamp.
Expression current_time();
// The next int64 of the column's sequence, from 1. Values are unique and increase, but have gaps.
Expression next_value();
// 16 random bytes.
Expression random_id();

}  // namespace tessdb
