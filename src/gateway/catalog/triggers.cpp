#include "gateway/catalog/triggers.h"

#include "gateway/routine/routine_body.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

std::string get_trigger_function_name(const ParseNode& statement) {
  return get_unqualified_name(statement.get_names("funcname"));
}

bool has_sql_statement(const StatementList& statements) {
  return std::ranges::any_of(statements, [](const RoutineStatement& statement) {
    return (statement.kind == RoutineStatement::Kind::kQuery && !statement.query.sql.empty() &&
            (statement.query.sets_found || statement.query.kind == RoutineQuery::Kind::kCommand)) ||
           statement.resets_targets || has_sql_statement(statement.body) ||
           std::ranges::any_of(statement.handlers, has_sql_statement, &ExceptionHandler::body);
  });
}

}  // namespace

RoutinePointer SchemaCache::get_trigger_routine(const std::string& name,
                                                const SqlTablePointer& table) const {
  const std::string object_name = get_routine_object_name(name, {});
  const auto object = objects_.find(object_name);
  if (object == objects_.end()) {
    throw SqlError(sqlstate::kUndefinedFunction, "function {}() does not exist", name);
  }
  RoutinePointer& cached = parsed_routines_[get_trigger_name_prefix(table->get_name()) + name];
  if (cached && are_current(cached->tables)) {
    return cached;
  }
  Routine routine =
      *translate_routine(parse_stored_definition(object->second, "CreateFunctionStmt"), *this);
  if (!routine.is_trigger) {
    throw SqlError(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger",
                   name);
  }
  routine.result_type = routine.parameters[0].type = routine.parameters[1].type =
      make_row_type(*table);
  routine.tables.push_back(table);
  return cached = std::make_shared<const Routine>(std::move(routine));
}

Trigger parse_trigger(const std::string& definition, const SqlTablePointer& table,
                      const SchemaCache& schema) {
  Trigger trigger{parse_stored_definition(definition, "CreateTrigStmt")};
  const ParseNode statement = trigger.statement = trigger.tree->get_statements()[0];
  statement.allow_fields({"replace", "trigname", "relation", "funcname", "row", "timing", "events",
                          "columns", "whenClause"});
  constexpr std::int64_t kBeforeTiming = 2;
  if (!statement["row"] || statement.get_integer("timing") > kBeforeTiming) {
    throw_unsupported("a trigger with FOR EACH STATEMENT or INSTEAD OF");
  }
  std::ignore = table->resolve_columns(statement.get_names("columns"));
  trigger.routine = schema.get_trigger_routine(get_trigger_function_name(statement), table);
  return trigger;
}

SqlObjectChange translate_trigger_creation(const ParseTree& tree, const SchemaCache& schema) {
  const ParseNode statement = tree.get_statements()[0];
  const SqlTablePointer table = schema.resolve_table(statement["relation"]);
  const std::string name(statement.get_text("trigname"));
  SqlObjectChange change{get_trigger_name_prefix(table->get_name()) + name, "",
                         std::string(tree.get_sql())};
  if (const Trigger trigger = parse_trigger(std::string(tree.get_sql()), table, schema);
      trigger.is_before() &&
      has_sql_statement(parse_routine_body(trigger.routine, schema)->statements)) {
    throw_unsupported("a SQL statement in the function of a BEFORE trigger",
                      "Use a subquery or a call of a function in an expression.");
  }
  if (const auto object = schema.get_objects().find(change.name);
      object != schema.get_objects().end()) {
    if (!statement["replace"]) {
      throw SqlError(sqlstate::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)",
                     name, table->get_name());
    }
    change.expected_definition = object->second;
  }
  return change;
}

std::set<std::string> translate_trigger_removal(const ParseNode& statement,
                                                const SchemaCache& schema) {
  std::vector<std::string> names = statement.get_list("objects")[0].get_names("items");
  const std::string trigger = std::move(names.back());
  names.pop_back();
  const std::string table = get_unqualified_name(names);
  const std::string name = get_trigger_name_prefix(table) + trigger;
  if (schema.get_objects().contains(name)) {
    return {name};
  }
  if (!statement["missing_ok"]) {
    throw SqlError(sqlstate::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)",
                   trigger, table);
  }
  return {};
}

std::vector<std::string> list_trigger_names(std::string_view table,
                                            const SchemaCache::ObjectMap& objects) {
  const std::string prefix = objects.empty() ? "" : get_trigger_name_prefix(table);
  std::vector<std::string> names;
  for (auto object = objects.lower_bound(prefix);
       object != objects.end() && object->first.starts_with(prefix); ++object) {
    names.push_back(object->first);
  }
  return names;
}

std::string get_trigger_routine_name(const std::string& definition) {
  const auto tree = parse_stored_definition(definition, "CreateTrigStmt");
  return get_routine_object_name(get_trigger_function_name(tree->get_statements()[0]), {});
}

std::vector<std::string> list_calling_triggers(const std::string& routine_name,
                                               const SchemaCache& schema) {
  std::vector<std::string> names;
  for (const auto& [table_name, table] : schema.get_tables()) {
    for (const std::string& name : list_trigger_names(table_name, schema.get_objects())) {
      if (get_trigger_routine_name(schema.get_objects().at(name)) == routine_name) {
        names.push_back(name);
      }
    }
  }
  return names;
}

}  // namespace tessdb::gateway
