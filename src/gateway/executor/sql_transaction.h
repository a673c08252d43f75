#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/executor/step_list.h"
#include "gateway/runtime/cluster_context.h"
#include "tessdb/read_snapshot.h"

namespace tessdb::gateway {

// An optimistic transaction that validates by value. The cluster evaluates each statement in a dry
// run, after the earlier writes on which it depends and atomically with a check that all earlier
// results are unchanged. The commit runs all steps again and requires the same results. So a write
// conflicts only if something that the client has seen changes: for an UPDATE without RETURNING,
// that is just its row count. A long transaction skips that check for a statement whose rows have
// not changed since the last one.
//
// Errors throw SqlError; the transaction must then be discarded, or be rolled back to an earlier
// step.
class SqlTransaction {
 public:
  enum class Mode : bool { kDryRun, kCommit };
  using ResultVisitor = absl::FunctionRef<void(const OperationResult&)>;

  struct Request {
    PreparedTransaction program;
    std::vector<ValueView> parameters{};
    bool has_write = false;
    std::vector<const SqlTable*> tables{};
    std::vector<Footprint> written_keys{};  // The commit waits for their row locks.
    std::vector<Footprint>
        written_tables{};  // Of range writes, which wait for all of their row locks.
    bool is_wide = false;  // It validates so many steps that it waits for its turn.
    std::size_t max_reply_bytes = 0;
    bool returns_new_values = false;  // The session keeps the reply while its client fetches.
  };

  SqlTransaction(ClusterContext& cluster, SessionTask& task);
  SqlTransaction(const SqlTransaction&) = delete;
  // Aborts an ID that has not committed.
  ~SqlTransaction();

  // Visits the result of each of `steps` in order. With kCommit, commits the whole transaction,
  // unless the steps need a dry run; so the caller must call `commit` afterwards.
  // Returns false if it has committed, but the cluster no longer has its results.
  bool execute_steps(std::vector<Step> steps, Mode mode, ResultVisitor visit);
  // Throws 08007 after execute_steps has returned false.
  [[noreturn]] void throw_results_discarded() const;
  // Commits a SingleProgram. Precondition: is_empty().
  TransactionResult execute_request(Request request);
  // Does nothing if the transaction has committed or has nothing to write.
  void commit();
  // Commits, and continues as an empty transaction. Returns the epoch if it has written.
  std::optional<Epoch> commit_and_restart();
  // Takes the gateway's locks until the transaction ends. Returns true if one of them is new.
  bool lock_rows(const SqlTable& table, std::vector<Footprint> keys);
  // Delays this gateway's other commits that involve `tables`, until admit_writers.
  void exclude_writers(std::span<const SqlTable* const> tables);
  void admit_writers() { write_exclusion_.reset(); }

  // `can_outlive_error` says that the transaction may continue after an error of the statement,
  // which is then a result like any other.
  void begin_statement(bool can_outlive_error) {
    statement_begin_ = query_begin_ = steps_.size();
    can_outlive_error_ = can_outlive_error;
  }
  // Names the tables of the running plan. They are unconfirmed until the cluster has answered a
  // request under the schema version of their definitions. `tables` must stay valid until then, or
  // until the next call.
  void set_unconfirmed_tables(std::span<const SqlTablePointer> tables) {
    unconfirmed_tables_ = tables;
  }
  [[nodiscard]] bool has_unconfirmed_tables() const { return !unconfirmed_tables_.empty(); }
  // Sends a request if a table is unconfirmed. Throws 40001 if one has changed.
  void confirm_tables();

  // The commit then waits for durability even if the statement finds no row to write.
  void record_write_statement() { has_write_statement_ = true; }
  // Ends a WITH query. The statement's other queries must not depend on its writes.
  void finish_query() { query_begin_ = steps_.size(); }
  // Forgets the steps of the current statement, whose results the client must not have received.
  void discard_statement();
  // Forgets the steps that an error has left without a result.
  void discard_unexecuted_steps();
  // Undoes the writes of the steps from `step_count` on. What they have revealed is still
  // validated.
  void roll_back_steps(std::size_t step_count);

  [[nodiscard]] bool is_empty() const { return steps_.size() == 0; }
  [[nodiscard]] bool has_id() const { return id_.has_value(); }
  // Returns true if a commit under that ID may have an outcome.
  [[nodiscard]] bool has_used_id() const { return has_used_id_; }
  TransactionId get_or_create_id();
  [[nodiscard]] Timestamp get_start_time() const { return start_time_; }
  [[nodiscard]] std::optional<Epoch> get_commit_epoch() const { return commit_epoch_; }
  void set_waits_for_durability(bool is_enabled) { waits_for_durability_ = is_enabled; }
  [[nodiscard]] const StepList& get_steps() const { return steps_; }

 private:
  struct Evaluation {
    // Returns null unless a step has failed.
    [[nodiscard]] const Step* find_failed_step() const {
      const std::uint32_t index = result.get_failed_operation().value_or(selection.size());
      return index < selection.size() ? selection[index].step : nullptr;
    }

    Selection selection;
    TransactionResult result;
  };

  // sql_transaction.cpp
  // Makes a dry run of the steps from `first_index` on, which are new.
  Evaluation evaluate_new_steps(std::size_t first_index);
  // Repeats a large unordered read in the order of the primary key, which all replicas share.
  Evaluation order_large_read(Evaluation unordered);
  void record_results(const Evaluation& evaluation, Mode mode, ResultVisitor visit);
  std::uint32_t choose_home(const Selection& selection, Mode mode);
  PreparedTransaction prepare_program(const Selection& selection, std::uint32_t home);
  Evaluation submit_steps(Selection selection, Mode mode, TransactionOptions options = {});
  TransactionResult submit_request(Request request, Mode mode, TransactionOptions options);
  void check_result(const Evaluation& evaluation) const;
  void check_unconfirmed_tables() const;

  // step_rollback.cpp
  // Replaces the steps from `first_index` on by the reads that explain `failure`, and throws it.
  [[noreturn]] void throw_validated_error(const Evaluation& failure, std::size_t first_index);
  // Returns the rows that the covering read of each of `removed_steps` has found.
  std::vector<ValueRows> read_covered_rows(const std::vector<Step>& removed_steps);
  // Executes reads of everything on which the outcomes of `removed_steps` depend. Returns true if
  // one of them has found a row.
  bool add_covering_reads(const std::vector<Step>& removed_steps);
  // Executes lookups of unique key values. Returns true if one of them has found a row.
  bool execute_lookups(const std::vector<Step>& lookups);
  // Returns the rows of each read.
  std::vector<ValueRows> execute_reads(std::vector<Step> reads);
  // Repeats `removed_steps` atomically with the steps from `first_read_index` on.
  Evaluation repeat_removed_steps(std::vector<Step> removed_steps, std::size_t first_read_index);

  // unique_claims.cpp
  // Makes each of `steps` that can release a claim return the values that it removes. Returns true
  // if there is such a step.
  bool request_released_values(std::vector<Step>& steps) const;
  // Adds lookups for the claims that the executed steps from `first_index` on have released.
  void validate_released_claims(std::size_t first_index);
  // If `failure` is a duplicate of a step before `first_index`, throws it or a conflict, depending
  // on whether the later steps have caused it.
  void check_restored_value(const Evaluation& failure, std::size_t first_index);

  ClusterContext& cluster_;
  SessionTask& task_;
  Timestamp start_time_;
  StepList steps_;
  ReadSnapshot snapshot_;            // A state in which all results hold.
  std::size_t statement_begin_ = 0;  // Indexes of steps.
  std::size_t query_begin_ = 0;
  std::span<const SqlTablePointer> unconfirmed_tables_;
  RowLockSet row_locks_;
  std::map<Footprint, RowLockSet> table_locks_;  // A shared lock for each table with row locks.
  std::optional<WriteExclusion> write_exclusion_;
  std::optional<TransactionId> id_;  // From get_or_create_id.
  std::optional<TransactionId> last_commit_id_;
  Epoch read_epoch_;  // An upper bound of the epochs of all that was read.
  bool has_write_statement_ = false;
  bool has_used_id_ = false;
  std::optional<Epoch> commit_epoch_;
  bool can_outlive_error_ = false;
  bool waits_for_durability_ = false;
};

// Like throw_if_error, but an unknown outcome names the transaction ID.
void throw_if_failed(const Status& status, const std::optional<TransactionId>& id);

}  // namespace tessdb::gateway
