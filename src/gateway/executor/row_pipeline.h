#pragma once

#include "gateway/planner/plan.h"
#include "tessdb/result_set.h"

namespace tessdb::gateway {

using RowSink = absl::FunctionRef<void(std::span<const ValueView>)>;

// The memory for sorting, and for the rows that wait in the portals of a session.
inline constexpr std::size_t kMaxBufferedRowBytes = 64 * kMiB;

// Applies an OutputPlan to the rows of one execution. Without sorting or aggregates, rows pass
// through without being stored. Errors throw SqlError.
class RowPipeline {
 public:
  RowPipeline(const Plan& plan, SlotValues& slots, RowSink sink);

  void add_result(const OperationResult& result);
  // `row` has the returned values of the plan's operation.
  void add_row(std::span<const ValueView> row);
  // Returns true if further rows cannot change the output.
  [[nodiscard]] bool is_complete() const { return row_count_ >= limit_; }
  // Returns the number of output rows.
  std::uint64_t finish_rows();

 private:
  struct Accumulator {
    std::int64_t count = 0;
    __int128 integer_sum = 0;
    Value value;
  };

  void accumulate_value(AggregateKind kind, ValueView value, Accumulator& accumulator);
  void buffer_computed_row();
  void sort_rows();
  void emit_row(std::span<const ValueView> row);

  const Plan& plan_;
  SlotValues& slots_;
  RowSink sink_;
  std::uint64_t offset_;  // The rows that remain to be skipped.
  std::uint64_t limit_;
  std::uint64_t row_count_ = 0;
  std::vector<Accumulator> accumulators_;
  std::vector<std::vector<Value>> buffered_rows_;
  std::size_t buffered_bytes_ = 0;
  std::vector<ValueView> values_;
};

}  // namespace tessdb::gateway
