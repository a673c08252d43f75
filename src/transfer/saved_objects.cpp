#include "transfer/saved_objects.h"

#include <algorithm>
#include <set>

#include "engine/program/table_objects.h"

namespace tessdb::transfer {

std::vector<SqlObject> select_saved_objects(std::vector<TableSchema>& tables,
                                            std::span<const SqlObject> objects,
                                            bool includes_functions) {
  std::vector<SqlObject> saved;
  std::ranges::copy_if(objects, std::back_inserter(saved), [&](const SqlObject& object) {
    return includes_functions && !is_table_object_name(object.name);
  });
  for (TableSchema& table : tables) {
    const std::vector<SqlObject> owned = list_table_objects(table, objects);
    std::set<std::string> omitted_names;
    for (const SqlObject& object : owned) {
      const std::optional<TableAddition> addition = decode_addition(object.name, object.definition);
      const SqlObject* validation =
          addition && !addition->is_default()
              ? find_sql_object(owned, get_validation_name(table.name, addition->name))
              : nullptr;
      if (validation == nullptr) {
        continue;
      }
      omitted_names.insert({object.name, validation->name});
      if (addition->kind == TableAddition::Kind::kPartialKey) {
        std::erase_if(table.indexes,
                      [&](const IndexSchema& index) { return index.name == addition->name; });
      } else if (addition->kind == TableAddition::Kind::kCheck) {
        std::erase_if(table.checks,
                      [&](const CheckSchema& check) { return check.name == addition->name; });
      }
    }
    std::ranges::copy_if(owned, std::back_inserter(saved), [&](const SqlObject& object) {
      return !omitted_names.contains(object.name);
    });
  }
  std::ranges::sort(saved, {}, &SqlObject::name);
  return saved;
}

}  // namespace tessdb::transfer
