#pragma once

#include <deque>
#include <set>

#include "gateway/executor/row_buffer.h"
#include "gateway/executor/sql_transaction.h"
#include "gateway/executor/staged_row.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

class RoutineCaller;

struct ExecutionContext {
  // Returns the context of a statement that this one runs.
  [[nodiscard]] ExecutionContext replace_evaluator(ExpressionEvaluator& other) const {
    return {cluster, task, transaction, other, false, false, may_lock_rows, routines};
  }

  ClusterContext& cluster;
  SessionTask& task;
  SqlTransaction& transaction;
  ExpressionEvaluator& evaluator;
  // The statement is the last of its transaction, so its last request may be the commit.
  bool ends_transaction = false;
  bool is_whole_transaction = false;  // It is also the first.
  bool may_lock_rows = false;         // A user who cannot write must not delay those who can.
  RoutineCaller* routines = nullptr;
  // The statement is the first of several, and an error of it ends the transaction.
  bool begins_block = false;
};

// Receives an input row together with one result row. Returns false if it needs no more rows.
using RowConsumer = absl::FunctionRef<bool(std::size_t input_index, RowView row)>;

// Turns one TableOperation into the steps of a transaction, for each row of `inputs`. Errors throw
// SqlError.
class TableExecutor {
 public:
  TableExecutor(const TableOperation& plan, const ExecutionContext& context,
                const RowBuffer& inputs, RowConsumer consume)
      : plan_(plan),
        context_(context),
        inputs_(inputs),
        consume_(consume),
        slices_(context.transaction.find_slices(plan, inputs.size())) {}

  // Makes a read take the gateway's locks, and throw StatementConflict if it must be repeated.
  void enable_row_locks() { locks_rows_ = slices_ == nullptr; }
  // A read then neither takes shared leases nor waits for exclusive ones.
  void avoid_leases() { avoids_leases_ = true; }
  // The rows of a range must arrive in its order.
  void require_order() { requires_order_ = true; }
  [[nodiscard]] bool uses_slices() const { return slices_ != nullptr; }
  // For a read that is the whole transaction.
  void disable_tracking() { is_tracked_ = false; }
  // For SELECT, UPDATE and DELETE.
  void add_keyed_steps(std::size_t input_index);
  // `values` are all columns of the row, and refer to `input`. The results belong to the first of
  // the executor's inputs.
  void add_insertion(RowView input, const ExpressionList& values);
  [[nodiscard]] bool has_added_step() const { return byte_count_ > 0; }
  [[nodiscard]] std::size_t get_pending_bytes() const {
    return batch_ ? batch_->operations->get_byte_count() : 0;
  }
  // Returns true if `step` depends on one of the added steps that have not been flushed.
  bool has_pending_dependency(const Step& step);
  // Executes the added steps, and passes their rows on.
  void flush_steps(SqlTransaction::Mode mode);
  // Instead of steps, reads the whole table outside the transaction.
  void scan_snapshot();

 private:
  // For Step::writer_id.
  static std::uint64_t create_writer_id(const TableOperation& plan);
  void flush_batch();
  // For steps by primary key.
  void lease_selected_rows();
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
  SlicedTables* slices_;
  std::uint64_t writer_id_ = create_writer_id(plan_);
  bool requires_order_ = false;
  bool locks_rows_ = false;
  bool avoids_leases_ = false;
  bool is_tracked_ = true;

  std::size_t input_index_ = 0;
  StagedRow row_;  // The current input, with the key and the variables.
  std::vector<ValueView> result_row_;
  std::vector<ValueView> result_values_;

  std::vector<Step> steps_;                   // Not executed yet.
  std::optional<SlicedTables::Batch> batch_;  // In place of `steps_`, for `slices_`.
  std::set<ConflictKey> provided_keys_;       // By the first `indexed_step_count_` of `steps_`.
  std::size_t indexed_step_count_ = 0;
  std::deque<std::size_t> step_inputs_;
  std::size_t step_count_ = 0;  // With the flushed ones, like `byte_count_`.
  std::size_t byte_count_ = 0;
  std::set<std::string> selected_keys_;
  std::vector<ConflictKey> read_rows_;  // To lock.
  std::vector<PrimaryKey> read_keys_;   // Parallel to `read_rows_`.

  // For ON CONFLICT.
  std::vector<std::string> pending_keys_;  // Parallel to `steps_`.
  std::set<ConflictKey> pending_conflict_keys_;
  std::set<std::string> affected_keys_;
};

}  // namespace tessdb::gateway
