#include "transfer/topological_sorter.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "transfer/foreign_keys.h"

namespace tessdb::transfer {

TopologicalSorter::TopologicalSorter(const TableSchema& table, std::span<const SqlObject> objects,
                                     const std::vector<std::string>& columns) {
  bool has_all_columns = true;
  const auto find_columns = [&](const std::vector<std::string>& names) {
    std::vector<std::size_t> indexes;
    for (const std::string& name : names) {
      indexes.push_back(std::ranges::find(columns, name) - columns.begin());
      has_all_columns &= indexes.back() < columns.size();
    }
    return indexes;
  };
  const auto add_key = [&](const ForeignKey& foreign_key) {
    has_all_columns = true;
    std::vector<std::size_t> child_columns = find_columns(foreign_key.columns);
    has_keys_ |= foreign_key.parent == table.name && has_all_columns;
    Key key{std::move(child_columns), find_columns(foreign_key.parent_columns)};
    if (foreign_key.parent == table.name && has_all_columns) {
      keys_.push_back(std::move(key));
    }
  };
  std::ranges::for_each(list_foreign_keys(table, objects), add_key);
}

std::vector<std::size_t> TopologicalSorter::find_parents(const RowList& rows, const Key& key) {
  std::vector<ValueView> values;
  // Returns an empty string if a value is null.
  const auto encode_key = [&](std::size_t row_index, const std::vector<std::size_t>& columns) {
    decode_values(rows.get_row(row_index), values);
    Buffer bytes;
    for (const std::size_t column_index : columns) {
      if (values[column_index].is_null()) {
        return std::string();
      }
      encode(bytes, values[column_index]);
    }
    return std::string(bytes.get_view());
  };
  boost::unordered_flat_map<std::string, std::size_t> indexes_by_key;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    indexes_by_key.try_emplace(encode_key(index, key.parent_columns), index);
  }
  indexes_by_key.erase(std::string());
  std::vector<std::size_t> parents(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const auto parent = indexes_by_key.find(encode_key(index, key.child_columns));
    parents[index] = parent != indexes_by_key.end() ? parent->second : index;
  }
  return parents;
}

std::vector<std::size_t> TopologicalSorter::sort_parents_first(const RowList& rows) const {
  std::vector<std::vector<std::size_t>> parents_by_key;
  parents_by_key.reserve(keys_.size());
  for (const Key& key : keys_) {
    parents_by_key.push_back(find_parents(rows, key));
  }
  std::vector<std::size_t> order;
  std::vector<bool> is_visited(rows.size());
  std::vector<std::size_t> path;  // Each row refers to the next. It can have all rows.
  const auto visit_row = [&](std::size_t index) {
    if (is_visited[index]) {
      return false;
    }
    is_visited[index] = true;
    path.push_back(index);
    return true;
  };
  for (std::size_t index = 0; index < rows.size(); ++index) {
    for (visit_row(index); !path.empty();) {
      if (std::ranges::none_of(parents_by_key, [&](const std::vector<std::size_t>& parents) {
            return visit_row(parents[path.back()]);
          })) {
        order.push_back(path.back());
        path.pop_back();
      }
    }
  }
  return order;
}

}  // namespace tessdb::transfer
