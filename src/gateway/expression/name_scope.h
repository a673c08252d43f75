#pragma once

#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

struct NamedValue {
  // A hidden column is only a part of its whole row. No identifier has the prefix of its name.
  static constexpr char kHiddenPrefix = '\0';

  [[nodiscard]] bool is_hidden() const { return name.starts_with(kHiddenPrefix); }
  void set_hidden(bool hides) {
    name.replace(0, is_hidden() ? 1 : 0, hides ? 1 : 0, kHiddenPrefix);
  }

  std::string name;
  ExpressionPointer value;
};

using NamedValues = std::vector<NamedValue>;

class NameScope;

// The query around a subquery.
struct OuterScope {
  // Returns the SqlFunction::kArgument that stands for `value` in the subquery.
  ExpressionPointer capture_value(const ExpressionPointer& value);

  const NameScope& names;
  ExpressionList arguments{};
};

// The names of one query, and the layout of its row. Errors throw SqlError.
class NameScope {
 public:
  explicit NameScope(OuterScope* outer = nullptr) : outer_(outer) {}

  // Returns the index of the first of `count` new entries of the row.
  std::size_t allocate_entries(std::size_t count) {
    return std::exchange(row_width_, row_width_ + count);
  }
  [[nodiscard]] std::size_t get_row_width() const { return row_width_; }

  void add_relation(std::string alias, NamedValues columns);
  // The alias of a function with one column also stands for that column.
  void add_scalar_alias(std::string alias, ExpressionPointer value) {
    scalar_aliases_.push_back({std::move(alias), std::move(value)});
  }
  // Exchanges all names, but not the layout of the row, with those of `other`.
  void swap_names(NameScope& other) {
    std::swap(outer_, other.outer_);
    std::swap(relations_, other.relations_);
    std::swap(unqualified_columns_, other.unqualified_columns_);
    std::swap(scalar_aliases_, other.scalar_aliases_);
  }
  // `names` is [COLUMN] or [ALIAS, COLUMN]. Both also search the outer queries, and fail with null.
  [[nodiscard]] ExpressionPointer find_column(const std::vector<std::string>& names) const;
  [[nodiscard]] std::optional<NamedValues> find_relation(const std::string& alias) const;
  void record_outer_join() { has_outer_join_ = true; }
  [[nodiscard]] bool has_outer_join() const {
    return has_outer_join_ || (outer_ != nullptr && outer_->names.has_outer_join());
  }
  // A subquery in FROM without LATERAL sees only the outer queries.
  void set_hidden(bool is_hidden) { is_hidden_ = is_hidden; }
  // Returns the columns of `*`.
  [[nodiscard]] const NamedValues& list_columns() const;
  // The columns that need no alias. A join with USING rearranges them.
  [[nodiscard]] NamedValues& get_unqualified_columns() { return unqualified_columns_; }

 private:
  [[nodiscard]] const NamedValues* find_own_relation(const std::string& alias) const;

  OuterScope* outer_;
  bool is_hidden_ = false;
  bool has_outer_join_ = false;
  std::vector<std::pair<std::string, NamedValues>> relations_;
  NamedValues unqualified_columns_;
  NamedValues scalar_aliases_;
  std::size_t row_width_ = 0;
};

// Returns null if no column has the name. Throws 42702 if two different ones have it.
ExpressionPointer find_named_value(std::span<const NamedValue> columns, const std::string& name);

}  // namespace tessdb::gateway
