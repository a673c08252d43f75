#include "gateway/routine/body_builder.h"

#include <absl/strings/str_replace.h>

#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

// Each plan of the routine has the types of all variables.
constexpr std::size_t kMaxVariableNameCount = 2000;

}  // namespace

BodyBuilder::BodyBuilder(RoutineBody& body) : body_(body) {
  const Routine& routine = *body.routine;
  body.names.conflict =
      routine.is_plpgsql ? VariableNames::Conflict::kError : VariableNames::Conflict::kUseColumn;
  for (const RoutineParameter& parameter : routine.parameters) {
    if (!parameter.is_input && !routine.is_plpgsql) {
      continue;
    }
    const Slot slot = add_variable({parameter.name, parameter.type});
    declare_name(routine.name, parameter.name, slot);
    if (parameter.is_input) {
      body.input_slots.push_back(slot);
    }
  }
  body.names.numbered_count = body.variables.size();
  result_slot_ = add_variable({"result", routine.result_type});
  body.found_slot = add_variable({"found", SqlTypeId::kBool});
  body.row_count_slot = add_variable({"row_count", SqlTypeId::kInt8});
  if (routine.is_plpgsql) {
    declare_name(routine.name, "found", body.found_slot);
  }
}

Slot BodyBuilder::add_variable(RoutineVariable variable) {
  const Slot slot = body_.variables.size();
  body_.variables.push_back(std::move(variable));
  declare_name("", fmt::format("$variable{}", slot), slot);
  return slot;
}

void BodyBuilder::declare_name(std::string label, std::string name, Slot slot) {
  std::vector<VariableNames::Declaration>& declarations = body_.names.declarations;
  if (declarations.size() == kMaxVariableNameCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the function has too many variables, loops and handlers");
  }
  declarations.push_back({std::move(label), std::move(name), slot, scope_});
  scope_ = declarations.size();
}

std::string BodyBuilder::reference_slot(Slot slot) { return fmt::format("\"$variable{}\"", slot); }

RoutineStatement BodyBuilder::make_query(RoutineQuery::Kind kind, std::string sql,
                                         std::vector<AssignmentTarget> targets) const {
  return {.query = {kind, std::move(sql), scope_, std::move(targets)}};
}

RoutineStatement BodyBuilder::make_assignment(AssignmentTarget target,
                                              std::string_view expression) const {
  return make_query(RoutineQuery::Kind::kExpression, fmt::format("SELECT {}", expression),
                    {std::move(target)});
}

RoutineStatement BodyBuilder::make_raise(std::string_view severity, std::string_view code,
                                         std::array<std::string, kErrorFieldCount> fields) const {
  if (!code.empty()) {
    fields[kErrorCode] = quote_sql_string(code);
  }
  for (std::string& field : fields) {
    field = field.empty() ? "''" : fmt::format("({})::text", field);
  }
  RoutineStatement statement =
      make_query(RoutineQuery::Kind::kAllRows, fmt::format("SELECT {}", fmt::join(fields, ", ")));
  statement.kind = RoutineStatement::Kind::kRaise;
  statement.severity = severity;
  statement.code = code;
  return statement;
}

RoutineStatement BodyBuilder::make_error(std::string_view code, std::string_view message) const {
  return make_raise("ERROR", code, {"", quote_sql_string(message)});
}

RoutineStatement BodyBuilder::make_emission() const {
  return {RoutineStatement::Kind::kEmit, result_slot_};
}

std::string quote_sql_string(std::string_view text) {
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + "'";
}

}  // namespace tessdb::gateway
