#pragma once

#include "client/interactive/conflict_keys.h"
#include "gateway/planner/table_operation.h"
#include "protocol/client_messages.h"

namespace tessdb::gateway {

using PrimaryKey = std::vector<Value>;
using ValueRows = std::vector<std::vector<Value>>;

// One operation of a SQL transaction, with its parameter values. The values that a statement gives
// to unique columns need be unique only after its last such step, so that one ends its group.
struct Step : StepKeys {
  // `source` belongs to `plan`, and `row` holds its key or variables. A read that is not tracked
  // has no conflict keys, so its transaction can have no write.
  Step(const TableOperation& plan, TemplatePointer source, ExpressionEvaluator& evaluator,
       RowView row, bool is_tracked = true);
  // Likewise, with the values of the arguments of `source`.
  Step(const TableOperation& plan, TemplatePointer source, std::vector<Value> source_values);
  // A validation.
  Step(SqlTablePointer source_table, TemplatePointer source, std::vector<Value> source_values);

  // Returns the template that also returns the previous values of `changed_unique_columns`.
  [[nodiscard]] TemplatePointer make_releasing_template() const;
  // `result` is a row that the step has returned.
  void record_written_row(RowView result);
  [[nodiscard]] bool is_write() const { return !provided.empty(); }
  [[nodiscard]] bool is_range() const { return operation->operation.key.kind == KeyKind::kRange; }
  [[nodiscard]] std::size_t get_byte_count() const;
  // Returns an upper bound of the size of its result, without the keys that only the gateway uses.
  [[nodiscard]] std::size_t compute_max_result_size() const;

  SqlTablePointer table;
  TemplatePointer operation;
  std::shared_ptr<OperationTemplate::DeferredError> deferred_error;  // Usually null.
  std::vector<Value> values;
  TemplatePointer probe;  // Null, or TableOperation::row_count_probe. It takes the first values.
  bool adds_unique_entries = false;
  // Of the unique keys from which the step can remove the entry of a stored row.
  std::vector<std::uint16_t> changed_unique_columns;
  bool updates_unique_columns = false;
  bool returns_released_values = false;  // `operation` is from make_releasing_template.
  std::optional<LeaseMode> lease_mode;   // Of its first request. A lease needs it to be alone.
  bool precedes_writes = false;          // It runs before all other steps.
  // False for a plain INSERT, whose result is the same whenever it succeeds.
  bool is_observation = true;
  // Its result depends on a stored row that it writes, so a transaction block locks that row.
  bool needs_lock = false;
  bool is_validation = false;  // The gateway has added this read, so it has a limit of its own.

  // Not 0 for the steps of one execution of a write, which see the rows that it has written.
  std::uint64_t writer_id = 0;
  ConflictKey partition_key = 0;
  ConflictKey lock_key = 0;  // Of its key, for the RowLockTable; 0 for a range.

  std::uint32_t index = 0;  // In its StepList.

  // These are set when the step has been executed.
  std::string fingerprint;
  std::size_t row_count = 0;
  std::vector<PrimaryKey> written_keys;  // If `adds_unique_entries`.
  // In these rows, only `changed_unique_columns` have values.
  ValueRows updated_rows;   // If `updates_unique_columns`.
  ValueRows released_rows;  // If `returns_released_values`: the changed rows before the step.

 private:
  void describe_accesses(const TableOperation& plan, bool is_tracked);
};

// Returns the encoded values of `columns`, or std::nullopt if one is null.
std::optional<std::string> encode_key(RowView row, std::size_t offset,
                                      std::span<const std::uint16_t> columns);

// Returns the conflict key of the row whose primary key is in the target's columns.
ConflictKey get_target_row_key(const TableOperation& plan, RowView row);
// Returns that of the unique key value in the variables.
ConflictKey get_variable_unique_key(const TableOperation& plan, std::size_t unique_key_index,
                                    RowView row);
// Returns that of the value of `key` in a row of `table`, unless a part of it is null.
std::optional<ConflictKey> find_unique_value_key(const SqlTable& table, const UniqueKey& key,
                                                 const std::vector<Value>& row);

}  // namespace tessdb::gateway
