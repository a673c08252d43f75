#include "engine/program/compiled_expression.h"

#include <functional>

#include "common/errors.h"
#include "engine/program/result_position.h"
#include "engine/program/table.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

bool is_in_scope(Opcode opcode, ExpressionScope scope) {
  const bool is_in_program = scope != ExpressionScope::kCheck && scope != ExpressionScope::kDefault;
  switch (get_opcode_info(opcode).input) {
    case OpcodeInput::kNone:
      return is_in_program || is_storable_opcode(opcode);
    case OpcodeInput::kParameter:
      return is_in_program;
    case OpcodeInput::kResult:
      return is_in_program && scope >= ExpressionScope::kResults;
    case OpcodeInput::kRow:
      return is_in_program ? scope >= ExpressionScope::kRow
                           : scope == ExpressionScope::kCheck && opcode == Opcode::kColumn;
    case OpcodeInput::kNewRow:
      return scope == ExpressionScope::kNewRow;
    case OpcodeInput::kGenerated:
      return scope == ExpressionScope::kDefault;
  }
  return false;
}

Status check_opcode(Opcode opcode, ExpressionScope scope) {
  constexpr auto kScopeNames = std::to_array<std::string_view>(
      {"an expression of parameters", "a key, a limit or an expected value",
       "this condition or assignment", "this expression", "a check or an index predicate",
       "a computed default"});
  if (!is_known_opcode(opcode)) {
    return make_error(ErrorCode::kInvalidArgument, "expression has the unknown opcode {}",
                      static_cast<int>(opcode));
  }
  if (!is_in_scope(opcode, scope)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not allowed in {}", to_string(opcode),
                      kScopeNames[static_cast<std::size_t>(scope)]);
  }
  return {};
}

}  // namespace

Result<ExpressionId> ExpressionPool::add_expression(const Expression& expression,
                                                    const Table& table, ExpressionScope scope) {
  struct Subtree {
    ExpressionId root;
    std::size_t depth;
  };
  std::vector<Subtree> stack;
  for (const ExpressionNode& source : expression.get_nodes()) {
    TESSDB_RETURN_IF_ERROR(check_opcode(source.opcode, scope));
    const std::size_t operand_count = get_operand_count(source.opcode);
    if (stack.size() < operand_count) {
      return make_error(ErrorCode::kInvalidArgument, "operator {} has {} operands; expected {}",
                        to_string(source.opcode), stack.size(), operand_count);
    }
    TESSDB_ASSIGN_OR_RETURN(node, compile_node(source, table));
    std::size_t depth = 1;
    for (std::size_t index = operand_count; index-- > 0; stack.pop_back()) {
      node.operands[index] = stack.back().root;
      depth = std::max(depth, stack.back().depth + 1);
    }
    if (depth > kMaxExpressionDepth) {
      return make_error(ErrorCode::kLimitExceeded, "expression depth exceeds {}",
                        kMaxExpressionDepth);
    }
    stack.push_back({add_node(node), depth});
  }
  if (stack.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument, "expression yields {} values; expected 1",
                      stack.size());
  }
  return stack.back().root;
}

bool ExpressionPool::are_equivalent(ExpressionId left, ExpressionId right) const {
  const Opcode opcode = nodes_[left].opcode;
  if (opcode != nodes_[right].opcode || opcode == Opcode::kNewColumn) {
    return false;
  }
  const auto& left_operands = nodes_[left].operands;
  const auto& right_operands = nodes_[right].operands;
  if (opcode == Opcode::kLiteral) {
    return get_literal(left_operands[0]) == get_literal(right_operands[0]);
  }
  const std::size_t count = get_operand_count(opcode);
  if (count == 0) {
    return left_operands == right_operands;
  }
  // Operands precede their operator, so equivalent operators among them share an index already.
  return std::equal(left_operands.begin(), left_operands.begin() + count, right_operands.begin(),
                    [&](ExpressionId first, ExpressionId second) {
                      const CompiledNode& node = nodes_[first];
                      return get_operand_count(node.opcode) == 0
                                 ? are_equivalent(first, second)
                                 : node.cache_index < kCachedValueCount &&
                                       node.cache_index == nodes_[second].cache_index;
                    });
}

void ExpressionPool::find_common_subexpressions(ExpressionId first) {
  constexpr std::size_t kMaxNodeCount = 128;  // Bounds the comparisons for each node.
  const ExpressionId end = std::min(nodes_.size(), first + kMaxNodeCount);
  std::uint8_t cached_count = 0;
  for (ExpressionId later = first; later < end && cached_count < kCachedValueCount; ++later) {
    if (get_operand_count(nodes_[later].opcode) == 0) {
      continue;
    }
    for (ExpressionId earlier = first; earlier < later; ++earlier) {
      if (are_equivalent(earlier, later)) {
        std::uint8_t& index = nodes_[earlier].cache_index;
        index = index < kCachedValueCount ? index : cached_count++;
        nodes_[later].cache_index = index;
        break;
      }
    }
  }
}

std::size_t ExpressionPool::count_bytes() const {
  std::size_t bytes =
      nodes_.capacity() * sizeof(CompiledNode) + literals_.capacity() * sizeof(Value);
  for (const Value& literal : literals_) {
    bytes += literal.get_view().get_string_size();
  }
  return bytes;
}

ExpressionId ExpressionPool::add_node(CompiledNode node) {
  nodes_.push_back(node);
  return static_cast<ExpressionId>(nodes_.size() - 1);
}

Result<CompiledNode> ExpressionPool::compile_node(const ExpressionNode& source,
                                                  const Table& table) {
  const ValueView value = source.value;
  CompiledNode node{source.opcode, {source.index}};
  if (source.opcode == Opcode::kLiteral) {
    node.operands[0] = literals_.size();
    literals_.push_back(source.value);
  } else if (source.opcode == Opcode::kColumn || source.opcode == Opcode::kNewColumn) {
    TESSDB_ASSIGN_OR_RETURN(column_index, table.resolve_column(to_string(value)));
    node.operands[0] = column_index;
  } else if (source.opcode == Opcode::kResult) {
    const ResultPosition position = ResultPosition::decode(
        value.get_type() == ValueType::kInt64 ? value.get_int64() : INT32_MAX);
    node.operands[1] = position.value_index;
    node.operands[2] = position.row_index;
    node.follows_all_columns = position.follows_all_columns;
  }
  return node;
}

}  // namespace tessdb
