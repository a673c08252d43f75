#pragma once

// The cluster cannot change the defaults and constraints of a table. So each later one is an object
// of the catalog, which only gateways apply. Errors throw SqlError.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/catalog/schema_statements.h"
#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

// Returns the additions of `table` that writes must keep. A partial key is among them while its
// index is ready.
std::vector<TableAddition> list_additions(const TableSchema& table,
                                          const SchemaCache::ObjectMap& objects);
// Returns the change that removes the objects whose table or index has been dropped.
ChangeSqlObjects remove_orphaned_table_objects(const SchemaCache& schema);
// Returns true if the catalog has exactly this constraint, and its validation has not finished.
bool is_pending_addition(const TableAddition& addition, const SchemaCache& schema);
// Returns the change that stores `addition`, and for a constraint also that of its validation.
std::vector<SqlObjectChange> list_addition_changes(const TableAddition& addition,
                                                   bool validates_rows, const SchemaCache& schema);
// Throws 2BP01 if a remaining table has a default that uses the identity of a dropped one.
void reject_used_identities(const std::set<std::string>& dropped_names, const SchemaCache& schema);
// Returns the names in the calls of nextval of the expression `text`.
std::set<std::string> list_used_sequences(const std::string& text);
// Returns the qualified names that follow a cast or precede a string constant. They include every
// type that `text` names.
std::vector<std::vector<std::string>> list_cast_targets(const std::string& text);
// Returns the expression `text` with `new_name` in the column references that name `old_name`.
std::string rename_qualifier(const std::string& text, std::string_view old_name,
                             const std::string& new_name);

// `command` is an AlterTableCmd, and `sql` the text of only its statement. Returns std::nullopt if
// the command concerns no addition.
std::optional<Definition> translate_addition(const ParseNode& command, const SqlTable& table,
                                             const SchemaCache& schema, const FormatContext& time,
                                             std::string_view sql);
// `sql` is CREATE UNIQUE INDEX with WHERE.
TableAddition translate_partial_key(const SqlTable& table, const IndexSchema& index,
                                    const SchemaCache& schema, const FormatContext& time,
                                    std::string_view sql);

}  // namespace tessdb::gateway
