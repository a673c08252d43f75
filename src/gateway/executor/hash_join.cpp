#include "gateway/executor/hash_join.h"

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

HashJoin::HashJoin(const Source& source, RowBuffer table_rows, const ExecutionContext& context)
    : source_(source), table_rows_(std::move(table_rows)), context_(context) {
  for (std::size_t index = 0; index < table_rows_.size(); ++index) {
    if (auto key = compute_join_key(source_.hash_keys, table_rows_[index], context_.evaluator)) {
      rows_by_key_[*std::move(key)].push_back(index);
      check_memory_growth();
    }
  }
}

void HashJoin::join_rows(const RowBuffer& inputs, RowConsumer consume) const {
  std::vector<ValueView> row;
  for (std::size_t input_index = 0; input_index < inputs.size() && !rows_by_key_.empty();
       ++input_index) {
    const auto key = compute_join_key(source_.probe_keys, inputs[input_index], context_.evaluator);
    const auto matches = key ? rows_by_key_.find(*key) : rows_by_key_.end();
    if (matches == rows_by_key_.end()) {
      continue;
    }
    row.assign(inputs[input_index].begin(), inputs[input_index].end());
    for (const std::size_t index : matches->second) {
      context_.task.yield_periodically();
      for (const std::uint32_t row_index : source_.read.value().result_indexes) {
        row[row_index] = table_rows_[index][row_index];
      }
      if (!consume(input_index, row)) {
        return;
      }
    }
  }
}

}  // namespace tessdb::gateway
