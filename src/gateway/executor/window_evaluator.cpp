#include "gateway/executor/window_evaluator.h"

#include <algorithm>
#include <numeric>

#include "gateway/executor/row_grouper.h"

namespace tessdb::gateway {
namespace {

// The values of one entry of the row, for all rows.
struct ComputedColumn {
  std::size_t row_index = 0;
  std::vector<Value> values;
};

// One WindowCall. A position is an index of `order_`.
class WindowEvaluator {
 public:
  WindowEvaluator(const WindowCall& call, const RowBuffer& rows, ExpressionEvaluator& evaluator,
                  std::size_t& byte_count)
      : call_(call), rows_(rows), evaluator_(evaluator), byte_count_(byte_count) {}

  std::vector<ComputedColumn> compute_columns() {
    for (const Aggregate& aggregate : call_.aggregates) {
      columns_.push_back({aggregate.result->index, std::vector<Value>(rows_.size())});
    }
    if (call_.result) {
      columns_.push_back({call_.result->index, std::vector<Value>(rows_.size())});
    }
    sort_rows();
    for (std::int64_t begin = 0; begin < std::ssize(order_);) {
      const std::int64_t end = find_group_end(call_.partition_keys, begin);
      compute_partition(begin, end);
      begin = end;
    }
    return std::move(columns_);
  }
  std::vector<std::size_t> take_order() { return std::move(order_); }

 private:
  struct Range {
    std::int64_t begin = 0;
    std::int64_t end = 0;
  };

  Value count_bytes(Value value) {
    byte_count_ += sizeof(value) + value.get_view().get_string_size();
    check_buffer_size(byte_count_, "a window function");
    return value;
  }

  Value evaluate_at(const ExpressionPointer& value, std::int64_t position) {
    return evaluator_.evaluate_expression(*value, rows_[order_[position]]);
  }

  void sort_rows() {
    keys_.resize(rows_.size());
    for (std::size_t index = 0; index < rows_.size(); ++index) {
      for (const ExpressionPointer& key : call_.keys) {
        keys_[index].push_back(count_bytes(evaluator_.evaluate_expression(*key, rows_[index])));
      }
    }
    order_.resize(rows_.size());
    std::iota(order_.begin(), order_.end(), 0);
    std::ranges::stable_sort(order_, [&](std::size_t left, std::size_t right) {
      return is_ordered_before(call_.sort_keys, keys_[left], keys_[right]);
    });
  }

  [[nodiscard]] std::int64_t find_group_end(const std::vector<SortKey>& keys,
                                            std::int64_t begin) const {
    std::int64_t end = begin + 1;
    while (end < std::ssize(order_) &&
           !is_ordered_before(keys, keys_[order_[begin]], keys_[order_[end]])) {
      ++end;
    }
    return end;
  }

  void compute_partition(std::int64_t begin, std::int64_t end) {
    Range peers{begin, begin};
    std::int64_t peer_group_count = 0;
    for (std::int64_t position = begin; position < end; ++position) {
      if (position == peers.end) {
        peers = {position, find_group_end(call_.sort_keys, position)};
        ++peer_group_count;
      }
      const Range current = call_.includes_peers ? peers : Range{position, position + 1};
      const Range frame = {
          call_.start_offset ? std::clamp(current.begin + *call_.start_offset, begin, end) : begin,
          call_.end_offset ? std::clamp(current.end + *call_.end_offset, begin, end) : end};
      using enum WindowCall::Kind;
      if (call_.kind == kAggregates) {
        aggregate_frame(frame, position);
        continue;
      }
      columns_[0].values[order_[position]] =
          count_bytes(call_.kind == kRowNumber   ? Value(position - begin + 1)
                      : call_.kind == kRank      ? Value(peers.begin - begin + 1)
                      : call_.kind == kDenseRank ? Value(peer_group_count)
                                                 : select_value({begin, end}, frame, position));
    }
  }

  Value select_value(Range partition, Range frame, std::int64_t position) {
    using enum WindowCall::Kind;
    if (call_.kind == kFirstValue || call_.kind == kLastValue) {
      return frame.begin >= frame.end
                 ? Value()
                 : evaluate_at(call_.arguments[0],
                               call_.kind == kFirstValue ? frame.begin : frame.end - 1);
    }
    const Value distance = evaluate_at(call_.arguments[1], position);
    if (distance.is_null()) {
      return {};
    }
    const std::int64_t other = position + distance.get_int64() * (call_.kind == kLag ? -1 : 1);
    return other >= partition.begin && other < partition.end
               ? evaluate_at(call_.arguments[0], other)
               : evaluate_at(call_.arguments[2], position);
  }

  // A frame that only grows keeps its accumulators.
  void aggregate_frame(Range frame, std::int64_t position) {
    if (accumulators_.empty() || frame.begin != accumulated_.begin ||
        frame.end < accumulated_.end) {
      accumulators_.assign(call_.aggregates.size(), {});
      accumulated_ = {frame.begin, frame.begin};
    }
    for (; accumulated_.end < frame.end; ++accumulated_.end) {
      evaluator_.get_session().yield_periodically();
      for (std::size_t index = 0; index < accumulators_.size(); ++index) {
        const Aggregate& aggregate = call_.aggregates[index];
        if (const ValueView value = evaluator_.evaluate_part(
                *aggregate.argument, rows_[order_[accumulated_.end]], index == 0);
            !value.is_null()) {
          RowGrouper::accumulate_value(aggregate, value, accumulators_[index]);
        }
      }
    }
    for (std::size_t index = 0; index < accumulators_.size(); ++index) {
      columns_[index].values[order_[position]] =
          count_bytes(RowGrouper::compute_result(call_.aggregates[index], accumulators_[index]));
    }
  }

  const WindowCall& call_;
  const RowBuffer& rows_;
  ExpressionEvaluator& evaluator_;
  std::size_t& byte_count_;
  std::vector<std::vector<Value>> keys_;  // Of each row.
  std::vector<std::size_t> order_;
  std::vector<RowGrouper::Accumulator> accumulators_;
  Range accumulated_;
  std::vector<ComputedColumn> columns_;
};

}  // namespace

void evaluate_windows(const std::vector<WindowCall>& calls, const RowBuffer& rows,
                      ExpressionEvaluator& evaluator, RowSink sink) {
  std::vector<ComputedColumn> columns;
  std::size_t byte_count = 0;
  std::vector<std::size_t> order;
  for (const WindowCall& call : calls) {
    WindowEvaluator window(call, rows, evaluator, byte_count);
    std::ranges::move(window.compute_columns(), std::back_inserter(columns));
    if (order.empty() || !call.keys.empty()) {
      order = window.take_order();
    }
  }
  std::vector<ValueView> row;
  for (const std::size_t index : order) {
    row.assign(rows[index].begin(), rows[index].end());
    for (const auto& [row_index, values] : columns) {
      row[row_index] = values[index];
    }
    sink(row);
  }
}

}  // namespace tessdb::gateway
