#pragma once

// The constraints that SQL has declared outside a table's TableSchema. A gateway checks them in its
// own statements, and marks its writes. The nodes check all other writes.

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "engine/program/table.h"
#include "tessdb/program.h"

namespace tessdb {

// It is an annotation of its first column, or part of a TableAddition.
struct ForeignKey {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::vector<std::string> columns;
  std::string parent;
  std::vector<std::string> parent_columns;
  std::string delete_action;  // "CASCADE", "SET NULL", or empty for an error.
};

// A ForeignKey with its names resolved.
struct TableLink {
  ForeignKey key;
  std::shared_ptr<const Table> child;
  std::shared_ptr<const Table> parent;
  std::vector<std::uint16_t> child_columns;
  std::vector<std::uint16_t> parent_columns;
};

struct TableConstraints {
  std::vector<TableLink> parent_links;       // The table's foreign keys.
  std::vector<TableLink> child_links;        // Those that refer to it.
  std::vector<std::size_t> partial_keys{};   // The unique ones among Table::indexes.
  std::bitset<kMaxColumnCount> key_columns;  // Those that any of the three lists uses.
  // Those whose assignment needs a RowValidator: for a type, or for a check outside the schema.
  std::bitset<kMaxColumnCount> validated_columns;
};

using ConstraintMap = std::map<TableId, TableConstraints>;

// Omits the tables without such constraints, and those that a restore or a migration writes: their
// rows may be older than the constraints. `objects` is in name order.
ConstraintMap list_table_constraints(
    const std::map<std::string, std::shared_ptr<const Table>, std::less<>>& tables,
    std::span<const SqlObject> objects);

// The marker of a gateway's write is a condition that always holds, so that the nodes of earlier
// releases accept it.
inline Condition make_gateway_marker() { return {true, ConditionAction::kExceedLimit}; }
bool is_gateway_marker(const Condition& condition);

}  // namespace tessdb
