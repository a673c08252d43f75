#include "gateway/executor/staged_row.h"

#include "gateway/sql_error.h"

namespace tessdb::gateway {

bool StagedRow::run_stages(const RowStages& stages, ExpressionEvaluator& evaluator) {
  for (const RowStage& stage : stages) {
    Value value = evaluator.evaluate_expression(*stage.value, views_);
    if (stage.kind == RowStage::Kind::kAssign) {
      set_entry(stage.row_index, std::move(value));
    } else if (value.get_view() != ValueView(true)) {
      if (stage.kind == RowStage::Kind::kRequire) {
        throw_unsupported(stage.feature);
      }
      return false;
    }
  }
  return true;
}

}  // namespace tessdb::gateway
