#pragma once

// Translates stored definitions to learn what they mean and use. Errors throw SqlError.

#include <functional>

#include "gateway/catalog/routine.h"
#include "gateway/routine/definition_record.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

struct ViewAnalysis {
  std::vector<OutputColumn> columns;
  ColumnCounts column_counts;
  DefinitionRecord record;
};

// `statement` is a ViewStmt. `column_counts` are empty unless the view exists.
ViewAnalysis analyze_view(const ParseNode& statement, ColumnCounts column_counts,
                          const SchemaCache& schema, const FormatContext& time);
// Checks the defaults and the body. The result covers the defaults and a body that is no string.
DefinitionRecord analyze_routine(const RoutinePointer& routine, const SchemaCache& schema,
                                 const FormatContext& time, const std::function<void()>& yield);
// `statement` is a CreateTrigStmt. The result covers its WHEN.
DefinitionRecord analyze_trigger(const ParseNode& statement, const SchemaCache& schema,
                                 const FormatContext& time);
// Returns null if the types of the routine no longer exist.
RoutinePointer find_stored_routine(const std::string& definition, const SchemaCache& schema);

// Both are names in the catalog.
struct DroppedNames {
  std::set<std::string> tables;
  std::set<std::string> objects;
};

// With `cascades`, adds the views, routines, types and triggers that depend on `dropped`. Otherwise
// it throws 2BP01 for one of them. A column or a constraint that depends on them is always an
// error, which is 0A000 with `cascades`.
void add_dependent_objects(DroppedNames& dropped, bool cascades, const SchemaCache& schema);

}  // namespace tessdb::gateway
