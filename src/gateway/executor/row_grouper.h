#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "gateway/executor/row_buffer.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// GROUP BY and aggregates. Errors throw SqlError.
class RowGrouper {
 public:
  struct Accumulator {
    std::int64_t count = 0;
    __int128 integer_sum = 0;
    Value value;
    std::vector<Value> elements;
  };

  RowGrouper(const Query& query, ExpressionEvaluator& evaluator);

  void add_row(RowView row);
  // Passes the first row of each group, with the results of the aggregates, to `sink`.
  void finish_groups(RowSink sink);

  // Precondition: `value` is not null.
  static void accumulate_value(const Aggregate& aggregate, ValueView value,
                               Accumulator& accumulator);
  static Value compute_result(const Aggregate& aggregate, const Accumulator& accumulator);

 private:
  std::size_t find_group(RowView row);

  const OutputPlan& plan_;
  ExpressionEvaluator& evaluator_;
  RowBuffer first_rows_;
  std::vector<Accumulator> accumulators_;  // Those of each group in turn.
  boost::unordered_flat_map<std::string, std::size_t> group_indexes_;
  boost::unordered_flat_set<std::string> distinct_values_;  // Each after its accumulator's index.
  Buffer key_;
  std::size_t byte_count_ = 0;
};

}  // namespace tessdb::gateway
