#pragma once

#include <span>

#include "engine/program/table_objects.h"
#include "transfer/row_list.h"

namespace tessdb::transfer {

// Orders the rows of a table by its foreign keys that refer to the table itself.
class TopologicalSorter {
 public:
  TopologicalSorter() = default;
  // Each row has values for `columns`. Does not sort by the keys that need other columns.
  TopologicalSorter(const TableSchema& table, std::span<const SqlObject> objects,
                    const std::vector<std::string>& columns);

  [[nodiscard]] bool has_keys() const { return has_keys_; }
  // Returns the indexes of `rows` in order, except that the first row with a referenced key moves
  // before the rows that refer to it.
  [[nodiscard]] std::vector<std::size_t> sort_parents_first(const RowList& rows) const;

 private:
  // Indexes within a row.
  struct Key {
    std::vector<std::size_t> child_columns;
    std::vector<std::size_t> parent_columns;
  };

  // Returns the row to which each of `rows` refers by `key`, or the row itself.
  static std::vector<std::size_t> find_parents(const RowList& rows, const Key& key);

  std::vector<Key> keys_;
  bool has_keys_ = false;  // Also if the referenced columns are generated.
};

}  // namespace tessdb::transfer
