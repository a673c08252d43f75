#include "engine/program/padded_keys.h"

#include "engine/program/conversion.h"
#include "engine/program/key_encoding.h"
#include "engine/program/operators.h"
#include "tessdb/limits.h"

namespace tessdb {

std::vector<std::string> list_key_forms(const CompiledOperation& operation, Evaluator& evaluator) {
  const Table& table = *operation.table;
  const std::vector<std::uint16_t>& columns =
      operation.unique_key != nullptr ? operation.unique_key->columns : table.key_columns;
  std::array<Buffer, 3> keys;
  for (std::size_t index = 0; index < operation.key.size(); ++index) {
    const ColumnSchema& column = table.schema.columns[columns[index]];
    const ValueView value =
        evaluator.evaluate_as_type(operation.key[index], column.type, "key value");
    if (value.is_null() || value.get_string_size() > kMaxKeySize) {
      return {};
    }
    ValueView given = value;
    std::string padded;
    const bool is_char = column.modifier.variant == TypeVariant::kChar;
    if (is_char) {
      // The root of the expression trims its first operand.
      const CompiledNode& root =
          evaluator.get_inputs().expressions->get_nodes()[operation.key[index]];
      given = evaluator.evaluate_expression(root.operands[0]);
      const std::size_t length =
          std::min<std::size_t>(column.modifier.precision.value_or(0), kMaxKeySize);
      padded = value.get_string();
      padded.append(length - std::min(length, count_characters(padded)), ' ');
    }
    if (!evaluator.consume_steps(padded.size() / kOperandBytesPerStep)) {
      return {};
    }
    append_key_value(keys[0], given.get_string_size() <= kMaxKeySize ? given : value);
    append_key_value(keys[1], value);
    append_key_value(keys[2], is_char ? ValueView(std::string_view(padded)) : value);
  }
  std::vector<std::string> forms;
  for (const Buffer& key : keys) {
    if (key.size() <= kMaxKeySize && std::ranges::count(forms, key.get_view()) == 0) {
      forms.emplace_back(key.get_view());
    }
  }
  return forms;
}

std::vector<std::size_t> list_char_columns(const TableSchema& schema) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < schema.columns.size(); ++index) {
    if (schema.columns[index].modifier.variant == TypeVariant::kChar) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace tessdb
