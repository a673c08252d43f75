#pragma once

#include <string>
#include <vector>

#include "gateway/expression/name_scope.h"
#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

// A computation that runs exactly once for each row that reaches it. Later expressions refer to its
// result, so they can be repeated or omitted freely.
struct RowStage {
  enum class Kind : std::uint8_t {
    kAssign,   // Stores `value` at `row_index`.
    kFilter,   // Skips the row unless `value` is true.
    kRequire,  // Throws 0A000 for `feature` unless `value` is true.
  };

  Kind kind = Kind::kAssign;
  ExpressionPointer value;
  std::size_t row_index = 0;
  std::string feature{};
};

// They run in this order.
using RowStages = std::vector<RowStage>;

// Appends a stage that computes `value`, and returns the new entry of the row that has it.
inline ExpressionPointer store_in_row(const ExpressionPointer& value, NameScope& scope,
                                      RowStages& stages) {
  stages.push_back({RowStage::Kind::kAssign, value, scope.allocate_entries(1)});
  return make_column(kVariableSource, stages.back().row_index, value->type);
}

}  // namespace tessdb::gateway
