#include "gateway/expression/name_scope.h"

#include "gateway/sql_error.h"

namespace tessdb::gateway {

void NameScope::add_relation(std::string alias, NamedValues columns) {
  for (const auto& [other_alias, other_columns] : relations_) {
    if (other_alias == alias) {
      throw SqlError(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once",
                     alias);
    }
  }
  unqualified_columns_.insert(unqualified_columns_.end(), columns.begin(), columns.end());
  relations_.emplace_back(std::move(alias), std::move(columns));
}

ExpressionPointer NameScope::resolve_column(const std::vector<std::string>& names) const {
  if (ExpressionPointer value = find_named_value(
          names.size() == 1 ? unqualified_columns_ : list_columns(names[0]), names.back())) {
    return value;
  }
  throw SqlError(sqlstate::kUndefinedColumn, "column \"{}\" does not exist", fmt::join(names, "."));
}

const NamedValues& NameScope::list_columns(const std::string& alias) const {
  if (alias.empty()) {
    if (relations_.empty()) {
      throw SqlError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid");
    }
    return unqualified_columns_;
  }
  for (const auto& [candidate, columns] : relations_) {
    if (candidate == alias) {
      return columns;
    }
  }
  throw SqlError(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", alias);
}

ExpressionPointer find_named_value(std::span<const NamedValue> columns, const std::string& name) {
  ExpressionPointer match;
  for (const NamedValue& column : columns) {
    if (column.name != name) {
      continue;
    }
    if (match && !is_same_expression(*match, *column.value)) {
      throw SqlError(sqlstate::kAmbiguousColumn, "column reference \"{}\" is ambiguous", name);
    }
    match = column.value;
  }
  return match;
}

}  // namespace tessdb::gateway
