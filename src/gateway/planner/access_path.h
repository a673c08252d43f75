#pragma once

#include "gateway/catalog/sql_table.h"
#include "gateway/expression/sql_expression.h"
#include "tessdb/program.h"

namespace tessdb::gateway {

// A table in the row of a query.
struct TableReference {
  [[nodiscard]] const Table& get_definition() const { return *table->definition; }
  [[nodiscard]] ExpressionPointer reference_column(std::uint16_t column_index) const;
  // Like reference_column, but without the trailing spaces that a stored char value may have.
  [[nodiscard]] ExpressionPointer reference_value(std::uint16_t column_index) const;
  // Converts a check or an index predicate, for the row whose columns start at `row_offset`.
  [[nodiscard]] ExpressionPointer import_condition(const Expression& condition,
                                                   std::size_t row_offset) const;

  SqlTablePointer table;
  SourceSet source = 0;
  std::size_t offset = 0;  // Of its first column.
};

struct KeyColumn {
  std::uint16_t column_index = 0;
  ExpressionList values;  // An array stands for its elements.
};

struct KeyBound {
  ExpressionPointer value;  // Null if there is no bound.
  bool is_exclusive = false;
};

// A statement that exceeds a limit of the cluster is planned again with the next policy.
enum class AccessPolicy : std::uint8_t {
  kAny,
  // A range of integers is not turned into a list of keys, and no table is read without an order.
  kNoEnumeration,
  // The cluster also executes an UPDATE or DELETE of a range by itself, so that it has no step for
  // each row and cannot conflict. Each later step of its table must repeat all of it.
  kRangeWrite,
  // No range of an index or of the primary key. An autocommit SELECT then scans a snapshot, which
  // has no limit.
  kNoIndex,
};

// How an operation finds its rows. It runs once for each combination of the key columns' values.
struct AccessPath {
  [[nodiscard]] bool has_several_keys() const;
  [[nodiscard]] bool has_key() const {
    return !key_columns.empty() || lower_bound.value || upper_bound.value;
  }
  // Returns true if the rows of each key are in one partition.
  [[nodiscard]] bool is_in_one_partition() const {
    return kind == KeyKind::kPrimary || kind == KeyKind::kUnique || kind == KeyKind::kPrefix;
  }

  KeyKind kind = KeyKind::kScan;  // kScan is the whole table, and kRange a range of an index.
  std::size_t index_number = 0;   // Among the indexes of the table.
  // The policy that excludes this path.
  std::optional<AccessPolicy> fallback;
  std::size_t unique_key_index = 0;
  std::vector<KeyColumn> key_columns;
  // The rows of one key are ordered by these columns. The bounds apply to the first.
  std::vector<std::uint16_t> ordered_columns;
  KeyBound lower_bound;
  KeyBound upper_bound;
  bool is_descending = false;
  bool is_unordered = false;         // For kScan: any rows satisfy the limit.
  ExpressionList implied_conjuncts;  // They are true for every row that it finds.
  int rank = 0;                      // Higher for a path that is expected to examine fewer rows.
};

// Returns the best path to the rows that satisfy all `conjuncts`. Its key values refer only to
// `known_sources`.
AccessPath choose_access_path(const TableReference& target, const ExpressionList& conjuncts,
                              SourceSet known_sources, AccessPolicy policy);

// The library can store any bytes in a column of an array or an interval. Invalid ones become null.
ExpressionPointer validate_stored_value(const ExpressionPointer& column);

}  // namespace tessdb::gateway
