#pragma once

#include "tessdb/client.h"

namespace tessdb::transfer {

// Returns the index of a primary key column of `table` that is not among `columns`, and whose
// default gives each row another value. Such a value tells an import's row from an equal one.
std::optional<std::size_t> find_generated_key(const TableSchema& table,
                                              const std::vector<std::string>& columns);

// Returns `count` values of the default of `column`, which find_generated_key has chosen.
Result<std::vector<Value>> generate_keys(Client& client, const std::string& table,
                                         const ColumnSchema& column, std::uint32_t count);

}  // namespace tessdb::transfer
