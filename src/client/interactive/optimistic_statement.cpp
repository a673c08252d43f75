#include "client/interactive/optimistic_statement.h"

#include <algorithm>

#include "client/prepared_program.h"
#include "common/errors.h"
#include "engine/program/conversion.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/operators.h"

namespace tessdb {
namespace {

// Returns the constant as the key column stores it, or null if that is unknown.
Value get_key_value(const Expression& expression, const ColumnSchema& column,
                    const BoundOperation& bound) {
  Result<Value> value =
      assign_value(bound.find_constant(expression).value_or(ValueView()), column.get_type());
  return value.is_ok() ? *std::move(value) : Value();
}

// The rows that an operation selects by an index or a unique key.
struct RowSelection {
  bool operator==(const RowSelection&) const = default;

  std::bitset<kMaxColumnCount> columns;              // Their values decide whether a row is one.
  std::map<std::uint16_t, Value> required_values{};  // By column index. None is null.
};

// Adds nothing if `operation` selects rows by their primary key.
void add_selection(const Operation& operation, const Table& table, const BoundOperation& bound,
                   std::vector<RowSelection>& selections) {
  constexpr std::size_t kMaxComparedSelectionCount = 16;
  RowSelection selection;
  std::span<const std::uint16_t> key_columns;
  for (std::size_t index = 0; index < table.indexes.size(); ++index) {
    if (table.schema.indexes[index].name == operation.key.unique_key) {
      selection.columns = table.indexes[index].used_columns;
      key_columns = table.indexes[index].columns;
    }
  }
  for (std::size_t index = 0; index < table.unique_keys.size(); ++index) {
    if (table.schema.unique_keys[index].name == operation.key.unique_key) {
      key_columns = table.unique_keys[index].columns;
    }
  }
  for (std::size_t index = 0; index < key_columns.size(); ++index) {
    selection.columns.set(key_columns[index]);
    if (index < operation.key.values.size()) {
      const ColumnSchema& column = table.schema.columns[key_columns[index]];
      if (Value value = get_key_value(operation.key.values[index], column, bound);
          !value.is_null()) {
        selection.required_values.emplace(key_columns[index], std::move(value));
      }
    }
  }
  if (selections.size() == kMaxComparedSelectionCount) {
    selections.back() = {selections.back().columns | selection.columns};
  } else if (selection.columns.any() && std::ranges::count(selections, selection) == 0) {
    selections.push_back(std::move(selection));
  }
}

// Returns true if a row with `assignments` is outside `selection`, whatever it was before.
bool excludes_row(const std::vector<Assignment>& assignments, bool is_new_row,
                  const RowSelection& selection, const Table& table, const BoundOperation& bound) {
  return std::ranges::any_of(selection.required_values, [&](const auto& entry) {
    const auto& [column_index, required_value] = entry;
    const ColumnSchema& column = table.schema.columns[column_index];
    const auto assignment = std::ranges::find(assignments, column.name, &Assignment::column);
    if (assignment == assignments.end()) {
      return is_new_row && std::ranges::count(table.key_columns, column_index) == 0 &&
             column.computed_default.is_empty() && column.default_value.is_null();
    }
    const Value value = get_key_value(assignment->value, column, bound);
    return !value.is_null() && compare_values(value, required_value).value_or(0) != 0;
  });
}

// Returns true if the stored row can decide whether `write` moves it into or out of `selection`.
bool may_change_selection(const Operation& write, const RowSelection& selection, const Table& table,
                          const BoundOperation& bound) {
  const auto may_move_row = [&](const std::vector<Assignment>& assignments) {
    const bool assigns_selecting_column =
        std::ranges::any_of(assignments, [&](const Assignment& assignment) {
          const std::optional<std::uint16_t> column_index = table.find_column(assignment.column);
          return !column_index || selection.columns[*column_index];
        });
    return assigns_selecting_column &&
           !(write.key.kind == KeyKind::kPrimary && write.conditions.empty() &&
             excludes_row(assignments, false, selection, table, bound));
  };
  const auto may_add_row = [&] {
    return !excludes_row(write.assignments, true, selection, table, bound);
  };
  if (write.kind == OperationKind::kInsert) {
    // A plain insert has the same effect whenever it succeeds.
    return !write.conditions.empty() && may_add_row();
  }
  return (write.kind == OperationKind::kUpsert && may_add_row()) ||
         may_move_row(write.conflict_assignments.empty() ? write.assignments
                                                         : write.conflict_assignments);
}

bool uses_row_version(Operation& operation) {
  bool is_used = false;
  rewrite_nodes(operation,
                [&](const ExpressionNode& node) { is_used |= node.opcode == Opcode::kRowVersion; });
  return is_used;
}

}  // namespace

Result<OptimisticStatement> OptimisticStatement::create(const PreparedTransaction& transaction,
                                                        Parameters parameters) {
  const std::optional<PreparedProgram::Decoded>& decoded = transaction.program_->get_decoded();
  if (!decoded) {
    return Status(ErrorCode::kInvalidArgument, "the program is malformed or exceeds a limit");
  }
  if (parameters.size() != decoded->parameter_count) {
    return make_error(ErrorCode::kInvalidArgument, "the parameter count is {}; expected {}",
                      parameters.size(), decoded->parameter_count);
  }
  OptimisticStatement statement;
  statement.source_ = transaction;
  statement.parameters_.reserve(parameters.size());
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    statement.parameters_.emplace_back(parameters[index]);
  }
  return statement;
}

const Program& OptimisticStatement::get_program() const {
  return source_ ? source_->program_->get_decoded()->program : program_;
}

Program& OptimisticStatement::edit_program() {
  if (source_) {
    program_ = get_program();
    source_.reset();
  }
  return program_;
}

bool OptimisticStatement::has_write() const {
  return std::ranges::any_of(get_program().operations, [](const Operation& operation) {
    return operation.kind != OperationKind::kRead;
  });
}

bool OptimisticStatement::can_add_unique_entries(const Catalog& catalog) const {
  return std::ranges::any_of(get_program().operations, [&](const Operation& operation) {
    const Result<const Table*> table = catalog.resolve_table(operation.table);
    return table.is_ok() && operation.kind != OperationKind::kErase &&
           BoundOperation(**table, operation, parameters_).can_change_unique_keys();
  });
}

StepKeys OptimisticStatement::list_conflict_keys(const Catalog& catalog,
                                                 bool checks_unique_keys) const {
  StepKeys keys;
  for (const Operation& operation : get_program().operations) {
    if (const Result<const Table*> table = catalog.resolve_table(operation.table); table.is_ok()) {
      BoundOperation(**table, operation, parameters_).add_conflict_keys(keys, checks_unique_keys);
    }
  }
  return keys;
}

bool OptimisticStatement::has_only_known_tables(const Catalog& catalog) const {
  return std::ranges::all_of(get_program().operations, [&](const Operation& operation) {
    return operation.table.empty() || catalog.get_tables().contains(operation.table);
  });
}

bool OptimisticStatement::omits_computed_defaults(const Catalog& catalog) const {
  return std::ranges::any_of(get_program().operations, [&](const Operation& operation) {
    const Result<const Table*> table = catalog.resolve_table(operation.table);
    return table.is_ok() && omits_computed_default(operation, **table);
  });
}

void OptimisticStatement::append(const OptimisticStatement& other) {
  if (get_program().operations.empty()) {
    *this = other;
    return;
  }
  Program& program = edit_program();
  const std::uint32_t operation_offset = program.operations.size();
  const std::uint32_t parameter_offset = parameters_.size();
  for (std::uint32_t index = first_unlimited_operation_; index < operation_offset; ++index) {
    // A return ends only its own statement.
    if (std::optional<std::uint32_t>& count = program.operations[index].skipped_operation_count) {
      count = std::min(*count, operation_offset - index - 1);
    }
  }
  first_unlimited_operation_ = operation_offset;
  for (const Operation& operation : other.get_program().operations) {
    rewrite_nodes(program.operations.emplace_back(operation), [&](ExpressionNode& node) {
      if (node.opcode == Opcode::kParameter) {
        node.index += parameter_offset;
      } else if (node.opcode == Opcode::kResult || node.opcode == Opcode::kResultRowCount) {
        node.index += operation_offset;
      }
    });
  }
  if (!program.home_operation && other.get_program().home_operation) {
    program.home_operation = operation_offset + *other.get_program().home_operation;
  }
  parameters_.insert(parameters_.end(), other.parameters_.begin(), other.parameters_.end());
}

// Without a row limit, the effect of a write on a row depends only on that row, which a later
// operation reads itself if it selects it. The exception is a write that can make it selected.
void OptimisticStatement::mark_buffered_operations(std::uint32_t buffered_count,
                                                   bool checks_unique_keys,
                                                   const Catalog& catalog) {
  if (buffered_count == 0) {
    return;
  }
  std::vector<Operation>& operations = edit_program().operations;
  std::map<TableId, std::vector<RowSelection>> selections;
  for (std::size_t index = operations.size(); index-- > 0;) {
    Operation& operation = operations[index];
    const Result<const Table*> found = catalog.resolve_table(operation.table);
    if (!found.is_ok()) {
      continue;
    }
    const Table& table = **found;
    const BoundOperation bound(table, operation, parameters_);
    const bool decides_duplicates = checks_unique_keys && bound.can_change_unique_keys();
    if (index < buffered_count && !decides_duplicates && operation.row_limit.is_empty() &&
        !uses_row_version(operation) &&
        std::ranges::none_of(selections[table.id], [&](const RowSelection& selection) {
          return may_change_selection(operation, selection, table, bound);
        })) {
      operation.conditions.push_back({true, ConditionAction::kOmitReads});
    }
    if (index < buffered_count && decides_duplicates) {
      operation.conditions.push_back({true, ConditionAction::kDeferUniqueChecks});
    }
    add_selection(operation, table, bound, selections[table.id]);
  }
}

}  // namespace tessdb
