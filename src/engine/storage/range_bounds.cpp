#include "engine/storage/range_bounds.h"

#include "engine/program/index_key.h"
#include "engine/program/key_encoding.h"

namespace tessdb {
namespace {

// Appends `values`, which belong to the columns from `first_position` on.
bool append_values(const CompiledOperation& operation, std::span<const ExpressionId> values,
                   std::size_t first_position, Evaluator& evaluator, Buffer& key) {
  if (is_key_order(operation.index)) {
    return evaluator.evaluate_key(
        values, std::span(operation.table->key_types).subspan(first_position), key);
  }
  const auto types = std::span(operation.index->types).subspan(first_position);
  for (std::size_t index = 0; index < values.size(); ++index) {
    *key.extend(1) = kIndexValueMarker;
    if (!evaluator.evaluate_key(values.subspan(index, 1), types.subspan(index), key)) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::optional<KeyRange> evaluate_bounds(const CompiledOperation& operation, Evaluator& evaluator,
                                        Buffer& key) {
  key.clear();
  if (!append_values(operation, operation.key, 0, evaluator, key)) {
    return std::nullopt;
  }
  const std::size_t prefix_size = key.size();
  KeyRange range{std::string(key.get_view()), get_prefix_successor(key.get_view()),
                 operation.is_descending};
  // As in a comparison, null is not within any bound.
  if (!is_key_order(operation.index) &&
      !(operation.start_key.empty() && operation.end_key.empty())) {
    range.upper = range.lower + kIndexNullMarker;
  }
  for (const bool is_start : {true, false}) {
    const std::vector<ExpressionId>& values = is_start ? operation.start_key : operation.end_key;
    if (values.empty()) {
      continue;
    }
    key.truncate(prefix_size);
    if (!append_values(operation, values, operation.key.size(), evaluator, key)) {
      return std::nullopt;
    }
    const bool is_exclusive = is_start ? operation.is_start_exclusive : operation.is_end_exclusive;
    const bool is_lower = is_start != operation.is_descending;
    std::string& bound = is_lower ? range.lower : range.upper;
    bound = is_exclusive == is_lower ? get_prefix_successor(key.get_view())
                                     : std::string(key.get_view());
    if (is_lower && bound.empty()) {
      return std::nullopt;
    }
  }
  return range.contains(range.lower) ? std::optional(std::move(range)) : std::nullopt;
}

}  // namespace tessdb
