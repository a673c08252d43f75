#pragma once

// Row triggers. The catalog stores the CREATE statement of each. Errors throw SqlError.

#include "engine/program/catalog_change.h"
#include "gateway/catalog/routine.h"

namespace tessdb::gateway {

// The values are those of PostgreSQL's parser.
enum class TriggerEvent : std::uint8_t { kInsert = 4, kDelete = 8, kUpdate = 16 };

struct Trigger {
  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return (statement.get_integer("events") & static_cast<int>(event)) != 0;
  }
  [[nodiscard]] bool is_before() const { return static_cast<bool>(statement["timing"]); }

  std::shared_ptr<const ParseTree> tree;
  ParseNode statement;
  RoutinePointer routine;
};

Trigger parse_trigger(const std::string& definition, const SqlTablePointer& table,
                      const SchemaCache& schema);

// `tree` has one CREATE TRIGGER.
SqlObjectChange translate_trigger_creation(const ParseTree& tree, const SchemaCache& schema);
// The next three return names in the catalog.
std::set<std::string> translate_trigger_removal(const ParseNode& statement,
                                                const SchemaCache& schema);
std::vector<std::string> list_trigger_names(std::string_view table,
                                            const SchemaCache::ObjectMap& objects);
// `routine_name` is one too.
std::vector<std::string> list_calling_triggers(const std::string& routine_name,
                                               const SchemaCache& schema);
// Returns the name in the catalog of the function that the trigger `definition` calls.
std::string get_trigger_routine_name(const std::string& definition);

}  // namespace tessdb::gateway
