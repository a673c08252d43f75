#include "gateway/routine/object_statements.h"

#include <absl/strings/ascii.h>

#include "gateway/catalog/table_definition.h"
#include "gateway/catalog/triggers.h"
#include "gateway/planner/from_clause.h"
#include "gateway/planner/planning_state.h"
#include "gateway/routine/prepared_query.h"
#include "gateway/routine/token_reader.h"

namespace tessdb::gateway {
namespace {

void visit_queries(const StatementList& statements,
                   absl::FunctionRef<void(const RoutineQuery&)> visit) {
  for (const RoutineStatement& statement : statements) {
    if (!statement.query.sql.empty() || statement.query.node) {
      visit(statement.query);
    }
    visit_queries(statement.head, visit);
    visit_queries(statement.body, visit);
    for (const ExceptionHandler& handler : statement.handlers) {
      visit_queries(handler.body, visit);
    }
  }
}

// As in PostgreSQL, only the syntax of PL/pgSQL is checked, so its tables need not exist yet.
void check_routine(const RoutinePointer& routine, const SchemaCache& schema,
                   const FormatContext& time, const std::function<void()>& yield) {
  TranslationContext context{time};
  Plan plan;
  PlanningState state(schema, context, AccessPolicy::kAny, plan);
  NameScope scope;
  for (const RoutineParameter& parameter : routine->parameters) {
    if (parameter.default_value) {
      ExpressionTranslator(context, scope, &state).translate_default_value(parameter);
    }
  }
  const std::shared_ptr<const RoutineBody> body = parse_routine_body(routine, schema);
  const std::vector<SqlType> types = list_declared_types(*body);
  visit_queries(body->statements, [&](const RoutineQuery& query) {
    yield();
    std::ignore = query.get_node();
    try {
      std::ignore =
          routine->is_plpgsql ? nullptr : prepare_query(query, {*body, types, schema, time});
    } catch (const SqlError& error) {
      const bool is_recursive =
          error.code == sqlstate::kUndefinedFunction &&
          std::string_view(error.what()).starts_with(fmt::format("function {}(", routine->name));
      if (!is_recursive) {
        throw;
      }
    }
  });
}

// Returns null if the types of the routine no longer exist.
RoutinePointer find_stored_routine(const std::string& definition, const SchemaCache& schema) {
  try {
    return translate_routine(parse_stored_definition(definition, "CreateFunctionStmt"), schema);
  } catch (const SqlError&) {
    return nullptr;
  }
}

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
    if (!tree->get_statements()[0]["replace"]) {
      throw SqlError(sqlstate::kDuplicateFunction,
                     "function \"{}\" already exists with same argument types", routine->name);
    }
    if (const RoutinePointer existing = find_stored_routine(object->second, schema)) {
      check_replacement(*routine, *existing);
    }
    change.expected_definition = object->second;
  }
  if (checks_body) {
    check_routine(routine, schema, time, yield);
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
  TranslationContext context{time};
  Plan plan;
  const auto view_plan =
      PlanningState(schema, context, AccessPolicy::kAny, plan).plan_view(statement["query"]);
  std::vector<OutputColumn> columns = view_plan->get_main_query().output.columns;
  rename_columns(statement.get_names("aliases"), name, columns);
  for (const OutputColumn& column : columns) {
    if (std::ranges::count(columns, column.name, &OutputColumn::name) > 1) {
      throw SqlError(sqlstate::kDuplicateColumn, "column \"{}\" specified more than once",
                     column.name);
    }
  }
  return {get_view_object_name(name), existing != nullptr ? *existing : "",
          std::string(tree.get_sql())};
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
  std::vector<SqlTablePointer> tables;
  for (const ParseNode& type_name : object.get_list("objargs")) {
    types.push_back(resolve_declared_type(type_name, schema, tables));
  }
  return get_routine_object_name(name, types);
}

bool uses_type(const Routine& routine, std::string_view name) {
  const auto is_match = [&](const SqlType& type) {
    return (type.row_type || type.enum_type) && to_string(type) == name;
  };
  return is_match(routine.result_type) ||
         std::ranges::any_of(routine.parameters, is_match, &RoutineParameter::type);
}

void reject_used_enum(std::string_view name, const SchemaCache& schema) {
  for (const auto& [table_name, table] : schema.get_tables()) {
    for (const SqlColumn& column : table->columns) {
      if (column.type.enum_type && column.type.enum_type->name == name) {
        throw SqlError(sqlstate::kDependentObjectsStillExist,
                       "cannot drop type {} because column {} of table {} depends on it", name,
                       column.name, table_name);
      }
    }
  }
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
    const auto add_dependent = [&](const std::string& other_name) {
      if (statement.get_text("behavior") != "DROP_CASCADE") {
        throw SqlError(sqlstate::kDependentObjectsStillExist,
                       "cannot drop {} because {} depends on it", name, other_name);
      }
      names.insert(other_name);
    };
    if (kind != "TYPE") {
      std::ranges::for_each(list_calling_triggers(name, schema), add_dependent);
      if (const RoutinePointer routine = find_stored_routine(existing->second, schema);
          routine && kind != "ROUTINE" && routine->is_procedure != (kind == "PROCEDURE")) {
        throw SqlError(sqlstate::kWrongObjectType, "{} is not a {}", routine->name,
                       absl::AsciiStrToLower(std::string(kind)));
      }
      continue;
    }
    reject_used_enum(type_name, schema);
    for (const auto& [other_name, definition] : schema.get_objects()) {
      if (const RoutinePointer routine = find_stored_routine(definition, schema);
          routine && uses_type(*routine, type_name)) {
        add_dependent(other_name);
      }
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
    ChangeSqlObjects change;
    for (const std::string& name :
         kind == "TRIGGER" ? translate_trigger_removal(statement, schema)
         : kind == "VIEW"
             ? translate_view_removal(statement, schema)
             : translate_object_removal(statement, kind == "DOMAIN" ? "TYPE" : kind, schema)) {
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
    check_domain(tree, schema, time);
    return {"CREATE DOMAIN", false, ChangeSqlObjects{{translate_type_creation(*tree, schema)}}};
  }
  const bool is_trigger = statement.get_type() == "CreateTrigStmt";
  return {is_trigger ? "CREATE TRIGGER" : "CREATE TYPE", false,
          ChangeSqlObjects{{is_trigger ? translate_trigger_creation(*tree, schema)
                                       : translate_type_creation(*tree, schema)}}};
}

}  // namespace tessdb::gateway
