#pragma once

#include <vector>

#include "engine/program/operators.h"
#include "gateway/parser/parse_tree.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {

struct SortKey {
  std::size_t value_index = 0;
  bool is_descending = false;
  bool has_nulls_first = false;
};

// `item` is a SortBy. Throws SqlError.
inline SortKey translate_sort_key(const ParseNode& item, std::size_t value_index) {
  if (item["useOp"]) {
    throw_unsupported("ORDER BY with USING");
  }
  const bool is_descending = item.get_text("sortby_dir") == "SORTBY_DESC";
  const std::string_view nulls = item.get_text("sortby_nulls");
  return {value_index, is_descending,
          nulls.ends_with("DEFAULT") ? is_descending : nulls.ends_with("FIRST")};
}

inline bool is_ordered_before(const std::vector<SortKey>& keys, const std::vector<Value>& left,
                              const std::vector<Value>& right) {
  for (const SortKey& key : keys) {
    const ValueView first = left[key.value_index];
    const ValueView second = right[key.value_index];
    if (first.is_null() != second.is_null()) {
      return first.is_null() == key.has_nulls_first;
    }
    if (const int order = first.is_null() ? 0 : compare_values(first, second).value(); order != 0) {
      return (order < 0) != key.is_descending;
    }
  }
  return false;
}

}  // namespace tessdb::gateway
