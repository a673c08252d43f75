#include "engine/program/compiled_program.h"

#include <bitset>
#include <limits>
#include <set>

#include "common/errors.h"
#include "engine/program/computed_defaults.h"
#include "engine/program/conversion.h"
#include "engine/program/index_key.h"
#include "engine/program/key_encoding.h"
#include "engine/program/key_plan.h"
#include "engine/program/program_errors.h"
#include "engine/program/staged_table_name.h"
#include "engine/program/subscription_table.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

Status make_invalid(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

// Rejects the combinations of fields that have no meaning, so that none is silently ignored.
Status check_structure(const Operation& operation) {
  const OperationKind kind = operation.kind;
  const bool can_insert = kind == OperationKind::kInsert || kind == OperationKind::kUpsert;
  if (kind > OperationKind::kErase || operation.key.kind > KeyKind::kRange) {
    return make_invalid("the operation kind or key kind is unknown");
  }
  if (can_insert && operation.key.kind != KeyKind::kPrimary) {
    return make_invalid("insert and upsert require a primary key");
  }
  if (!operation.assignments.empty() && !can_insert && kind != OperationKind::kUpdate) {
    return make_invalid("set requires an insert, upsert or update");
  }
  if (!operation.conflict_assignments.empty() && kind != OperationKind::kUpsert) {
    return make_invalid("set_on_conflict requires an upsert");
  }
  if (operation.key.kind != KeyKind::kPrefix && operation.key.kind != KeyKind::kRange &&
      (!operation.row_limit.is_empty() || !operation.start_key.empty() ||
       !operation.end_key.empty() || operation.is_descending)) {
    return make_invalid(
        "limit_rows, order_descending and bounds require by_prefix, by_index or by_key_range");
  }
  if (operation.key.kind == KeyKind::kScan &&
      (kind != OperationKind::kRead || operation.returns_version ||
       !operation.expected_version.is_empty() || !operation.expected_result.is_empty() ||
       !operation.guard.is_empty())) {
    return make_invalid("a scan accepts only conditions and returned values");
  }
  if (operation.skipped_operation_count && operation.key.kind != KeyKind::kValues) {
    return make_invalid("skipped_operation_count requires a return");
  }
  return {};
}

Status check_tableless_structure(const Operation& operation) {
  const KeyKind kind = operation.key.kind;
  if (operation.kind != OperationKind::kRead || !operation.table.empty() ||
      operation.returns_all_columns || operation.returns_version ||
      !operation.expected_version.is_empty()) {
    return make_invalid("an operation without a table cannot have columns, versions or writes");
  }
  const bool has_valid_values =
      kind == KeyKind::kValues ? operation.key.values.empty()
      : kind == KeyKind::kAssignment
          ? operation.key.values.size() == 1 && operation.returned_values.size() == 1 &&
                operation.conditions.empty()
          : operation.key.values.size() == 2 && operation.returned_values.empty() &&
                operation.conditions.empty();
  return has_valid_values
             ? Status()
             : make_invalid("assign and read_list accept no further values or conditions");
}

const Table& get_empty_table() {
  static const Table kTable{.schema = {.is_reference = true}};
  return kTable;
}

Result<const UniqueKey*> find_unique_key(const Table& table, std::string_view name) {
  for (std::size_t index = 0; index < table.unique_keys.size(); ++index) {
    const UniqueKeySchema& key = table.schema.unique_keys[index];
    if (!key.is_ready && name == key.name + kUnfinishedKeySuffix) {
      return &table.unique_keys[index];
    }
    if (key.name != name) {
      continue;
    }
    if (!table.unique_keys[index].is_ready) {
      return make_error(ErrorCode::kFailedPrecondition, "unique key '{}' is being built", name);
    }
    return &table.unique_keys[index];
  }
  return make_error(ErrorCode::kUnknownColumn, "table '{}' has no unique key '{}'",
                    table.schema.name, name.substr(0, kMaxNameSize));
}

// An empty `name` selects the index on the primary key, or null if there is none.
Result<const Index*> find_range_index(const Table& table, std::string_view name) {
  for (std::size_t position = 0; position < table.indexes.size(); ++position) {
    const Index& index = table.indexes[position];
    if (name.empty() ? index.is_key_order && index.is_ready
                     : table.schema.indexes[position].name == name) {
      return &index;
    }
  }
  if (name.empty()) {
    return nullptr;
  }
  return make_error(ErrorCode::kUnknownColumn, "table '{}' has no index '{}'", table.schema.name,
                    name.substr(0, kMaxNameSize));
}

Result<const Table*> resolve_table(const Catalog& catalog, const Operation& operation) {
  if (!CompiledOperation{.key_kind = operation.key.kind}.has_table()) {
    TESSDB_RETURN_IF_ERROR(check_tableless_structure(operation));
    return &get_empty_table();
  }
  const std::string_view name = operation.table;
  const std::size_t period = name.find('.');
  if (operation.key.kind != KeyKind::kScan || period == std::string_view::npos ||
      name.ends_with(kSequencesSuffix) || name.ends_with(kRestoringSuffix)) {
    return catalog.resolve_table(name);
  }
  TESSDB_ASSIGN_OR_RETURN(table, catalog.find_table(name.substr(0, period)));
  TESSDB_ASSIGN_OR_RETURN(unique_key, find_unique_key(*table, name.substr(period + 1)));
  return unique_key->index.get();
}

bool contains_column(const std::vector<std::uint16_t>& columns, std::uint16_t column_index) {
  return std::find(columns.begin(), columns.end(), column_index) != columns.end();
}

// Compiles one operation, given the earlier ones in `program`.
class OperationCompiler {
 public:
  OperationCompiler(const Operation& source, const Table& table, CompiledProgram& program)
      : source_(source), table_(table), program_(program) {}

  Result<CompiledOperation> compile_operation() {
    operation_.kind = source_.kind;
    operation_.key_kind = source_.key.kind;
    operation_.table = &table_;
    operation_.returns_version = source_.returns_version;
    operation_.reads_version = source_.returns_version || !source_.expected_version.is_empty();
    operation_.is_start_exclusive = source_.is_start_exclusive;
    operation_.is_end_exclusive = source_.is_end_exclusive;
    operation_.is_descending = source_.is_descending;
    operation_.returns_all_columns = source_.returns_all_columns;
    operation_.skipped_operation_count = source_.skipped_operation_count;
    TESSDB_RETURN_IF_ERROR(!operation_.has_table()                  ? compile_tableless_key()
                           : is_key_assigned()                      ? compile_assigned_key()
                           : operation_.key_kind == KeyKind::kRange ? compile_range()
                                                                    : compile_key());
    TESSDB_RETURN_IF_ERROR(compile_options());
    TESSDB_RETURN_IF_ERROR(compile_conditions());
    const ColumnMask selecting_columns = operation_.read_columns;
    TESSDB_RETURN_IF_ERROR(compile_assignments(source_.assignments, ExpressionScope::kRow,
                                               is_key_assigned(), operation_.assignments));
    TESSDB_RETURN_IF_ERROR(compile_assignments(source_.conflict_assignments,
                                               ExpressionScope::kNewRow, false,
                                               operation_.conflict_assignments));
    TESSDB_RETURN_IF_ERROR(compile_returned_values());
    if (operation_.key_kind == KeyKind::kRange && operation_.reads_version) {
      return make_invalid("a range has no version; use expect_result");
    }
    operation_.range_columns = operation_.is_write() ? selecting_columns : operation_.read_columns;
    operation_.fetched_columns = operation_.read_columns;
    operation_.row_use = find_row_use();
    if (operation_.is_write()) {
      require_constraint_checks();
      operation_.moved_indexes = find_moved_indexes();
      // Checks, unique keys and the row size limit can depend on any column.
      operation_.read_columns = ~ColumnMask{0};
    }
    return std::move(operation_);
  }

 private:
  [[nodiscard]] bool is_key_assigned() const {
    return operation_.can_insert() && source_.key.values.empty();
  }

  Result<ExpressionId> compile_expression(const Expression& expression, ExpressionScope scope) {
    const std::size_t first_node = program_.expressions.get_nodes().size();
    TESSDB_ASSIGN_OR_RETURN(root, program_.expressions.add_expression(expression, table_, scope));
    for (std::size_t index = first_node; index <= root; ++index) {
      TESSDB_RETURN_IF_ERROR(record_reference(program_.expressions.get_mutable_node(index)));
    }
    return root;
  }

  Status record_reference(CompiledNode& node) {
    const std::uint32_t index = node.operands[0];
    if (node.opcode == Opcode::kParameter) {
      if (index >= kMaxParameterCount) {
        return make_limit_error("parameter count", index + std::size_t{1}, kMaxParameterCount);
      }
      program_.parameter_count = std::max(program_.parameter_count, index + 1);
    } else if (node.opcode == Opcode::kColumn || node.opcode == Opcode::kNewColumn) {
      operation_.read_columns |= get_column_bit(index);
      reads_new_row_ |= node.opcode == Opcode::kNewColumn;
    } else if (node.opcode == Opcode::kRowVersion) {
      operation_.reads_version = true;
    } else if (node.opcode == Opcode::kResult || node.opcode == Opcode::kResultRowCount) {
      return record_dependency(node);
    }
    return {};
  }

  Status record_dependency(CompiledNode& node) {
    const std::uint32_t index = node.operands[0];
    if (index >= program_.operations.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "uses the result of operation {}; expected an earlier operation", index);
    }
    CompiledOperation& dependency = program_.operations[index];
    if (std::exchange(node.follows_all_columns, false) && dependency.returns_all_columns) {
      node.operands[1] += dependency.table->layout.get_column_count();
    }
    if (node.opcode == Opcode::kResult && node.operands[1] >= dependency.value_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "uses value {} of operation {}, which returns {} values", node.operands[1],
                        index, dependency.value_count);
    }
    dependency.is_result_used = true;
    dependency.are_later_rows_used |= node.operands[2] > 0;
    program_.is_dependent |= dependency.are_later_rows_used;
    operation_.dependencies.push_back(index);
    return {};
  }

  // Returns `value` as `column_index` stores it in a key. Only an insertion rounds or cuts it: a
  // lookup of a value that the column cannot hold must find no row.
  [[nodiscard]] Expression normalize_key_value(const Expression& value,
                                               std::uint16_t column_index) const {
    const ColumnType type = table_.schema.columns[column_index].get_type();
    if (!table_.fitted_columns[column_index] || !can_change_values(type) || value.is_empty()) {
      return value;
    }
    if (operation_.can_insert()) {
      return Expression::apply_operator(Opcode::kAssign, value, Expression(pack_column_type(type)));
    }
    return type.modifier.variant == TypeVariant::kChar ? trim_trailing_spaces(value) : value;
  }

  [[nodiscard]] const std::vector<std::uint16_t>& get_key_columns() const {
    return operation_.unique_key != nullptr ? operation_.unique_key->columns
           : operation_.index != nullptr    ? operation_.index->columns
                                            : table_.key_columns;
  }

  [[nodiscard]] std::uint32_t find_moved_indexes() const {
    static_assert(kMaxIndexCount <= 32);
    std::uint32_t moved_indexes = 0;
    for (std::size_t position = 0; position < table_.indexes.size(); ++position) {
      const auto is_indexed = [&](const CompiledAssignment& assignment) {
        return table_.indexes[position].used_columns[assignment.column_index];
      };
      if (operation_.can_insert() || std::ranges::any_of(operation_.assignments, is_indexed)) {
        moved_indexes |= 1U << position;
      }
    }
    return moved_indexes;
  }

  void require_constraint_checks() {
    operation_.has_checks = !table_.checks.empty();
    const TableConstraints* constraints = program_.catalog.find_constraints(table_.id);
    if (constraints == nullptr || std::ranges::any_of(source_.conditions, is_gateway_marker)) {
      return;
    }
    std::bitset<kMaxColumnCount> columns;
    for (const CompiledAssignment& assignment : operation_.assignments) {
      columns.set(assignment.column_index);
    }
    if (operation_.can_insert()) {
      columns.set();
    }
    if ((columns & constraints->validated_columns).any()) {
      operation_.needs_validator = operation_.has_checks = true;
      operation_.fetched_columns |= constraints->validated_columns.all() ? ~ColumnMask{0} : 0;
    }
    const bool is_erase = operation_.kind == OperationKind::kErase;
    // A new row of a referenced table removes no key, and the primary key never changes.
    const bool is_only_referenced =
        constraints->parent_links.empty() && constraints->partial_keys.empty();
    if (is_only_referenced && operation_.can_insert()) {
      columns.reset();
      for (const auto* assignments : {&operation_.assignments, &operation_.conflict_assignments}) {
        for (const CompiledAssignment& assignment : *assignments) {
          columns[assignment.column_index] = operation_.kind == OperationKind::kUpsert;
        }
      }
    }
    program_.needs_key_checks |=
        is_erase ? !constraints->child_links.empty() : (columns & constraints->key_columns).any();
    // An ON DELETE action may write a table with a unique key.
    program_.can_change_unique_keys |= is_erase && !constraints->child_links.empty();
  }

  [[nodiscard]] RowUse find_row_use() const {
    if (operation_.kind == OperationKind::kInsert || operation_.kind == OperationKind::kErase) {
      return operation_.kind == OperationKind::kInsert ? RowUse::kInsert : RowUse::kErase;
    }
    ColumnMask columns = operation_.read_columns;
    for (const CompiledAssignment& assignment : operation_.assignments) {
      columns |= get_column_bit(assignment.column_index);
    }
    return get_row_use(table_, columns);
  }

  Status compile_unordered_range() {
    operation_.is_unordered = true;
    operation_.spans_partitions = table_.partition_key_length > 0;
    return operation_.is_write() || operation_.is_descending ||
                   source_.key.values.size() + get_bound_length() > 0
               ? make_invalid("an unordered range must be a read without a prefix, bounds or order")
               : Status();
  }

  Status compile_range() {
    if (source_.key.unique_key == kUnorderedIndexName) {
      return compile_unordered_range();
    }
    TESSDB_ASSIGN_OR_RETURN(index, find_range_index(table_, source_.key.unique_key));
    operation_.index = index;
    const std::vector<std::uint16_t>& columns = get_key_columns();
    const std::size_t prefix_length = source_.key.values.size();
    if (prefix_length + get_bound_length() > columns.size()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "prefix has {} values and a bound has {}; expected at most {} in total",
                        prefix_length, get_bound_length(), columns.size());
    }
    const auto partition_key = std::span(table_.key_columns).first(table_.partition_key_length);
    operation_.spans_partitions =
        prefix_length < partition_key.size() ||
        !std::equal(partition_key.begin(), partition_key.end(), columns.begin());
    for (std::size_t column_index = 0; column_index < kMaxColumnCount; ++column_index) {
      if (!is_key_order(index) && index->used_columns[column_index]) {
        operation_.read_columns |= get_column_bit(column_index);
      }
    }
    for (const Expression& value : source_.key.values) {
      TESSDB_RETURN_IF_ERROR(add_key_value(value));
    }
    return {};
  }

  [[nodiscard]] std::size_t get_bound_length() const {
    return std::max(source_.start_key.size(), source_.end_key.size());
  }

  Status compile_bound(const std::vector<Expression>& values, std::vector<ExpressionId>& roots) {
    for (const Expression& source : values) {
      const Expression value =
          normalize_key_value(source, get_key_columns()[operation_.key.size() + roots.size()]);
      TESSDB_RETURN_IF_ERROR(compile_list({&value, 1}, ExpressionScope::kResults, roots));
    }
    return {};
  }

  Status add_key_value(const Expression& source) {
    const Expression value = normalize_key_value(source, get_key_columns()[operation_.key.size()]);
    const bool is_routed = operation_.key_kind == KeyKind::kUnique ||
                           operation_.key.size() < table_.partition_key_length;
    const std::size_t dependency_count = operation_.dependencies.size();
    TESSDB_RETURN_IF_ERROR(compile_list({&value, 1}, ExpressionScope::kResults, operation_.key));
    operation_.has_derived_key |= is_routed && operation_.dependencies.size() > dependency_count;
    return {};
  }

  Status compile_tableless_key() {
    TESSDB_RETURN_IF_ERROR(
        compile_list(source_.key.values, ExpressionScope::kResults, operation_.key));
    if (operation_.key_kind != KeyKind::kList) {
      return {};
    }
    const ExpressionNode& root = source_.key.values.back().get_nodes().back();
    const ValueView width = root.opcode == Opcode::kLiteral ? root.value.get_view() : ValueView();
    if (width.get_type() != ValueType::kInt64 || width.get_int64() < 1 ||
        std::cmp_greater(width.get_int64(), kMaxReturnedValueCount)) {
      return make_error(ErrorCode::kInvalidArgument, "values_per_row is {}; expected 1 to {}",
                        to_string(width), kMaxReturnedValueCount);
    }
    operation_.value_count = width.get_int64();
    return {};
  }

  Status compile_key() {
    const KeySelector& key = source_.key;
    std::size_t max_length = key.kind == KeyKind::kScan ? 0 : table_.key_types.size();
    if (key.kind == KeyKind::kUnique) {
      TESSDB_ASSIGN_OR_RETURN(unique_key, find_unique_key(table_, key.unique_key));
      operation_.unique_key = unique_key;
      for (const std::uint16_t column_index : unique_key->columns) {
        operation_.read_columns |= get_column_bit(column_index);
      }
      max_length = unique_key->columns.size();
    }
    if (key.kind != KeyKind::kPrefix && key.values.size() != max_length) {
      return make_error(ErrorCode::kInvalidArgument, "key has {} values; expected {}",
                        key.values.size(), max_length);
    }
    if (key.kind == KeyKind::kPrefix && (key.values.size() < table_.partition_key_length ||
                                         key.values.size() + get_bound_length() > max_length)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "prefix has {} values and a bound has {}; expected at least {} in the "
                        "prefix and at most {} in total",
                        key.values.size(), get_bound_length(), table_.partition_key_length,
                        max_length);
    }
    for (const Expression& value : key.values) {
      TESSDB_RETURN_IF_ERROR(add_key_value(value));
    }
    return {};
  }

  Status compile_assigned_key() {
    for (const std::uint16_t column_index : table_.key_columns) {
      const ColumnSchema& column = table_.schema.columns[column_index];
      const auto match = std::find_if(
          source_.assignments.begin(), source_.assignments.end(),
          [&](const Assignment& assignment) { return assignment.column == column.name; });
      TESSDB_RETURN_IF_ERROR(match == source_.assignments.end()
                                 ? add_key_value(column.default_value)
                                 : add_key_value(match->value));
    }
    return {};
  }

  Status compile_list(std::span<const Expression> expressions, ExpressionScope scope,
                      std::vector<ExpressionId>& roots) {
    for (const Expression& expression : expressions) {
      TESSDB_ASSIGN_OR_RETURN(root, compile_expression(expression, scope));
      roots.push_back(root);
    }
    return {};
  }

  Status compile_options() {
    for (const auto& [expression, target] :
         {std::pair(&source_.expected_version, &operation_.expected_version),
          std::pair(&source_.expected_result, &operation_.expected_result),
          std::pair(&source_.row_limit, &operation_.row_limit),
          std::pair(&source_.guard, &operation_.guard)}) {
      if (!expression->is_empty()) {
        TESSDB_ASSIGN_OR_RETURN(root, compile_expression(*expression, ExpressionScope::kResults));
        *target = root;
      }
    }
    TESSDB_RETURN_IF_ERROR(compile_bound(source_.start_key, operation_.start_key));
    return compile_bound(source_.end_key, operation_.end_key);
  }

  Status compile_conditions() {
    const auto scope = operation_.can_insert() ? ExpressionScope::kNewRow : ExpressionScope::kRow;
    for (const Condition& condition : source_.conditions) {
      if (condition.action > ConditionAction::kBackfillOneKey) {
        return make_invalid("a condition has an unknown action");
      }
      if (is_gateway_marker(condition)) {
        continue;
      }
      if (condition.action == ConditionAction::kBackfillOneKey) {
        const std::vector<ExpressionNode>& nodes = condition.predicate.get_nodes();
        if (nodes.size() != 1 || nodes[0].value.get_view().get_type() != ValueType::kInt64) {
          return make_invalid("the predicate of kBackfillOneKey is not an int64 literal");
        }
        operation_.backfilled_key =
            TableId{static_cast<decltype(TableId::value)>(nodes[0].value.get_int64())};
      }
      if (condition.action >= ConditionAction::kSkipTimeZoneChecks) {
        operation_.skips_time_zone_checks |=
            condition.action == ConditionAction::kSkipTimeZoneChecks;
        operation_.defers_unique_checks |= condition.action == ConditionAction::kDeferUniqueChecks;
        operation_.omits_reads |= condition.action == ConditionAction::kOmitReads;
        continue;
      }
      TESSDB_ASSIGN_OR_RETURN(root, compile_expression(condition.predicate, scope));
      operation_.conditions.push_back({root, condition.action});
    }
    operation_.conditions_read_new_row = reads_new_row_;
    return {};
  }

  Status compile_assignments(const std::vector<Assignment>& assignments, ExpressionScope scope,
                             bool includes_key, std::vector<CompiledAssignment>& compiled) {
    std::bitset<kMaxColumnCount> is_assigned;
    for (const Assignment& assignment : assignments) {
      TESSDB_ASSIGN_OR_RETURN(column_index, table_.resolve_column(assignment.column));
      if (is_assigned[column_index]) {
        return make_error(ErrorCode::kInvalidArgument, "column '{}' is set twice",
                          assignment.column);
      }
      is_assigned[column_index] = true;
      if (!contains_column(table_.key_columns, column_index)) {
        TESSDB_ASSIGN_OR_RETURN(root, compile_expression(assignment.value, scope));
        TESSDB_RETURN_IF_ERROR(check_literal_type(assignment.value, column_index));
        compiled.push_back({column_index, root});
      } else if (!includes_key) {
        return make_error(ErrorCode::kInvalidArgument, "primary key column '{}' cannot be set",
                          assignment.column);
      }
    }
    return {};
  }

  // The types of other expressions depend on the parameters, so the executor checks them.
  Status check_literal_type(const Expression& expression, std::uint16_t column_index) const {
    const ExpressionNode& root = expression.get_nodes().back();
    const ValueView value = root.value;
    const ColumnSchema& column = table_.schema.columns[column_index];
    return root.opcode != Opcode::kLiteral || is_assignable(value.get_type(), column.type)
               ? Status()
               : make_column_type_error(column, value);
  }

  Status compile_returned_values() {
    const std::uint32_t column_count =
        source_.returns_all_columns ? table_.layout.get_column_count() : 0;
    const std::size_t value_count = column_count + source_.returned_values.size();
    if (value_count > kMaxReturnedValueCount) {
      return make_limit_error("returned value count", value_count, kMaxReturnedValueCount);
    }
    operation_.value_count += value_count;
    const Opcode opcode =
        source_.kind == OperationKind::kErase ? Opcode::kColumn : Opcode::kNewColumn;
    for (std::uint32_t column_index = 0; column_index < column_count; ++column_index) {
      operation_.returned_values.push_back(program_.expressions.add_node({opcode, {column_index}}));
      operation_.read_columns |= get_column_bit(column_index);
    }
    return compile_list(source_.returned_values, ExpressionScope::kNewRow,
                        operation_.returned_values);
  }

  const Operation& source_;
  const Table& table_;
  CompiledProgram& program_;
  CompiledOperation operation_;
  bool reads_new_row_ = false;
};

bool can_add_entry(const CompiledOperation& operation, const UniqueKey& unique_key) {
  return operation.can_insert() ||
         std::any_of(operation.assignments.begin(), operation.assignments.end(),
                     [&](const CompiledAssignment& assignment) {
                       return contains_column(unique_key.columns, assignment.column_index);
                     });
}

// `extended_indexes` are the hidden tables to which the earlier operations can add entries.
Status add_operation(const Operation& source, CompiledProgram& program,
                     std::set<TableId>& extended_indexes) {
  TESSDB_RETURN_IF_ERROR(check_structure(source));
  TESSDB_ASSIGN_OR_RETURN(table, resolve_table(program.catalog, source));
  const ExpressionId first_node = program.expressions.get_nodes().size();
  TESSDB_ASSIGN_OR_RETURN(operation,
                          OperationCompiler(source, *table, program).compile_operation());
  // The search is quadratic in an operation, so it must not run for all of a large program.
  if (constexpr ExpressionId kMaxSearchedNodeCount = 4096; first_node < kMaxSearchedNodeCount) {
    program.expressions.find_common_subexpressions(first_node);
  }
  if (operation.unique_key != nullptr) {
    // A hint describes the index before the transaction, so it would miss the new entry.
    operation.follows_key_change = extended_indexes.contains(operation.unique_key->index->id);
    operation.has_hint = !operation.follows_key_change && !operation.has_derived_key &&
                         operation.guard == kNoExpression;
    program.is_dependent |= operation.follows_key_change;
  }
  if (operation.has_hint) {
    program.unique_key_operations.push_back(program.operations.size());
  }
  for (const UniqueKey& unique_key : table->unique_keys) {
    const bool can_extend = can_add_entry(operation, unique_key);
    if (can_extend) {
      extended_indexes.insert(unique_key.index->id);
    }
    program.can_change_unique_keys |= can_extend || operation.kind == OperationKind::kErase ||
                                      (!unique_key.is_ready && operation.is_write());
  }
  program.omits_computed_defaults |= omits_computed_default(source, *table);
  program.reads_reference_version |=
      operation.reads_version && operation.has_table() && table->schema.is_reference;
  program.is_dependent |= program.reads_reference_version || operation.has_derived_key ||
                          operation.guard != kNoExpression || !operation.has_table() ||
                          (operation.key_kind == KeyKind::kRange && !operation.can_broadcast());
  operation.follows_return = program.has_return;
  program.has_return |= operation.skipped_operation_count.has_value();
  program.has_guard |= operation.guard != kNoExpression;
  if (table->is_closed_for_migration && operation.key_kind != KeyKind::kScan) {
    if (source.table == table->schema.name) {
      program.closed_table = table;
    }
    program.is_migration = program.operations.empty() || program.is_migration;
  } else {
    program.is_migration = false;
  }
  program.requires_dry_run |= operation.defers_unique_checks || operation.omits_reads;
  program.is_read_only &= !operation.is_write();
  program.is_scan |= operation.key_kind == KeyKind::kScan;
  program.writes_reference_table |= operation.is_write() && table->schema.is_reference;
  program.operations.push_back(std::move(operation));
  return {};
}

// Returns the columns whose stored contents a write may need even if no operation names them.
ColumnMask find_implicitly_read_columns(const Table& table) {
  ColumnMask columns = 0;
  for (std::size_t index = 0; index < table.layout.get_column_count(); ++index) {
    // The row size limit compares values with their defaults.
    if (!is_string_type(table.layout.get_type(index)) ||
        !table.layout.get_default(index).is_null()) {
      columns |= get_column_bit(index);
    }
  }
  // A write of one column includes all that share its bit.
  if (const std::size_t count = table.layout.get_column_count();
      count > std::numeric_limits<ColumnMask>::digits) {
    columns |= get_column_bit(count - 1);
  }
  const auto add_columns = [&](std::span<const std::uint16_t> indexes) {
    for (const std::uint16_t index : indexes) {
      columns |= get_column_bit(index);
    }
  };
  add_columns(table.key_columns);
  std::ranges::for_each(table.unique_keys, add_columns, &UniqueKey::columns);
  std::ranges::for_each(table.indexes, add_columns, &Index::columns);
  for (const CompiledNode& node : table.expressions.get_nodes()) {
    columns |= node.opcode == Opcode::kColumn ? get_column_bit(node.operands[0]) : 0;
  }
  return columns;
}

// Later operations read a written row from the overlay, so a write fetches their columns too.
void extend_fetched_columns(std::vector<CompiledOperation>& operations, bool needs_all_columns) {
  std::map<const Table*, ColumnMask> columns_by_table;
  for (const CompiledOperation& operation : operations) {
    const auto [entry, is_new] = columns_by_table.try_emplace(operation.table);
    entry->second |=
        operation.fetched_columns | (is_new ? find_implicitly_read_columns(*operation.table) : 0);
  }
  for (CompiledOperation& operation : operations) {
    if (operation.is_write()) {
      operation.fetched_columns =
          needs_all_columns ? ~ColumnMask{0} : columns_by_table.at(operation.table);
    }
  }
}

// Finds the last operations, after which only rows whose keys are parameters are accessed.
void mark_final_accesses(CompiledProgram& program) {
  const auto is_parameter = [&](ExpressionId root) {
    return program.expressions.get_nodes()[root].opcode == Opcode::kParameter;
  };
  for (auto operation = program.operations.rbegin();
       operation != program.operations.rend() && !operation->skipped_operation_count; ++operation) {
    operation->can_affect_accesses = program.can_change_unique_keys;
    if (operation->key_kind != KeyKind::kPrimary || operation->guard != kNoExpression ||
        !std::ranges::all_of(operation->key, is_parameter)) {
      return;
    }
  }
}

// Precondition: is_dependent reflects everything but these operations.
void list_broadcast_operations(CompiledProgram& program) {
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < program.operations.size(); ++index) {
    if (program.operations[index].can_broadcast()) {
      indexes.push_back(index);
    }
  }
  if (!indexes.empty() && !std::exchange(program.is_dependent, true) &&
      std::ranges::none_of(program.operations, &CompiledOperation::is_result_used)) {
    program.broadcast_operations = std::move(indexes);
  }
}

std::size_t compute_operation_limit(const Program& program) {
  std::size_t validation_count = 0;
  for (const Operation& operation : program.operations) {
    if (operation.skipped_operation_count) {
      return kMaxOperationCount;  // A return skips only that many.
    }
    validation_count +=
        operation.kind == OperationKind::kRead && !operation.expected_result.is_empty() ? 1 : 0;
  }
  return kMaxOperationCount + std::min(validation_count, kMaxValidationCount);
}

// Returns the first write, or else the first read, preferring partitioned tables. A row that is
// reached through a reference is likely to be shared, so such a write comes first.
std::uint32_t choose_home_operation(const std::vector<CompiledOperation>& operations) {
  const auto get_rank = [](const CompiledOperation& operation) {
    return std::tuple(operation.table->schema.is_reference, !operation.is_write(),
                      operation.is_write() != operation.has_derived_key);
  };
  return std::min_element(operations.begin(), operations.end(),
                          [&](const auto& left, const auto& right) {
                            return get_rank(left) < get_rank(right);
                          }) -
         operations.begin();
}

}  // namespace

Status CompiledProgram::make_schema_error(const Catalog& current) const {
  return make_error(ErrorCode::kSchemaChanged, "the program has schema version {}; expected {}",
                    get_schema_version(), current.get_version());
}

Result<std::shared_ptr<const CompiledProgram>> compile_program(const Program& program,
                                                               const Catalog& catalog) {
  const std::size_t operation_count = program.operations.size();
  if (operation_count == 0) {
    return make_invalid("the program has no operation");
  }
  if (const std::size_t limit = compute_operation_limit(program); operation_count > limit) {
    return make_limit_error("operation count", operation_count, limit);
  }
  if (program.home_operation >= operation_count) {
    return make_error(ErrorCode::kInvalidArgument, "home_operation is {}; expected less than {}",
                      *program.home_operation, operation_count);
  }
  auto compiled = std::make_shared<CompiledProgram>();
  compiled->catalog = catalog;
  compiled->operations.reserve(operation_count);
  std::set<TableId> extended_indexes;
  for (const Operation& operation : program.operations) {
    if (const Status status = add_operation(operation, *compiled, extended_indexes);
        !status.is_ok()) {
      return add_operation_context(status, compiled->operations.size(), operation.table);
    }
  }
  if (compiled->is_scan && operation_count > 1) {
    return make_invalid("a scan must be the only operation of its program");
  }
  // TRUNCATE and consumers must work at the memory limit. The number of tables bounds their leases,
  // and a subscription's rows exist from its creation.
  compiled->ignores_memory_limit =
      (operation_count == 1 && program.operations[0].table == kStagingLeaseTable) ||
      std::ranges::all_of(program.operations, [](const auto& operation) {
        return operation.table == kSubscriptionTable &&
               (operation.kind == OperationKind::kRead || operation.kind == OperationKind::kUpdate);
      });
  extend_fetched_columns(compiled->operations, compiled->needs_key_checks);
  mark_final_accesses(*compiled);
  list_broadcast_operations(*compiled);
  plan_keys(*compiled);
  compiled->home_operation =
      program.home_operation.value_or(choose_home_operation(compiled->operations));
  compiled->has_fixed_home = program.home_operation || compiled->is_dependent ||
                             std::any_of(compiled->operations.begin(), compiled->operations.end(),
                                         [](const CompiledOperation& operation) {
                                           return !operation.dependencies.empty();
                                         });
  return std::shared_ptr<const CompiledProgram>(std::move(compiled));
}

Result<std::shared_ptr<const CompiledProgram>> compile_program(ByteView encoded_program,
                                                               const Catalog& catalog) {
  Decoder decoder(encoded_program);
  decoder.set_memory_limit(kMaxProgramMemory);
  const auto program = decoder.read<Program>();
  if (decoder.is_memory_limit_exceeded()) {
    return make_error(ErrorCode::kLimitExceeded, "the decoded program exceeds {} bytes",
                      kMaxProgramMemory);
  }
  if (!decoder.is_complete()) {
    return make_invalid("the encoded program is malformed");
  }
  return compile_program(program, catalog);
}

Result<std::shared_ptr<const CompiledProgram>> compile_constraint_operation(
    const Operation& operation, const Catalog& catalog) {
  auto compiled = std::make_shared<CompiledProgram>();
  compiled->catalog = catalog;
  std::set<TableId> extended_indexes;
  TESSDB_ASSIGN_OR_RETURN(table, catalog.resolve_table(operation.table));
  for (const UniqueKey& key : table->unique_keys) {
    extended_indexes.insert(key.index->id);
  }
  TESSDB_RETURN_IF_ERROR(add_operation(operation, *compiled, extended_indexes));
  if (compiled->closed_table != nullptr) {
    return make_migration_error(*table);
  }
  CompiledOperation& added = compiled->operations[0];
  added.is_result_used = true;
  added.are_later_rows_used = !operation.returned_values.empty();
  // The KeyChecker reads these columns of each written row.
  const TableConstraints* constraints = catalog.find_constraints(table->id);
  for (std::size_t index = 0; constraints != nullptr && index < table->schema.columns.size();
       ++index) {
    added.fetched_columns |=
        added.is_write() && constraints->key_columns[index] ? get_column_bit(index) : 0;
  }
  extend_fetched_columns(compiled->operations, false);
  plan_keys(*compiled);
  return std::shared_ptr<const CompiledProgram>(std::move(compiled));
}

HiddenWrites classify_hidden_writes(ByteView encoded_program) {
  if (encoded_program.find(kStagingLeaseTable) == ByteView::npos &&
      encoded_program.find(kSubscriptionTable) == ByteView::npos) {
    return HiddenWrites::kNone;
  }
  Decoder decoder(encoded_program);
  decoder.set_memory_limit(kMaxProgramMemory);
  HiddenWrites writes = HiddenWrites::kNone;
  for (const auto program = decoder.read<Program>();
       const Operation& operation : program.operations) {
    if (operation.kind == OperationKind::kRead) {
      continue;
    }
    if (operation.table == kSubscriptionTable && operation.kind != OperationKind::kUpdate) {
      return HiddenWrites::kAdmin;
    }
    writes = operation.table == kStagingLeaseTable ? HiddenWrites::kGateway : writes;
  }
  return writes;
}

}  // namespace tessdb
