#pragma once

// Builders of the expressions of a SingleProgram, which fold what is known already. A condition is
// a boolean that is never null.

#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

// The name of the result that is the row count of an operation. It is never null.
inline constexpr std::string_view kRowCountName = "$row_count";

struct SymbolicRow {
  ExpressionPointer presence;  // A condition. It implies the guard of its statement.
  ExpressionList values;
  ExpressionPointer count{};  // If not null, it stands for this many written rows.
};

using SymbolicRows = std::vector<SymbolicRow>;

ExpressionPointer make_boolean(bool value);
ExpressionPointer make_integer(std::int64_t value);
bool is_literal(const ExpressionPointer& value, ValueView expected);
// Returns the value of an integer literal.
std::optional<std::int64_t> find_integer(const ExpressionPointer& value);

// Returns a copy of `node` with other operands, or something simpler.
ExpressionPointer fold_node(const SqlExpression& node, ExpressionList operands);
ExpressionPointer fold_operator(Opcode opcode, const SqlType& type, ExpressionList operands);
// Returns the condition that `value` is true.
ExpressionPointer test_truth(const ExpressionPointer& value);
ExpressionPointer test_null(const ExpressionPointer& value);
ExpressionPointer compare_symbols(Opcode opcode, const ExpressionPointer& left,
                                  const ExpressionPointer& right);
// These take conditions.
ExpressionPointer conjoin(const ExpressionPointer& left, const ExpressionPointer& right);
ExpressionPointer disjoin(const ExpressionList& conditions);
ExpressionPointer negate(const ExpressionPointer& condition);
ExpressionPointer choose_value(const ExpressionPointer& condition, const ExpressionPointer& if_true,
                               const ExpressionPointer& if_false);
// Returns how many of `rows` are present.
ExpressionPointer count_rows(const SymbolicRows& rows);
ExpressionPointer test_any_row(const SymbolicRows& rows);

}  // namespace tessdb::gateway
