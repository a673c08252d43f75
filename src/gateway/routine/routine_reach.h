#pragma once

#include <set>
#include <string>

#include "gateway/catalog/routine.h"

namespace tessdb::gateway {

// What calls can do through functions, views, triggers and foreign keys. It follows the names in
// their definitions, so it may include too much.
struct RoutineReach {
  std::set<std::string> table_names;
  bool has_side_effect = false;  // A write, a change of a sequence or a setting, or a notice.
  bool changes_setting = false;
};

RoutineReach find_routine_reach(const std::set<RoutinePointer>& routines,
                                const SchemaCache& schema);

}  // namespace tessdb::gateway
