#include "gateway/planner/trigger_body.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace tessdb::gateway {
namespace {

constexpr Slot kNewSlot = 0;
constexpr Slot kOldSlot = 1;

// Returns null unless `statement` assigns an expression.
const AssignmentTarget* find_assignment_target(const RoutineStatement& statement) {
  return statement.kind == RoutineStatement::Kind::kQuery &&
                 statement.query.kind == RoutineQuery::Kind::kExpression
             ? statement.query.targets.data()
             : nullptr;
}

// The variable of the result follows the parameters.
bool is_result_target(const AssignmentTarget& target, const RoutineBody& body) {
  return target.slot == body.names.numbered_count;
}

// Returns the expression of RETURN in lower case.
std::string get_returned_text(const RoutineQuery& query) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(query.sql.substr(std::strlen("SELECT"))));
}

bool returns_variable(const RoutineQuery& query, Slot slot, const RoutineBody& body) {
  return body.names.find_slot(query.scope, "", get_returned_text(query)) == slot;
}

// `label` is that of the block around `statements`. The parser turns each branch of IF into a kIf
// that ends by leaving such a block, so the statements after it are its ELSE.
bool append_trigger_steps(std::span<const RoutineStatement> statements, Label label,
                          VariableNames::Scope scope, std::vector<TriggerStep>& steps) {
  using Kind = RoutineStatement::Kind;
  std::size_t open_count = 0;
  for (auto statement = statements.begin(); statement != statements.end(); ++statement) {
    if (statement->kind == Kind::kBlock && statement->handlers.empty() &&
        append_trigger_steps(statement->body, statement->label, scope, steps)) {
      continue;
    }
    const AssignmentTarget* target = find_assignment_target(*statement);
    if (target == nullptr || statement->query.scope != scope) {
      return false;
    }
    if (target->slot == kNewSlot && !target->field.empty()) {
      steps.push_back({TriggerStep::Kind::kAssign, &statement->query});
      continue;
    }
    steps.push_back({TriggerStep::Kind::kIf, &statement->query});
    if (++statement == statements.end() || statement->kind != Kind::kIf ||
        statement->slot != target->slot || statement->body.back().kind != Kind::kExit ||
        statement->body.back().label != label ||
        !append_trigger_steps(std::span(statement->body).first(statement->body.size() - 1), 0,
                              scope, steps)) {
      return false;
    }
    steps.push_back({TriggerStep::Kind::kElse});
    ++open_count;
  }
  steps.insert(steps.end(), open_count, {TriggerStep::Kind::kEndIf});
  return true;
}

void collect_trigger_changes(const StatementList& statements, const RoutineBody& body,
                             TriggerChanges& changes) {
  for (const RoutineStatement& statement : statements) {
    const RoutineQuery& query = statement.query;
    // CALL assigns its output arguments.
    changes.may_change_any_field |=
        !query.sql.empty() && query.kind == RoutineQuery::Kind::kCommand && !query.sets_found;
    for (const AssignmentTarget& target : query.targets) {
      if (target.slot == kNewSlot && !target.field.empty()) {
        changes.assigned_fields.insert(target.field);
      } else if (!is_result_target(target, body)) {
        changes.may_change_any_field |= target.slot <= kOldSlot;
      } else if (returns_variable(query, kOldSlot, body)) {
        changes.may_return_old = true;
      } else {
        changes.may_change_any_field |=
            !returns_variable(query, kNewSlot, body) && get_returned_text(query) != "null";
      }
    }
    collect_trigger_changes(statement.body, body, changes);
    for (const ExceptionHandler& handler : statement.handlers) {
      collect_trigger_changes(handler.body, body, changes);
    }
  }
}

}  // namespace

std::optional<std::vector<TriggerStep>> list_trigger_steps(const RoutineBody& body) {
  // The outermost block, and the error of a missing RETURN, in the scope of the parameters.
  const StatementList& function = body.statements[0].body;
  const VariableNames::Scope scope = function.back().query.scope;
  if (function.size() != 2 || !function[0].handlers.empty() || function[0].body.size() < 2) {
    return std::nullopt;
  }
  // RETURN is an assignment and a jump.
  const std::span<const RoutineStatement> statements = function[0].body;
  const RoutineStatement& result = statements.last(2)[0];
  const AssignmentTarget* target = find_assignment_target(result);
  std::vector<TriggerStep> steps;
  return target != nullptr && is_result_target(*target, body) &&
                 returns_variable(result.query, kNewSlot, body) &&
                 append_trigger_steps(statements.first(statements.size() - 2), 0, scope, steps)
             ? std::optional(std::move(steps))
             : std::nullopt;
}

TriggerChanges find_trigger_changes(const RoutineBody& body) {
  TriggerChanges changes;
  collect_trigger_changes(body.statements, body, changes);
  return changes;
}

}  // namespace tessdb::gateway
