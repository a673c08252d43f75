#pragma once

#include <set>

#include "gateway/executor/row_buffer.h"
#include "gateway/executor/sql_transaction.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

struct ExecutionContext {
  ClusterContext& cluster;
  SessionTask& task;
  SqlTransaction& transaction;
  ExpressionEvaluator& evaluator;
  // The statement is the last of its transaction, so its last request may be the commit.
  bool ends_transaction = false;
  bool is_whole_transaction = false;  // It is also the first.
  bool may_lock_rows = false;         // A user who cannot write must not delay those who can.
};

// Receives an input row together with one result row. Returns false if it needs no more rows.
using RowConsumer = absl::FunctionRef<bool(std::size_t input_index, RowView row)>;

// Turns one TableOperation into the steps of a transaction, for each row of `inputs`. Errors throw
// SqlError.
class TableExecutor {
 public:
  TableExecutor(const TableOperation& plan, const ExecutionContext& context,
                const RowBuffer& inputs, RowConsumer consume)
      : plan_(plan), context_(context), inputs_(inputs), consume_(consume) {}

  // Makes a read take the gateway's locks, and throw StatementConflict if it must be repeated.
  void enable_row_locks() { locks_rows_ = true; }
  // For a read that is the whole transaction.
  void disable_tracking() { is_tracked_ = false; }
  // For SELECT, UPDATE and DELETE.
  void add_keyed_steps(std::size_t input_index);
  // `values` are all columns of the row.
  void add_insertion(std::size_t input_index, const ExpressionList& values);
  [[nodiscard]] bool has_added_step() const { return byte_count_ > 0; }
  // Executes the added steps, and passes their rows on.
  void flush_steps(SqlTransaction::Mode mode);
  // Instead of steps, reads the whole table outside the transaction.
  void scan_snapshot();

 private:
  void load_input(std::size_t input_index);
  void set_entry(std::size_t row_index, Value value);
  // Returns the encoding of `key`.
  std::string set_primary_key(const PrimaryKey& key);
  void add_step(const TemplatePointer& operation);
  // Returns false if the consumer needs no more rows.
  bool consume_result(std::size_t input_index, const OperationResult& result);
  void evaluate_checks(const std::vector<GatewayCheck>& checks, RowView row);

  std::vector<Value> list_key_values(const KeyColumn& column);
  void add_key_combinations(std::span<const std::vector<Value>> values);
  void add_unique_key_steps();
  std::vector<PrimaryKey> list_candidates(const UniqueKeyFinder& finder);
  std::optional<std::vector<Value>> read_row(std::vector<Step> steps);

  // padded_keys.cpp
  // Returns the forms of `value` with trailing spaces whose lengths are among `lengths`.
  static std::vector<Value> list_padded_forms(const Value& value,
                                              const CharPadding::LengthSet* lengths);
  // Returns the other forms in which `columns` may store the trimmed `values`.
  [[nodiscard]] ValueRows list_padded_keys(const std::vector<std::uint16_t>& columns,
                                           std::vector<Value> values) const;
  // Returns the form in which a row has `key` with trailing spaces, or else `key`.
  PrimaryKey find_stored_key(PrimaryKey key);
  // Throws 54000 for too many forms of keys, or 57P03 if their lengths are only assumed.
  void check_form_count(std::size_t form_count) const;
  // Adds the step for the stored form of the primary key in the target's columns.
  void add_step_for_stored_key();
  // Returns the rows that store a unique key value of `row` with trailing spaces.
  std::vector<PrimaryKey> find_padded_duplicates(std::size_t unique_key_index, RowView row);
  // Throws 23505 if one of `unchecked_rows_` has such a duplicate.
  void check_padded_duplicates();

  // conflict_handling.cpp
  void add_conflict_handling_step(const PrimaryKey& proposed_key);
  std::optional<PrimaryKey> find_unique_conflict();
  void check_proposed_row();
  bool load_existing_row();

  const TableOperation& plan_;
  const Table& table_ = plan_.target.get_definition();
  const ExecutionContext& context_;
  const RowBuffer& inputs_;
  RowConsumer consume_;
  bool locks_rows_ = false;
  bool is_tracked_ = true;

  std::size_t input_index_ = 0;
  std::vector<ValueView> row_;  // The current input, with the key and the variables.
  std::vector<Value> entries_;  // Owns the values that set_entry stores in `row_`.
  std::vector<ValueView> result_row_;
  std::vector<ValueView> result_values_;

  std::vector<Step> steps_;  // Not executed yet.
  std::vector<std::size_t> step_inputs_;
  std::size_t byte_count_ = 0;
  std::set<std::string> selected_keys_;
  std::vector<Footprint> read_rows_;  // To lock.
  ValueRows unchecked_rows_;          // For TableOperation::padded_unique_keys.

  // For ON CONFLICT.
  std::vector<std::string> pending_keys_;  // Parallel to `steps_`.
  std::set<Footprint> pending_footprints_;
  std::set<std::string> affected_keys_;
  // Each primary key is looked up before its step, instead of getting a step for each padded form.
  bool finds_stored_keys_ = false;
};

}  // namespace tessdb::gateway
