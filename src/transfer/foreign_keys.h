#pragma once

#include <span>

#include "engine/program/table_objects.h"

namespace tessdb::transfer {

std::vector<ForeignKey> list_foreign_keys(const TableSchema& table,
                                          std::span<const SqlObject> objects);

// Returns true if the row of `parent` that `key` refers to is in the partition of its child.
bool is_parent_colocated(const ForeignKey& key, const TableSchema& child,
                         const TableSchema& parent);

}  // namespace tessdb::transfer
