#pragma once

// The programs that use the sequence of a column whose default uses next_value().

#include <string>

#include "engine/program/catalog.h"
#include "tessdb/program.h"

namespace tessdb {

// Returns the ID of the hidden table that holds the sequence.
Result<TableId> find_sequence(const Catalog& catalog, std::string_view table,
                              std::string_view column);

// Returns the last reserved value, or no row if there is none.
Program build_sequence_read(const std::string& table, const std::string& column);

// Reserves parameter(0) values, and returns the last of them.
Program build_sequence_reservation(const std::string& table, const std::string& column);

// Makes later reservations start above parameter(0). It returns the last reserved value.
Program build_sequence_advance(const std::string& table, const std::string& column);

}  // namespace tessdb
