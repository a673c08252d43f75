#pragma once

#include <optional>
#include <vector>

#include "engine/storage/row_store.h"

namespace tessdb {

// Ranges of one partition, sorted so that a write is compared only with those of its table whose
// bounds contain its row.
class RangeSet {
 public:
  RangeSet() = default;
  // `encoded_reads` are RowReads that have is_range. They are untrusted, and outlive this object.
  explicit RangeSet(ByteView encoded_reads);

  // Returns the key_hash of a range that may be changed by `write_set`, which is not applied yet,
  // or by the encoded `open_writes`. Subtracts its work from `step_budget`; once that is negative,
  // every range counts as changed.
  [[nodiscard]] std::optional<std::uint64_t> find_changed_range(const RowStore& store,
                                                                ByteView write_set,
                                                                ByteView open_writes,
                                                                std::int64_t& step_budget) const;

 private:
  class IndexRanges;

  struct Range {
    TableId table;
    TableId index;
    ByteView lower;
    ByteView upper;      // Empty if there is no bound, like `max_upper`.
    ByteView max_upper;  // Of this and all earlier ranges of the index.
    ByteView encoded;
    std::uint64_t key_hash = 0;
  };

  std::vector<Range> ranges_;  // Ordered by table, index and lower bound.
};

}  // namespace tessdb
