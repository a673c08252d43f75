#pragma once

// The operations with which the nodes keep foreign keys and partial unique indexes. Their
// parameters are the values of the key, none of which is null.

#include "engine/program/table_constraints.h"

namespace tessdb {

// Reads the referenced row.
Operation make_parent_read(const TableLink& link);
// Reads one referencing row.
Operation make_child_read(const TableLink& link);
// Applies the ON DELETE action to all referencing rows. Precondition: the key has one.
Operation make_delete_action(const TableLink& link);
// Reads up to two rows of Table::indexes[`index_position`].
Operation make_duplicate_read(const Table& table, std::size_t index_position);

}  // namespace tessdb
