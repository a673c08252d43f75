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

std::string encode_addition(const TableAddition& addition);
// Returns the valid additions of `table`. Those of a dropped index are not among them.
std::vector<TableAddition> list_additions(const TableSchema& table,
                                          const SchemaCache::ObjectMap& objects);
// Returns the name of its object in the catalog.
std::string get_addition_name(const TableAddition& addition);
// Appends the removal of the additions whose table or index has been dropped.
void remove_orphaned_additions(const SchemaCache& schema, ChangeSqlObjects& removal);

// `command` is an AlterTableCmd, and `sql` the text of only its statement. Returns std::nullopt if
// the command concerns no addition.
std::optional<Definition> translate_addition(const ParseNode& command, const SqlTable& table,
                                             const SchemaCache& schema, const FormatContext& time,
                                             std::string_view sql);
// `sql` is CREATE UNIQUE INDEX with WHERE.
TableAddition translate_partial_key(const SqlTable& table, const IndexSchema& index,
                                    std::string_view sql);

}  // namespace tessdb::gateway
