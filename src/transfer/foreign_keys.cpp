#include "transfer/foreign_keys.h"

#include "engine/program/annotations.h"
#include "transfer/schema_text.h"

namespace tessdb::transfer {

std::vector<ForeignKey> list_foreign_keys(const TableSchema& table,
                                          std::span<const SqlObject> objects) {
  std::vector<ForeignKey> keys;
  for (const ColumnSchema& column : table.columns) {
    std::ranges::move(list_encoded_annotations<ForeignKey>(column, "foreign_key"),
                      std::back_inserter(keys));
  }
  for (const SqlObject& object : list_table_objects(table, objects)) {
    const std::optional<TableAddition> addition = decode_addition(object.name, object.definition);
    if (addition && addition->kind == TableAddition::Kind::kForeignKey) {
      keys.push_back(addition->foreign_key);
    }
  }
  return keys;
}

bool is_parent_colocated(const ForeignKey& key, const TableSchema& child,
                         const TableSchema& parent) {
  const auto are_linked = [&](const std::string& child_column, const std::string& parent_column) {
    const std::size_t index = std::ranges::find(key.columns, child_column) - key.columns.begin();
    return index < key.columns.size() && key.parent_columns.at(index) == parent_column;
  };
  return parent.is_reference ||
         std::ranges::equal(get_partition_key(child), get_partition_key(parent), are_linked);
}

}  // namespace tessdb::transfer
