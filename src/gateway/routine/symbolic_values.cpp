#include "gateway/routine/symbolic_values.h"

#include "gateway/expression/expression_evaluator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

bool is_any_literal(const ExpressionPointer& value) {
  return value->kind == SqlExpression::Kind::kLiteral;
}

bool is_condition(const SqlExpression& value) {
  if (value.is_operator(Opcode::kAnd) || value.is_operator(Opcode::kOr) ||
      value.is_operator(Opcode::kNot)) {
    return std::ranges::all_of(
        value.operands, [](const ExpressionPointer& operand) { return is_condition(*operand); });
  }
  const bool tests_row_count = value.is_operator(Opcode::kGreater) &&
                               value.operands[0]->kind == SqlExpression::Kind::kColumn &&
                               value.operands[0]->value.get_view() == ValueView(kRowCountName) &&
                               find_integer(value.operands[1]);
  return tests_row_count || value.is_operator(Opcode::kIsNull) ||
         value.is_operator(Opcode::kIsDistinct) ||
         (value.kind == SqlExpression::Kind::kLiteral && !value.value.is_null()) ||
         (value.is_operator(Opcode::kCoalesce) && is_condition(*value.operands[1]));
}

// Returns null if the operator has no simpler form.
ExpressionPointer simplify_operator(const SqlExpression& node, const ExpressionList& operands) {
  const ExpressionPointer& first = operands[0];
  if (node.opcode == Opcode::kAnd || node.opcode == Opcode::kOr) {
    const bool neutral_value = node.opcode == Opcode::kAnd;
    return is_literal(first, neutral_value) || first == operands[1] ? operands[1]
           : is_literal(operands[1], neutral_value) || is_literal(first, !neutral_value) ? first
                                                                                         : nullptr;
  }
  if (node.opcode == Opcode::kIfElse) {
    const bool has_same_branches = operands[1] == operands[2] && is_condition(*first);
    return is_literal(first, true) || has_same_branches ? operands[1]
           : is_any_literal(first)                      ? operands[2]
                                                        : nullptr;
  }
  if (node.opcode == Opcode::kCoalesce && is_any_literal(first)) {
    return first->value.is_null() ? operands[1] : first;
  }
  if (node.opcode == Opcode::kTrimSpaces && first->is_function(SqlFunction::kPadSpaces)) {
    return first->operands[0];
  }
  if (node.opcode == Opcode::kIsNull && first->type.id == kRecord &&
      first->is_operator(Opcode::kIfElse)) {
    return choose_value(first->operands[0], test_null(first->operands[1]),
                        test_null(first->operands[2]));
  }
  if (node.opcode == Opcode::kIsNull && (first->is_function(SqlFunction::kMakeRecord) ||
                                         first->is_function(SqlFunction::kMakeArray))) {
    return make_boolean(false);
  }
  if (!std::ranges::all_of(operands, is_any_literal)) {
    return nullptr;
  }
  try {
    SessionContext session;
    return make_literal(
        ExpressionEvaluator(session, {}).evaluate_expression(*replace_operands(node, operands)),
        node.type);
  } catch (const SqlError&) {
    return nullptr;  // It is an error only if it is reached.
  }
}

// Looks through the choices between records.
ExpressionPointer select_field(const SqlExpression& node, const ExpressionPointer& record) {
  const auto position = static_cast<std::size_t>(find_integer(node.operands[1]).value_or(0));
  if (record->is_operator(Opcode::kIfElse)) {
    return choose_value(record->operands[0], select_field(node, record->operands[1]),
                        select_field(node, record->operands[2]));
  }
  if (record->is_function(SqlFunction::kMakeRecord)) {
    return relabel_type(record->operands.at(position - 1), node.type);
  }
  return is_literal(record, {}) ? make_literal({}, node.type)
                                : replace_operands(node, {record, node.operands[1]});
}

}  // namespace

ExpressionPointer make_boolean(bool value) { return make_literal(value, kBool); }

ExpressionPointer make_integer(std::int64_t value) { return make_literal(value, kInt8); }

bool is_literal(const ExpressionPointer& value, ValueView expected) {
  return is_any_literal(value) && value->value.get_view() == expected;
}

std::optional<std::int64_t> find_integer(const ExpressionPointer& value) {
  return is_any_literal(value) && value->value.get_type() == ValueType::kInt64
             ? std::optional(value->value.get_int64())
             : std::nullopt;
}

ExpressionPointer fold_node(const SqlExpression& node, ExpressionList operands) {
  if (node.is_function(SqlFunction::kGetElement) && node.operands[0]->type.id == kRecord) {
    return select_field(node, operands[0]);
  }
  const ExpressionPointer simpler = node.kind == SqlExpression::Kind::kOperator && !operands.empty()
                                        ? simplify_operator(node, operands)
                                        : nullptr;
  return simpler ? relabel_type(simpler, node.type) : replace_operands(node, std::move(operands));
}

ExpressionPointer fold_operator(Opcode opcode, const SqlType& type, ExpressionList operands) {
  return fold_node({.kind = SqlExpression::Kind::kOperator, .type = type, .opcode = opcode},
                   std::move(operands));
}

ExpressionPointer test_truth(const ExpressionPointer& value) {
  return is_condition(*value)
             ? value
             : fold_operator(Opcode::kCoalesce, kBool, {value, make_boolean(false)});
}

ExpressionPointer test_null(const ExpressionPointer& value) {
  return fold_operator(Opcode::kIsNull, kBool, {value});
}

ExpressionPointer compare_symbols(Opcode opcode, const ExpressionPointer& left,
                                  const ExpressionPointer& right) {
  return test_truth(fold_operator(opcode, kBool, {left, right}));
}

ExpressionPointer conjoin(const ExpressionPointer& left, const ExpressionPointer& right) {
  return is_literal(right, false) ? right : fold_operator(Opcode::kAnd, kBool, {left, right});
}

ExpressionPointer disjoin(const ExpressionList& conditions) {
  ExpressionList operands;
  for (const ExpressionPointer& condition : conditions) {
    if (is_literal(condition, true)) {
      return condition;
    }
    if (!is_literal(condition, false)) {
      operands.push_back(condition);
    }
  }
  return operands.empty() ? make_boolean(false) : reduce_operands(Opcode::kOr, kBool, operands);
}

ExpressionPointer negate(const ExpressionPointer& condition) {
  return condition->is_operator(Opcode::kNot) ? condition->operands[0]
                                              : fold_operator(Opcode::kNot, kBool, {condition});
}

ExpressionPointer choose_value(const ExpressionPointer& condition, const ExpressionPointer& if_true,
                               const ExpressionPointer& if_false) {
  const bool is_same_literal = is_any_literal(if_true) && is_literal(if_false, if_true->value);
  return if_true == if_false || is_same_literal
             ? if_true
             : fold_operator(Opcode::kIfElse, if_true->type, {condition, if_true, if_false});
}

ExpressionPointer count_rows(const SymbolicRows& rows) {
  ExpressionList counts;
  for (const SymbolicRow& row : rows) {
    counts.push_back(row.count ? row.count
                               : fold_operator(Opcode::kToInt64, kInt8, {row.presence}));
  }
  return counts.empty() ? make_integer(0) : reduce_operands(Opcode::kAdd, kInt8, counts);
}

ExpressionPointer test_any_row(const SymbolicRows& rows) {
  ExpressionList conditions(rows.size());
  std::ranges::transform(rows, conditions.begin(), &SymbolicRow::presence);
  return disjoin(conditions);
}

}  // namespace tessdb::gateway
