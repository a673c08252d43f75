#include "gateway/routine/prepared_query.h"

#include "gateway/planner/planning_state.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxPreparedQueryCount = 8;

// Computes the assignments of one query.
class AssignmentPlanner {
 public:
  AssignmentPlanner(const RoutineQuery& query, const RoutineBody& body, TypeRules& rules,
                    const OutputPlan& output)
      : query_(query), body_(body), rules_(rules) {
    for (const auto& [name, type] : output.columns) {
      const SqlExpression& value = *output.values[columns_.size()];
      // A quoted literal and NULL take the type of their target.
      const bool is_literal =
          value.kind == SqlExpression::Kind::kLiteral && type == SqlTypeId::kText &&
          (value.value.is_null() || query.kind == RoutineQuery::Kind::kExpression);
      ExpressionPointer column = is_literal
                                     ? make_literal(value.value, type)
                                     : make_column(kVariableSource, columns_.size(), type, name);
      columns_.push_back({name, column->type == SqlTypeId::kChar
                                    ? make_operator(Opcode::kTrimSpaces, type, {column})
                                    : column});
    }
  }

  std::vector<PreparedQuery::Assignment> plan_assignments(
      const std::vector<AssignmentTarget>& targets) {
    if (query_.kind == RoutineQuery::Kind::kExpression && columns_.size() != 1) {
      throw SqlError(sqlstate::kSyntaxError, "an expression returned {} columns", columns_.size());
    }
    if (query_.is_result) {
      return {plan_result(targets[0].slot)};
    }
    if (query_.kind >= RoutineQuery::Kind::kFirstRow && targets.size() == 1 &&
        targets[0].field.empty() &&
        body_.variables[targets[0].slot].type.id == SqlTypeId::kRecord) {
      return {assign_columns(targets[0].slot)};
    }
    std::vector<PreparedQuery::Assignment> assignments;
    assignments.reserve(targets.size());
    for (const AssignmentTarget& target : targets) {
      const ExpressionPointer value = get_column(assignments.size());
      assignments.push_back(
          {target.slot, target.field.empty()
                            ? convert_for_variable(value, body_.variables[target.slot])
                            : replace_field(target, value)});
    }
    return assignments;
  }

 private:
  // A missing column is null.
  [[nodiscard]] ExpressionPointer get_column(std::size_t index) const {
    return index < columns_.size() ? columns_[index].value : make_literal({}, SqlTypeId::kText);
  }

  static bool is_null_literal(const ExpressionPointer& value) {
    return value->kind == SqlExpression::Kind::kLiteral && value->value.is_null();
  }

  ExpressionPointer convert_value(const ExpressionPointer& value, const SqlType& type,
                                  std::string_view name, bool is_part_of_row = false) {
    if (is_null_literal(value)) {
      return type.domain && !is_part_of_row
                 ? rules_.apply_domain(make_literal({}, type), *type.domain->definition)
                 : make_literal({}, type);
    }
    const bool has_same_domain =
        type.domain && value->type.domain && value->type.domain->name == type.domain->name;
    return restore_padding(
        is_part_of_row || has_same_domain
            ? rules_.convert_unless_null(value, type, CastContext::kVariable, name)
            : rules_.convert_to_declared_type(value, type, CastContext::kVariable, name));
  }

  ExpressionPointer convert_for_variable(const ExpressionPointer& value,
                                         const RoutineVariable& variable) {
    if (!variable.has_dynamic_type) {
      return convert_value(value, variable.type, variable.name);
    }
    if (variable.type.id != SqlTypeId::kRecord || value->type.id == SqlTypeId::kRecord) {
      return value;
    }
    if (!is_null_literal(value)) {
      throw SqlError(sqlstate::kDatatypeMismatch,
                     "cannot assign a value of type {} to the record \"{}\"",
                     to_string(value->type), variable.name);
    }
    return make_literal({}, variable.type);
  }

  ExpressionPointer replace_field(const AssignmentTarget& target, const ExpressionPointer& value) {
    const ExpressionPointer record = rules_.reference_parameter(target.slot);
    const std::string& name = body_.variables[target.slot].name;
    if (!record->type.row_type) {
      throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "record \"{}\" is not assigned yet",
                     name);
    }
    const std::vector<OutputColumn>& fields = record->type.row_type->fields;
    const std::size_t position =
        std::ranges::find(fields, target.field, &OutputColumn::name) - fields.begin();
    if (position == fields.size()) {
      throw SqlError(sqlstate::kUndefinedColumn, R"(record "{}" has no field "{}")", name,
                     target.field);
    }
    ExpressionList values;
    for (const OutputColumn& field : fields) {
      values.push_back(values.size() == position ? convert_value(value, field.type, field.name)
                                                 : make_field(record, values.size()));
    }
    return make_function(SqlFunction::kMakeRecord, record->type, std::move(values));
  }

  PreparedQuery::Assignment assign_columns(Slot slot) {
    const RoutineVariable& variable = body_.variables[slot];
    if (variable.has_dynamic_type) {
      return {slot, make_record(columns_)};
    }
    ExpressionList values;
    for (const OutputColumn& field : variable.type.row_type->fields) {
      values.push_back(convert_value(get_column(values.size()), field.type, field.name, true));
    }
    return {slot, make_function(SqlFunction::kMakeRecord, variable.type, std::move(values))};
  }

  PreparedQuery::Assignment plan_result(Slot slot) {
    const SqlType& type = body_.variables[slot].type;
    const bool has_fields =
        type.row_type &&
        (columns_.size() != 1 || columns_[0].value->type.id != SqlTypeId::kRecord ||
         (type.row_type->fields.size() == 1 && type.row_type->fields[0].type.row_type));
    const std::vector<OutputColumn> expected =
        has_fields ? type.row_type->fields : std::vector<OutputColumn>{{"", type}};
    // PL/pgSQL converts nothing here, and SQL only within a category and to text.
    const auto is_match = [&](const NamedValue& column, const OutputColumn& field) {
      const SqlType& actual = column.value->type;
      return is_null_literal(column.value) || actual.id == field.type.id ||
             (!body_.routine->is_plpgsql &&
              (actual.get_category() == field.type.get_category() ||
               field.type.get_category() == TypeCategory::kString || actual == SqlTypeId::kText));
    };
    if (!std::ranges::equal(columns_, expected, is_match)) {
      throw SqlError(body_.routine->is_plpgsql ? sqlstate::kDatatypeMismatch
                                               : sqlstate::kInvalidFunctionDefinition,
                     "structure of query does not match function result type");
    }
    return has_fields
               ? assign_columns(slot)
               : PreparedQuery::Assignment{slot, convert_value(columns_[0].value, type, "result")};
  }

  const RoutineQuery& query_;
  const RoutineBody& body_;
  TypeRules& rules_;
  NamedValues columns_;
};

// A SELECT stops at the row that decides the outcome.
std::uint32_t get_needed_row_count(RoutineQuery::Kind kind) {
  using Kind = RoutineQuery::Kind;
  return kind == Kind::kFirstRow ? 1 : kind == Kind::kOnlyRow || kind == Kind::kExpression ? 2 : 0;
}

void check_query_use(const RoutineQuery& query, const Plan& plan, const Routine& routine) {
  using Kind = RoutineQuery::Kind;
  const bool returns_rows = plan.get_main_query().returns_rows;
  if (!routine.is_volatile && (plan.has_write() || plan.locks_rows())) {
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "a write or FOR UPDATE is not allowed in a non-volatile function");
  }
  if (query.kind == Kind::kCommand && returns_rows && query.get_node().get_type() != "CallStmt") {
    throw SqlError(sqlstate::kSyntaxError, "query has no destination for result data")
        .with_hint("Use INTO or PERFORM.");
  }
  if (query.kind > Kind::kPerform && !returns_rows) {
    throw SqlError(
        routine.is_plpgsql ? sqlstate::kSyntaxError : sqlstate::kInvalidFunctionDefinition,
        "the function needs rows from a statement that returns none");
  }
}

bool is_valid(const PreparedQuery& prepared, const QueryEnvironment& environment) {
  return prepared.zone == environment.time.zone &&
         environment.schema.are_current(prepared.plan->tables) &&
         std::ranges::all_of(prepared.dynamic_types, [&](const auto& entry) {
           return environment.variable_types[entry.first] == entry.second;
         });
}

}  // namespace

std::shared_ptr<const PreparedQuery> prepare_query(const RoutineQuery& query,
                                                   const QueryEnvironment& environment,
                                                   AccessPolicy policy) {
  std::vector<std::shared_ptr<const PreparedQuery>>& cache = query.prepared_queries;
  for (auto prepared = cache.rbegin(); prepared != cache.rend() && policy == AccessPolicy::kAny;
       ++prepared) {
    if (is_valid(**prepared, environment)) {
      return *prepared;
    }
  }
  const RoutineBody& body = environment.body;
  std::set<Slot> used_slots;
  TranslationContext context{environment.time,
                             environment.time.is_utc(),
                             environment.variable_types,
                             &body.names,
                             query.scope,
                             &used_slots};
  context.definition = environment.definition;
  auto prepared = std::make_shared<PreparedQuery>();
  prepared->zone = environment.time.zone;
  prepared->plan = plan_statement(query.get_node(), environment.schema, context, policy,
                                  get_needed_row_count(query.kind));
  check_query_use(query, *prepared->plan, *body.routine);
  std::vector<AssignmentTarget> targets = query.targets;
  for (const Slot slot : prepared->plan->output_slots) {
    targets.push_back({slot});
  }
  // The constraints of a domain may name types.
  Plan constraint_plan;
  PlanningState state(environment.schema, context, policy, constraint_plan);
  NameScope scope;
  ExpressionTranslator translator(context, scope, &state);
  prepared->assignments =
      AssignmentPlanner(query, body, translator, prepared->plan->get_main_query().output)
          .plan_assignments(targets);
  for (const Slot slot : used_slots) {
    if (body.variables[slot].has_dynamic_type) {
      prepared->dynamic_types.emplace_back(slot, environment.variable_types[slot]);
    }
  }
  if (policy == AccessPolicy::kAny && !prepared->plan->has_current_time_literal) {
    cache.erase(cache.begin(), cache.begin() + (cache.size() == kMaxPreparedQueryCount ? 1 : 0));
    cache.push_back(prepared);
  }
  return prepared;
}

std::vector<SqlType> list_declared_types(const RoutineBody& body) {
  std::vector<SqlType> types(body.variables.size());
  std::ranges::transform(body.variables, types.begin(), &RoutineVariable::type);
  return types;
}

Value get_initial_value(const RoutineBody& body, Slot slot) {
  // As in PostgreSQL, a function in SQL returns null for void.
  const bool is_void = body.variables[slot].type == SqlTypeId::kVoid && body.routine->is_plpgsql;
  return slot == body.found_slot       ? Value(false)
         : slot == body.row_count_slot ? Value(0)
         : is_void                     ? Value("")
                                       : Value();
}

std::shared_ptr<const RoutineBody> RoutineCache::get_body(const RoutinePointer& routine,
                                                          const SchemaCache& schema) {
  if (routine->name.empty()) {
    return parse_routine_body(routine, schema);
  }
  if (const auto known = bodies_.find(routine.get());
      known != bodies_.end() && schema.are_current(known->second->tables)) {
    return known->second;
  }
  std::erase_if(bodies_,
                [&](const auto& entry) { return !schema.are_current(entry.second->tables); });
  std::shared_ptr<const RoutineBody> body = parse_routine_body(routine, schema);
  return bodies_[routine.get()] = std::move(body);
}

}  // namespace tessdb::gateway
