#include "gateway/catalog/sql_table.h"

#include "engine/program/codecs.h"
#include "engine/program/column_type.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/table_additions.h"
#include "gateway/catalog/triggers.h"
#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {

std::string_view truncate_identifier(std::string_view name, std::size_t max_size) {
  while (max_size > 0 && max_size < name.size() && (name[max_size] & 0xC0) == 0x80) {
    --max_size;
  }
  return name.substr(0, max_size);
}

SqlTable::SqlTable(const TableSchema& schema, std::uint64_t sequence_id,
                   std::vector<TableAddition> additions)
    : definition(get_or_throw(build_table({}, schema))),
      sequence_id(sequence_id),
      additions(std::move(additions)) {
  for (const ColumnSchema& column : get_schema().columns) {
    if (column.name != kRowIdColumn) {
      visible_columns.push_back(columns.size());
    }
    if (std::ranges::any_of(definition->unique_keys, [&](const UniqueKey& key) {
          return std::ranges::count(key.columns, columns.size()) > 0;
        })) {
      unique_columns.push_back(columns.size());
    }
    const auto get_text = [&](std::string_view name) {
      const auto texts = list_encoded_annotations<std::string>(column, name);
      return texts.empty() ? "" : texts[0];
    };
    columns.push_back(
        {column.name, get_sql_type(column), get_text("default_text"), get_text("generated")});
    std::ranges::move(list_encoded_annotations<ForeignKey>(column, "foreign_key"),
                      std::back_inserter(foreign_keys));
    std::ranges::move(list_encoded_annotations<StoredCheck>(column, "check"),
                      std::back_inserter(stored_checks));
  }
  for (const TableAddition& addition : this->additions) {
    if (addition.kind == TableAddition::Kind::kCheck) {
      if (std::ranges::count(get_schema().checks, addition.name, &CheckSchema::name) == 0) {
        stored_checks.push_back({addition.name, addition.text});
      }
    } else if (addition.kind == TableAddition::Kind::kForeignKey) {
      foreign_keys.push_back(addition.foreign_key);
    } else if (const auto index = definition->find_column(addition.name);
               index && addition.is_default()) {
      columns[*index].default_text = addition.text;
    }
  }
}

bool SqlTable::has_sql_constraints() const {
  return !child_tables.empty() || !foreign_keys.empty() || !stored_checks.empty() ||
         std::ranges::count(additions, TableAddition::Kind::kPartialKey, &TableAddition::kind) >
             0 ||
         std::ranges::any_of(get_schema().columns, [](const ColumnSchema& column) {
           return !list_annotations(column, "type").empty();
         });
}

bool SqlTable::is_always_generated(std::uint16_t column_index) const {
  const ColumnSchema& column = get_schema().columns[column_index];
  return !columns[column_index].generation_text.empty() ||
         (!column.annotation.empty() && !list_annotations(column, "identity").empty()) ||
         std::ranges::any_of(additions, [&](const TableAddition& addition) {
           return addition.kind == TableAddition::Kind::kIdentity && addition.name == column.name;
         });
}

std::vector<std::uint16_t> SqlTable::resolve_copied_columns(
    const std::vector<std::string>& names) const {
  std::vector<std::uint16_t> indexes = resolve_columns(names);
  const auto is_generated = [&](std::uint16_t index) {
    return !columns[index].generation_text.empty();
  };
  if (std::erase_if(indexes, is_generated) > 0 && !names.empty()) {
    throw SqlError(sqlstate::kInvalidColumnReference, "generated columns cannot be used in COPY");
  }
  return indexes;
}

const std::vector<std::uint16_t>& SqlTable::get_primary_key_columns() const {
  const std::vector<UniqueKeySchema>& keys = get_schema().unique_keys;
  const auto key = std::ranges::find_if(
      keys, [](const auto& candidate) { return candidate.is_primary && candidate.is_ready; });
  return key == keys.end() ? definition->key_columns
                           : definition->unique_keys[key - keys.begin()].columns;
}

std::optional<std::string> SqlTable::find_index_name(std::string_view name) const {
  std::optional<std::string> match;
  const auto search_names = [&](const auto& indexes) {
    for (const auto& index : indexes) {
      if (index.name == name || (!match && truncate_identifier(index.name) == name)) {
        match = index.name;
      }
    }
  };
  search_names(get_schema().indexes);
  search_names(get_schema().unique_keys);
  return match;
}

bool SqlTable::has_ready_index(std::string_view name) const {
  const auto is_match = [&](const auto& index) {
    return index.is_ready && truncate_identifier(index.name) == name;
  };
  return std::ranges::any_of(get_schema().indexes, is_match) ||
         std::ranges::any_of(get_schema().unique_keys, is_match);
}

std::uint16_t SqlTable::resolve_column(std::string_view name) const {
  const std::optional<std::uint16_t> index = definition->find_column(name);
  if (!index || name == kRowIdColumn) {
    throw SqlError(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   name, get_name());
  }
  return *index;
}

std::vector<std::uint16_t> SqlTable::resolve_columns(const std::vector<std::string>& names) const {
  std::vector<std::uint16_t> indexes;
  for (const std::string& name : names) {
    indexes.push_back(resolve_column(name));
    if (std::count(indexes.begin(), indexes.end(), indexes.back()) > 1) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once", name);
    }
  }
  return names.empty() ? visible_columns : indexes;
}

SchemaCache::SchemaCache()
    : object_table_(std::make_shared<SqlTable>(TableSchema{"$functions", {{"name"}}, {"name"}})),
      catalog_table_(std::make_shared<SqlTable>(TableSchema{"$catalog", {{"name"}}, {"name"}})) {}

void SchemaCache::update_tables(const SchemaSnapshot& snapshot) {
  ObjectMap objects;
  for (const auto& [name, definition] : snapshot.sql_objects) {
    objects.emplace(name, definition);
  }
  std::map<std::string, std::set<std::string>> children;
  std::map<std::string, std::string> child_keys;
  const auto add_child_key = [&](const std::string& child, const ForeignKey& key) {
    children[key.parent].insert(child);
    child_keys[key.parent] += encode_to_string(child) + encode_to_string(key);
  };
  for (const TableSchema& schema : snapshot.tables) {
    for (const TableAddition& addition : list_additions(schema, objects)) {
      if (addition.kind == TableAddition::Kind::kForeignKey && !is_staged_table_name(schema.name)) {
        add_child_key(schema.name, addition.foreign_key);
      }
    }
    for (const ColumnSchema& column :
         is_staged_table_name(schema.name) ? std::span<const ColumnSchema>() : schema.columns) {
      for (const ForeignKey& key : list_encoded_annotations<ForeignKey>(column, "foreign_key")) {
        add_child_key(schema.name, key);
      }
    }
  }
  TableMap tables;
  for (std::size_t index = 0; index < snapshot.tables.size(); ++index) {
    const TableSchema& schema = snapshot.tables[index];
    const std::uint64_t sequence_id = snapshot.sequence_ids.at(index);
    const bool is_untrimmed = snapshot.untrimmed_tables.contains(schema.name);
    std::vector<std::string> triggers;
    for (const std::string& name : list_trigger_names(get_real_table_name(schema.name), objects)) {
      triggers.push_back(objects.at(name));
    }
    std::vector<TableAddition> additions = list_additions(schema, objects);
    const auto known = tables_.find(schema.name);
    const bool is_unchanged =
        known != tables_.end() && known->second->sequence_id == sequence_id &&
        known->second->is_untrimmed == is_untrimmed && known->second->triggers == triggers &&
        encode_to_string(known->second->additions) == encode_to_string(additions) &&
        known->second->encoded_child_keys == child_keys[schema.name] &&
        encode_to_string(known->second->get_schema()) == encode_to_string(schema);
    if (is_unchanged) {
      tables[schema.name] = known->second;
      continue;
    }
    auto table = std::make_shared<SqlTable>(schema, sequence_id, std::move(additions));
    table->is_untrimmed = is_untrimmed;
    table->triggers = std::move(triggers);
    table->child_tables = children[schema.name];
    table->encoded_child_keys = child_keys[schema.name];
    tables[schema.name] = std::move(table);
  }
  tables_ = std::move(tables);
  if (objects != objects_) {
    objects_ = std::move(objects);
    object_table_ = std::make_shared<SqlTable>(*object_table_);
    parsed_routines_.clear();
  }
  if (version_ != snapshot.version) {
    catalog_table_ = std::make_shared<SqlTable>(*catalog_table_);
  }
  version_ = snapshot.version;
  is_outdated_ = false;
}

void SchemaCache::redirect_table(const std::string& name, const std::string& target) {
  const auto entry = tables_.find(target);
  if (entry == tables_.end()) {
    throw SqlError(sqlstate::kSerializationFailure, "table \"{}\" was dropped concurrently",
                   target);
  }
  tables_[name] = entry->second;
}

bool SchemaCache::is_current(const SqlTable& table) const {
  const auto entry = tables_.find(table.get_name());
  return (entry != tables_.end() && entry->second.get() == &table) ||
         &table == object_table_.get() || &table == catalog_table_.get();
}

bool SchemaCache::are_current(std::span<const SqlTablePointer> tables) const {
  return std::ranges::all_of(tables,
                             [&](const SqlTablePointer& table) { return is_current(*table); });
}

void SchemaCache::check_current(const SqlTable& table) const {
  if (!is_current(table)) {
    throw SqlError(sqlstate::kSerializationFailure,
                   "table \"{}\" was altered or dropped concurrently", table.get_name());
  }
}

SqlTablePointer SchemaCache::find_index_owner(std::string_view name) const {
  for (const auto& [table_name, table] : tables_) {
    if (!table->is_staged() && table->find_index_name(name)) {
      return table;
    }
  }
  return nullptr;
}

bool SchemaCache::is_table_or_key_name(std::string_view name, std::string_view table_name) const {
  return std::ranges::any_of(tables_, [&](const auto& entry) {
    const SqlTable& table = *entry.second;
    return entry.first != table_name && !table.is_staged() &&
           (entry.first == name ||
            (!table.has_hidden_key() && table.get_primary_key_name() == name));
  });
}

const std::string* SchemaCache::find_view(std::string_view name) const {
  const auto object = objects_.empty() || tables_.contains(name)
                          ? objects_.end()
                          : objects_.find(get_view_object_name(name));
  return object == objects_.end() ? nullptr : &object->second;
}

SqlTablePointer SchemaCache::resolve_table(const ParseNode& relation) const {
  const std::string name = get_relation_name(relation);
  if (const auto entry = tables_.find(name); entry != tables_.end()) {
    return entry->second;
  }
  if (find_view(name) != nullptr) {
    throw_unsupported(fmt::format("this statement on the view \"{}\"", name));
  }
  if (name.starts_with("pg_")) {
    throw_unsupported("the system catalog " + name);
  }
  throw SqlError(sqlstate::kUndefinedTable, "relation \"{}\" does not exist", name);
}

std::string get_relation_name(const ParseNode& relation) {
  relation.allow_fields({"schemaname", "relname", "inh", "relpersistence", "alias"});
  relation["alias"].allow_fields({"aliasname"});
  if (relation.get_text("schemaname") == "pg_catalog") {
    throw_unsupported(fmt::format("the system catalog {}", relation.get_text("relname")));
  }
  if (relation["schemaname"] && relation.get_text("schemaname") != "public") {
    throw_unsupported(fmt::format("the schema \"{}\"", relation.get_text("schemaname")));
  }
  // An UNLOGGED table is logged like any other.
  if (relation.get_text("relpersistence") == "t") {
    throw_unsupported("a TEMPORARY table");
  }
  if (is_staged_table_name(relation.get_text("relname"))) {
    throw_unsupported(
        fmt::format("the name of a staged table, \"{}\",", relation.get_text("relname")),
        "Only DROP TABLE accepts it.");
  }
  return std::string(relation.get_text("relname"));
}

SqlType resolve_type(const ParseNode& type_name) {
  type_name.allow_fields({"names", "typmods", "typemod", "arrayBounds", "setof"});
  const std::string name = type_name.get_builtin_name("names");
  SqlType type = find_type_by_name(name).value_or(SqlType());
  if (type == SqlTypeId::kUnknown) {
    throw_unsupported("the type " + name);
  }
  std::vector<std::uint32_t> modifiers;
  for (const ParseNode& modifier : type_name.get_list("typmods")) {
    modifiers.push_back(
        parse_text_value(SqlTypeId::kInt4, modifier.get_constant_text(), {}).get_int64());
  }
  if (!modifiers.empty()) {
    if (!type.is_storable() || type == SqlTypeId::kTimeOfDay ||
        modifiers.size() > (type == SqlTypeId::kNumeric ? 2 : 1)) {
      throw_unsupported("this modifier of the type " + name);
    }
    type.precision = modifiers[0];
    type.scale = modifiers.size() > 1 ? modifiers[1] : 0;
    throw_if_error(check_column_type(type.get_column_type()));
  }
  type.is_array = static_cast<bool>(type_name["arrayBounds"]);
  if (type.is_array && type.id > SqlTypeId::kInterval) {
    throw_unsupported("an array of " + name);
  }
  return type;
}

}  // namespace tessdb::gateway
