#include "gateway/executor/row_pipeline.h"

#include "gateway/sql_error.h"
#include "program/operators.h"

namespace tessdb::gateway {
namespace {

// Precondition: the operator returns a number, a bool or one of its operands.
ValueView apply_operator(Opcode opcode, ValueView left, ValueView right) {
  ScratchArena arena;
  Status error;
  const ValueView result = tessdb::apply_operator(opcode, left, right, arena, error);
  throw_if_error(error);
  return result;
}

std::optional<std::uint64_t> read_count(const SlotValues& slots, std::optional<SlotIndex> slot,
                                        std::string_view error_code) {
  if (!slot || slots[*slot].is_null()) {
    return std::nullopt;
  }
  if (slots[*slot].get_int64() < 0) {
    throw SqlError(error_code, "LIMIT and OFFSET must not be negative");
  }
  return slots[*slot].get_int64();
}

std::size_t get_row_bytes(const std::vector<Value>& row) {
  std::size_t byte_count = sizeof(Value) * (row.size() + 1);
  for (const Value& value : row) {
    byte_count += value.get_view().get_string_size();
  }
  return byte_count;
}

bool is_ordered_before(const std::vector<SortKey>& keys, const std::vector<Value>& left,
                       const std::vector<Value>& right) {
  for (const SortKey& key : keys) {
    const ValueView first = left[key.value_index];
    const ValueView second = right[key.value_index];
    if (first.is_null() != second.is_null()) {
      return first.is_null() == key.has_nulls_first;
    }
    if (apply_operator(Opcode::kIsDistinct, first, second).get_bool()) {
      return apply_operator(Opcode::kLess, first, second).get_bool() != key.is_descending;
    }
  }
  return false;
}

}  // namespace

RowPipeline::RowPipeline(const Plan& plan, SlotValues& slots, RowSink sink)
    : plan_(plan),
      slots_(slots),
      sink_(sink),
      offset_(
          read_count(slots, plan.output.offset, sqlstate::kInvalidRowCountInOffset).value_or(0)),
      limit_(read_count(slots, plan.output.limit, sqlstate::kInvalidRowCountInLimit)
                 .value_or(INT64_MAX)),
      accumulators_(plan.output.aggregates.size()) {}

void RowPipeline::add_result(const OperationResult& result) {
  result.read_values(values_);
  const std::size_t width = result.get_value_count();
  for (std::size_t index = 0; index < result.get_row_count(); ++index) {
    add_row(std::span(values_).subspan(index * width, width));
  }
}

void RowPipeline::add_row(std::span<const ValueView> row) {
  if (!accumulators_.empty()) {
    for (std::size_t index = 0; index < row.size(); ++index) {
      accumulate_value(plan_.output.aggregates[index].kind, row[index], accumulators_[index]);
    }
  } else if (!plan_.table) {
    buffer_computed_row();
  } else if (plan_.output.sort_keys.empty()) {
    emit_row(row);
  } else {
    buffered_bytes_ += get_row_bytes(buffered_rows_.emplace_back(row.begin(), row.end()));
    if (buffered_rows_.size() / 2 > limit_ + offset_) {
      sort_rows();
    }
    if (buffered_bytes_ > kMaxBufferedRowBytes) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "ORDER BY needs more than {} bytes of memory",
                     kMaxBufferedRowBytes)
          .with_hint("Add a LIMIT, or sort in the client.");
    }
  }
}

std::uint64_t RowPipeline::finish_rows() {
  for (std::size_t index = 0; index < accumulators_.size(); ++index) {
    const Aggregate& aggregate = plan_.output.aggregates[index];
    Accumulator& accumulator = accumulators_[index];
    if (aggregate.kind == AggregateKind::kCount) {
      accumulator.value = accumulator.count;
    } else if (accumulator.count > 0 && accumulator.value.is_null()) {
      if (accumulator.integer_sum < INT64_MIN || accumulator.integer_sum > INT64_MAX) {
        throw SqlError(sqlstate::kNumericValueOutOfRange, "sum is out of the range of bigint");
      }
      accumulator.value = static_cast<std::int64_t>(accumulator.integer_sum);
    }
    slots_[aggregate.result_slot] = accumulator.value;
  }
  if (!accumulators_.empty()) {
    buffer_computed_row();
  }
  sort_rows();
  for (const std::vector<Value>& row : buffered_rows_) {
    values_.assign(row.begin(), row.end());
    emit_row(values_);
  }
  return row_count_;
}

void RowPipeline::accumulate_value(AggregateKind kind, ValueView value, Accumulator& accumulator) {
  accumulator.count += !value.is_null();
  if (value.is_null() || kind == AggregateKind::kCount) {
    return;
  }
  if (kind != AggregateKind::kSum) {
    accumulator.value =
        apply_operator(kind == AggregateKind::kMin ? Opcode::kMinimum : Opcode::kMaximum,
                       accumulator.value, value);
  } else if (value.get_type() == ValueType::kInt64) {
    accumulator.integer_sum += value.get_int64();
  } else {
    accumulator.value =
        accumulator.count == 1 ? value : apply_operator(Opcode::kAdd, accumulator.value, value);
  }
}

void RowPipeline::buffer_computed_row() {
  std::vector<Value>& row = buffered_rows_.emplace_back();
  for (const ExpressionId root : plan_.output.computed_columns) {
    row.push_back(plan_.slots.evaluate_expression(root, slots_));
  }
}

// Keeps only the rows that can still be output.
void RowPipeline::sort_rows() {
  std::stable_sort(buffered_rows_.begin(), buffered_rows_.end(),
                   [&](const auto& left, const auto& right) {
                     return is_ordered_before(plan_.output.sort_keys, left, right);
                   });
  for (; buffered_rows_.size() > limit_ + offset_; buffered_rows_.pop_back()) {
    buffered_bytes_ -= get_row_bytes(buffered_rows_.back());
  }
}

void RowPipeline::emit_row(std::span<const ValueView> row) {
  if (offset_ > 0) {
    --offset_;
  } else if (!is_complete()) {
    ++row_count_;
    if (plan_.returns_rows) {
      sink_(row.first(plan_.output.columns.size()));
    }
  }
}

}  // namespace tessdb::gateway
