#pragma once

#include "engine/program/catalog_change.h"
#include "gateway/catalog/schema_statements.h"
#include "gateway/executor/plan_executor.h"
#include "gateway/executor/staged_tables.h"
#include "gateway/executor/suspended_query.h"
#include "gateway/session/block_history.h"
#include "gateway/session/session_settings.h"
#include "protocol/actor.h"

namespace tessdb::gateway {

class CopyReader;
class RoutineRunner;

struct SqlStatement {
  std::shared_ptr<const ParseTree> tree;
  ParseNode node;                                      // Absent for an empty query.
  std::vector<SqlType> declared_types{};               // Of the parameters, by the client.
  std::vector<SqlType> parameter_types{};              // With the inferred ones.
  std::optional<std::vector<OutputColumn>> columns{};  // Absent if it returns no rows.
  bool is_described = false;  // The client knows `columns`, so they must not change.
  // The plan reflects every schema change that was acknowledged before the statement arrived.
  // Until then, `parameter_types` can change, and the client must learn nothing from the plan.
  bool is_confirmed = false;
  std::optional<FormatContext> literal_context{};  // In which the plan has parsed the literals.
  std::shared_ptr<const Plan> plan{};
};

// The connection, as the execution of one statement sees it.
class StatementChannel {
 public:
  virtual ~StatementChannel() = default;

  // Returns the parameters, parsed again if the statement's `parameter_types` have changed.
  virtual const std::vector<Value>& update_parameters() = 0;
  // Returns the most rows of a query that the client can still fetch.
  [[nodiscard]] virtual std::uint64_t get_row_limit() const = 0;
  // Returns null unless the client fetches the rows in parts, and their calls should wait for that.
  // get_row_limit then concerns only the current part.
  virtual SuspendedQuery* find_suspended_query() = 0;
  // `row` has the statement's `columns`.
  virtual void send_row(std::span<const ValueView> row) = 0;
  virtual void send_notice(std::string_view severity, const SqlError& notice) = 0;
  virtual void begin_copy_in(std::size_t column_count) = 0;
  // Returns std::nullopt at the end of the data. The bytes are valid until the next call.
  virtual std::optional<ByteView> receive_copy_data() = 0;
  virtual void begin_copy_out(std::size_t column_count) = 0;
  virtual void send_copy_data(ByteView record) = 0;
  virtual void finish_copy_out() = 0;
  // An empty `name` closes all named statements.
  virtual void close_statements(std::string_view name) = 0;
  // Closes the portals that were bound after the creation of a savepoint, or with 0 all of them.
  virtual void close_portals(std::uint64_t savepoint_number) = 0;
};

struct SessionIdentity {
  std::string user;
  std::string database;
  Role role = Role::kRead;
  std::int32_t process_id = 0;
  std::string host{};
  Grants grants{};
};

// Runs the statements of one connection and tracks its transaction. Statements outside BEGIN and
// COMMIT form an implicit transaction that lasts until finish_batch. Errors throw SqlError, and
// the caller then calls fail_transaction.
class SqlSession final : public SessionContext {
 public:
  // The values are those of ReadyForQuery.
  enum class State : char { kIdle = 'I', kInBlock = 'T', kFailed = 'E' };

  SqlSession(ClusterContext& cluster, SessionTask& task, SessionIdentity identity)
      : cluster_(cluster), task_(task), identity_(std::move(identity)) {}

  std::shared_ptr<const ParseTree> parse_sql(std::string_view sql);
  // Sets the tree and the node of `statement`. `sql` has at most one statement.
  void parse_statement(SqlStatement& statement, std::string_view sql);
  // Determines the parameter types and columns of `statement` from the cached schema.
  void prepare_statement(SqlStatement& statement);
  // Confirms a prepared statement, which takes a round trip unless an execution has confirmed it.
  void confirm_statement(SqlStatement& statement);
  // Returns the command tag. `ends_batch` promises that finish_batch is the next call, which lets
  // an autocommit statement commit in its only round trip.
  std::string execute_statement(SqlStatement& statement, const std::vector<Value>& parameters,
                                bool ends_batch, StatementChannel& channel);
  // Executes a statement that only reads. An error does not fail the transaction, so the caller can
  // report it later.
  std::string prefetch_query(SqlStatement& statement, const std::vector<Value>& parameters,
                             StatementChannel& channel);
  void finish_batch();
  void set_grants(Grants grants) { identity_.grants = std::move(grants); }
  void fail_transaction();
  // Call it for each ReadyForQuery without a transaction, at which a pool takes the session back.
  void release_client() { may_have_other_client_ |= settings_.get_pool_marker().is_shared(); }
  // Call it once the results of the last commit are formatted.
  void resume_checks() { task_.resume_checks(); }
  // Returns what the client learns of an error of the current statement, which may have committed.
  [[nodiscard]] SqlError explain_error(const SqlError& error) const {
    return task_.are_checks_suspended() ? task_.mask_error(error) : error;
  }
  // Throws 25P02 if the transaction has failed, unless `statement` ends that state.
  void check_not_failed(const SqlStatement& statement) const;

  [[nodiscard]] State get_state() const { return state_; }
  // The savepoints of a session are numbered from 1.
  [[nodiscard]] std::uint64_t get_last_savepoint_number() const { return last_savepoint_number_; }
  [[nodiscard]] SessionSettings& get_settings() { return settings_; }
  // Returns true if a planned statement or one of its functions has a write.
  bool can_write(const SqlStatement& statement);
  FormatContext get_format_context() override;
  void yield_periodically() override { task_.yield_periodically(); }
  void yield_if_due() override { task_.yield_if_due(); }
  Timestamp read_cluster_clock() override { return cluster_.client.get_cluster_time(); }

 private:
  struct Invocation {
    SqlStatement& statement;
    const std::vector<Value>& parameters;
    bool ends_transaction;
    StatementChannel& channel;
  };

  struct Savepoint {
    std::string name;
    std::uint64_t number = 0;
    std::size_t step_count = 0;
    SessionSettings settings;
    std::size_t undo_count = 0;
  };

  using PlanRunner =
      absl::FunctionRef<std::uint64_t(const Plan&, const ExecutionContext&, RowSink)>;

  // sql_session.cpp
  void begin_statement(const SqlStatement& statement);
  std::shared_ptr<const Plan> build_plan(const SqlStatement& statement, AccessPolicy policy);
  std::shared_ptr<const Plan> find_or_build_plan(SqlStatement& statement, absl::TimeZone zone);
  void update_plan(SqlStatement& statement);
  SqlTransaction& get_transaction();
  void end_transaction(bool commits);
  void require_role(Role role) const;
  void require_write_access(Role role) const;
  void require_writer() const;
  std::uint64_t run_confirmed_plan(SqlStatement& statement, const Plan& plan,
                                   const ExecutionContext& context, RowSink sink, PlanRunner run);
  // Unless it `is_repeatable`, the statement runs once, as a large one.
  std::uint64_t run_with_retries(const Invocation& invocation, RowSink sink, PlanRunner run,
                                 bool is_repeatable = true);
  void record_possible_writes(const SqlStatement& statement, const Plan& plan);
  void send_routine_notices(const Invocation& invocation, RoutineRunner& routines);
  std::string execute_query(const Invocation& invocation);

  // block_repetition.cpp
  [[nodiscard]] bool can_repeat_block(const SqlError& error) const;
  // Returns true if that statement of the history has its first outcome again.
  bool repeat_statement(std::size_t index);
  // Restarts the transaction with the statements of the history. Throws `conflict` if one has
  // another outcome; the transaction must then be discarded.
  void repeat_block(const SqlError& conflict);
  void commit_block();

  // session_functions.cpp
  void record_commit(Epoch epoch);
  [[nodiscard]] bool has_uncommitted_write() const;
  static bool is_last_commit_epoch_query(const Plan& plan);
  [[nodiscard]] Value get_last_commit_epoch() const;
  Value apply_set_config(const std::vector<Value>& arguments);
  // Makes the running statement use the present settings.
  void apply_changed_settings();
  Value advance_sequence(const std::vector<Value>& arguments);
  void take_advisory_lock(std::uint64_t key) override;
  Value call_session_function(SessionFunction function, ValueView argument) override;
  std::int64_t allocate_sequence_values(const std::string& table, const std::string& column,
                                        std::size_t count) override;

  // transaction_statements.cpp
  std::string execute_transaction_control(const Invocation& invocation);
  std::string execute_savepoint_command(std::string_view kind, const std::string& name,
                                        StatementChannel& channel);
  void set_transaction_modes(const std::vector<ParseNode>& modes, bool sets_defaults);

  // access_statements.cpp
  std::string execute_grant(const Invocation& invocation);
  Status apply_grant_edit(const Invocation& invocation, const GrantEdit& edit);
  // Call it before `change`. It limits privileges on a name to the functions that have it now.
  void exclude_new_overloads_from_grants(const Invocation& invocation, const CatalogChange& change);
  // Like execute_definition. It also removes the privileges on the objects that it drops.
  std::string execute_drop(const Invocation& invocation);
  void write_audit_record(std::string_view action) const;

  // addition_statements.cpp
  void run_internal_query(const Invocation& invocation, const std::string& sql, RowSink sink);
  void validate_rows(const Invocation& invocation, const TableAddition& addition);
  // After an error, it removes the addition again.
  void apply_addition(const Invocation& invocation, const Definition& definition);

  // definition_statements.cpp
  // Returns true if it has removed objects that the result of `change` could inherit.
  bool remove_orphaned_objects(const CatalogChange& change);
  void remove_remaining_dependents(const Definition& definition);
  std::string execute_definition(const Invocation& invocation);
  // Returns the command tag, or std::nullopt if a concurrent schema change requires another
  // attempt.
  std::optional<std::string> try_definition(const Invocation& invocation, std::uint32_t attempt);
  // `change` has added an index. Returns true if it was dropped again, because its name is taken.
  bool undo_name_collision(const CatalogChange& change);
  // Ends a definition that the cached schema satisfies already.
  std::string skip_definition(const Invocation& invocation, const std::string& command_tag);
  std::string execute_truncate(const Invocation& invocation);
  // Commits the transaction's earlier writes to staged tables. `subject` names the statement.
  StagedTables& begin_staging(const Invocation& invocation, std::string_view subject);

  // copy_statements.cpp
  std::string execute_copy(const Invocation& invocation);
  std::uint64_t copy_from_client(const Invocation& invocation);
  std::uint64_t load_in_batches(const Invocation& invocation, CopyReader& reader);
  std::uint64_t copy_to_client(const Invocation& invocation);

  // utility_statements.cpp
  std::string execute_utility(const Invocation& invocation);
  std::string execute_vacuum(const Invocation& invocation);
  std::string execute_explain(const Invocation& invocation);
  void set_setting(Setting setting, const std::string& value, SessionSettings::Scope scope);
  std::string execute_set(const Invocation& invocation);
  std::string execute_show(const Invocation& invocation);
  std::string execute_deallocate(const Invocation& invocation);
  std::string execute_discard(const Invocation& invocation);
  std::string execute_close(const Invocation& invocation);
  std::string execute_unlisten(const Invocation& invocation);
  std::string execute_catalog_query(const Invocation& invocation);
  void send_notice(const Invocation& invocation, bool is_warning, const SqlError& notice) const;

  ClusterContext& cluster_;
  SessionTask& task_;
  SessionIdentity identity_;
  SessionSettings settings_;
  State state_ = State::kIdle;
  TransactionLeases leases_{cluster_.client};
  std::optional<SqlTransaction> transaction_;
  BlockHistory history_;
  int repetition_count_ = 0;  // Of the current transaction.
  std::optional<StagedTables> staged_tables_;
  std::vector<Savepoint> savepoints_;
  std::uint64_t last_savepoint_number_ = 0;
  std::optional<Epoch> last_commit_epoch_;
  Epoch epoch_before_grant_;            // The last of those for which a GRANT has waited.
  bool may_have_other_client_ = false;  // Than the one whose commit that was.
};

}  // namespace tessdb::gateway
