#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include "client/interactive/transaction_leases.h"
#include "gateway/executor/sliced_tables.h"
#include "gateway/executor/step_list.h"
#include "gateway/runtime/advisory_locks.h"
#include "tessdb/read_snapshot.h"

namespace tessdb::gateway {

enum class StatementSize : std::uint8_t {
  kAny,      // Its steps may take up to the limits of a request.
  kBounded,  // It fails with 54000 instead of sending a large request, and then runs as kLarge.
  kLarge,    // It runs in slices, as far as its tables allow.
};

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

  struct StepRange {
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  struct LockedRow {
    SqlTablePointer table;
    PrimaryKey key;
  };

  static constexpr std::size_t kMaxLockCheckCount = 4096;  // The commit repeats each of them.

  struct Request {
    PreparedTransaction program;
    std::vector<ValueView> parameters{};
    bool has_write = false;
    std::vector<const SqlTable*> tables{};
    std::vector<ConflictKey> written_keys{};  // The commit waits for their row locks.
    std::vector<ConflictKey>
        written_tables{};     // Of range writes, which wait for all of their row locks.
    bool is_bounded = false;  // As in RequestExtension.
    bool is_wide = false;     // It validates so many steps that it waits for its turn.
    std::size_t max_reply_bytes = 0;
    LeaseMode lease_mode = LeaseMode::kNone;
    bool returns_new_values = false;  // The session keeps the reply while its client fetches.
  };

  // Without `leases`, which belong to the session, it delays no writer in the cluster.
  SqlTransaction(ClusterContext& cluster, SessionTask& task, TransactionLeases* leases = nullptr);
  SqlTransaction(const SqlTransaction&) = delete;
  // Aborts an ID that has not committed.
  ~SqlTransaction();

  // Visits the result of each of `steps` in order. With kCommit, commits the whole transaction,
  // unless the steps need a dry run; so the caller must call `commit` afterwards.
  // Returns false if it has committed, but the cluster no longer has its results.
  bool execute_steps(std::vector<Step> steps, Mode mode, ResultVisitor visit);
  // Throws 08007 after execute_steps has returned false.
  [[noreturn]] void throw_results_discarded() const;
  // Runs a SingleProgram. A successful result has its values. Precondition: is_empty().
  TransactionResult execute_request(Request request, Mode mode);
  // Adds a step that the last dry run has executed as part of a SingleProgram.
  void add_executed_step(Step step, const OperationResult& result);
  // Returns true if a dry run that involves one of `tables` must take shared leases.
  bool needs_leases(std::span<const SqlTablePointer> tables);
  // Does nothing if the transaction has committed or has nothing to write.
  void commit();
  // Commits, and continues as an empty transaction. Returns the epoch if it has written.
  std::optional<Epoch> commit_and_restart();
  // Continues as an empty transaction after a SingleProgram whose request has written nothing.
  void discard_program();
  // From now on, a commit fails with 40001 if a lock of FOR UPDATE or an advisory lock was lost.
  void require_explicit_locks() { requires_explicit_locks_ = true; }
  // Takes the gateway's locks of FOR UPDATE until the transaction ends. Returns true if one of them
  // is new.
  bool lock_rows(const SqlTable& table, std::vector<ConflictKey> keys);
  // Extends the locks of these rows to the cluster, unless there are too many. A session takes them
  // after those of its gateway, which avoids deadlocks between the two.
  void lease_rows(const SqlTablePointer& table, std::vector<PrimaryKey> keys);
  // A query locks the rows that it reads, but promises that only for those that it returns. This
  // ends such a query, and makes the commit depend on the locks that it holds for `rows`.
  void confirm_row_locks(std::vector<LockedRow> rows);
  // Takes both locks of a row. Returns false, with neither, if another session has one of them.
  bool try_lock_row(const SqlTablePointer& table, ConflictKey lock_key, PrimaryKey key);

  // write_locks.cpp. `pending_steps` follow the transaction's own, and have not been added yet.
  // Returns true if `step`, which follows them, makes a result depend on a written row. Then call
  // the next two functions, which return true if a lock is new.
  [[nodiscard]] bool needs_write_lock(const Step& step, std::span<const Step> pending_steps) const;
  // Call it before each other lock. All are then taken in PostgreSQL's order, in which an
  // application avoids deadlocks.
  bool lock_written_rows(std::span<const Step> pending_steps);
  bool lock_selected_rows(const Step& step);
  // Takes a lock that stands for no row, until the transaction ends. With `is_autocommit`, a lock
  // beyond the limit is only waited for, because a conflict repeats the statement.
  void take_advisory_lock(std::uint64_t key, bool is_autocommit);

  // Precedes a statement of the client, unlike begin_statement, which also precedes nested ones.
  // Without `locks_writes`, only FOR UPDATE locks rows.
  void begin_client_statement(bool locks_writes) {
    locks_writes_ = locks_writes;
    client_statement_index_ = steps_.size();
    has_client_statement_conflict_ = false;
    if (!can_outlive_error_) {
      undo_actions_.clear();
    }
  }
  // Returns true if a conflict has invalidated only results of that statement.
  [[nodiscard]] bool has_client_statement_conflict() const {
    return has_client_statement_conflict_;
  }
  [[nodiscard]] bool can_restart() const {
    return !id_ && !slices_ && !commit_epoch_ && !has_lost_lock_;
  }
  // Forgets all steps, but keeps the locks and leases. Precondition: can_restart().
  void restart();

  // `can_outlive_error` says that the transaction may continue after an error of the statement,
  // which is then a result like any other.
  void begin_statement(bool can_outlive_error) {
    write_targets_.resize(outer_target_count_);
    statement_begin_ = query_begin_ = get_position();
    can_outlive_error_ = can_outlive_error;
  }
  // Returns a guard that makes the current statement continue after the statements that it runs.
  [[nodiscard]] auto suspend_statement() {
    return absl::Cleanup(
        [this, saved = std::tuple(statement_begin_, query_begin_, hidden_begin_, hidden_end_,
                                  can_outlive_error_,
                                  std::exchange(outer_target_count_, write_targets_.size()))] {
          write_targets_.resize(outer_target_count_);
          std::tie(statement_begin_, query_begin_, hidden_begin_, hidden_end_, can_outlive_error_,
                   outer_target_count_) = saved;
        });
  }
  // With `is_hidden`, the statements that this one runs must not depend on its writes so far.
  void hide_statement_writes(bool is_hidden) {
    if (!is_hidden || hidden_begin_ == hidden_end_) {
      hidden_begin_ = statement_begin_;
      hidden_end_ = is_hidden ? get_position() : statement_begin_;
    }
  }
  // Returns a guard until whose end the statements have at least `size`. A statement that may be
  // rolled back is not bounded, because it cannot run in slices.
  [[nodiscard]] auto set_statement_size(StatementSize size) {
    const StatementSize next = can_outlive_error_ && size_ != StatementSize::kLarge
                                   ? StatementSize::kAny
                                   : std::max(size, size_);
    return absl::Cleanup([this, previous = std::exchange(size_, next)] { size_ = previous; });
  }
  // Returns true if a statement that has exceeded a limit may succeed as StatementSize::kLarge.
  [[nodiscard]] bool can_enlarge_statement() const {
    return !can_outlive_error_ && size_ != StatementSize::kLarge && can_discard_statement();
  }

  [[nodiscard]] bool is_large() const { return size_ == StatementSize::kLarge; }

  // large_statements.cpp
  // Returns false if the statement has written slices that an earlier one has opened.
  [[nodiscard]] bool can_discard_statement() const;
  // Throws 54000 if a bounded statement accesses this much.
  void check_statement_size(std::size_t row_count, std::size_t byte_count = 0) const;
  // Returns the limit of each intermediate result of the statement.
  [[nodiscard]] std::size_t get_buffer_limit() const;
  // Returns null if the steps of `plan` are for execute_steps. Otherwise they are for
  // execute_batch. For a write, the statements that this one runs follow that choice.
  SlicedTables* find_slices(const TableOperation& plan, std::size_t input_count);
  void execute_batch(const SlicedTables::Batch& batch, SliceBatch::ResultVisitor visit);

  [[nodiscard]] bool can_outlive_error() const { return can_outlive_error_; }
  // Names the tables of the running plan. They are unconfirmed until the cluster has answered a
  // request under the schema version of their definitions. `tables` must stay valid until then, or
  // until the next call.
  void set_unconfirmed_tables(std::span<const SqlTablePointer> tables) {
    unconfirmed_tables_ = tables;
  }
  // Makes the transaction fail with 40001 if `table` changes, even if no step uses it.
  void add_used_table(const SqlTablePointer& table);
  [[nodiscard]] bool has_unconfirmed_tables() const { return !unconfirmed_tables_.empty(); }
  // Sends a request if a table is unconfirmed. Throws 40001 if one has changed.
  void confirm_tables();
  // Likewise, and for the results of a transaction with slices. It precedes what the client sees.
  void confirm_results() {
    confirm_tables();
    if (slices_) {
      validate_sliced_results();
    }
  }

  // With set_waits_for_durability, a commit without a write then waits for what it has read.
  void require_durable_reads() { needs_durable_reads_ = true; }
  // Likewise, for a statement that writes unless it finds no row.
  void record_write_statement() { has_write_statement_ = needs_durable_reads_ = true; }
  [[nodiscard]] bool has_write_statement() const {
    return has_write_statement_ || steps_.get_dependencies().has_write() || slices_;
  }
  // Ends a WITH query. The statement's other queries must not depend on its writes.
  void finish_query() { query_begin_ = get_position(); }
  // Forgets the steps of the current statement, whose results the client must not have received.
  void discard_statement();
  // Forgets these reads, unless a later step may depend on their results.
  void discard_reads(StepRange reads);
  // Forgets the steps that an error has left without a result.
  void discard_unexecuted_steps();
  // Undoes the writes of the steps from `step_count` on. What they have revealed is still
  // validated.
  void roll_back_steps(std::size_t step_count);

  // For the effects outside tables that a savepoint or an exception handler undoes.
  void add_undo_action(std::function<void()> action) { undo_actions_.push_back(std::move(action)); }
  [[nodiscard]] std::size_t get_undo_count() const { return undo_actions_.size(); }
  // Runs and removes the actions from `count` on, the last one first.
  void run_undo_actions(std::size_t count);

  [[nodiscard]] bool is_empty() const { return steps_.size() == 0 && !slices_; }
  [[nodiscard]] bool has_id() const { return id_.has_value(); }
  // Returns true if a commit under that ID may have an outcome.
  [[nodiscard]] bool has_used_id() const { return has_used_id_; }
  TransactionId get_or_create_id();
  [[nodiscard]] Timestamp get_start_time() const { return start_time_; }
  [[nodiscard]] std::optional<Epoch> get_commit_epoch() const { return commit_epoch_; }
  void set_waits_for_durability(bool is_enabled) { waits_for_durability_ = is_enabled; }
  [[nodiscard]] const StepList& get_steps() const { return steps_; }

 private:
  struct Position {
    friend bool operator==(const Position&, const Position&) = default;

    std::size_t step_count = 0;
    std::size_t batch_count = 0;  // Of `slices_`.
    std::size_t used_table_count = 0;
    bool has_slices = false;
  };

  // A table that a running statement writes. Its writes may still be pending in the executor.
  struct WriteTarget {
    SqlTablePointer table;
    bool uses_slices = false;
    bool has_nested_write = false;  // In slices, by a statement that this one has run.
  };

  struct Evaluation {
    // Returns null unless a step has failed.
    [[nodiscard]] const Step* find_failed_step() const {
      const std::uint32_t index = result.get_failed_operation().value_or(selection.size());
      return index < selection.size() ? selection[index].step : nullptr;
    }

    Selection selection;
    TransactionResult result;
  };

  [[nodiscard]] Position get_position() const {
    return {steps_.size(), slices_ ? slices_->get_batch_count() : 0, used_tables_.size(),
            slices_.has_value()};
  }
  [[nodiscard]] bool has_written(const Table& table) const {
    return !steps_.get_dependencies().get_providers(get_table_conflict_key(table)).empty();
  }

  // large_statements.cpp
  [[nodiscard]] StatementSize get_statement_size() const;
  [[nodiscard]] bool needs_slices(const TableOperation& plan, std::size_t input_count) const;
  void check_nested_writes(const SlicedTables::Batch& batch);
  void validate_sliced_results();
  void commit_with_slices();
  void discard_statement_slices();

  // sql_transaction.cpp
  [[noreturn]] static void throw_repeated_access();
  // Makes a dry run of the steps from `first_index` on, which are new.
  Evaluation evaluate_new_steps(std::size_t first_index);
  // Repeats a large unordered read in the order of the primary key, which all replicas share.
  Evaluation order_large_read(Evaluation unordered);
  void record_results(const Evaluation& evaluation, Mode mode, ResultVisitor visit);
  void share_table_lock(const SqlTable& table);
  // Also begins the attempt of `leases_`.
  LeaseMode choose_lease_mode(const Selection& selection);
  void release_leases();
  std::uint32_t choose_home(const Selection& selection, Mode mode);
  PreparedTransaction prepare_program(const Selection& selection, std::uint32_t home);
  Evaluation submit_steps(Selection selection, Mode mode, TransactionOptions options = {});
  TransactionResult submit_request(Request request, Mode mode, TransactionOptions options);
  // With `follows_new_lock`, a repetition of the client's statement needs no shared leases.
  void check_result(const Evaluation& evaluation, bool follows_new_lock = false);
  void check_table_definitions() const;
  void forget_commit();

  // explicit_locks.cpp
  // `read` is from make_version_read.
  Status lease_row(Step read, LeaseMode mode);
  // For rows without leases. `reads` are from make_version_read.
  void add_lock_checks(std::vector<Step> reads);
  void add_lock_check(Step read, const OperationResult& result);
  // Like submit_steps. After require_explicit_locks, it fails if a locked row has been written.
  Evaluation submit_checked_steps(Selection selection, Mode mode);
  // Makes the first dry run of the transaction, whose only step takes the lease of FOR UPDATE.
  Evaluation evaluate_leasing_read();
  [[noreturn]] void throw_lost_lock();
  // Throws 40001 after require_explicit_locks, if another transaction has taken a lock.
  void check_explicit_locks();

  // write_locks.cpp
  // Both return true if a lock is new.
  bool take_write_locks(std::span<Step> steps);
  bool take_gateway_lock(const Step& step);
  // A write without a lock delays nobody, but NOWAIT and SKIP LOCKED must see it.
  void mark_written_row(const Step& step);
  [[nodiscard]] bool is_written_by_other_session(ConflictKey lock_key) const;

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

  ClusterContext& cluster_;
  SessionTask& task_;
  TransactionLeases* leases_;
  Timestamp start_time_;
  StepList steps_;
  ReadSnapshot snapshot_;  // A state in which all results hold.
  std::optional<SlicedTables> slices_;
  Position statement_begin_;
  Position query_begin_;
  Position hidden_begin_;
  Position hidden_end_;
  // Those of the suspended statements come first.
  boost::container::small_vector<WriteTarget, 2> write_targets_;
  std::size_t outer_target_count_ = 0;
  std::vector<SqlTablePointer> used_tables_;
  StatementSize size_ = StatementSize::kAny;
  bool has_discarded_slices_ = false;
  // Since the last request of `slices_`, and since the last request of any kind.
  bool are_steps_validated_ = true;
  bool are_slices_validated_ = true;
  std::span<const SqlTablePointer> unconfirmed_tables_;
  RowLockSet row_locks_;
  std::map<ConflictKey, RowLockSet> table_locks_;  // A shared lock for each table with row locks.
  std::vector<Step> lock_checks_;  // Of the locked rows. Like the locks, they outlast a restart.
  std::set<ConflictKey> checked_lock_keys_;  // Of `lock_checks_`.
  std::map<ConflictKey, Step> unconfirmed_lock_checks_;
  std::optional<AdvisoryLocks> advisory_locks_;
  std::vector<std::function<void()>> undo_actions_;
  std::optional<TransactionId> id_;  // From get_or_create_id.
  std::optional<TransactionId> last_commit_id_;
  std::optional<TransactionId> previous_commit_id_;  // The unreported one before that.
  Epoch read_epoch_;  // An upper bound of the epochs of all that was read.
  std::size_t tried_lease_count_ = 0;
  bool has_write_statement_ = false;
  bool needs_durable_reads_ = false;
  bool has_used_id_ = false;
  std::optional<Epoch> commit_epoch_;
  std::size_t client_statement_index_ = 0;  // Of its first step.
  std::set<ConflictKey> write_lock_keys_;
  std::set<ConflictKey> marked_keys_;
  RowLockSet write_marks_{cluster_.row_locks, RowLockTable::Mode::kCommit, task_};  // Of those.
  bool has_client_statement_conflict_ = false;
  bool locks_writes_ = false;
  bool requires_explicit_locks_ = false;
  bool has_lost_lock_ = false;
  bool can_outlive_error_ = false;
  bool waits_for_durability_ = false;
};

// Like throw_if_error, but an unknown outcome names the transaction ID.
void throw_if_failed(const Status& status, const std::optional<TransactionId>& id);

}  // namespace tessdb::gateway
