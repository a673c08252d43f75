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
// Adds the evaluation steps of the index's predicate to `step_count`, unless that is null.
bool encode_index_entry(const Table& table, const Index* index, const RowImage& row,
                        ByteView primary_key, Buffer& entry, std::size_t* step_count = nullptr);

// Precondition: `entry` is from encode_index_entry.
ByteView get_entry_primary_key(const Index* index, ByteView entry);

// by_index with this name, which no index can have, reads a table in an unspecified order. The
// order is repeatable while the rows and the primaries stay the same.
inline constexpr std::string_view kUnorderedIndexName = "\tunordered";
// After the name of a unique key that is being built, it permits a lookup among the entries so far.
inline constexpr const char* kUnfinishedKeySuffix = ".$unfinished";
inline constexpr TableId kUnorderedIndexId{UINT32_MAX};

// The encoding of this is the key of a RowRead that has is_range: the first `row_limit` rows of one
// partition whose entries are from `lower` on and below `upper`. An empty `upper` is no bound.
struct RangeRead {
  TableId index;  // 0 for key order without an index.
  ByteView lower;
  ByteView upper;
  bool is_descending = false;
  std::uint32_t row_limit = 0;
};

// Returns the part of an encoded RangeRead that precedes its row limit.
inline ByteView remove_row_limit(ByteView encoded_range) {
  return encoded_range.substr(0, encoded_range.size() - sizeof(RangeRead::row_limit));
}

}  // namespace tessdb
