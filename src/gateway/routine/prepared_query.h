#pragma once

#include "gateway/planner/plan.h"
#include "gateway/routine/routine_body.h"

namespace tessdb::gateway {

// A RoutineQuery for one time zone, and for one type of each record that it uses. Immutable.
struct PreparedQuery {
  struct Assignment {
    Slot slot = 0;
    // Of a row of `plan` and the variables, as the earlier assignments have left them.
    ExpressionPointer value;
  };

  std::shared_ptr<const Plan> plan;
  std::vector<Assignment> assignments;
  absl::TimeZone zone;
  std::vector<std::pair<Slot, SqlType>> dynamic_types;
};

// What the plan of a RoutineQuery depends on.
struct QueryEnvironment {
  const RoutineBody& body;
  const std::vector<SqlType>& variable_types;  // The current ones.
  const SchemaCache& schema;
  FormatContext time;
  DefinitionRecord* definition = nullptr;  // As in TranslationContext.
};

// Returns a cached result if it is still valid. Errors throw SqlError.
std::shared_ptr<const PreparedQuery> prepare_query(const RoutineQuery& query,
                                                   const QueryEnvironment& environment,
                                                   AccessPolicy policy = AccessPolicy::kAny);

std::vector<SqlType> list_declared_types(const RoutineBody& body);
// Returns the value of a variable at the start of a call, unless it is an argument.
Value get_initial_value(const RoutineBody& body, Slot slot);

// The parsed routines of one thread.
class RoutineCache {
 public:
  // Errors throw SqlError.
  std::shared_ptr<const RoutineBody> get_body(const RoutinePointer& routine,
                                              const SchemaCache& schema);

 private:
  std::map<const Routine*, std::shared_ptr<const RoutineBody>> bodies_;
};

}  // namespace tessdb::gateway
