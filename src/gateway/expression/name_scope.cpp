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
  std::ranges::remove_copy_if(columns, std::back_inserter(unqualified_columns_),
                              &NamedValue::is_hidden);
  relations_.emplace_back(std::move(alias), std::move(columns));
}

const NamedValues* NameScope::find_own_relation(const std::string& alias) const {
  const auto relation =
      std::ranges::find(relations_, alias, &std::pair<std::string, NamedValues>::first);
  return is_hidden_ || relation == relations_.end() ? nullptr : &relation->second;
}

ExpressionPointer NameScope::find_column(const std::vector<std::string>& names) const {
  if (names.size() == 1) {
    for (const NamedValues* columns : {&unqualified_columns_, &scalar_aliases_}) {
      if (ExpressionPointer value = is_hidden_ ? nullptr : find_named_value(*columns, names[0])) {
        return value;
      }
    }
  } else if (const NamedValues* columns = find_own_relation(names[0])) {
    return find_named_value(*columns, names[1]);
  }
  const ExpressionPointer value = outer_ != nullptr ? outer_->names.find_column(names) : nullptr;
  return value ? outer_->capture_value(value) : nullptr;
}

std::optional<NamedValues> NameScope::find_relation(const std::string& alias) const {
  if (const NamedValues* columns = find_own_relation(alias)) {
    return *columns;
  }
  std::optional<NamedValues> columns =
      outer_ != nullptr ? outer_->names.find_relation(alias) : std::nullopt;
  for (std::size_t index = 0; columns && index < columns->size(); ++index) {
    (*columns)[index].value = outer_->capture_value((*columns)[index].value);
  }
  return columns;
}

const NamedValues& NameScope::list_columns() const {
  if (relations_.empty()) {
    throw SqlError(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  return unqualified_columns_;
}

ExpressionPointer OuterScope::capture_value(const ExpressionPointer& value) {
  const std::uint32_t index = std::ranges::find_if(arguments,
                                                   [&](const ExpressionPointer& argument) {
                                                     return is_same_expression(*argument, *value);
                                                   }) -
                              arguments.begin();
  if (index == arguments.size()) {
    arguments.push_back(value);
  }
  return make_node({.kind = SqlExpression::Kind::kFunction,
                    .type = value->type,
                    .function = SqlFunction::kArgument,
                    .index = index});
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
