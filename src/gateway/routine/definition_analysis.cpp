#include "gateway/routine/definition_analysis.h"

#include "gateway/catalog/column_annotations.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/catalog/triggers.h"
#include "gateway/planner/from_clause.h"
#include "gateway/planner/planning_state.h"
#include "gateway/routine/prepared_query.h"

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

void record_tables(std::span<const SqlTablePointer> tables, DefinitionRecord& record) {
  for (const SqlTablePointer& table : tables) {
    record.used_tables.insert(table->get_real_name());
  }
}

void record_type(const SqlType& type, DefinitionRecord& record) {
  if (type.domain || type.enum_type || type.row_type) {
    record.used_objects.insert(
        get_type_object_name(type.domain ? type.domain->name : to_string(type)));
  }
  if (type.row_type && type.row_type->name != "record") {
    record.used_tables.insert(type.row_type->name);
  }
}

// Like PostgreSQL, it ignores a body that is a string.
void record_routine_uses(const RoutinePointer& routine, const SchemaCache& schema,
                         DefinitionRecord& record) {
  Routine declaration = *routine;
  if (!routine->standard_body) {
    declaration.is_plpgsql = true;
    declaration.source = "BEGIN END";
  }
  record_type(routine->result_type, record);
  for (const RoutineParameter& parameter : routine->parameters) {
    record_type(parameter.type, record);
  }
  DefinitionRecord other =
      analyze_routine(std::make_shared<const Routine>(declaration), schema, {}, [] {});
  record.used_objects.merge(other.used_objects);
  record.used_tables.merge(other.used_tables);
}

// A definition that is invalid already has no further uses.
DefinitionRecord list_object_uses(const std::string& name, const std::string& definition,
                                  const SchemaCache& schema) {
  DefinitionRecord record;
  try {
    if (name.starts_with(get_view_object_name(""))) {
      const auto tree = parse_stored_definition(definition, "ViewStmt");
      record = analyze_view(tree->get_statements()[0], read_column_counts(definition), schema, {})
                   .record;
    } else if (name.starts_with("trigger ")) {
      record = analyze_trigger(
          parse_stored_definition(definition, "CreateTrigStmt")->get_statements()[0], schema, {});
    } else if (name.starts_with(get_type_object_name(""))) {
      const auto tree = parse_stored_definition(definition, "");
      const ParseNode statement = tree->get_statements()[0];
      if (statement.get_type() == "CreateDomainStmt") {
        check_domain(tree, schema, {}, record);
      } else if (const SqlType type = translate_type_definition(statement, schema); type.row_type) {
        for (const OutputColumn& field : type.row_type->fields) {
          record_type(field.type, record);
        }
      }
    } else if (const RoutinePointer routine = find_stored_routine(definition, schema)) {
      record_routine_uses(routine, schema, record);
    }
  } catch (const SqlError&) {
    return record;
  }
  return record;
}

// Returns what each column and constraint of `table` uses, with a description of it.
std::vector<std::pair<std::string, DefinitionRecord>> list_table_uses(const SqlTable& table,
                                                                      const SchemaCache& schema) {
  std::vector<std::pair<std::string, DefinitionRecord>> uses;
  const auto add_expression = [&](std::string description, const std::string& text,
                                  const SqlType& type, std::string_view value_column = {}) {
    try {
      if (!text.empty()) {
        uses.emplace_back(
            std::move(description),
            resolve_stored_expression(text, type, &table, schema, {}, value_column).record);
      }
    } catch (const SqlError&) {
      return;  // It is invalid already.
    }
  };
  for (const std::uint16_t index : table.visible_columns) {
    const SqlColumn& column = table.columns[index];
    DefinitionRecord& record =
        uses.emplace_back("column " + column.name, DefinitionRecord()).second;
    record_type(column.type, record);
    for (const std::string& domain :
         list_encoded_annotations<std::string>(table.get_schema().columns[index], "domain")) {
      record.used_objects.insert(get_type_object_name(domain));
    }
    add_expression("the default of column " + column.name, column.default_text, column.type);
    add_expression("column " + column.name, column.generation_text, column.type);
  }
  for (const StoredCheck& check : table.stored_checks) {
    add_expression("constraint " + check.name, check.text, SqlTypeId::kBool, check.value_column);
  }
  for (const TableAddition& addition : table.additions) {
    if (!addition.is_default()) {
      add_expression("constraint " + addition.name, addition.text, SqlTypeId::kBool);
    }
  }
  return uses;
}

// Returns a description of one of `dropped` that `record` uses.
std::optional<std::string> find_dropped_use(const DefinitionRecord& record,
                                            const DroppedNames& dropped) {
  for (const std::string& name : record.used_objects) {
    if (dropped.objects.contains(name)) {
      return name;
    }
  }
  for (const std::string& name : record.used_tables) {
    if (dropped.tables.contains(name)) {
      return "relation " + name;
    }
  }
  return std::nullopt;
}

SqlError make_dependency_error(std::string_view code, std::string_view used,
                               std::string_view dependent) {
  return {code, "cannot drop {} because {} depends on it", used, dependent};
}

void reject_dependent_tables(const DroppedNames& dropped, bool cascades,
                             const SchemaCache& schema) {
  for (const auto& [name, table] : schema.get_tables()) {
    if (table->is_staged() || dropped.tables.contains(name)) {
      continue;
    }
    for (const auto& [description, record] : list_table_uses(*table, schema)) {
      if (const std::optional<std::string> used = find_dropped_use(record, dropped)) {
        throw make_dependency_error(
            cascades ? sqlstate::kFeatureNotSupported : sqlstate::kDependentObjectsStillExist,
            *used, fmt::format("{} of table {}", description, name))
            .with_hint("Remove that first. CASCADE cannot change a table.");
      }
    }
  }
}

}  // namespace

ViewAnalysis analyze_view(const ParseNode& statement, ColumnCounts column_counts,
                          const SchemaCache& schema, const FormatContext& time) {
  ViewAnalysis view{.column_counts = std::move(column_counts)};
  TranslationContext context{
      .time = time, .definition = &view.record, .column_counts = &view.column_counts};
  Plan plan;
  const auto view_plan =
      PlanningState(schema, context, AccessPolicy::kAny, plan).plan_view(statement["query"]);
  record_tables(view_plan->tables, view.record);
  view.columns = view_plan->get_main_query().output.columns;
  rename_columns(statement.get_names("aliases"), get_relation_name(statement["view"]),
                 view.columns);
  return view;
}

// As in PostgreSQL, only the syntax of PL/pgSQL is checked, so its tables need not exist yet.
DefinitionRecord analyze_routine(const RoutinePointer& routine, const SchemaCache& schema,
                                 const FormatContext& time, const std::function<void()>& yield) {
  DefinitionRecord record;
  TranslationContext context{time};
  Plan plan;
  PlanningState state(schema, context, AccessPolicy::kAny, plan);
  NameScope scope;
  for (const RoutineParameter& parameter : routine->parameters) {
    if (parameter.default_value) {
      ExpressionTranslator(context, scope, &state).translate_default_value(parameter, &record);
    }
  }
  record_tables(state.get_dependencies(), record);
  const std::shared_ptr<const RoutineBody> body = parse_routine_body(routine, schema);
  const std::vector<SqlType> types = list_declared_types(*body);
  visit_queries(body->statements, [&](const RoutineQuery& query) {
    yield();
    std::ignore = query.get_node();
    try {
      if (routine->standard_body) {
        record_tables(prepare_query(query, {*body, types, schema, time, &record})->plan->tables,
                      record);
      } else if (!routine->is_plpgsql) {
        prepare_query(query, {*body, types, schema, time});
      }
    } catch (const SqlError& error) {
      const bool is_recursive =
          error.code == sqlstate::kUndefinedFunction &&
          std::string_view(error.what()).starts_with(fmt::format("function {}(", routine->name));
      if (!is_recursive) {
        throw;
      }
    }
  });
  return record;
}

DefinitionRecord analyze_trigger(const ParseNode& statement, const SchemaCache& schema,
                                 const FormatContext& time) {
  DefinitionRecord record;
  if (!statement["whenClause"]) {
    return record;
  }
  const SqlTablePointer table = schema.resolve_table(statement["relation"]);
  NamedValues columns;
  for (const std::uint16_t index : table->visible_columns) {
    columns.push_back(
        {table->columns[index].name, make_column(1, index, table->columns[index].type)});
  }
  NameScope scope;
  scope.add_relation("new", columns);
  scope.add_relation("old", columns);
  TranslationContext context{.time = time, .definition = &record};
  Plan plan;
  PlanningState state(schema, context, AccessPolicy::kAny, plan);
  try {
    ExpressionTranslator(context, scope, &state)
        .translate_predicate(statement["whenClause"], "WHEN");
  } catch (const SqlError& error) {
    // Only the planner of triggers can compare whole rows, which has no literal.
    if (error.code != sqlstate::kFeatureNotSupported) {
      throw;
    }
  }
  return record;
}

RoutinePointer find_stored_routine(const std::string& definition, const SchemaCache& schema) {
  try {
    return translate_routine(parse_stored_definition(definition, "CreateFunctionStmt"), schema);
  } catch (const SqlError&) {
    return nullptr;
  }
}

void add_dependent_objects(DroppedNames& dropped, bool cascades, const SchemaCache& schema) {
  std::map<std::string, DefinitionRecord> uses;
  for (const auto& [name, definition] : schema.get_objects()) {
    uses.emplace(name, list_object_uses(name, definition, schema));
  }
  for (const std::string& name : dropped.objects) {
    for (const std::string& trigger : list_calling_triggers(name, schema)) {
      uses[trigger].used_objects.insert(name);
    }
  }
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const auto& [name, record] : uses) {
      const std::optional<std::string> used =
          dropped.objects.contains(name) ? std::nullopt : find_dropped_use(record, dropped);
      if (used && !cascades) {
        throw make_dependency_error(sqlstate::kDependentObjectsStillExist, *used, name)
            .with_hint("Use DROP ... CASCADE to drop the dependent objects too.");
      }
      has_changed |= used && dropped.objects.insert(name).second;
    }
  }
  reject_dependent_tables(dropped, cascades, schema);
}

}  // namespace tessdb::gateway
