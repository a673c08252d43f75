#include "engine/program/constraint_operations.h"

#include <algorithm>

namespace tessdb {
namespace {

bool is_char_column(const Table& table, std::uint16_t column_index) {
  return table.schema.columns[column_index].modifier.variant == TypeVariant::kChar;
}

// One side of a foreign key.
struct KeySide {
  // Returns the parameters for the leading `ordered_columns` that a key can select.
  [[nodiscard]] std::vector<Expression> list_prefix(
      const std::vector<std::uint16_t>& ordered_columns) const {
    std::vector<Expression> prefix;
    for (const std::uint16_t column_index : ordered_columns) {
      const std::size_t position = std::ranges::find(columns, column_index) - columns.begin();
      if (position == columns.size() || !is_searchable[position]) {
        break;
      }
      prefix.push_back(parameter(position));
    }
    return prefix;
  }

  // Returns the narrowest access that covers the rows with the key.
  [[nodiscard]] KeySelector choose_selector() const {
    std::vector<Expression> key_prefix = list_prefix(table.key_columns);
    if (key_prefix.size() == table.key_columns.size()) {
      return key_prefix;
    }
    for (std::size_t position = 0; position < table.unique_keys.size(); ++position) {
      const UniqueKey& key = table.unique_keys[position];
      if (std::vector<Expression> values = list_prefix(key.columns);
          key.is_ready && values.size() == key.columns.size()) {
        return by_unique_key(table.schema.unique_keys[position].name, std::move(values));
      }
    }
    if (!key_prefix.empty() && key_prefix.size() >= table.partition_key_length) {
      return by_prefix(std::move(key_prefix));
    }
    KeySelector best = by_key_range(std::move(key_prefix));
    for (std::size_t position = 0; position < table.indexes.size(); ++position) {
      const Index& index = table.indexes[position];
      if (std::vector<Expression> prefix = list_prefix(index.columns);
          index.is_ready && index.predicate == kNoExpression &&
          prefix.size() > best.values.size()) {
        best = by_index(table.schema.indexes[position].name, std::move(prefix));
      }
    }
    return best;
  }

  const Table& table;
  const std::vector<std::uint16_t>& columns;
  std::vector<bool> is_searchable;  // For each of `columns`.
};

// As in SQL, strings are compared without trailing spaces if the referenced column is a char.
Operation select_linked_rows(const TableLink& link, bool selects_parent) {
  KeySide side{selects_parent ? *link.parent : *link.child,
               selects_parent ? link.parent_columns : link.child_columns};
  Operation operation{.table = side.table.schema.name};
  for (std::size_t position = 0; position < side.columns.size(); ++position) {
    const ColumnSchema& schema = side.table.schema.columns[side.columns[position]];
    const bool is_trimmed = is_char_column(*link.parent, link.parent_columns[position]);
    const auto normalize = [&](const Expression& value) {
      return is_trimmed ? trim_trailing_spaces(value) : value;
    };
    operation.conditions.push_back(
        {normalize(column(schema.name)) == normalize(parameter(position)), ConditionAction::kSkip});
    side.is_searchable.push_back(
        selects_parent ||
        (schema.type == link.parent->layout.get_type(link.parent_columns[position]) &&
         (!is_trimmed || is_char_column(side.table, side.columns[position]))));
  }
  operation.key = side.choose_selector();
  return operation;
}

Operation read_linked_row(const TableLink& link, bool selects_parent) {
  Operation read = select_linked_rows(link, selects_parent);
  if (read.key.kind == KeyKind::kPrefix || read.key.kind == KeyKind::kRange) {
    read.row_limit = 1;
  }
  return read;
}

}  // namespace

Operation make_parent_read(const TableLink& link) { return read_linked_row(link, true); }

Operation make_child_read(const TableLink& link) { return read_linked_row(link, false); }

Operation make_delete_action(const TableLink& link) {
  Operation action = select_linked_rows(link, false);
  if (link.key.delete_action == "CASCADE") {
    action.kind = OperationKind::kErase;
    return action;
  }
  action.kind = OperationKind::kUpdate;
  for (const std::string& name : link.key.columns) {
    action.assignments.push_back({name, Value()});
  }
  return action;
}

bool can_share_child_scan(const TableLink& link) {
  for (std::size_t position = 0; position < link.child_columns.size(); ++position) {
    const ValueType type = link.parent->layout.get_type(link.parent_columns[position]);
    if (type != link.child->layout.get_type(link.child_columns[position]) ||
        is_char_column(*link.parent, link.parent_columns[position]) ||
        is_char_column(*link.child, link.child_columns[position]) ||
        (type != ValueType::kInt64 && type != ValueType::kText && type != ValueType::kBytes)) {
      return false;
    }
  }
  const KeySelector selector = select_linked_rows(link, false).key;
  return selector.kind == KeyKind::kRange && selector.values.empty();
}

Operation make_child_scan(const TableLink& link) {
  const TableSchema& child = link.child->schema;
  Operation scan{.table = child.name, .key = by_key_range()};
  for (const auto* names : {&link.key.columns, &child.primary_key}) {
    for (const std::string& name : *names) {
      scan.returned_values.push_back(column(name));
    }
  }
  return scan;
}

Operation restrict_to_child(Operation operation, const TableLink& link) {
  operation.key = {};
  operation.row_limit = {};
  for (std::size_t index = 0; index < link.child->key_columns.size(); ++index) {
    operation.key.values.push_back(parameter(link.child_columns.size() + index));
  }
  return operation;
}

Operation make_duplicate_read(const Table& table, std::size_t index_position) {
  const IndexSchema& index = table.schema.indexes[index_position];
  std::vector<Expression> values;
  while (values.size() < index.columns.size()) {
    values.push_back(parameter(values.size()));
  }
  return {
      .table = table.schema.name, .key = by_index(index.name, std::move(values)), .row_limit = 2};
}

}  // namespace tessdb
