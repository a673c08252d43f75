#include "gateway/expression/sql_expression.h"

#include <algorithm>
#include <atomic>

#include "engine/program/column_type.h"
#include "gateway/expression/row_function.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/memory_growth.h"
#include "gateway/sql_error.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using Kind = SqlExpression::Kind;

// BETWEEN, IN, NULLIF and abs repeat an operand, so nesting them multiplies the node count.
constexpr std::size_t kMaxNodeCount = 2 << 20;
constexpr std::size_t kMaxDepth = 1000;
// The levels that the planner may add above an expression that it pushes down.
constexpr std::size_t kReservedDepth = 24;

bool is_same_row_function(const RowFunction* left, const RowFunction* right) {
  return left == right ||
         (left != nullptr && right != nullptr && left->routine && left->routine == right->routine);
}

}  // namespace

ExpressionPointer make_node(SqlExpression node) {
  check_memory_growth();
  node.has_call = node.row_function != nullptr;
  for (const ExpressionPointer& operand : node.operands) {
    node.sources |= operand->sources;
    node.function_sources |=
        node.kind == Kind::kFunction ? operand->sources : operand->function_sources;
    node.is_volatile |= operand->is_volatile;
    node.has_call |= operand->has_call;
    node.has_effect |= operand->has_effect;
    node.node_count += operand->node_count;
    node.depth = std::max(node.depth, operand->depth + 1);
    if (node.node_count > kMaxNodeCount || node.depth > kMaxDepth) {
      throw SqlError(sqlstate::kStatementTooComplex,
                     "an expression has more than {} nodes or {} levels", kMaxNodeCount, kMaxDepth);
    }
  }
  const bool has_volatile_root = node.has_volatile_root();
  node.is_volatile |= has_volatile_root;
  node.has_effect |= has_volatile_root || (node.row_function && node.row_function->is_volatile);
  if (node.call_id == 0 && (has_volatile_root || node.row_function)) {
    static std::atomic<std::uint64_t> last_call_id = 0;
    node.call_id = last_call_id.fetch_add(1, std::memory_order_relaxed) + 1;
  }
  return std::make_shared<const SqlExpression>(std::move(node));
}

bool SqlExpression::has_volatile_root() const {
  if (kind != Kind::kFunction) {
    return is_operator(Opcode::kRandomId);
  }
  const auto session_function = static_cast<SessionFunction>(index);
  return function == SqlFunction::kNextValue ||
         (function == SqlFunction::kSessionCall &&
          (session_function == SessionFunction::kSleep ||
           session_function == SessionFunction::kSetSetting ||
           session_function == SessionFunction::kAdvanceSequence ||
           session_function == SessionFunction::kOutcome)) ||
         (function == SqlFunction::kScalar && get_scalar_function(index).is_volatile) ||
         // As in PostgreSQL, a subquery runs again only if it refers to the current row.
         (function == SqlFunction::kCall && row_function->is_volatile &&
          (row_function->routine || sources != 0));
}

bool SqlExpression::is_pushable(SourceSet source) const {
  return (function_sources & source) == 0 && !has_effect &&
         (sources == 0 || depth + kReservedDepth < kMaxExpressionDepth);
}

ExpressionPointer make_literal(Value value, SqlType type) {
  return make_node({.type = type, .value = std::move(value)});
}

ExpressionPointer make_parameter(std::uint32_t index, SqlType type) {
  return make_node({.kind = Kind::kParameter, .type = type, .index = index});
}

ExpressionPointer make_column(SourceSet source, std::size_t row_index, SqlType type,
                              std::string_view name) {
  return make_node({.kind = Kind::kColumn,
                    .type = type,
                    .index = static_cast<std::uint32_t>(row_index),
                    .value = name,
                    .sources = source});
}

ExpressionPointer make_operator(Opcode opcode, SqlType type, ExpressionList operands) {
  return make_node(
      {.kind = Kind::kOperator, .type = type, .opcode = opcode, .operands = std::move(operands)});
}

ExpressionPointer make_function(SqlFunction function, SqlType type, ExpressionList operands) {
  return make_node({.kind = Kind::kFunction,
                    .type = type,
                    .function = function,
                    .computed_type = type,
                    .operands = std::move(operands)});
}

ExpressionPointer make_session_call(SessionFunction function, SqlType type,
                                    ExpressionList operands) {
  return make_node({.kind = Kind::kFunction,
                    .type = type,
                    .index = static_cast<std::uint32_t>(function),
                    .operands = std::move(operands)});
}

ExpressionPointer make_call(std::shared_ptr<const RowFunction> function, CallMode mode,
                            ExpressionList arguments) {
  const SqlType type = mode == CallMode::kExists  ? SqlTypeId::kBool
                       : mode == CallMode::kArray ? function->columns[0].type.get_array_type()
                                                  : function->columns[0].type;
  return make_node({.kind = Kind::kFunction,
                    .type = type,
                    .function = SqlFunction::kCall,
                    .computed_type = type,
                    .index = static_cast<std::uint32_t>(mode),
                    .operands = std::move(arguments),
                    .row_function = std::move(function)});
}

ExpressionPointer replace_operands(const SqlExpression& node, ExpressionList operands) {
  return make_node({node.kind, node.type, node.opcode, node.function, node.computed_type,
                    node.index, node.value, std::move(operands), node.row_function, node.call_id});
}

ExpressionPointer make_field(const ExpressionPointer& record, std::size_t index) {
  const SqlType type = record->type.row_type->fields[index].type;
  if (record->is_function(SqlFunction::kMakeRecord)) {
    return relabel_type(record->operands[index], type);
  }
  if (record->kind == Kind::kLiteral && record->value.is_null()) {
    return make_literal({}, type);
  }
  return make_function(
      SqlFunction::kGetElement, type,
      {record, make_literal(static_cast<std::int64_t>(index + 1), SqlTypeId::kInt4)});
}

ExpressionPointer make_cast(ExpressionPointer value, SqlType type) {
  return make_operator(
      Opcode::kCast, type,
      {std::move(value), make_literal(pack_column_type(type.get_column_type()), {})});
}

ExpressionPointer relabel_type(const ExpressionPointer& value, SqlType type) {
  if (value->type == type && value->type.enum_type == type.enum_type &&
      value->type.element_enum_type == type.element_enum_type) {
    return value;
  }
  auto copy = std::make_shared<SqlExpression>(*value);
  copy->type = type;
  return copy;
}

ExpressionPointer reduce_operands(Opcode opcode, SqlType type,
                                  std::span<const ExpressionPointer> operands) {
  if (operands.size() == 1) {
    return operands.front();
  }
  const std::size_t half = operands.size() / 2;
  return make_operator(opcode, type,
                       {reduce_operands(opcode, type, operands.first(half)),
                        reduce_operands(opcode, type, operands.subspan(half))});
}

void flatten_operator(Opcode opcode, const ExpressionPointer& expression,
                      ExpressionList& operands) {
  if (!expression->is_operator(opcode)) {
    return operands.push_back(expression);
  }
  for (const ExpressionPointer& operand : expression->operands) {
    flatten_operator(opcode, operand, operands);
  }
}

void collect_columns(const ExpressionPointer& expression, ExpressionList& columns) {
  if (expression->kind == Kind::kColumn) {
    columns.push_back(expression);
  } else if (expression->sources != 0) {
    for (const ExpressionPointer& operand : expression->operands) {
      collect_columns(operand, columns);
    }
  }
}

bool has_subquery(const ExpressionPointer& value) {
  return value->has_call && ((value->row_function && !value->row_function->routine) ||
                             std::ranges::any_of(value->operands, has_subquery));
}

bool is_same_expression(const SqlExpression& left, const SqlExpression& right) {
  return left.kind == right.kind && left.opcode == right.opcode &&
         left.function == right.function && left.index == right.index &&
         left.node_count == right.node_count && left.value.get_view() == right.value.get_view() &&
         left.computed_type == right.computed_type &&
         is_same_row_function(left.row_function.get(), right.row_function.get()) &&
         std::ranges::equal(
             left.operands, right.operands, [&](const auto& first, const auto& second) {
               return (left.kind != Kind::kFunction || first->type.id == second->type.id) &&
                      is_same_expression(*first, *second);
             });
}

}  // namespace tessdb::gateway
