#pragma once

#include "gateway/planner/access_path.h"
#include "gateway/planner/operation_template.h"
#include "gateway/planner/row_stages.h"

namespace tessdb::gateway {

enum class StatementKind : std::uint8_t { kSelect, kInsert, kUpdate, kDelete };

// Finds a row by a unique key after the transaction may have changed that key. Both operations
// return the primary key.
struct UniqueKeyFinder {
  std::size_t unique_key_index = 0;
  TemplatePointer lookup;        // By the unique key, before the transaction's writes.
  TemplatePointer verification;  // By primary key; skips a row that has other values.
};

struct GatewayCheck {
  std::string name;
  ExpressionPointer condition;
};

// ON CONFLICT.
struct ConflictHandling {
  TemplatePointer operation;  // Replaces that of the insertion.
  TemplatePointer update;     // Of the row with a conflict on a unique key. Null for DO NOTHING.
  bool handles_primary_key = false;
  // Reads the existing row, if the gateway must compute a value from it.
  TemplatePointer existing_row_read;
  RowStages stages;                  // Of DO UPDATE. They run if that read finds a row.
  std::vector<GatewayCheck> checks;  // All of the table's, for the proposed row.
};

// A read or write of one table. It runs `operation` once for each key or inserted row.
//
// Before it computes the arguments of a template, the executor stores the primary key or its prefix
// in the columns of `target`, and the values of a unique key or the inserted row at
// `variable_offset`.
struct TableOperation {
  // Returns true if the gateway checks the written rows, so that the write needs a dry run.
  [[nodiscard]] bool has_gateway_checks() const { return !time_zone_checks.empty(); }

  StatementKind kind = StatementKind::kSelect;
  TableReference target;
  std::size_t variable_offset = 0;
  AccessPath access;
  // For a write: its volatile values, BEFORE triggers and generated columns. They run for each
  // inserted row, or for each row that the sources of its query have read.
  RowStages stages;
  TemplatePointer operation;
  std::vector<std::uint32_t> result_indexes;  // Where each returned value is stored in the row.
  // For a write that returns no values: a read with the same result. It validates the row count
  // without depending on the written columns.
  TemplatePointer row_count_probe;
  TemplatePointer operation_by_primary_key;  // For KeyKind::kUnique.
  // For KeyKind::kUnique, that key. For ON CONFLICT, the unique keys on which it applies.
  std::vector<UniqueKeyFinder> finders;
  // If a write can add an entry to a unique key, its returned values end with the primary key.
  bool adds_unique_entries = false;
  // The columns of the unique keys that an assignment can change. Their values precede that key.
  std::vector<std::uint16_t> updated_unique_columns;
  std::optional<ConflictHandling> conflict;
  // The checks that the cluster lacks, or skips because the session's time zone is not UTC. The
  // executor evaluates them for the returned rows, so the write needs a dry run.
  std::vector<GatewayCheck> time_zone_checks;
  std::vector<GatewayCheck> proposed_row_checks;  // Of an INSERT: those that the cluster lacks.
};

struct ColumnAssignment {
  std::uint16_t column_index = 0;
  ExpressionPointer value;
};

// Collects the parts of a TableOperation, and builds its templates.
struct TableOperationBuilder {
  // The cluster computes `value`, and the executor stores it at `row_index`.
  void add_result(ExpressionPointer value, std::size_t row_index);
  // Adds the target's columns that `values` refer to.
  void fetch_columns(const ExpressionList& values);
  void add_finder(std::size_t unique_key_index);
  [[nodiscard]] ExpressionPointer reference_variable(std::uint16_t column_index) const;
  TableOperation build_operation() &&;

  TableOperation result;
  ExpressionList filter{};  // Pushable.
  ExpressionPointer row_limit{};
  std::vector<ColumnAssignment> assignments{};
  ExpressionList returned_values{};
  // The indexes of those of an UPDATE that refer to the row before it.
  std::vector<std::size_t> old_value_indexes{};
  // For ON CONFLICT. DO NOTHING has no assignments.
  std::vector<ColumnAssignment> conflict_assignments{};
  ExpressionPointer conflict_filter{};
};

}  // namespace tessdb::gateway
