#pragma once

#include <boost/container/small_vector.hpp>

#include "gateway/planner/table_operation.h"

namespace tessdb::gateway {

// The hash of a set of rows, such as one row, one partition key or one value of a unique key.
using Footprint = std::uint64_t;
using Footprints = boost::container::small_vector<Footprint, 4>;

using PrimaryKey = std::vector<Value>;
using ValueRows = std::vector<std::vector<Value>>;

// One operation of a SQL transaction, with its parameter values.
struct Step {
  // `source` belongs to `plan`, and `row` holds its key or variables. A read that is not tracked
  // has no footprints, so its transaction can have no write.
  Step(const TableOperation& plan, TemplatePointer source, ExpressionEvaluator& evaluator,
       RowView row, bool is_tracked = true);
  // A validation without footprints.
  Step(SqlTablePointer table, TemplatePointer source, std::vector<Value> values)
      : table(std::move(table)),
        operation(std::move(source)),
        values(std::move(values)),
        is_validation(true) {}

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
  // The distance to the last step of its statement that updates unique columns, or 0. The values
  // that it writes need be unique only after that step.
  std::uint32_t last_unique_update_offset = 0;
  bool returns_released_values = false;  // `operation` is from make_releasing_template.
  bool precedes_writes = false;          // It runs before all other steps.
  // False for a plain INSERT, whose result is the same whenever it succeeds.
  bool is_observation = true;
  bool is_validation = false;  // The gateway has added this read, so it has a limit of its own.

  // A step depends on an earlier one if it needs a footprint that the earlier one provides.
  Footprints provided;
  Footprints needed;
  Footprint partition_key = 0;
  Footprint lock_key = 0;  // Of its key, for the RowLockTable; 0 for a range.

  std::uint32_t index = 0;  // In its StepList.

  // These are set when the step has been executed.
  std::string fingerprint;
  std::size_t row_count = 0;
  std::vector<PrimaryKey> written_keys;  // If `adds_unique_entries`.
  // In these rows, only `changed_unique_columns` have values.
  ValueRows updated_rows;   // If `updates_unique_columns`.
  ValueRows released_rows;  // If `returns_released_values`: the changed rows before the step.
};

// Returns the encoded values of `columns`, or std::nullopt if one is null.
std::optional<std::string> encode_key(RowView row, std::size_t offset,
                                      std::span<const std::uint16_t> columns);

// Returns the footprint of the row whose primary key is in the target's columns.
Footprint get_row_footprint(const TableOperation& plan, RowView row);
// Returns the footprints of the steps that may write the row with `key`.
Footprints list_row_dependencies(const SqlTable& table, const PrimaryKey& key);
// Returns the footprint of the unique key value in the variables.
Footprint get_unique_value_footprint(const TableOperation& plan, std::size_t unique_key_index,
                                     RowView row);
// Returns the footprint of the value of `key` in a row of `table`, unless a part of it is null.
std::optional<Footprint> find_unique_value_footprint(const SqlTable& table, const UniqueKey& key,
                                                     const std::vector<Value>& row);
// Returns the footprint of all writes to `table`.
Footprint get_table_footprint(const SqlTable& table);
// Returns the footprint of the steps whose changes of unique keys depend on the stored rows.
Footprint get_unknown_change_footprint(const SqlTable& table);

}  // namespace tessdb::gateway
