#include "gateway/catalog/schema_statements.h"

#include <set>

#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/foreign_keys.h"
#include "gateway/catalog/routine.h"
#include "gateway/catalog/table_additions.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/routine/definition_analysis.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

// An unfinished build of the same definition keeps its name, so that `index` resumes it. `existing`
// are the indexes of that kind in `table`.
template <typename Index>
std::string choose_index_name(const SchemaCache& schema, const SqlTable& table,
                              const std::vector<Index>& existing, Index index,
                              std::string_view suffix) {
  return generate_object_name(
      table.get_name(), index.columns, suffix, [&](const std::string& name) {
        index.name = name;
        return (schema.find_index_owner(name) ||
                schema.is_table_or_key_name(name, table.get_name())) &&
               std::ranges::none_of(existing, [&](const Index& other) {
                 return !other.is_ready && has_same_definition(other, index);
               });
      });
}

const UniqueKeySchema* find_key_schema(const SqlTable& table, std::string_view name) {
  const std::vector<UniqueKeySchema>& keys = table.get_schema().unique_keys;
  const auto key = std::ranges::find(keys, name, &UniqueKeySchema::name);
  return key == keys.end() ? nullptr : &*key;
}

bool has_key_constraint(const SqlTable& table, std::string_view name) {
  const UniqueKeySchema* key = find_key_schema(table, name);
  if (key == nullptr) {
    return !table.has_hidden_key() && name == table.get_primary_key_name() &&
           std::ranges::count(table.get_schema().indexes, name, &IndexSchema::name) == 0;
  }
  // The library and earlier releases store no annotation, so a generated name is the only evidence.
  const bool has_generated_name =
      name.starts_with(table.get_name() + "_") && name.ends_with("_key");
  return key->annotation.empty() ? key->is_primary || has_generated_name
                                 : key->annotation == kConstraintAnnotation;
}

void reject_constraint_index(const SchemaCache& schema, std::string_view name) {
  for (const auto& [table_name, table] : schema.get_tables()) {
    if (!table->is_staged() &&
        has_key_constraint(*table, table->find_index_name(name).value_or(std::string(name)))) {
      throw SqlError(sqlstate::kDependentObjectsStillExist,
                     "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                     table_name)
          .with_hint("Use ALTER TABLE ... DROP CONSTRAINT instead.");
    }
  }
}

[[noreturn]] void throw_duplicate_relation(std::string_view name) {
  throw SqlError(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
}

// The cluster keeps index names unique only within a table.
void reject_used_index_name(const SchemaCache& schema, std::string_view table_name,
                            std::string_view name) {
  if (is_name_used_elsewhere(schema, table_name, name)) {
    throw_duplicate_relation(name);
  }
}

// Returns true if `name` is that of `table` or of its primary key.
bool is_own_name(const SqlTable& table, std::string_view name) {
  return name == table.get_name() ||
         (!table.has_hidden_key() && name == table.get_primary_key_name());
}

Definition translate_creation(const ParseNode& statement, const SchemaCache& schema,
                              const FormatContext& time, std::string_view sql) {
  const bool is_sequence = statement.get_type() == "CreateSeqStmt";
  const std::string command_tag = is_sequence ? "CREATE SEQUENCE" : "CREATE TABLE";
  TableSchema table = is_sequence ? translate_sequence(get_relation_name(statement["sequence"]),
                                                       statement.get_list("options"))
                                  : translate_table(statement, time, schema, sql);
  if (schema.find_view(table.name) != nullptr) {
    if (!statement["if_not_exists"]) {
      throw_duplicate_relation(table.name);
    }
    return {command_tag, true};
  }
  if (!schema.get_tables().contains(table.name)) {
    if (statement["if_not_exists"] && is_name_used_elsewhere(schema, table.name, table.name)) {
      return {command_tag, true};
    }
    reject_used_index_name(schema, table.name, table.name);
    std::set<std::string> names{table.name};
    if (!table.primary_key.empty() && table.annotation.empty()) {
      names.insert(SqlTable(table).get_primary_key_name());
    }
    for (const std::string& name : list_key_names(table)) {
      if (!names.insert(name).second) {
        throw_duplicate_relation(name);
      }
      reject_used_index_name(schema, table.name, name);
    }
  }
  std::vector<std::string> exclusive_names = list_key_names(table);
  exclusive_names.push_back(table.name);
  return {command_tag, static_cast<bool>(statement["if_not_exists"]),
          CreateTable{.schema = std::move(table), .exclusive_names = std::move(exclusive_names)}};
}

AddUniqueKey translate_added_key(const ParseNode& constraint, const SqlTable& table,
                                 const SchemaCache& schema) {
  const std::string_view kind = constraint.get_text("contype");
  if (kind != "CONSTR_PRIMARY" && kind != "CONSTR_UNIQUE") {
    throw_unsupported("an exclusion constraint");
  }
  constraint.allow_fields({"contype", "conname", "keys"});
  UniqueKeySchema key{std::string(constraint.get_text("conname")), constraint.get_names("keys"),
                      kind == "CONSTR_PRIMARY"};
  key.annotation = kConstraintAnnotation;
  std::ignore = table.resolve_columns(key.columns);
  if (key.is_primary && (!table.has_hidden_key() ||
                         table.get_primary_key_columns() != table.definition->key_columns)) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "multiple primary keys for table \"{}\" are not allowed", table.get_name());
  }
  if (key.name.empty()) {
    key.name = key.is_primary
                   ? table.get_primary_key_name()
                   : choose_index_name(schema, table, table.get_schema().unique_keys, key, "key");
  } else if (is_own_name(table, key.name)) {
    throw_duplicate_relation(key.name);
  } else {
    reject_used_index_name(schema, table.get_name(), key.name);
  }
  return {table.get_name(), std::move(key)};
}

Definition translate_alteration(const ParseNode& statement, const SchemaCache& schema,
                                const FormatContext& time, std::string_view sql) {
  const std::vector<ParseNode> commands = statement.get_list("cmds");
  const std::string_view kind = commands.size() == 1 ? commands[0].get_text("subtype") : "";
  if (kind == "AT_ChangeOwner") {
    return {"ALTER TABLE"};  // Objects have no owner.
  }
  if (statement.get_text("objtype") != "OBJECT_TABLE" ||
      (kind != "AT_AddColumn" && kind != "AT_AddConstraint" && kind != "AT_DropConstraint" &&
       kind != "AT_ColumnDefault" && kind != "AT_AddIdentity")) {
    throw_unsupported(
        "ALTER other than ALTER TABLE with one ADD COLUMN, ADD CONSTRAINT, DROP CONSTRAINT, SET "
        "DEFAULT, DROP DEFAULT or ADD GENERATED");
  }
  Definition definition{"ALTER TABLE", static_cast<bool>(commands[0]["missing_ok"])};
  if (statement["missing_ok"] &&
      !schema.get_tables().contains(get_relation_name(statement["relation"]))) {
    return definition;
  }
  const SqlTablePointer table = schema.resolve_table(statement["relation"]);
  if (std::optional<Definition> addition =
          translate_addition(commands[0], *table, schema, time, sql)) {
    return *std::move(addition);
  }
  if (kind == "AT_AddColumn") {
    definition.change = translate_added_column(commands[0]["def"], table->get_name(), time);
  } else if (kind == "AT_AddConstraint") {
    definition.change = translate_added_key(commands[0]["def"], *table, schema);
  } else {
    std::string name(commands[0].get_text("name"));
    name = table->find_index_name(name).value_or(name);
    if (std::ranges::count(table->get_schema().checks, name, &CheckSchema::name) > 0 ||
        std::ranges::count(table->stored_checks, name, &StoredCheck::name) > 0 ||
        std::ranges::count(table->foreign_keys, name, &ForeignKey::name) > 0 ||
        (!table->has_hidden_key() && name == table->get_primary_key_name())) {
      throw_unsupported(
          "DROP CONSTRAINT of a CHECK, a foreign key or the primary key of CREATE TABLE");
    }
    if (const UniqueKeySchema* key = find_key_schema(*table, name);
        key != nullptr && key->annotation != kIndexAnnotation) {
      reject_referenced_key(*table, *key, schema);
      definition.change = DropIndex{table->get_name(), name};
    } else if (!definition.is_optional) {
      throw SqlError(sqlstate::kUndefinedObject,
                     "constraint \"{}\" of relation \"{}\" does not exist", name,
                     table->get_name());
    }
  }
  return definition;
}

// Returns true if the cluster has no such index, so that queries read the rows without it.
bool needs_empty_index(const ParseNode& statement) {
  const std::string_view method = statement.get_text("accessMethod");
  return (method != "btree" && method != "hash" && method != "brin") ||
         std::ranges::any_of(statement.get_list("indexParams"),
                             [](const ParseNode& element) { return !element["name"]; });
}

IndexSchema translate_index_columns(const ParseNode& statement, const SqlTable& table,
                                    const SchemaCache& schema, const FormatContext& time) {
  IndexSchema index{std::string(statement.get_text("idxname"))};
  if (needs_empty_index(statement)) {
    if (statement["unique"]) {
      throw_unsupported("a unique index with an expression");
    }
    const auto column = std::ranges::find_if(table.visible_columns, [&](std::uint16_t candidate) {
      return table.columns[candidate].type.is_comparable();
    });
    index.columns = {table.columns[column == table.visible_columns.end() ? 0 : *column].name};
    index.predicate = false;
    return index;
  }
  for (const ParseNode& element : statement.get_list("indexParams")) {
    // An index can be read in both directions, and the collation is C for every operator class.
    element.allow_fields({"name", "ordering", "nulls_ordering", "opclass"});
    index.columns.emplace_back(element.get_text("name"));
  }
  for (const std::uint16_t column_index : table.resolve_columns(index.columns)) {
    if (const SqlType& type = table.columns[column_index].type; !type.is_comparable()) {
      throw_unsupported("an index of type " + to_string(type));
    }
  }
  if (statement["whereClause"]) {
    index.predicate = translate_condition(statement["whereClause"], table, time, "WHERE", schema);
  }
  return index;
}

// Returns the partial key that has the definition of `index` and a ready index, if its validation
// has not finished. An `index` without a name matches any name.
std::optional<TableAddition> find_pending_key(const SqlTable& table, const IndexSchema& index,
                                              const SchemaCache& schema, const FormatContext& time,
                                              std::string_view sql) {
  for (const TableAddition& addition : table.additions) {
    TableAddition key = translate_partial_key(table, index, schema, time, sql);
    key.name = index.name.empty() ? addition.name : index.name;
    if (key.name == addition.name && is_pending_addition(key, schema)) {
      return key;
    }
  }
  return std::nullopt;
}

// A partial key would replace the object of an added constraint with its name.
void reject_constraint_name(const SqlTable& table, const std::string& name) {
  if (std::ranges::any_of(table.additions, [&](const TableAddition& addition) {
        return addition.name == name && !addition.is_default() &&
               addition.kind != TableAddition::Kind::kPartialKey;
      })) {
    throw SqlError(sqlstate::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", name, table.get_name());
  }
}

Definition translate_index(const ParseNode& statement, const SchemaCache& schema,
                           const FormatContext& time, std::string_view sql) {
  statement.allow_fields({"idxname", "relation", "accessMethod", "indexParams", "whereClause",
                          "indexIncludingParams", "unique", "concurrent", "if_not_exists"});
  const SqlTablePointer table = schema.resolve_table(statement["relation"]);
  IndexSchema index = translate_index_columns(statement, *table, schema, time);
  const bool is_key = statement["unique"] && !statement["whereClause"];
  UniqueKeySchema key{.name = index.name, .columns = index.columns, .annotation = kIndexAnnotation};
  Definition definition{"CREATE INDEX", static_cast<bool>(statement["if_not_exists"])};
  if (statement["unique"] && !is_key) {
    if (std::optional<TableAddition> pending = find_pending_key(*table, index, schema, time, sql)) {
      definition.addition = std::move(pending);
      definition.validates_rows = true;
      return definition;
    }
  }
  if (index.name.empty()) {
    key.name = index.name =
        is_key ? choose_index_name(schema, *table, table->get_schema().unique_keys, key, "idx")
               : choose_index_name(schema, *table, table->get_schema().indexes, index, "idx");
  }
  if (const SqlTablePointer owner = schema.find_index_owner(index.name); owner && owner != table) {
    if (!definition.is_optional || !owner->has_ready_index(index.name)) {
      throw_duplicate_relation(index.name);
    }
  } else if (!owner && (is_own_name(*table, index.name) ||
                        schema.is_table_or_key_name(index.name, table->get_name()))) {
    if (!definition.is_optional) {
      throw_duplicate_relation(index.name);
    }
  } else if (is_key) {
    definition.change = AddUniqueKey{table->get_name(), std::move(key)};
  } else {
    if (statement["unique"]) {
      reject_constraint_name(*table, index.name);
      definition.addition = translate_partial_key(*table, index, schema, time, sql);
      definition.validates_rows = true;
    }
    if (needs_empty_index(statement)) {
      definition.warning = fmt::format(
          "no query will use the index \"{}\", because it has an expression or is no B-tree",
          index.name);
    }
    definition.change = CreateIndex{table->get_name(), std::move(index)};
  }
  return definition;
}

std::string get_dropped_name(const ParseNode& object) {
  return get_unqualified_name(object.get_names("items"));
}

Definition translate_removal(const ParseNode& statement, const SchemaCache& schema) {
  const std::string_view kind = statement.get_text("removeType").substr(std::strlen("OBJECT_"));
  const std::vector<ParseNode> objects = statement.get_list("objects");
  if (kind != "TABLE" && kind != "SEQUENCE" && (kind != "INDEX" || objects.size() > 1)) {
    throw_unsupported(
        fmt::format("DROP {}{}", kind, objects.size() > 1 ? " with several names" : ""));
  }
  Definition definition{fmt::format("DROP {}", kind), static_cast<bool>(statement["missing_ok"])};
  std::set<std::string> names;
  std::ranges::transform(objects, std::inserter(names, names.end()), get_dropped_name);
  for (const std::string& name : kind == "SEQUENCE" ? names : std::set<std::string>()) {
    if (const auto table = schema.get_tables().find(name); table != schema.get_tables().end()) {
      get_sequence_options(table->second->get_schema());
    }
  }
  if (const std::string* child = kind == "TABLE" ? find_other_child(names, schema) : nullptr) {
    throw SqlError(statement.get_text("behavior") == "DROP_CASCADE"
                       ? sqlstate::kFeatureNotSupported
                       : sqlstate::kDependentObjectsStillExist,
                   "cannot drop the table because a foreign key of \"{}\" depends on it", *child)
        .with_hint(
            "Drop that table first, or in the same statement. CASCADE cannot remove a foreign "
            "key.");
  }
  if (kind == "TABLE") {
    reject_used_identities(names, schema);
  }
  if (kind != "INDEX") {
    DroppedNames dropped{.tables = names};
    add_dependent_objects(dropped, statement.get_text("behavior") == "DROP_CASCADE", schema);
    for (const std::string& name : dropped.objects) {
      definition.options.object_changes.push_back({name, schema.get_objects().at(name), ""});
    }
  }
  if (objects.size() > 1) {
    ReplaceTables change;
    for (const std::string& name : names) {
      if (!definition.is_optional || schema.get_tables().contains(name)) {
        change.replacements.push_back({name});
      }
    }
    // If another session has dropped one of them meanwhile, the others still exist.
    definition.is_optional = false;
    definition.change = std::move(change);
    return definition;
  }
  const std::string name = get_dropped_name(objects[0]);
  if (kind != "INDEX") {
    definition.change = DropTable{name};
    return definition;
  }
  reject_constraint_index(schema, name);
  if (const SqlTablePointer owner = schema.find_index_owner(name)) {
    const std::string index_name = owner->find_index_name(name).value();
    if (const UniqueKeySchema* key = find_key_schema(*owner, index_name)) {
      reject_referenced_key(*owner, *key, schema);
    }
    definition.change = DropIndex{owner->get_name(), index_name};
  } else if (!definition.is_optional) {
    throw SqlError(sqlstate::kUndefinedObject, "index \"{}\" does not exist", name);
  }
  return definition;
}

}  // namespace

std::vector<std::string> list_key_names(const TableSchema& table) {
  std::vector<std::string> names;
  std::ranges::transform(table.unique_keys, std::back_inserter(names), &UniqueKeySchema::name);
  if (!table.annotation.empty()) {
    names.push_back(table.annotation);
  }
  return names;
}

bool is_name_used_elsewhere(const SchemaCache& schema, std::string_view table_name,
                            std::string_view name) {
  return schema.is_table_or_key_name(name, table_name) ||
         std::ranges::any_of(schema.get_tables(), [&](const auto& entry) {
           return entry.first != table_name && !entry.second->is_staged() &&
                  entry.second->find_index_name(name);
         });
}

bool is_definition(const ParseNode& statement) {
  const std::string_view type = statement.get_type();
  return type == "CreateStmt" || type == "IndexStmt" || type == "AlterTableStmt" ||
         type == "CreateSeqStmt" || type == "DropStmt";
}

bool is_change_redundant(const CatalogChange& change, const SqlError& error,
                         const SchemaCache& schema) {
  const auto is_ready = [&](const std::string& index_name) {
    const SqlTablePointer owner = schema.find_index_owner(index_name);
    return error.code == sqlstate::kDuplicateTable && owner && owner->has_ready_index(index_name);
  };
  if (const auto* creation = std::get_if<CreateTable>(&change)) {
    return error.code == sqlstate::kDuplicateTable &&
           schema.get_tables().contains(creation->schema.name);
  }
  if (const auto* creation = std::get_if<CreateIndex>(&change)) {
    return is_ready(creation->index.name);
  }
  if (const auto* addition = std::get_if<AddUniqueKey>(&change)) {
    return is_ready(addition->key.name);
  }
  return std::holds_alternative<AddColumn>(change)
             ? error.code == sqlstate::kDuplicateColumn
             : error.code == sqlstate::kUndefinedTable || error.code == sqlstate::kUndefinedObject;
}

Definition translate_definition(const ParseNode& statement, const SchemaCache& schema,
                                const FormatContext& time, std::string_view sql,
                                std::string_view statement_sql) {
  const std::string_view type = statement.get_type();
  if (type == "CreateStmt" || type == "CreateSeqStmt") {
    return translate_creation(statement, schema, time, sql);
  }
  Definition definition = type == "DropStmt" ? translate_removal(statement, schema)
                          : type == "IndexStmt"
                              ? translate_index(statement, schema, time, statement_sql)
                              : translate_alteration(statement, schema, time, statement_sql);
  if (definition.addition) {
    definition.options.object_changes =
        list_addition_changes(*definition.addition, definition.validates_rows, schema);
  }
  return definition;
}

}  // namespace tessdb::gateway
