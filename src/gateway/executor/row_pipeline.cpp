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
  for (const std::size_t index : plan_.postponed_values) {
    is_postponed_.resize(values_.size());
    is_postponed_[index] = true;
  }
}

void RowPipeline::add_row(RowView row) {
  if (grouper_) {
    grouper_->add_row(group_row_.extend_row(row, plan_.group_stages, evaluator_));
  } else {
    add_grouped_row(row);
  }
}

void RowPipeline::add_grouped_row(RowView row) {
  if (plan_.windows.empty()) {
    return project_row(row);
  }
  (window_rows_ ? *window_rows_ : window_rows_.emplace(query_.row_width))
      .add_row(window_row_.extend_row(row, plan_.window_stages, evaluator_));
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
  for (auto row = sorted_rows_.begin(); row != sorted_rows_.end() && !is_complete(); ++row) {
    emit_sorted_row(*row);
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

void RowPipeline::compute_value(std::size_t index, RowView row) {
  const SqlExpression& value = *plan_.values[index];
  if (value.kind == SqlExpression::Kind::kColumn) {
    values_[index] = row[value.index];
  } else {
    computed_values_.resize(values_.size());
    values_[index] = computed_values_[index] = evaluator_.evaluate_expression(value, row);
  }
  value_bytes_ += values_[index].get_string_size();
  check_buffer_size(value_bytes_, "a row of the result");
}

void RowPipeline::project_row(RowView row) {
  if (is_complete() || !evaluator_.check_predicates(plan_.outer_filter, row)) {
    return;
  }
  row = sort_row_.extend_row(row, plan_.sort_stages, evaluator_);
  value_bytes_ = 0;
  for (std::size_t index = 0; index < values_.size(); ++index) {
    if (is_postponed_.empty() || !is_postponed_[index]) {
      compute_value(index, row);
    }
  }
  if (plan_.is_distinct && is_duplicate(distinct_columns_)) {
    return;
  }
  if (plan_.sort_keys.empty()) {
    return is_first_of_key() ? emit_row() : void();
  }
  std::vector<Value>& sorted_row = sorted_rows_.emplace_back(values_.begin(), values_.end());
  if (!is_postponed_.empty()) {
    sorted_row.insert(sorted_row.end(), row.begin(), row.end());
  }
  byte_count_ += get_row_bytes(sorted_row);
  if (sorted_rows_.size() / 2 > limit_ + offset_ && plan_.distinct_keys.empty() && !expander_) {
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
  for (; sorted_rows_.size() > limit_ + offset_ && plan_.distinct_keys.empty() && !expander_;
       sorted_rows_.pop_back()) {
    byte_count_ -= get_row_bytes(sorted_rows_.back());
  }
}

// As in PostgreSQL, the rows that OFFSET skips are computed too.
void RowPipeline::emit_sorted_row(const std::vector<Value>& sorted_row) {
  const auto input_begin = sorted_row.begin() + std::ssize(values_);
  std::copy(sorted_row.begin(), input_begin, values_.begin());
  if (!is_first_of_key()) {
    return;
  }
  const auto complete_row = [&](RowView row) {
    value_bytes_ = 0;
    for (const std::size_t index : plan_.postponed_values) {
      compute_value(index, row);
    }
    emit_row();
    return !is_complete();
  };
  const std::vector<ValueView> row(input_begin, sorted_row.end());
  expander_ ? expander_(row, complete_row) : void(complete_row(row));
}

bool RowPipeline::is_first_of_key() {
  return plan_.distinct_keys.empty() || !is_duplicate(plan_.distinct_keys);
}

void RowPipeline::emit_row() {
  if (offset_ > 0) {
    --offset_;
  } else if (row_count_ < limit_) {
    ++row_count_;
    if (query_.returns_rows) {
      sink_(RowView(values_).first(query_.locks_rows ? values_.size() : plan_.columns.size()));
    }
  }
}

}  // namespace tessdb::gateway
