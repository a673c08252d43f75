#include "gateway/routine/object_statements.h"

#include <absl/strings/ascii.h>

#include "gateway/catalog/table_definition.h"
#include "gateway/catalog/triggers.h"
#include "gateway/routine/definition_analysis.h"
#include "gateway/routine/token_reader.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

void check_replacement(const Routine& routine, const Routine& existing) {
  if (routine.is_procedure != existing.is_procedure) {
    throw SqlError(sqlstate::kWrongObjectType, "cannot change routine kind");
  }
  if (routine.result_type != existing.result_type || routine.returns_set != existing.returns_set) {
    throw SqlError(sqlstate::kInvalidFunctionDefinition,
                   "cannot change return type of existing function")
        .with_hint("Drop it first.");
  }
}

SqlObjectChange translate_routine_creation(const std::shared_ptr<const ParseTree>& tree,
                                           const SchemaCache& schema, const FormatContext& time,
                                           const std::function<void()>& yield, bool checks_body) {
  const RoutinePointer routine = translate_routine(tree, schema);
  SqlObjectChange change{routine->get_object_name(), "", std::string(tree->get_sql())};
  if (const auto object = schema.get_objects().find(change.name);
      object != schema.get_objects().end()) {
    const RoutinePointer existing = find_stored_routine(object->second, schema);
    if (existing && !existing->has_same_domains(routine->parameters)) {
      throw_unsupported(
          fmt::format("an overload of {} that differs only in a domain", change.name));
    }
    if (!tree->get_statements()[0]["replace"]) {
      throw SqlError(sqlstate::kDuplicateFunction,
                     "function \"{}\" already exists with same argument types", routine->name);
    }
    if (existing) {
      check_replacement(*routine, *existing);
    }
    change.expected_definition = object->second;
  }
  if (checks_body) {
    reject_notifications(*routine);
    change.definition =
        analyze_routine(routine, schema, time, yield).replace_time_literals(change.definition);
  }
  return change;
}

SqlObjectChange translate_type_creation(const ParseTree& tree, const SchemaCache& schema) {
  const ParseNode statement = tree.get_statements()[0];
  const SqlType type = translate_type_definition(statement, schema);
  const std::string name = statement["domainname"]
                               ? get_unqualified_name(statement.get_names("domainname"))
                               : to_string(type);
  if (schema.get_objects().contains(get_type_object_name(name)) ||
      schema.get_tables().contains(name)) {
    throw SqlError(sqlstate::kDuplicateObject, "type \"{}\" already exists", name);
  }
  return {get_type_object_name(name), "", std::string(tree.get_sql())};
}

// Other views rely on the columns of a replaced one.
void check_view_replacement(const std::vector<OutputColumn>& columns, const std::string& existing,
                            const SchemaCache& schema) {
  std::vector<OutputColumn> old_columns;
  try {
    const auto tree = parse_stored_definition(existing, "ViewStmt");
    old_columns =
        analyze_view(tree->get_statements()[0], read_column_counts(existing), schema, {}).columns;
  } catch (const SqlError&) {
    return;  // The replacement repairs an invalid view.
  }
  const auto is_kept = [](const OutputColumn& old_column, const OutputColumn& column) {
    return old_column.name == column.name &&
           old_column.type.strip_modifier() == column.type.strip_modifier();
  };
  if (const auto changed = std::ranges::mismatch(old_columns, columns, is_kept).in1;
      changed != old_columns.end()) {
    throw SqlError(sqlstate::kInvalidTableDefinition,
                   "cannot drop, rename or change the type of view column \"{}\"", changed->name);
  }
}

SqlObjectChange translate_view_creation(const ParseTree& tree, const SchemaCache& schema,
                                        const FormatContext& time) {
  const ParseNode statement = tree.get_statements()[0];
  statement.allow_fields({"view", "aliases", "query", "replace", "withCheckOption"});
  if (statement.get_text("withCheckOption") != "NO_CHECK_OPTION") {
    throw_unsupported("WITH CHECK OPTION");
  }
  const std::string name = get_relation_name(statement["view"]);
  const std::string* existing = schema.find_view(name);
  if (schema.get_tables().contains(name) || (existing != nullptr && !statement["replace"])) {
    throw SqlError(sqlstate::kDuplicateTable, "relation \"{}\" already exists", name);
  }
  const auto [columns, column_counts, record] = analyze_view(statement, {}, schema, time);
  for (const OutputColumn& column : columns) {
    if (std::ranges::count(columns, column.name, &OutputColumn::name) > 1) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
                     column.name);
    }
  }
  if (existing != nullptr) {
    check_view_replacement(columns, *existing, schema);
  }
  return {get_view_object_name(name), existing != nullptr ? *existing : "",
          append_column_counts(record.replace_time_literals(std::string(tree.get_sql())),
                               column_counts)};
}

std::set<std::string> translate_view_removal(const ParseNode& statement,
                                             const SchemaCache& schema) {
  std::set<std::string> names;
  for (const ParseNode& object : statement.get_list("objects")) {
    const std::string name = get_unqualified_name(object.get_names("items"));
    if (schema.get_objects().contains(get_view_object_name(name))) {
      names.insert(get_view_object_name(name));
    } else if (!statement["missing_ok"]) {
      throw SqlError(sqlstate::kUndefinedTable, "view \"{}\" does not exist", name);
    }
  }
  return names;
}

// `object` is an ObjectWithArgs. Returns its name in the catalog, which may not exist.
std::string resolve_dropped_routine(const ParseNode& object, const SchemaCache& schema) {
  const std::string name = get_unqualified_name(object.get_names("objname"));
  const std::vector<std::string> candidates = list_routine_object_names(name, schema);
  if (object["args_unspecified"] && candidates.size() > 1) {
    throw SqlError(sqlstate::kAmbiguousFunction, "function name \"{}\" is not unique", name);
  }
  if (candidates.empty() || object["args_unspecified"]) {
    return candidates.empty() ? "function " + name : candidates[0];
  }
  std::vector<SqlType> types;
  std::vector<RoutineParameter> parameters;
  std::vector<SqlTablePointer> tables;
  for (const ParseNode& type_name : object.get_list("objargs")) {
    types.push_back(resolve_declared_type(type_name, schema, tables));
    parameters.push_back(
        {.type = types.back(), .has_column_type = static_cast<bool>(type_name["pct_type"])});
  }
  const std::string object_name = get_routine_object_name(name, types);
  const auto existing = schema.get_objects().find(object_name);
  const RoutinePointer routine = existing == schema.get_objects().end()
                                     ? nullptr
                                     : find_stored_routine(existing->second, schema);
  return routine && !routine->has_same_domains(parameters) ? object_name + " with these domains"
                                                           : object_name;
}

// Returns the names of the objects.
std::set<std::string> translate_object_removal(const ParseNode& statement, std::string_view kind,
                                               const SchemaCache& schema) {
  std::set<std::string> names;
  for (const ParseNode& object : statement.get_list("objects")) {
    const std::string type_name =
        kind == "TYPE" ? get_unqualified_name(object.get_names("names")) : "";
    const std::string name =
        kind == "TYPE" ? get_type_object_name(type_name) : resolve_dropped_routine(object, schema);
    const auto existing = schema.get_objects().find(name);
    if (existing == schema.get_objects().end()) {
      if (!statement["missing_ok"]) {
        throw SqlError(kind == "TYPE" ? sqlstate::kUndefinedObject : sqlstate::kUndefinedFunction,
                       "{} does not exist", name);
      }
      continue;
    }
    names.insert(name);
    if (const RoutinePointer routine = find_stored_routine(existing->second, schema);
        routine && kind != "ROUTINE" && routine->is_procedure != (kind == "PROCEDURE")) {
      throw SqlError(sqlstate::kWrongObjectType, "{} is not a {}", routine->name,
                     absl::AsciiStrToLower(std::string(kind)));
    }
  }
  return names;
}

}  // namespace

bool is_object_definition(const ParseNode& statement) {
  const std::string_view kind =
      statement.get_type() == "DropStmt" ? statement.get_text("removeType") : statement.get_type();
  return kind == "CreateFunctionStmt" || kind == "CompositeTypeStmt" || kind == "OBJECT_FUNCTION" ||
         kind == "OBJECT_PROCEDURE" || kind == "OBJECT_ROUTINE" || kind == "OBJECT_TYPE" ||
         kind == "CreateEnumStmt" || kind == "CreateTrigStmt" || kind == "OBJECT_TRIGGER" ||
         kind == "ViewStmt" || kind == "OBJECT_VIEW" || kind == "CreateDomainStmt" ||
         kind == "OBJECT_DOMAIN";
}

Definition translate_object_definition(const std::shared_ptr<const ParseTree>& tree,
                                       const ParseNode& statement, const SchemaCache& schema,
                                       const FormatContext& time,
                                       const std::function<void()>& yield, bool checks_body) {
  if (statement.get_type() == "DropStmt") {
    const std::string_view kind = statement.get_text("removeType").substr(std::strlen("OBJECT_"));
    DroppedNames dropped;
    dropped.objects = kind == "TRIGGER" ? translate_trigger_removal(statement, schema)
                      : kind == "VIEW"  ? translate_view_removal(statement, schema)
                                        : translate_object_removal(
                                              statement, kind == "DOMAIN" ? "TYPE" : kind, schema);
    if (kind != "TRIGGER" && !dropped.objects.empty()) {
      add_dependent_objects(dropped, statement.get_text("behavior") == "DROP_CASCADE", schema);
    }
    ChangeSqlObjects change;
    for (const std::string& name : dropped.objects) {
      change.changes.push_back({name, schema.get_objects().at(name), ""});
    }
    return {fmt::format("DROP {}", kind), false,
            change.changes.empty() ? std::nullopt : std::optional<CatalogChange>(change)};
  }
  if (tree->get_statements().size() > 1) {
    const auto single_tree = parse_embedded_sql(std::string(tree->get_statement_sql(statement)));
    return translate_object_definition(single_tree, single_tree->get_statements()[0], schema, time,
                                       yield, checks_body);
  }
  if (tree->get_sql().size() > kMaxDefinitionSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the definition has {} bytes; expected at most {}", tree->get_sql().size(),
                   kMaxDefinitionSize);
  }
  if (statement.get_type() == "CreateFunctionStmt") {
    return {statement["is_procedure"] ? "CREATE PROCEDURE" : "CREATE FUNCTION", false,
            ChangeSqlObjects{{translate_routine_creation(tree, schema, time, yield, checks_body)}}};
  }
  if (statement.get_type() == "ViewStmt") {
    return {"CREATE VIEW", false, ChangeSqlObjects{{translate_view_creation(*tree, schema, time)}}};
  }
  if (statement.get_type() == "CreateDomainStmt") {
    DefinitionRecord record;
    check_domain(tree, schema, time, record);
    SqlObjectChange change = translate_type_creation(*tree, schema);
    change.definition = record.replace_time_literals(change.definition);
    return {"CREATE DOMAIN", false, ChangeSqlObjects{{change}}};
  }
  if (statement.get_type() == "CreateTrigStmt") {
    SqlObjectChange change = translate_trigger_creation(*tree, schema);
    change.definition =
        analyze_trigger(statement, schema, time).replace_time_literals(change.definition);
    return {"CREATE TRIGGER", false, ChangeSqlObjects{{change}}};
  }
  return {"CREATE TYPE", false, ChangeSqlObjects{{translate_type_creation(*tree, schema)}}};
}

}  // namespace tessdb::gateway
