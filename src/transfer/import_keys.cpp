#include "transfer/import_keys.h"

#include "common/errors.h"
#include "engine/program/conversion.h"
#include "engine/program/evaluator.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/opcode_table.h"
#include "security/crypto.h"

namespace tessdb::transfer {
namespace {

std::vector<Opcode> list_generated_leaves(const ColumnSchema& column) {
  std::vector<Opcode> opcodes;
  for (const ExpressionNode& node : column.computed_default.get_nodes()) {
    if (get_opcode_info(node.opcode).input == OpcodeInput::kGenerated) {
      opcodes.push_back(node.opcode);
    }
  }
  return opcodes;
}

Result<std::vector<Value>> generate_leaves(Client& client, const std::string& table,
                                           const ColumnSchema& column, std::uint32_t count) {
  std::vector<Value> values;
  if (list_generated_leaves(column).front() == Opcode::kNextValue) {
    TESSDB_ASSIGN_OR_RETURN(first, client.allocate_sequence_values(table, column.name, count));
    while (values.size() < count) {
      values.emplace_back(first + std::ssize(values));
    }
    return values;
  }
  constexpr std::size_t kIdBytes = 16;
  const std::string bytes = generate_random_bytes(count * kIdBytes);
  while (values.size() < count) {
    values.emplace_back(Bytes{ByteView(bytes).substr(values.size() * kIdBytes, kIdBytes)});
  }
  return values;
}

}  // namespace

std::optional<std::size_t> find_generated_key(const TableSchema& table,
                                              const std::vector<std::string>& columns) {
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    const ColumnSchema& column = table.columns[index];
    const std::vector<Opcode> leaves = list_generated_leaves(column);
    if (leaves.size() == 1 && leaves.front() != Opcode::kCurrentTime &&
        std::ranges::count(table.primary_key, column.name) > 0 &&
        std::ranges::count(columns, column.name) == 0) {
      return index;
    }
  }
  return std::nullopt;
}

Result<std::vector<Value>> generate_keys(Client& client, const std::string& table,
                                         const ColumnSchema& column, std::uint32_t count) {
  TESSDB_ASSIGN_OR_RETURN(values, generate_leaves(client, table, column, count));
  Expression expression = column.computed_default;
  rewrite_nodes(expression, [](ExpressionNode& node) {
    if (get_opcode_info(node.opcode).input == OpcodeInput::kGenerated) {
      node = {Opcode::kParameter, 0};
    }
  });
  ExpressionPool expressions;
  TESSDB_ASSIGN_OR_RETURN(root,
                          expressions.add_expression(expression, {}, ExpressionScope::kParameters));
  Evaluator evaluator;
  for (Value& value : values) {
    const ValueView leaf = value;
    evaluator.reset(&expressions, {&leaf, 1});
    const ValueView key = evaluator.evaluate_as_type(root, column.type, "the default");
    TESSDB_RETURN_IF_ERROR(evaluator.get_error());
    // The cluster rejects the row of a key that its column cannot store.
    Result<Value> stored = assign_value(key, column.get_type());
    value = stored.is_ok() ? *std::move(stored) : Value(key);
  }
  return values;
}

}  // namespace tessdb::transfer
