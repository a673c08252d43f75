#include "gateway/executor/row_grouper.h"

#include "gateway/types/array_value.h"

namespace tessdb::gateway {

RowGrouper::RowGrouper(const Query& query, ExpressionEvaluator& evaluator)
    : plan_(query.output), evaluator_(evaluator), first_rows_(query.row_width) {
  if (plan_.group_keys.empty()) {
    first_rows_.add_null_row();
    accumulators_.resize(plan_.aggregates.size());
  }
}

void RowGrouper::add_row(RowView row) {
  std::size_t index = find_group(row) * plan_.aggregates.size();
  for (const Aggregate& aggregate : plan_.aggregates) {
    Accumulator& accumulator = accumulators_[index++];
    const ValueView value =
        evaluator_.evaluate_part(*aggregate.argument, row, &aggregate == plan_.aggregates.data());
    if (aggregate.is_distinct) {
      key_.clear();
      append_grouping_key(key_, index);
      append_grouping_key(key_, value);
      if (!distinct_values_.emplace(key_.get_view()).second) {
        continue;
      }
      byte_count_ += sizeof(std::string) + key_.size();
    }
    if (!value.is_null()) {
      byte_count_ -= accumulator.value.get_view().get_string_size();
      accumulate_value(aggregate, value, accumulator);
      byte_count_ += aggregate.kind == AggregateKind::kArray
                         ? sizeof(Value) + value.get_string_size()
                         : accumulator.value.get_view().get_string_size();
    }
  }
  check_buffer_size(byte_count_ + first_rows_.get_byte_count(), "grouping");
}

void RowGrouper::finish_groups(RowSink sink) {
  const std::size_t aggregate_count = plan_.aggregates.size();
  std::vector<Value> results(aggregate_count);
  std::vector<ValueView> row;
  for (std::size_t group = 0; group < first_rows_.size(); ++group) {
    row.assign(first_rows_[group].begin(), first_rows_[group].end());
    for (std::size_t index = 0; index < aggregate_count; ++index) {
      const Aggregate& aggregate = plan_.aggregates[index];
      results[index] = compute_result(aggregate, accumulators_[group * aggregate_count + index]);
      row[aggregate.result->index] = results[index];
    }
    if (evaluator_.check_predicates(plan_.group_filter, row)) {
      sink(row);
    }
  }
}

std::size_t RowGrouper::find_group(RowView row) {
  if (plan_.group_keys.empty()) {
    return 0;
  }
  key_.clear();
  for (const ExpressionPointer& key : plan_.group_keys) {
    append_grouping_key(key_, evaluator_.evaluate_expression(*key, row));
  }
  const auto [entry, is_new] =
      group_indexes_.try_emplace(std::string(key_.get_view()), first_rows_.size());
  if (is_new) {
    first_rows_.add_row(row);
    accumulators_.resize(accumulators_.size() + plan_.aggregates.size());
    byte_count_ += sizeof(*entry) + key_.size() + plan_.aggregates.size() * sizeof(Accumulator);
  }
  return entry->second;
}

void RowGrouper::accumulate_value(const Aggregate& aggregate, ValueView value,
                                  Accumulator& accumulator) {
  ++accumulator.count;
  Value& total = accumulator.value;
  switch (aggregate.kind) {
    case AggregateKind::kCount:
      return;
    case AggregateKind::kArray:
      check_array_size(accumulator.count);
      accumulator.elements.emplace_back(value);
      return;
    case AggregateKind::kMin:
    case AggregateKind::kMax:
      // As in PostgreSQL, the last of equal values, such as 1.0 and 1.00, is the result.
      total = compute_operator(
          aggregate.kind == AggregateKind::kMin ? Opcode::kMinimum : Opcode::kMaximum, value,
          total);
      return;
    case AggregateKind::kSum:
      break;
  }
  if (value.get_type() == ValueType::kInt64) {
    accumulator.integer_sum += value.get_int64();
    return;
  }
  total = accumulator.count == 1 ? Value(value) : compute_operator(Opcode::kAdd, total, value);
  if (aggregate.result->type == SqlTypeId::kFloat4) {
    total = compute_cast(total, SqlTypeId::kFloat4);
  }
}

Value RowGrouper::compute_result(const Aggregate& aggregate, const Accumulator& accumulator) {
  if (aggregate.kind == AggregateKind::kCount) {
    return accumulator.count;
  }
  if (!accumulator.elements.empty()) {
    return make_array(accumulator.elements);
  }
  if (accumulator.count == 0 || !accumulator.value.is_null()) {
    return accumulator.value;
  }
  return compute_cast(get_or_throw(parse_decimal(fmt::format("{}", accumulator.integer_sum))),
                      aggregate.result->type);
}

}  // namespace tessdb::gateway
