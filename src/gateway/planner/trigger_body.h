#pragma once

// What the planner needs to know about the function of a BEFORE trigger.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "gateway/routine/routine_body.h"

namespace tessdb::gateway {

// Each kIf has one kElse and then a kEndIf.
struct TriggerStep {
  enum class Kind : std::uint8_t { kAssign, kIf, kElse, kEndIf };

  Kind kind = Kind::kAssign;
  const RoutineQuery* query = nullptr;  // It selects the value of a field of NEW, or the condition.
};

// Returns std::nullopt unless `body` has only IF and assignments to fields of NEW, declares
// nothing, and ends with its only RETURN, of NEW. The result refers to `body`.
std::optional<std::vector<TriggerStep>> list_trigger_steps(const RoutineBody& body);

// How a result of the function, other than null, can differ from its argument NEW.
struct TriggerChanges {
  std::set<std::string> assigned_fields;
  bool may_return_old = false;
  bool may_change_any_field = false;
};

TriggerChanges find_trigger_changes(const RoutineBody& body);

}  // namespace tessdb::gateway
