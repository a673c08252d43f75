#pragma once

// The entry of a row in an index is its values of the index's columns, each after a byte that sorts
// nulls last, followed by its primary key. In key order, which a null `index` or one with
// is_key_order stands for, the entry is the primary key alone.

#include "engine/program/evaluator.h"
#include "engine/program/table.h"

namespace tessdb {

inline constexpr char kIndexValueMarker = 1;
inline constexpr char kIndexNullMarker = 2;

inline bool is_key_order(const Index* index) { return index == nullptr || index->is_key_order; }

// Replaces `entry` with that of `row`. Returns false if the row is absent or not in the index.
bool encode_index_entry(const Table& table, const Index* index, const RowImage& row,
                        ByteView primary_key, Buffer& entry);

// Precondition: `entry` is from encode_index_entry.
ByteView get_entry_primary_key(const Index* index, ByteView entry);

// The encoding of this is the key of a RowRead that has is_range: the first `row_limit` rows of one
// partition whose entries are from `lower` on and below `upper`. An empty `upper` is no bound.
struct RangeRead {
  TableId index;  // 0 for key order without an index.
  ByteView lower;
  ByteView upper;
  bool is_descending = false;
  std::uint32_t row_limit = 0;
};

}  // namespace tessdb
