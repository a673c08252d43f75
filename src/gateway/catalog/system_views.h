#pragma once

#include <optional>
#include <string>

#include "gateway/catalog/sql_table.h"

namespace tessdb::gateway {

// Returns a CREATE VIEW with the rows of the system catalog `relation`, a RangeVar, or std::nullopt
// if it is none of the few that drivers need to connect and to find tables.
std::optional<std::string> define_system_view(const ParseNode& relation, const SchemaCache& schema);

}  // namespace tessdb::gateway
