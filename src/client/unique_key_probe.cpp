#include "client/unique_key_probe.h"

#include <algorithm>

namespace tessdb {

std::optional<UniqueKeyProbe> UniqueKeyProbe::find_next(std::span<OptimisticStatement> statements,
                                                        const Catalog& catalog) {
  for (std::size_t index = 1; index < statements.size(); ++index) {
    const std::vector<Operation>& operations = statements[index].get_program().operations;
    for (const Operation& operation : operations) {
      if (operation.key.kind != KeyKind::kUnique ||
          !catalog.get_tables().contains(operation.table)) {
        continue;
      }
      const TableSchema& table = catalog.get_tables().at(operation.table)->schema;
      const auto key =
          std::ranges::find(table.unique_keys, operation.key.unique_key, &UniqueKeySchema::name);
      if (key == table.unique_keys.end()) {
        continue;
      }
      const UniqueKeyProbe probe(statements.first(index + 1), &operation - operations.data(),
                                 catalog, table, *key);
      for (const OptimisticStatement& earlier : probe.get_earlier_statements()) {
        if (std::ranges::any_of(earlier.get_program().operations,
                                std::bind_front(&UniqueKeyProbe::can_change_key, &probe))) {
          // The probe copies the key, and replacing the key could leave a parameter unused.
          statements[index].replace_parameters_with_literals();
          return probe;
        }
      }
    }
  }
  return std::nullopt;
}

KeySelector& UniqueKeyProbe::get_key_selector() const {
  return statements_.back().edit_program().operations[operation_index_].key;
}

bool UniqueKeyProbe::is_table_write(const Operation& operation) const {
  return operation.kind != OperationKind::kRead && operation.table == table_->name;
}

bool UniqueKeyProbe::can_change_key(const Operation& operation) const {
  return is_table_write(operation) && operation.kind != OperationKind::kErase &&
         (operation.kind != OperationKind::kUpdate ||
          std::ranges::find_first_of(operation.assignments, key_->columns, {},
                                     &Assignment::column) != operation.assignments.end());
}

OptimisticStatement UniqueKeyProbe::build_statement() const {
  const std::vector<Expression>& key_values = get_key_selector().values;
  Expression has_key = true;
  for (std::size_t index = 0; index < std::min(key_values.size(), key_->columns.size()); ++index) {
    has_key = has_key && new_column(key_->columns[index]) == key_values[index];
  }
  OptimisticStatement probe;
  Program& program = probe.edit_program();
  program.read(table_->name, by_unique_key(key_->name, key_values))
      .returning_columns(table_->primary_key)
      .returning({true});
  probe.append(combine_dependencies(get_earlier_statements(), probe, *catalog_));
  for (std::uint32_t index = 1; index < program.operations.size(); ++index) {
    if (Operation& operation = program.operations[index]; is_table_write(operation)) {
      operation.expected_result = {};
      OperationBuilder(program, index)
          .returning_columns(table_->primary_key)
          .returning({operation.kind == OperationKind::kErase ? Expression(false) : has_key});
    }
  }
  return probe;
}

Status UniqueKeyProbe::apply_result(const TransactionResult& result) const {
  const std::vector<Operation> operations = build_statement().get_program().operations;
  const std::size_t key_length = table_->primary_key.size();
  const ResultRow no_row(key_length);  // A key of nulls selects no row.
  ResultRow owner = no_row;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    if (index > 0 && !is_table_write(operations[index])) {
      continue;
    }
    if (index >= result.size() || result[index].get_value_count() <= key_length) {
      return {ErrorCode::kCorruption, "the results of a unique key's probe are incomplete"};
    }
    for (const ResultRow& row : result[index].get_rows()) {
      const ResultRow primary_key(row.end() - 1 - key_length, row.end() - 1);
      if (row.back() == ValueView(true)) {
        owner = primary_key;
      } else if (primary_key == owner) {
        owner = no_row;
      }
    }
  }
  get_key_selector() = std::vector<Expression>(owner.begin(), owner.end());
  return {};
}

}  // namespace tessdb
