#pragma once

#include <memory>
#include <vector>

#include "engine/program/catalog.h"

namespace tessdb {

struct CompiledCondition {
  ExpressionId predicate = kNoExpression;
  ConditionAction action = ConditionAction::kAbort;
};

struct CompiledAssignment {
  std::uint16_t column_index = 0;
  ExpressionId value = kNoExpression;
};

// A set of columns. Columns from 63 on share the last bit.
using ColumnMask = std::uint64_t;
inline constexpr std::size_t kDistinctColumnBitCount = 63;
constexpr ColumnMask get_column_bit(std::size_t column_index) {
  return ColumnMask{1} << std::min<std::size_t>(column_index, kDistinctColumnBitCount);
}

// Calls `visit` with the index of each of `columns` that is below `column_count`, in order.
template <typename Visitor>
void visit_columns(ColumnMask columns, std::size_t column_count, Visitor&& visit) {
  for (std::size_t index = 0; columns != 0; ++index) {
    index = std::max<std::size_t>(index, std::countr_zero(columns));
    if (index >= column_count) {
      return;
    }
    visit(index);
    columns &= (columns - 1) | get_column_bit(kDistinctColumnBitCount);
  }
}

// What an access will need of its row and of the table's index. It only guides prefetching.
enum class RowUse : std::uint8_t { kLeadingColumns, kWholeRow, kErase, kInsert };

// The contents of the last string column are at the end of a row.
inline RowUse get_row_use(const Table& table, ColumnMask columns) {
  const std::optional<std::size_t> last_string = table.layout.find_last_string_column();
  return last_string && (columns & get_column_bit(*last_string)) != 0 ? RowUse::kWholeRow
                                                                      : RowUse::kLeadingColumns;
}

inline constexpr std::uint8_t kSharedKeyCount = 8;

// An Operation with its names resolved.
struct CompiledOperation {
  [[nodiscard]] bool is_write() const { return kind != OperationKind::kRead; }
  [[nodiscard]] bool can_insert() const {
    return kind == OperationKind::kInsert || kind == OperationKind::kUpsert;
  }
  [[nodiscard]] bool has_aborting_condition() const {
    return expected_version != kNoExpression ||
           std::ranges::any_of(conditions, [](const CompiledCondition& condition) {
             return condition.action != ConditionAction::kSkip;
           });
  }
  // An operation without a table has an empty reference table.
  [[nodiscard]] bool has_table() const {
    return key_kind != KeyKind::kValues && key_kind != KeyKind::kAssignment &&
           key_kind != KeyKind::kList;
  }
  // Returns true for a range write that each partition can execute on its own rows. Its result is
  // the sum of their row counts.
  [[nodiscard]] bool can_broadcast() const {
    return spans_partitions && is_write() && row_limit == kNoExpression && value_count == 0;
  }

  OperationKind kind = OperationKind::kRead;
  KeyKind key_kind = KeyKind::kPrimary;
  RowUse row_use = RowUse::kLeadingColumns;
  // Operations whose primary keys are the same parameters share an index below kSharedKeyCount.
  std::uint8_t shared_key_index = kSharedKeyCount;
  bool returns_version = false;
  bool reads_version = false;
  bool conditions_read_new_row = false;
  bool skips_time_zone_checks = false;
  bool needs_validator = false;       // See TableConstraints::validated_columns.
  bool has_checks = false;            // That, or its table has a check.
  bool defers_unique_checks = false;  // These two are as in ConditionAction.
  bool omits_reads = false;
  std::optional<TableId> backfilled_key;  // See ConditionAction::kBackfillOneKey.
  bool is_result_used = false;            // By a later operation.
  bool are_later_rows_used = false;       // A later operation uses a row other than the first.
  bool has_derived_key = false;           // The partition key or unique key uses a result.
  bool follows_key_change = false;        // An earlier operation can give a row its unique key.
  bool follows_return = false;            // An earlier return can skip it.
  bool can_affect_accesses = true;  // Its evaluation may change which rows are accessed after it.
  bool has_hint = false;            // It is one of unique_key_operations.
  bool returns_all_columns = false;
  bool is_start_exclusive = false;
  bool is_end_exclusive = false;
  bool is_descending = false;
  bool spans_partitions = false;  // It is a range of several partition keys.
  bool is_unordered = false;      // It is a range of kUnorderedIndexName.
  const Table* table = nullptr;
  const UniqueKey* unique_key = nullptr;  // For KeyKind::kUnique.
  const Index* index = nullptr;           // For KeyKind::kRange; null for key order without one.
  ColumnMask read_columns = 0;
  // What a dependent execution fetches. For a write, the other columns are strings of which the
  // whole program needs only the size and whether they are null.
  ColumnMask fetched_columns = 0;
  ColumnMask range_columns = 0;     // Of a range: those that select and order the rows to write.
  std::uint32_t moved_indexes = 0;  // As in OpenWrite.
  std::uint32_t value_count = 0;    // Of each row of the result.
  std::optional<std::uint32_t> skipped_operation_count;
  ExpressionId guard = kNoExpression;
  ExpressionId expected_version = kNoExpression;
  ExpressionId expected_result = kNoExpression;
  ExpressionId row_limit = kNoExpression;
  std::vector<ExpressionId> key;
  std::vector<ExpressionId> start_key;
  std::vector<ExpressionId> end_key;
  std::vector<CompiledCondition> conditions;
  std::vector<CompiledAssignment> assignments;
  std::vector<CompiledAssignment> conflict_assignments;
  std::vector<ExpressionId> returned_values;
  std::vector<std::uint32_t> dependencies;  // The operations whose results this one uses.
};

// What binding and prefetching need of an operation, in a compact form.
struct RoutePlan {
  TableId table;
  // If the routing key is one parameter, its index and the key's type. Otherwise the type is null.
  std::uint32_t parameter_index = 0;
  ValueType key_type = ValueType::kNull;
  std::optional<std::uint8_t> same_key_operation;  // An earlier one with that parameter and type.
  std::optional<RowUse> row_use;  // Absent if there is no row, or if an earlier plan covers it.
  bool is_known = false;          // These three are as in OperationRoute.
  bool is_write = false;
  bool is_reference = false;
  bool has_hint = false;
};

// A Program that is valid for one schema version. Immutable and thread-safe.
struct CompiledProgram {
  [[nodiscard]] SchemaVersion get_schema_version() const { return catalog.get_version(); }
  // Fails with kSchemaChanged unless the program was compiled for `current`.
  Status check_schema_version(const Catalog& current) const {
    return catalog.get_fingerprint() == current.get_fingerprint() ? Status()
                                                                  : make_schema_error(current);
  }
  [[gnu::cold]] Status make_schema_error(const Catalog& current) const;
  [[nodiscard]] bool can_skip_operations() const { return has_return || has_guard; }

  Catalog catalog;
  ExpressionPool expressions;
  std::vector<CompiledOperation> operations;         // Not empty.
  std::vector<RoutePlan> route_plans;                // Parallel to `operations`.
  std::vector<std::uint32_t> unique_key_operations;  // Each needs a hint, in this order.
  // The operations that can_broadcast. Empty if anything else makes the program dependent, or if an
  // operation uses a result.
  std::vector<std::uint32_t> broadcast_operations;
  std::uint32_t home_operation = 0;
  std::uint32_t parameter_count = 0;
  bool has_fixed_home = false;  // The program names its home, or uses results of its operations.
  // It has a derived key, a range, a guard, a loop or an operation without a table, so it is
  // dependent whatever its parameters are. See BoundProgram::is_dependent.
  bool is_dependent = false;
  bool has_return = false;
  bool has_guard = false;
  const Table* closed_table = nullptr;  // One whose char migration the program must wait for.
  // It uses only closed tables. Moving their rows frees as much as it needs, so it has no memory
  // limit.
  bool is_migration = false;
  bool ignores_memory_limit = false;
  bool requires_dry_run = false;  // An operation has defers_unique_checks or omits_reads.
  bool is_read_only = true;
  bool is_scan = false;
  bool writes_reference_table = false;
  bool reads_reference_version = false;  // Then it is dependent, and uses kReferencePartition.
  bool omits_computed_defaults = false;  // It cannot execute before assign_computed_defaults.
  bool can_change_unique_keys = false;   // If false, no execution outputs an IndexChange.
  // A write that no gateway has marked can violate a foreign key or a partial unique index. So its
  // commit must be dependent, whatever `is_dependent` is.
  bool needs_key_checks = false;
};

// Takes time and memory linear in the size of the untrusted program. An error names the operation.
Result<std::shared_ptr<const CompiledProgram>> compile_program(const Program& program,
                                                               const Catalog& catalog);
// `encoded_program` is encode_to_string(program).
Result<std::shared_ptr<const CompiledProgram>> compile_program(ByteView encoded_program,
                                                               const Catalog& catalog);

// For an operation that the executor adds after those of a program, to keep a constraint. It sees
// their writes, needs no hint, and keeps its result.
Result<std::shared_ptr<const CompiledProgram>> compile_constraint_operation(
    const Operation& operation, const Catalog& catalog);

// The role that a program needs for its writes of hidden tables, in ascending order.
enum class HiddenWrites : std::uint8_t {
  kNone,
  kGateway,  // It writes kStagingLeaseTable.
  kAdmin,    // It inserts or erases a row of kSubscriptionTable.
};

HiddenWrites classify_hidden_writes(ByteView encoded_program);

}  // namespace tessdb
