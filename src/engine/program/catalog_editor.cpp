#include "engine/program/catalog_editor.h"

#include <algorithm>

#include "common/errors.h"
#include "engine/program/hidden_tables.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

template <typename Element>
std::optional<std::size_t> find_name(const std::vector<Element>& elements, std::string_view name) {
  const auto match = std::ranges::find(elements, name, &Element::name);
  return match == elements.end() ? std::nullopt
                                 : std::optional<std::size_t>(match - elements.begin());
}

// Omits the annotations of keys, which a client of an earlier release drops from a copied schema,
// and the progress of builds.
std::string encode_definition(TableSchema schema) {
  for (UniqueKeySchema& key : schema.unique_keys) {
    key.annotation.clear();
    key.is_ready = true;
  }
  for (IndexSchema& index : schema.indexes) {
    index.is_ready = true;
  }
  return encode_to_string(schema);
}

// Each handler edits a copy of one table's definition, and then builds the table from it.
class CatalogEditor {
 public:
  CatalogEditor(Catalog::TableMap& tables, TableId& next_table_id, bool is_of_earlier_release)
      : tables_(tables),
        next_table_id_(next_table_id),
        is_of_earlier_release_(is_of_earlier_release) {}

  Status operator()(const CreateTable& change) {
    if (tables_.contains(change.schema.name)) {
      return make_error(ErrorCode::kAlreadyExists, "table '{}' already exists", change.schema.name);
    }
    const std::size_t hidden_count = std::ranges::count_if(
        kHiddenTables, [&](const char* name) { return tables_.contains(name); });
    if (!is_hidden_table(change.schema.name) && tables_.size() - hidden_count >= kMaxTableCount) {
      return make_error(ErrorCode::kLimitExceeded, "the catalog has the maximum of {} tables",
                        kMaxTableCount);
    }
    schema_ = change.schema;
    ids_.sequence_hash_seed = change.sequence_hash_seed;
    return store_empty_table();
  }

  Status operator()(const DropTable& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    tables_.erase(change.table);
    return {};
  }

  Status operator()(const AddColumn& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    schema_.columns.push_back(change.column);
    TESSDB_RETURN_IF_ERROR(store_table());
    if (!change.column.computed_default.is_empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "added column '{}' has a computed default; expected a constant, which the "
                        "existing rows get",
                        change.column.name);
    }
    if (!change.column.is_nullable && change.column.default_value.is_null()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "added column '{}' is not nullable, so it requires a default",
                        change.column.name);
    }
    return {};
  }

  Status operator()(const CreateIndex& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    return start_build(change.index, schema_.indexes, ids_.indexes);
  }

  Status operator()(const AddUniqueKey& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    return start_build(change.key, schema_.unique_keys, ids_.unique_keys);
  }

  Status operator()(const FinishIndex& change) {
    return edit_index(change.table, change.name, [&](auto& elements, auto& ids, std::size_t index) {
      if (!elements[index].is_ready && ids[index] != change.id) {
        return make_error(ErrorCode::kNotFound, "index '{}' was dropped while it was built",
                          change.name);
      }
      elements[index].is_ready = true;
      return Status();
    });
  }

  Status operator()(const DropIndex& change) {
    return edit_index(change.table, change.name, [&](auto& elements, auto& ids, std::size_t index) {
      if (change.unfinished_id &&
          (elements[index].is_ready || ids[index] != *change.unfinished_id)) {
        return make_error(ErrorCode::kNotFound,
                          "another client has finished or replaced index '{}'", change.name);
      }
      elements.erase(elements.begin() + index);
      ids.erase(ids.begin() + index);
      return Status();
    });
  }

  Status operator()(const TruncateTable& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    ids_ = {.sequences = change.restarts_sequences ? TableId() : ids_.sequences,
            .sequence_hash_seed = ids_.sequence_hash_seed};
    return store_empty_table();
  }

  Status operator()(const FinishRestore& change) {
    for (const auto& [name, table] : Catalog::TableMap(tables_)) {
      if (table->schema.restore_id == change.restore_id) {
        TESSDB_RETURN_IF_ERROR(load_table(name));
        schema_.restore_id = 0;
        ids_.has_trimmed_chars = std::ranges::count(change.trimmed_tables, name) > 0;
        TESSDB_RETURN_IF_ERROR(store_table());
      }
    }
    return {};
  }

  Status operator()(const FinishCharMigration& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    if (ids_.table != change.table_id || ids_.has_trimmed_chars) {
      return make_error(ErrorCode::kNotFound, "table '{}' was replaced or migrated concurrently",
                        change.table);
    }
    for (const std::size_t index : list_char_columns(schema_)) {
      if (ColumnSchema& column = schema_.columns[index];
          std::ranges::count(change.varchar_columns, column.name) > 0) {
        column.modifier.variant = TypeVariant::kVarchar;
      }
    }
    ids_.has_trimmed_chars = true;
    return store_table();
  }

  Status operator()(const ReplaceTables& change) {
    for (const TableReplacement& replacement : change.replacements) {
      TESSDB_RETURN_IF_ERROR(replacement.source.empty() ? (*this)(DropTable{replacement.table})
                                                        : replace_table(replacement));
    }
    return {};
  }

  Status operator()(const ChangeCheck& change) {
    TESSDB_RETURN_IF_ERROR(load_table(change.table));
    std::erase_if(schema_.checks,
                  [&](const CheckSchema& check) { return check.name == change.check.name; });
    if (!change.check.condition.is_empty()) {
      schema_.checks.push_back(change.check);
    }
    return store_table();
  }

  Status operator()(const ChangeSqlObjects& /*change*/) { return {}; }

 private:
  Status replace_table(const TableReplacement& replacement) {
    TESSDB_RETURN_IF_ERROR(load_table(replacement.table));
    const TableSchema replaced = schema_;
    const TableIds replaced_ids = ids_;
    TESSDB_RETURN_IF_ERROR(load_table(replacement.source));
    schema_.name = replacement.table;
    if (encode_definition(schema_) != encode_definition(replaced)) {
      return make_error(ErrorCode::kConflict, "tables '{}' and '{}' have different definitions",
                        replacement.table, replacement.source);
    }
    for (std::size_t index = 0; index < schema_.unique_keys.size(); ++index) {
      schema_.unique_keys[index].annotation = replaced.unique_keys[index].annotation;
    }
    ids_.sequences = replaced_ids.sequences;
    ids_.sequence_hash_seed = replaced_ids.sequence_hash_seed;
    tables_.erase(replacement.source);
    return store_table();
  }

  TableId allocate_id() { return {next_table_id_.value++}; }

  Status load_table(std::string_view name) {
    const auto entry = tables_.find(name);
    if (entry == tables_.end()) {
      return make_unknown_table_error(name);
    }
    schema_ = entry->second->schema;
    ids_ = entry->second->list_ids();
    return {};
  }

  Status store_table() {
    TESSDB_ASSIGN_OR_RETURN(table, intern_table(ids_, std::move(schema_)));
    tables_[table->schema.name] = table;
    return {};
  }

  // The order of the IDs is part of the log format.
  Status store_empty_table() {
    ids_.table = allocate_id();
    ids_.has_trimmed_chars = !is_of_earlier_release_ && schema_.restore_id == 0;
    for (UniqueKeySchema& key : schema_.unique_keys) {
      key.is_ready = true;
      ids_.unique_keys.push_back(allocate_id());
    }
    for (IndexSchema& index : schema_.indexes) {
      index.is_ready = true;
      ids_.indexes.push_back(allocate_id());
    }
    if (ids_.sequences == TableId() && std::ranges::any_of(schema_.columns, has_sequence)) {
      ids_.sequences = allocate_id();
    }
    return store_table();
  }

  template <typename Element>
  Status start_build(Element added, std::vector<Element>& elements, std::vector<TableId>& ids) {
    if (schema_.restore_id != 0) {
      return make_error(ErrorCode::kFailedPrecondition, "table '{}' is being restored",
                        schema_.name);
    }
    added.is_ready = false;
    if (const auto index = find_name(elements, added.name);
        index && !elements[*index].is_ready && has_same_definition(elements[*index], added)) {
      return {};
    }
    elements.push_back(std::move(added));
    ids.push_back(allocate_id());
    return store_table();
  }

  // Calls edit(elements, ids, index) for the index or the unique key `name`.
  template <typename Edit>
  Status edit_index(std::string_view table, std::string_view name, Edit edit) {
    TESSDB_RETURN_IF_ERROR(load_table(table));
    if (const auto index = find_name(schema_.indexes, name)) {
      TESSDB_RETURN_IF_ERROR(edit(schema_.indexes, ids_.indexes, *index));
    } else if (const auto key_index = find_name(schema_.unique_keys, name)) {
      TESSDB_RETURN_IF_ERROR(edit(schema_.unique_keys, ids_.unique_keys, *key_index));
    } else {
      return make_error(ErrorCode::kNotFound, "table '{}' has no index or unique key '{}'", table,
                        name.substr(0, kMaxNameSize));
    }
    return store_table();
  }

  Catalog::TableMap& tables_;
  TableId& next_table_id_;
  const bool is_of_earlier_release_;
  TableSchema schema_;
  TableIds ids_;
};

}  // namespace

Status edit_tables(const CatalogChange& change, Catalog::TableMap& tables, TableId& next_table_id,
                   bool is_of_earlier_release) {
  return std::visit(CatalogEditor(tables, next_table_id, is_of_earlier_release), change);
}

// The rows of another replacement than a staged table can have the log positions of replaced ones.
Status continue_row_versions(const CatalogChange& change, const Catalog::TableMap& previous,
                             Catalog::TableMap& tables) {
  std::vector<std::string> names;
  if (const auto* truncation = std::get_if<TruncateTable>(&change)) {
    names.push_back(truncation->table);
  } else if (const auto* list = std::get_if<ReplaceTables>(&change)) {
    for (const TableReplacement& replacement : list->replacements) {
      if (is_staged_table_name(replacement.source)) {
        names.push_back(replacement.table);
      }
    }
  }
  for (const std::string& name : names) {
    if (const auto entry = tables.find(name); entry != tables.end()) {
      TableIds ids = entry->second->list_ids();
      ids.origin = {previous.at(name)->get_original_id()};
      TESSDB_ASSIGN_OR_RETURN(table, intern_table(std::move(ids), entry->second->schema));
      entry->second = table;
    }
  }
  return {};
}

Status edit_sql_objects(const ChangeSqlObjects& change, std::vector<SqlObject>& objects) {
  std::map<std::string, std::string> definitions;
  for (SqlObject& object : objects) {
    definitions.emplace(std::move(object.name), std::move(object.definition));
  }
  for (const auto& [name, expected_definition, definition] : change.changes) {
    if (std::exchange(definitions[name], definition) != expected_definition) {
      return make_error(ErrorCode::kConflict, "SQL object '{}' was changed concurrently",
                        name.substr(0, kMaxNameSize));
    }
  }
  objects.clear();
  for (auto& [name, definition] : definitions) {
    if (!definition.empty()) {
      objects.push_back({name, std::move(definition)});
    }
  }
  return {};
}

}  // namespace tessdb
