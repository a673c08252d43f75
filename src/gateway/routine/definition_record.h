#pragma once

// What the translation of a stored definition has resolved. CREATE writes it into the definition,
// which then means the same in every session and after later schema changes.

#include <map>
#include <set>
#include <string>

namespace tessdb::gateway {

// The number of columns that each table or view had when a view was created. Columns are only
// appended, so the view sees that many.
using ColumnCounts = std::map<std::string, std::uint64_t>;

struct DefinitionRecord {
  // Returns `sql`, the text of the translated nodes, with the values of `time_literals`.
  [[nodiscard]] std::string replace_time_literals(const std::string& sql) const;

  // By the offset of a quoted literal, a text of its value that depends on no time zone or clock.
  std::map<std::size_t, std::string> time_literals;
  // The catalog's names of the functions, types and views that the definition itself names.
  std::set<std::string> used_objects;
  std::set<std::string> used_tables;  // Including sequences.
};

// Both concern a comment at the end of CREATE VIEW. A view of release 0.5.0 has none.
std::string append_column_counts(const std::string& definition, const ColumnCounts& counts);
ColumnCounts read_column_counts(std::string_view definition);

}  // namespace tessdb::gateway
