#pragma once

// The command-line forms of columns, unique keys and filters.

#include <string>
#include <vector>

#include "tessdb/schema.h"
#include "tessdb/status.h"

namespace tessdb::transfer {

std::vector<std::string> list_column_names(const TableSchema& table);
// Resolves the default. The result is empty only for a reference table.
const std::vector<std::string>& get_partition_key(const TableSchema& table);
// The error lists the table's columns.
Result<const ColumnSchema*> find_column(const TableSchema& table, std::string_view name);

// Parses "NAME:TYPE[:not-null][=DEFAULT]".
Result<ColumnSchema> parse_column(const std::string& text);
std::optional<std::string> format_default(const ColumnSchema& column);
std::string format_column(const ColumnSchema& column);

// Parses "[NAME=]COLUMN[,COLUMN...]". The default name joins the columns with underscores.
UniqueKeySchema parse_unique_key(const std::string& text);
IndexSchema parse_index(const std::string& text);

// Parses "COLUMN OPERATOR VALUE" with one of = != < <= > >=, or "COLUMN is [not] null". The value
// may be in single quotes, within which two of them stand for one.
Result<Expression> parse_filter(const TableSchema& table, const std::string& text);

}  // namespace tessdb::transfer
