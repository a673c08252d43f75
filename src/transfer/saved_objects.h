#pragma once

// The SQL objects that a backup has.

#include <span>
#include <vector>

#include "tessdb/schema.h"

namespace tessdb::transfer {

// Returns the objects that `tables` own, and with `includes_functions` also those of no table, in
// name order. The rows may still violate a constraint that is being validated, so it is omitted,
// and its index or check is removed from `tables`.
std::vector<SqlObject> select_saved_objects(std::vector<TableSchema>& tables,
                                            std::span<const SqlObject> objects,
                                            bool includes_functions);

}  // namespace tessdb::transfer
