#include "gateway/executor/row_pipeline.h"

#include "engine/program/conversion.h"
#include "gateway/executor/window_evaluator.h"

namespace tessdb::gateway {
namespace {

std::size_t get_row_bytes(const std::vector<Value>& row) {
  std::size_t byte_count = sizeof(Value) * (row.size() + 1);
  for (const Value& value : row) {
    byte_count += value.get_view().get_string_size();
  }
  return byte_count;
}

}  // namespace

RowPipeline::RowPipeline(const Query& query, ExpressionEvaluator& evaluator, RowSink sink)
    : query_(query),
      plan_(query.output),
      evaluator_(evaluator),
      sink_(sink),
      offset_(compute_count(plan_.offset, sqlstate::kInvalidRowCountInOffset).value_or(0)),
      limit_(compute_count(plan_.limit, sqlstate::kInvalidRowCountInLimit).value_or(INT64_MAX)),
      values_(plan_.values.size()) {
  if (plan_.is_grouped) {
    grouper_.emplace(query, evaluator);
  }
  while (plan_.is_distinct && distinct_columns_.size() < plan_.columns.size()) {
    distinct_columns_.push_back(distinct_columns_.size());
  }
}

void RowPipeline::add_row(RowView row) {
  if (grouper_) {
    grouper_->add_row(row);
  } else {
    add_grouped_row(row);
  }
}

void RowPipeline::add_grouped_row(RowView row) {
  if (plan_.windows.empty()) {
    return project_row(row);
  }
  (window_rows_ ? *window_rows_ : window_rows_.emplace(query_.row_width)).add_row(row);
  check_buffer_size(window_rows_->get_byte_count(), "a window function");
}

std::uint64_t RowPipeline::finish_rows() {
  if (grouper_) {
    grouper_->finish_groups([this](RowView row) { add_grouped_row(row); });
  }
  if (window_rows_) {
    evaluate_windows(plan_.windows, *window_rows_, evaluator_,
                     [this](RowView row) { project_row(row); });
  }
  sort_rows();
  for (const std::vector<Value>& row : sorted_rows_) {
    values_.assign(row.begin(), row.end());
    emit_row();
  }
  return row_count_;
}

std::optional<std::uint64_t> RowPipeline::compute_count(const ExpressionPointer& count,
                                                        std::string_view error_code) {
  const Value value = count ? evaluator_.evaluate_expression(*count) : Value();
  if (value.is_null()) {
    return std::nullopt;
  }
  if (value.get_int64() < 0) {
    throw SqlError(error_code, "LIMIT and OFFSET must not be negative");
  }
  return value.get_int64();
}

void RowPipeline::project_row(RowView row) {
  if (is_complete()) {
    return;
  }
  std::size_t row_bytes = 0;
  for (std::size_t index = 0; index < values_.size(); ++index) {
    const SqlExpression& value = *plan_.values[index];
    if (value.kind == SqlExpression::Kind::kColumn) {
      values_[index] = row[value.index];
    } else {
      computed_values_.resize(values_.size());
      values_[index] = computed_values_[index] = evaluator_.evaluate_expression(value, row);
    }
    row_bytes += values_[index].get_string_size();
    check_buffer_size(row_bytes, "a row of the result");
  }
  if (plan_.is_distinct && is_duplicate(distinct_columns_)) {
    return;
  }
  if (plan_.sort_keys.empty()) {
    return emit_row();
  }
  byte_count_ += get_row_bytes(sorted_rows_.emplace_back(values_.begin(), values_.end()));
  if (sorted_rows_.size() / 2 > limit_ + offset_ && plan_.distinct_keys.empty()) {
    sort_rows();
  }
  check_buffer_size(byte_count_, "ORDER BY");
}

bool RowPipeline::is_duplicate(const std::vector<std::size_t>& value_indexes) {
  Buffer key;
  for (const std::size_t index : value_indexes) {
    const ValueView value = values_[index];
    const bool is_padded = plan_.values[index]->type == SqlTypeId::kChar && !value.is_null();
    append_grouping_key(key, is_padded ? ValueView(trim_spaces(value.get_string())) : value);
  }
  if (!distinct_rows_.emplace(key.get_view()).second) {
    return true;
  }
  byte_count_ += sizeof(std::string) + key.size();
  check_buffer_size(byte_count_, "DISTINCT");
  return false;
}

// Keeps only the rows that can still be output.
void RowPipeline::sort_rows() {
  std::ranges::stable_sort(sorted_rows_, [&](const auto& left, const auto& right) {
    return is_ordered_before(plan_.sort_keys, left, right);
  });
  for (; sorted_rows_.size() > limit_ + offset_ && plan_.distinct_keys.empty();
       sorted_rows_.pop_back()) {
    byte_count_ -= get_row_bytes(sorted_rows_.back());
  }
}

void RowPipeline::emit_row() {
  if (!plan_.distinct_keys.empty() && is_duplicate(plan_.distinct_keys)) {
    return;
  }
  if (offset_ > 0) {
    --offset_;
  } else if (!is_complete()) {
    ++row_count_;
    if (query_.returns_rows) {
      sink_(RowView(values_).first(plan_.columns.size()));
    }
  }
}

}  // namespace tessdb::gateway
