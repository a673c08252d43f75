#pragma once

#include "gateway/routine/routine_body.h"

namespace tessdb::gateway {

// Declares the variables of a RoutineBody, and makes its statements. Errors throw SqlError.
class BodyBuilder {
 public:
  // Declares the parameters of `body.routine`.
  explicit BodyBuilder(RoutineBody& body);

  [[nodiscard]] RoutineBody& get_body() const { return body_; }
  [[nodiscard]] Slot get_result_slot() const { return result_slot_; }
  [[nodiscard]] VariableNames::Scope get_scope() const { return scope_; }
  void restore_scope(VariableNames::Scope scope) { scope_ = scope; }

  // The variable is visible only as reference_slot.
  Slot add_variable(RoutineVariable variable);
  void declare_name(std::string label, std::string name, Slot slot);
  // Returns the SQL text for a variable, which no declaration can hide.
  static std::string reference_slot(Slot slot);

  [[nodiscard]] RoutineStatement make_query(RoutineQuery::Kind kind, std::string sql,
                                            std::vector<AssignmentTarget> targets = {}) const;
  [[nodiscard]] RoutineStatement make_assignment(AssignmentTarget target,
                                                 std::string_view expression) const;
  // `fields` are SQL expressions. `code` is the SQLSTATE, or empty if `fields` compute it.
  [[nodiscard]] RoutineStatement make_raise(std::string_view severity, std::string_view code,
                                            std::array<std::string, kErrorFieldCount> fields) const;
  [[nodiscard]] RoutineStatement make_error(std::string_view code, std::string_view message) const;
  [[nodiscard]] RoutineStatement make_emission() const;

 private:
  RoutineBody& body_;
  VariableNames::Scope scope_ = 0;
  Slot result_slot_ = 0;
};

// Returns a string constant of SQL.
std::string quote_sql_string(std::string_view text);

}  // namespace tessdb::gateway
