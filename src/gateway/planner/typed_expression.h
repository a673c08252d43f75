#pragma once

// PostgreSQL's type rules: conversions, common types and operators. Errors throw SqlError.

#include <span>

#include "gateway/planner/slots.h"

namespace tessdb::gateway {

// A fact about a column that holds for every row for which a predicate is true.
struct ColumnConstraint {
  enum class Kind : std::uint8_t { kOneOf, kAtLeast, kAtMost };

  std::uint16_t column_index = 0;
  Kind kind = Kind::kOneOf;
  std::vector<SlotIndex> values;
};

struct TypedExpression {
  Expression expression;
  SqlType type;
  bool is_constant = true;                         // It refers to no column.
  std::optional<std::uint16_t> column_index{};     // If it is the value of one column.
  std::optional<std::uint32_t> parameter_index{};  // If it is a parameter of unknown type.
  std::vector<ColumnConstraint> constraints{};
};

enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

class ExpressionBuilder {
 public:
  // Without `slots`, constants stay inline, as a schema requires.
  explicit ExpressionBuilder(SlotTable* slots) : slots_(slots) {}

  // `subject` names the value in a 42804 error.
  TypedExpression convert_type(TypedExpression value, SqlType target, CastContext context,
                               std::string_view subject);
  // Gives a value of unknown type the type text.
  TypedExpression resolve_unknown(TypedExpression value);
  // Converts the branches of `construct`, such as "COALESCE", to their common type and returns it.
  SqlType unify_types(std::span<TypedExpression> values, std::string_view construct);

  // `name` is a symbol such as "+" or "<>", or "IS DISTINCT FROM".
  TypedExpression apply_binary_operator(std::string_view name, TypedExpression left,
                                        TypedExpression right);
  TypedExpression apply_sign(std::string_view name, TypedExpression operand);
  // Combines `operands` with an associative operator, as a balanced tree.
  TypedExpression reduce_operands(Opcode opcode, SqlType type, std::span<TypedExpression> operands);
  // Applies `opcode` without any type check.
  TypedExpression apply_opcode(Opcode opcode, SqlType type, std::vector<TypedExpression> operands);

  // Returns the expression for the cluster, in which constants are slots.
  Expression get_server_expression(TypedExpression value);

 private:
  TypedExpression assign_type(TypedExpression value, SqlType target);
  TypedExpression restrict_to_type(TypedExpression value, SqlType type);
  SqlType unify_operands(std::string_view name, TypedExpression& left, TypedExpression& right);
  TypedExpression apply_arithmetic(Opcode opcode, std::string_view name, TypedExpression left,
                                   TypedExpression right);
  TypedExpression apply_comparison(Opcode opcode, std::string_view name, TypedExpression left,
                                   TypedExpression right);
  TypedExpression apply_concatenation(TypedExpression left, TypedExpression right);

  SlotTable* slots_;
  std::size_t copied_bytes_ = 0;
};

}  // namespace tessdb::gateway
