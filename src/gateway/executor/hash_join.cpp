#include "gateway/executor/hash_join.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <vector>

namespace tessdb::gateway {
namespace {

// Returns std::nullopt if a value is null, because that equals nothing.
std::optional<std::string> compute_join_key(const ExpressionList& values, RowView row,
                                            ExpressionEvaluator& evaluator) {
  Buffer key;
  for (const ExpressionPointer& expression : values) {
    const Value value = evaluator.evaluate_expression(*expression, row);
    if (value.is_null()) {
      return std::nullopt;
    }
    append_grouping_key(key, value);
  }
  return std::string(key.get_view());
}

}  // namespace

void join_by_hash(const Source& source, const RowBuffer& inputs, const RowBuffer& table_rows,
                  const ExecutionContext& context, RowConsumer consume) {
  boost::unordered_flat_map<std::string, std::vector<std::size_t>> rows_by_key;
  for (std::size_t index = 0; index < table_rows.size(); ++index) {
    if (auto key = compute_join_key(source.hash_keys, table_rows[index], context.evaluator)) {
      rows_by_key[*std::move(key)].push_back(index);
      check_memory_growth();
    }
  }
  std::vector<ValueView> row;
  for (std::size_t input_index = 0; input_index < inputs.size() && !rows_by_key.empty();
       ++input_index) {
    const auto key = compute_join_key(source.probe_keys, inputs[input_index], context.evaluator);
    const auto matches = key ? rows_by_key.find(*key) : rows_by_key.end();
    if (matches == rows_by_key.end()) {
      continue;
    }
    row.assign(inputs[input_index].begin(), inputs[input_index].end());
    for (const std::size_t index : matches->second) {
      context.task.yield_periodically();
      for (const std::uint32_t row_index : source.read.value().result_indexes) {
        row[row_index] = table_rows[index][row_index];
      }
      if (!consume(input_index, row)) {
        return;
      }
    }
  }
}

}  // namespace tessdb::gateway
