#pragma once

#include "gateway/planner/expression_translator.h"
#include "tessdb/program.h"

namespace tessdb::gateway {

// An operation with parameters from 0 on, and the slots that supply them.
struct OperationTemplate {
  // In `source`, parameter(i) is slot i.
  explicit OperationTemplate(Operation source);

  // Appends the operation to `program`, with its parameters from `first_parameter` on.
  void append_to_program(Program& program, std::uint32_t first_parameter) const;
  [[nodiscard]] std::vector<Value> gather_values(const SlotValues& slot_values) const;

  Operation operation;
  std::vector<SlotIndex> slots;
  std::string encoding;
};

using TemplatePointer = std::shared_ptr<const OperationTemplate>;

struct OutputColumn {
  friend bool operator==(const OutputColumn&, const OutputColumn&) = default;

  std::string name;
  SqlType type = SqlTypeId::kText;
};

struct SortKey {
  std::size_t value_index = 0;  // Among the operation's returned values.
  bool is_descending = false;
  bool has_nulls_first = false;
};

// What the gateway does with the rows that the cluster returns.
struct OutputPlan {
  std::vector<OutputColumn> columns;
  // With aggregates, the returned values are their arguments. Otherwise they start with `columns`.
  std::vector<Aggregate> aggregates;
  // The columns of the only row of a query with aggregates or without a table.
  std::vector<ExpressionId> computed_columns;
  std::vector<SortKey> sort_keys;
  std::optional<SlotIndex> limit;
  std::optional<SlotIndex> offset;
};

// Finds a row by a unique key after the transaction may have changed that key. The key's values are
// in Plan::row_slots. Both operations return the primary key.
struct UniqueKeyFinder {
  std::size_t unique_key_index = 0;
  TemplatePointer lookup;        // By the unique key, before the transaction's writes.
  TemplatePointer verification;  // By primary key; skips a row that has other values.
};

enum class StatementKind : std::uint8_t { kSelect, kInsert, kUpdate, kDelete };

// A translated SELECT, INSERT, UPDATE or DELETE. An execution runs `operation` once for each key or
// inserted row. Immutable.
struct Plan {
  StatementKind kind = StatementKind::kSelect;
  SqlTablePointer table;  // Null for a SELECT without FROM.
  SlotTable slots;
  bool returns_rows = false;
  OutputPlan output;

  // The first of one variable for each column of `table`.
  SlotIndex key_slots = 0;  // The primary key or prefix.
  SlotIndex row_slots = 0;  // The inserted row, or the values of a unique key.

  KeyKind key_kind = KeyKind::kPrimary;
  std::vector<ColumnConstraint> key_values;  // Each combination of their values is a key.
  TemplatePointer operation;
  // For a write that returns no values: a read with the same result. It validates the row count
  // without depending on the written columns.
  TemplatePointer row_count_probe;
  // For KeyKind::kUnique: `operation` by primary key, and the only element of `finders`.
  TemplatePointer operation_by_primary_key;
  // For ON CONFLICT: the unique keys on which a conflict is handled.
  std::vector<UniqueKeyFinder> finders;
  // If a write can add an entry to a unique key, its returned values end with the primary key.
  bool adds_unique_entries = false;
  bool updates_unique_columns = false;

  std::vector<std::vector<SlotIndex>> inserted_rows;  // All columns of each row.
  TemplatePointer conflict_operation;                 // Replaces `operation` for ON CONFLICT.
  bool handles_primary_key_conflict = false;
};

// Returns true for the statements that plan_statement accepts.
bool is_plannable(const ParseNode& statement);

// Infers the `parameter_types` that are kUnknown or missing. Errors throw SqlError.
std::shared_ptr<const Plan> plan_statement(const ParseNode& statement, const SchemaCache& schema,
                                           std::vector<SqlType> parameter_types);

// COPY FROM is an INSERT of one row whose parameters are the fields. COPY TO is a SELECT.
std::shared_ptr<const Plan> plan_copy(const ParseNode& statement, const SchemaCache& schema);

}  // namespace tessdb::gateway
