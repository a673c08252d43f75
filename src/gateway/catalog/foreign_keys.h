#pragma once

// The gateway enforces foreign keys by functions, which it calls for the written rows at the end of
// a statement. Errors throw SqlError.

#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

// A function, and the columns of a written row that are its arguments.
struct RowTrigger {
  RoutinePointer routine;
  std::vector<std::uint16_t> columns;
  // Null, or it does the same for an array of distinct values of the only column.
  RoutinePointer array_routine{};
  bool is_partial_key = false;  // It enforces a unique index with WHERE instead of a foreign key.
};

std::string quote_sql_name(const std::string& name);

// Returns the type in which a foreign key compares strings with a referenced column, or
// std::nullopt if that is no string.
std::optional<SqlTypeId> choose_string_type(SqlTypeId parent_type);
// `constraint` belongs to `columns` of the new table `child`. The result has no name yet.
ForeignKey translate_foreign_key(const ParseNode& constraint,
                                 const std::vector<std::string>& columns, const SqlTable& child,
                                 const SchemaCache& schema);

std::vector<RowTrigger> list_insert_triggers(const SqlTable& table, const SchemaCache& schema);
std::vector<RowTrigger> list_delete_triggers(const SqlTable& table, const SchemaCache& schema);
// Returns true if a foreign key refers to the column.
bool is_referenced_column(const SqlTable& table, const std::string& column,
                          const SchemaCache& schema);
// Throws if a foreign key refers to the columns of the unique key `key`.
void reject_referenced_key(const SqlTable& table, const UniqueKeySchema& key,
                           const SchemaCache& schema);
// Returns a table that is not one of `names` and has a foreign key to one of them, or null.
const std::string* find_other_child(const std::set<std::string>& names, const SchemaCache& schema);

}  // namespace tessdb::gateway
