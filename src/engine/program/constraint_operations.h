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
// Returns true if no key or index leads to the referencing rows, and their columns equal those of
// the referenced row exactly if their encodings do.
bool can_share_child_scan(const TableLink& link);
// Has no parameters. Returns the key and then the primary key of each row of the referencing table.
Operation make_child_scan(const TableLink& link);
// Restricts `operation` to one referencing row, whose primary key is the next parameters.
Operation restrict_to_child(Operation operation, const TableLink& link);
// Reads up to two rows of Table::indexes[`index_position`].
Operation make_duplicate_read(const Table& table, std::size_t index_position);

}  // namespace tessdb
