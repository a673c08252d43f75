#include "engine/program/table_constraints.h"

#include "engine/program/annotations.h"
#include "engine/program/staged_table_name.h"
#include "engine/program/table_objects.h"

namespace tessdb {
namespace {

// Returns false if `table` lacks one of `names`.
bool resolve_linked_columns(const Table& table, const std::vector<std::string>& names,
                            std::vector<std::uint16_t>& indexes) {
  for (const std::string& name : names) {
    if (const std::optional<std::uint16_t> index = table.find_column(name)) {
      indexes.push_back(*index);
    }
  }
  return !names.empty() && indexes.size() == names.size();
}

class ConstraintLister {
 public:
  explicit ConstraintLister(const Catalog::TableMap& tables) : tables_(tables) {}

  void add_annotations(const std::shared_ptr<const Table>& table) {
    for (std::size_t index = 0; index < table->schema.columns.size(); ++index) {
      const ColumnSchema& column = table->schema.columns[index];
      if (column.annotation.empty()) {
        continue;
      }
      for (ForeignKey& key : list_encoded_annotations<ForeignKey>(column, "foreign_key")) {
        add_link(table, std::move(key));
      }
      if (!list_annotations(column, "check").empty()) {
        constraints[table->id].validated_columns.set();
      } else if (!list_annotations(column, "type").empty()) {
        constraints[table->id].validated_columns.set(index);
      }
    }
  }

  void add_addition(const std::shared_ptr<const Table>& table, TableAddition addition) {
    const TableSchema& schema = table->schema;
    if (addition.kind == TableAddition::Kind::kForeignKey) {
      add_link(table, std::move(addition.foreign_key));
    } else if (addition.kind == TableAddition::Kind::kCheck) {
      if (std::ranges::count(schema.checks, addition.name, &CheckSchema::name) == 0) {
        constraints[table->id].validated_columns.set();
      }
    } else if (const auto index =
                   std::ranges::find(schema.indexes, addition.name, &IndexSchema::name);
               addition.kind == TableAddition::Kind::kPartialKey && index != schema.indexes.end() &&
               index->is_ready) {
      TableConstraints& entry = constraints[table->id];
      entry.partial_keys.push_back(index - schema.indexes.begin());
      entry.key_columns |= table->indexes[entry.partial_keys.back()].used_columns;
    }
  }

  ConstraintMap constraints;

 private:
  // An earlier release may have dropped the referenced table.
  void add_link(const std::shared_ptr<const Table>& child, ForeignKey key) {
    const auto parent = tables_.find(key.parent);
    if (parent == tables_.end() || key.columns.size() != key.parent_columns.size()) {
      return;
    }
    TableLink link{std::move(key), child, parent->second};
    if (!resolve_linked_columns(*child, link.key.columns, link.child_columns) ||
        !resolve_linked_columns(*link.parent, link.key.parent_columns, link.parent_columns)) {
      return;
    }
    const auto add_side = [&](const Table& table, const std::vector<std::uint16_t>& columns,
                              std::vector<TableLink> TableConstraints::*links) {
      TableConstraints& entry = constraints[table.id];
      (entry.*links).push_back(link);
      for (const std::uint16_t column_index : columns) {
        entry.key_columns.set(column_index);
      }
    };
    add_side(*child, link.child_columns, &TableConstraints::parent_links);
    if (link.parent->schema.restore_id == 0 && !link.parent->is_closed_for_migration) {
      add_side(*link.parent, link.parent_columns, &TableConstraints::child_links);
    }
  }

  const Catalog::TableMap& tables_;
};

}  // namespace

ConstraintMap list_table_constraints(const Catalog::TableMap& tables,
                                     std::span<const SqlObject> objects) {
  ConstraintLister lister(tables);
  for (const auto& [name, table] : tables) {
    if (table->schema.restore_id != 0 || table->is_closed_for_migration ||
        is_staged_table_name(name)) {
      continue;
    }
    lister.add_annotations(table);
    for (const SqlObject& object :
         objects.empty() ? std::vector<SqlObject>() : list_named_objects(name, objects)) {
      if (std::optional<TableAddition> addition = decode_addition(object.name, object.definition)) {
        lister.add_addition(table, *std::move(addition));
      }
    }
  }
  return std::move(lister.constraints);
}

bool is_gateway_marker(const Condition& condition) {
  const std::vector<ExpressionNode>& nodes = condition.predicate.get_nodes();
  return condition.action == ConditionAction::kExceedLimit && nodes.size() == 1 &&
         nodes[0].opcode == Opcode::kLiteral && nodes[0].value.get_view() == ValueView(true);
}

}  // namespace tessdb
