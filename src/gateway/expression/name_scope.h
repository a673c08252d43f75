#pragma once

#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

struct NamedValue {
  std::string name;
  ExpressionPointer value;
};

using NamedValues = std::vector<NamedValue>;

// The names of one query, and the layout of its row. Errors throw SqlError.
class NameScope {
 public:
  // Returns the index of the first of `count` new entries of the row.
  std::size_t allocate_entries(std::size_t count) {
    return std::exchange(row_width_, row_width_ + count);
  }
  [[nodiscard]] std::size_t get_row_width() const { return row_width_; }

  void add_relation(std::string alias, NamedValues columns);
  // `names` is [COLUMN] or [ALIAS, COLUMN].
  [[nodiscard]] ExpressionPointer resolve_column(const std::vector<std::string>& names) const;
  // Returns the columns of `ALIAS.*`, or of `*` if `alias` is empty.
  [[nodiscard]] const NamedValues& list_columns(const std::string& alias) const;
  // The columns that need no alias. A join with USING rearranges them.
  [[nodiscard]] NamedValues& get_unqualified_columns() { return unqualified_columns_; }

 private:
  std::vector<std::pair<std::string, NamedValues>> relations_;
  NamedValues unqualified_columns_;
  std::size_t row_width_ = 0;
};

// Returns null if no column has the name. Throws 42702 if two different ones have it.
ExpressionPointer find_named_value(std::span<const NamedValue> columns, const std::string& name);

}  // namespace tessdb::gateway
