#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "gateway/expression/sort_keys.h"
#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

enum class AggregateKind : std::uint8_t { kCount, kSum, kMin, kMax, kArray };

struct Aggregate {
  AggregateKind kind = AggregateKind::kCount;
  bool is_distinct = false;
  ExpressionPointer argument;
  ExpressionPointer result;  // A column of kAggregateSource.
};

// A function with OVER. Its expressions refer to the rows after grouping.
struct WindowCall {
  enum class Kind : std::uint8_t {
    kAggregates,
    kRowNumber,
    kRank,
    kDenseRank,
    kLag,  // The arguments are the value, the distance and the default.
    kLead,
    kFirstValue,
    kLastValue,
  };

  // Returns everything that it evaluates for a row.
  [[nodiscard]] ExpressionList list_inputs() const;

  Kind kind = Kind::kAggregates;
  ExpressionList keys{};  // Those of PARTITION BY, and then those of ORDER BY.
  std::vector<SortKey> partition_keys{};
  std::vector<SortKey> sort_keys{};  // For all of `keys`.
  // The first and the last row of the frame, relative to the current one; absent if unbounded.
  std::optional<std::int64_t> start_offset{};
  std::optional<std::int64_t> end_offset{};
  bool includes_peers = true;  // RANGE, whose offsets are 0.
  std::vector<Aggregate> aggregates{};
  ExpressionList arguments{};
  ExpressionPointer result{};  // Unless it has `aggregates`, a column of kAggregateSource.
};

}  // namespace tessdb::gateway
