#include "gateway/executor/suspended_query.h"

namespace tessdb::gateway {

bool SuspendedQuery::is_suspendable(const Plan& plan) {
  const Query& query = plan.get_main_query();
  const OutputPlan& output = query.output;
  const auto is_sort_key = [&](const SortKey& key) {
    return output.values[key.value_index]->has_effect;
  };
  return !plan.has_write() && query.has_effect && query.has_only_column_effects &&
         !query.has_read_in_output_effect &&
         std::ranges::count(plan.queries, true, &Query::has_effect) == 1 &&
         !output.combines_rows() && !output.is_distinct && output.distinct_keys.empty() &&
         !output.offset && !output.postpones_last_source &&
         std::ranges::none_of(output.sort_keys, is_sort_key) &&
         std::ranges::none_of(output.values, [](const ExpressionPointer& value) {
           return value->has_effect && has_subquery(value);
         });
}

void SuspendedQuery::read_rows(const Plan& plan, const ExecutionContext& context) {
  const auto reading_plan = std::make_shared<Plan>(plan);
  reading_plan->program = nullptr;
  Query& query = reading_plan->queries.back();
  OutputPlan& output = query.output;
  const std::size_t value_count = output.values.size();
  values_.clear();
  for (std::size_t index = 0; index < output.columns.size(); ++index) {
    ExpressionPointer& value = output.values[index];
    values_.push_back(value->has_effect
                          ? std::exchange(value, make_literal({}, value->type))
                          : make_column(kVariableSource, query.row_width + index, value->type));
  }
  // The indexes of the other values must not change.
  for (std::size_t index = 0; index < query.row_width; ++index) {
    output.values.push_back(make_column(kVariableSource, index, {}));
  }
  output.columns.resize(output.values.size());

  const auto rows = std::make_shared<RowBuffer>(output.values.size());
  std::vector<ValueView> stored_row;
  execute_plan(*reading_plan, context.replace_evaluator(context.evaluator), [&](RowView row) {
    stored_row.assign(row.begin(), row.end());
    std::rotate(stored_row.begin(), stored_row.begin() + static_cast<std::ptrdiff_t>(value_count),
                stored_row.end());
    rows->add_row(stored_row);
  });
  plan_ = reading_plan;
  rows_ = rows;
}

std::uint64_t SuspendedQuery::fetch_rows(const ExecutionContext& context, RowSink sink,
                                         std::uint64_t row_limit) {
  const std::size_t row_count = std::min<std::uint64_t>(row_limit, rows_->size() - next_row_index_);
  RowBuffer results(values_.size());
  compute_output_values(*plan_, context, values_, *rows_, next_row_index_,
                        next_row_index_ + row_count, [&](RowView row) {
                          results.add_row(row);
                          check_buffer_size(results.get_byte_count(), "the result",
                                            context.transaction.get_buffer_limit());
                        });
  if (context.ends_transaction) {
    context.transaction.commit();
  }
  next_row_index_ += row_count;
  for (std::size_t index = 0; index < row_count; ++index) {
    sink(results[index]);
  }
  return row_count;
}

}  // namespace tessdb::gateway
