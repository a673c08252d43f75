#pragma once

#include <array>
#include <vector>

#include "engine/program/opcode_table.h"
#include "tessdb/expression.h"
#include "tessdb/status.h"

namespace tessdb {

struct Table;

// The index of an expression's root in its ExpressionPool.
using ExpressionId = std::uint32_t;
inline constexpr ExpressionId kNoExpression = UINT32_MAX;

inline constexpr std::uint8_t kCachedValueCount = 16;

struct CompiledNode {
  Opcode opcode = Opcode::kLiteral;
  // The operands of an operator. For a leaf: the index of its literal, parameter or column, or an
  // operation index, a value index and a row index.
  std::array<std::uint32_t, 3> operands{};
  bool follows_all_columns = false;  // As in ResultPosition, until the operation is compiled.
  // Equal subexpressions of one operation share an index below kCachedValueCount.
  std::uint8_t cache_index = kCachedValueCount;
};

// What an expression may refer to. Each of the first four scopes includes the previous ones. A
// check or an index predicate has only columns, and a computed default only generated values.
enum class ExpressionScope : std::uint8_t {
  kParameters,
  kResults,
  kRow,
  kNewRow,
  kCheck,
  kDefault
};

// The expressions of a program or a table, with column names resolved and depth checked.
class ExpressionPool {
 public:
  // Does not check parameter, operation and value indexes. After an error the pool is unusable.
  Result<ExpressionId> add_expression(const Expression& expression, const Table& table,
                                      ExpressionScope scope);
  ExpressionId add_node(CompiledNode node);
  // Sets the cache_index of the nodes from `first` on, which are those of one operation.
  void find_common_subexpressions(ExpressionId first);

  [[nodiscard]] const std::vector<CompiledNode>& get_nodes() const { return nodes_; }
  [[nodiscard]] CompiledNode& get_mutable_node(ExpressionId id) { return nodes_[id]; }
  [[nodiscard]] ValueView get_literal(std::uint32_t index) const { return literals_[index]; }
  // Returns the memory of the nodes and the literals.
  [[nodiscard]] std::size_t count_bytes() const;

 private:
  Result<CompiledNode> compile_node(const ExpressionNode& source, const Table& table);
  // Returns true if the two have the same value for as long as an operation processes one row.
  [[nodiscard]] bool are_equivalent(ExpressionId left, ExpressionId right) const;

  std::vector<CompiledNode> nodes_;
  std::vector<Value> literals_;
};

}  // namespace tessdb
