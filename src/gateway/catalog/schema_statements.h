#pragma once

#include "engine/program/change_request.h"
#include "gateway/catalog/sql_table.h"
#include "gateway/sql_error.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

struct Definition {
  std::string command_tag;
  bool is_optional = false;                 // IF EXISTS or IF NOT EXISTS.
  std::optional<CatalogChange> change{};    // Absent if there is nothing to do.
  std::optional<TableAddition> addition{};  // It commits together with `change`.
  bool validates_rows = false;              // Against `addition`.
  std::string warning{};
  ChangeOptions options{};  // Its object changes store `addition`.
};

// Returns true for CREATE, ALTER and DROP of tables, indexes and sequences.
bool is_definition(const ParseNode& statement);
// Returns true if the IF EXISTS or IF NOT EXISTS of `change` applies to its `error`. `schema` was
// refreshed after the error.
bool is_change_redundant(const CatalogChange& change, const SqlError& error,
                         const SchemaCache& schema);

// `sql` is as for translate_table, and `statement_sql` the part of it for `statement`.
// Errors throw SqlError.
Definition translate_definition(const ParseNode& statement, const SchemaCache& schema,
                                const FormatContext& time, std::string_view sql = {},
                                std::string_view statement_sql = {});

// Returns the names of the unique keys of `table`, and that of its primary key if it is explicit.
std::vector<std::string> list_key_names(const TableSchema& table);
// Returns true if a table other than `table_name`, or one of its keys or indexes, has `name`.
bool is_name_used_elsewhere(const SchemaCache& schema, std::string_view table_name,
                            std::string_view name);

}  // namespace tessdb::gateway
