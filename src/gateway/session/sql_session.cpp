#include "gateway/session/sql_session.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <future>
#include <thread>

#include "gateway/catalog/asyncpg_catalog.h"
#include "gateway/catalog/psql_catalog.h"
#include "gateway/executor/attempt_policy.h"
#include "gateway/memory_growth.h"
#include "gateway/planner/plan_cache.h"
#include "gateway/routine/routine_runner.h"
#include "gateway/routine/write_analysis.h"
#include "io/poller.h"
#include "security/user_store.h"

namespace tessdb::gateway {
namespace {

constexpr Duration kRetryDuration = 10s;
constexpr std::size_t kMaxInlineSqlSize = 32 * kKiB;
constexpr int kImmediateRetryCount = 20;
constexpr int kMinLargeAttemptCount = 3;
// After conflicts for this long, a statement falls back to AccessPolicy::kRangeWrite.
constexpr Duration kRangeWriteDelay = 100ms;

bool ends_failed_block(const ParseNode& statement) {
  const std::string_view kind =
      statement.get_type() == "TransactionStmt" ? statement.get_text("kind") : "";
  return kind == "TRANS_STMT_COMMIT" || kind == "TRANS_STMT_ROLLBACK" ||
         kind == "TRANS_STMT_ROLLBACK_TO";
}

// Returns true if a repetition of the block needs nothing of this utility statement.
bool is_omissible_in_history(const ParseNode& statement, bool is_history_empty) {
  const std::string_view type = statement.get_type();
  return type == "TransactionStmt"
             ? !statement["savepoint_name"] && (is_history_empty || !statement["options"])
             : type == "DeallocateStmt" || (type == "VariableSetStmt" && is_history_empty);
}

// Returns false for a lost connection, a conflict, a lack of resources and an interruption.
bool can_depend_on_schema(const SqlError& error) {
  constexpr std::array<std::string_view, 4> kIndependentClasses = {"08", "40", "53", "57"};
  return error.is_raised || std::ranges::count(kIndependentClasses, error.code.substr(0, 2)) == 0;
}

// Each byte counts as a token, unless it is a space or continues a word.
std::size_t estimate_parser_bytes(std::string_view sql) {
  constexpr std::size_t kBytesPerToken = 300;
  std::size_t token_count = 0;
  bool is_in_word = false;
  for (const char byte : sql) {
    const bool was_in_word =
        std::exchange(is_in_word, absl::ascii_isalnum(byte) || !absl::ascii_isascii(byte));
    token_count += (was_in_word && is_in_word) || absl::ascii_isspace(byte) ? 0 : 1;
  }
  return sql.size() + token_count * kBytesPerToken;
}

}  // namespace

// Parsing takes up to a microsecond and 300 bytes for each byte of SQL. So a large text is parsed
// on another thread, and only one at a time.
std::shared_ptr<const ParseTree> SqlSession::parse_sql(std::string_view sql) {
  if (sql.size() <= kMaxInlineSqlSize) {
    return cluster_.plans->parse_sql(sql);
  }
  std::packaged_task<std::shared_ptr<const ParseTree>()> parse([sql] {
    static std::mutex mutex;
    const std::lock_guard lock(mutex);
    update_free_memory();
    check_free_memory(estimate_parser_bytes(sql));
    return std::make_shared<const ParseTree>(sql);
  });
  auto tree = parse.get_future();
  // The size of the thread's own stack depends on RLIMIT_STACK.
  Fiber fiber(ParseTree::kParserStackSize + kMiB, std::ref(parse));
  const std::jthread thread([&] {
    fiber.resume();
    task_.wake_from_any_thread();
  });
  while (tree.wait_for(0s) != std::future_status::ready) {
    task_.wait_for_wake();
  }
  return tree.get();
}

void SqlSession::parse_statement(SqlStatement& statement, std::string_view sql) {
  statement.tree = parse_sql(sql);
  const std::vector<ParseNode>& nodes = statement.tree->get_statements();
  if (nodes.size() > 1) {
    throw SqlError(sqlstate::kSyntaxError,
                   "cannot insert multiple commands into a prepared statement");
  }
  statement.node = nodes.empty() ? ParseNode() : nodes[0];
}

void SqlSession::prepare_statement(SqlStatement& statement) {
  begin_statement(statement);
  if (is_asyncpg_type_query(statement.tree->get_sql())) {
    if (statement.tree->get_statements().size() > 1 || statement.node.get_type() != "SelectStmt") {
      throw_unsupported("the system catalog");
    }
    statement.parameter_types = {SqlTypeId::kBytea};
    statement.columns = list_type_query_columns();
  } else if (statement.node.get_type() == "VariableShowStmt") {
    const Setting setting = SessionSettings::resolve_name(statement.node.get_text("name"));
    statement.columns.emplace().push_back({std::string(SessionSettings::get_name(setting))});
  } else if (statement.node.get_type() == "ExplainStmt" ||
             (is_plannable(statement.node) && !is_psql_catalog_query(statement.tree->get_sql()))) {
    update_plan(statement);
  }
  statement.is_confirmed |= !statement.plan || statement.plan->tables.empty();
}

void SqlSession::confirm_statement(SqlStatement& statement) {
  if (!statement.is_confirmed) {
    task_.begin_statement(settings_.get_duration(Setting::kStatementTimeout));
    cluster_.confirm_schema(task_);
    update_plan(statement);
    statement.is_confirmed = true;
  }
}

std::string SqlSession::execute_statement(SqlStatement& statement,
                                          const std::vector<Value>& parameters, bool ends_batch,
                                          StatementChannel& channel) {
  cluster_.statement_count.add();
  begin_statement(statement);
  // The commit of the earlier statements would follow at once, and its epoch is the one meant.
  if (ends_batch && state_ == State::kIdle && has_uncommitted_write() && statement.plan &&
      is_plannable(statement.node) && is_last_commit_epoch_query(*statement.plan)) {
    end_transaction(true);
  }
  get_transaction().begin_statement(!savepoints_.empty());
  const Invocation invocation{statement, parameters,
                              ends_batch && state_ == State::kIdle && !staged_tables_, channel};
  if (statement.plan && is_plannable(statement.node)) {
    return execute_query(invocation);
  }
  if (!is_omissible_in_history(statement.node, history_.get_entries().empty())) {
    history_.invalidate();
  }
  return execute_utility(invocation);
}

bool SqlSession::can_write(const SqlStatement& statement) {
  return statement.plan->has_write() ||
         (statement.plan->calls_routines &&
          cluster_.write_analysis->can_reach_write(
              statement.tree->get_statement_sql(statement.node), cluster_.schema));
}

std::string SqlSession::prefetch_query(SqlStatement& statement,
                                       const std::vector<Value>& parameters,
                                       StatementChannel& channel) {
  cluster_.statement_count.add();
  begin_statement(statement);
  get_transaction().begin_statement(true);
  try {
    return execute_query({statement, parameters, false, channel});
  } catch (const SqlError&) {
    history_.invalidate();
    transaction_->discard_unexecuted_steps();
    throw;
  }
}

void SqlSession::finish_batch() {
  if (state_ == State::kIdle) {
    // The time for which the client has delayed its Sync does not count.
    task_.begin_statement(settings_.get_duration(Setting::kStatementTimeout));
    end_transaction(true);
  }
}

void SqlSession::fail_transaction() {
  cluster_.error_count.add();
  const bool is_in_block = state_ != State::kIdle;
  if (is_in_block && !savepoints_.empty()) {
    transaction_->discard_unexecuted_steps();
  } else {
    end_transaction(false);
  }
  state_ = is_in_block ? State::kFailed : State::kIdle;
}

void SqlSession::check_not_failed(const SqlStatement& statement) const {
  if (state_ == State::kFailed && statement.node && !ends_failed_block(statement.node)) {
    throw SqlError(
        sqlstate::kInFailedTransaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
}

void SqlSession::begin_statement(const SqlStatement& statement) {
  check_not_failed(statement);
  resume_checks();
  task_.begin_statement(settings_.get_duration(Setting::kStatementTimeout));
  task_.set_lock_timeout(settings_.get_duration(Setting::kLockTimeout));
  task_.yield_periodically();
  if (!ends_failed_block(statement.node)) {
    task_.check_interrupts();
    task_.check_access();
  }
  settings_.set_has_savepoint(!savepoints_.empty());
  if (const std::string_view type = statement.node.get_type();
      is_plannable(statement.node) || type == "CopyStmt" || type == "ExplainStmt") {
    settings_.begin_query();
  }
}

FormatContext SqlSession::get_format_context() {
  return {settings_.get_time_zone(), get_transaction().get_start_time(),
          settings_.get_value(Setting::kByteaOutput) == "escape"};
}

std::shared_ptr<const Plan> SqlSession::build_plan(const SqlStatement& statement,
                                                   AccessPolicy policy) {
  const ParseNode& node = statement.node;
  const auto plan_with_schema = [&](const SchemaCache& schema) {
    return plan_statement(
        node.get_type() == "ExplainStmt" ? node["query"] : node, schema,
        {statement.literal_context.value(), get_format_context().is_utc(),
         statement.is_confirmed ? statement.parameter_types : statement.declared_types},
        policy);
  };
  while (!staged_tables_) {
    std::shared_ptr<const Plan> plan = plan_with_schema(cluster_.schema);
    if (!cluster_.wait_for_char_migration(task_, plan->tables)) {
      return plan;
    }
  }
  std::shared_ptr<const Plan> plan = plan_with_schema(staged_tables_->make_schema());
  if (plan->calls_routines) {
    throw_unsupported("a function or a FOREIGN KEY in a transaction with TRUNCATE or a large COPY");
  }
  for (const SqlTablePointer& table : plan->tables) {
    // Neither a definition nor a sequence has rows that the transaction could access.
    if (table == cluster_.schema.get_object_table() ||
        std::ranges::count(plan->sequences, table) > 0) {
      continue;
    }
    if (!staged_tables_->is_staged(*table)) {
      throw_unsupported(fmt::format(
          "access to \"{}\" in a transaction with TRUNCATE or a large COPY of another table",
          table->get_name()));
    }
  }
  return plan;
}

std::shared_ptr<const Plan> SqlSession::find_or_build_plan(SqlStatement& statement,
                                                           absl::TimeZone zone) {
  const std::vector<SqlType>& types =
      statement.is_confirmed ? statement.parameter_types : statement.declared_types;
  const bool is_shareable = !staged_tables_ && statement.literal_context.value().zone == zone;
  if (std::shared_ptr<const Plan> plan =
          is_shareable ? cluster_.plans->find_plan(*statement.tree, types, zone) : nullptr;
      plan && cluster_.schema.are_current(plan->tables)) {
    return plan;
  }
  for (bool is_schema_fresh = false;; is_schema_fresh = true) {
    try {
      const std::int64_t previous_growth = get_memory_growth();
      std::shared_ptr<const Plan> plan = build_plan(statement, AccessPolicy::kAny);
      plan->byte_count = std::max<std::int64_t>(get_memory_growth() - previous_growth, 0);
      if (is_shareable) {
        cluster_.plans->store_plan(*statement.tree, types, zone, plan);
      }
      return plan;
    } catch (const SqlError&) {
      if (is_schema_fresh) {
        throw;
      }
    }
    cluster_.refresh_schema(task_);
  }
}

void SqlSession::update_plan(SqlStatement& statement) {
  if (cluster_.schema.is_outdated()) {
    cluster_.refresh_schema(task_);
  }
  const FormatContext time = get_format_context();
  const bool has_current_tables =
      statement.plan && !staged_tables_ &&
      std::ranges::all_of(statement.plan->tables, [&](const auto& table) {
        return cluster_.schema.is_current(*table) && !table->is_staged();
      });
  if (has_current_tables && (time.is_utc() || !statement.plan->assumes_utc)) {
    return;
  }
  // As in PostgreSQL, only a change of its tables makes a statement parse its literals again.
  if (!statement.literal_context ||
      (statement.plan && statement.is_confirmed && !has_current_tables)) {
    statement.literal_context = time;
  }
  const bool is_explained = statement.node.get_type() == "ExplainStmt";
  std::shared_ptr<const Plan> plan = find_or_build_plan(statement, time.zone);
  if (is_explained) {
    statement.columns = {{"QUERY PLAN"}};
  } else if (const Query& query = plan->get_main_query();
             query.returns_rows && is_plannable(statement.node)) {
    if (statement.is_described && statement.columns != query.output.columns) {
      // JDBC prepares the statement again after exactly this message and routine.
      SqlError error(sqlstate::kFeatureNotSupported, "cached plan must not change result type");
      error.routine = "RevalidateCachedQuery";
      throw std::move(error);
    }
    statement.columns = query.output.columns;
  }
  if (is_explained || is_plannable(statement.node)) {
    statement.parameter_types = plan->parameter_types;
  }
  statement.plan = std::move(plan);
}

SqlTransaction& SqlSession::get_transaction() {
  if (!transaction_) {
    // A user who cannot write must not delay those who can.
    transaction_.emplace(cluster_, task_,
                         may_write(identity_.role, identity_.grants) ? &leases_ : nullptr);
  }
  transaction_->set_waits_for_durability(settings_.is_enabled(Setting::kWaitForDurability));
  return *transaction_;
}

void SqlSession::end_transaction(bool commits) {
  state_ = State::kIdle;  // A failed commit ends the block too.
  savepoints_.clear();
  if (staged_tables_ && commits) {
    staged_tables_->commit_batch(get_transaction());
    record_commit(
        staged_tables_->publish_tables(settings_.is_enabled(Setting::kWaitForDurability)));
  } else if (transaction_ && commits) {
    commit_block();
  }
  if (transaction_ && transaction_->get_commit_epoch()) {
    record_commit(transaction_->get_commit_epoch().value());
  }
  transaction_.reset();
  history_ = {};
  repetition_count_ = 0;
  staged_tables_.reset();
  settings_.end_transaction(commits);
}

void SqlSession::require_role(Role role) const {
  if (identity_.role < role) {
    throw SqlError(sqlstate::kInsufficientPrivilege,
                   "permission denied: user \"{}\" has the role {}; expected {}", identity_.user,
                   get_role_name(identity_.role), get_role_name(role));
  }
}

void SqlSession::require_write_access(Role role) const {
  require_role(role);
  if (settings_.is_enabled(Setting::kReadOnly)) {
    throw SqlError(sqlstate::kReadOnlyTransaction, "cannot write in a read-only transaction");
  }
}

void SqlSession::require_writer() const {
  if (!may_write(identity_.role, identity_.grants)) {
    require_role(Role::kWrite);
  }
}

// A plan can yield rows or an error without a request, and so without a check of its schema
// version.
std::uint64_t SqlSession::run_confirmed_plan(SqlStatement& statement, const Plan& plan,
                                             const ExecutionContext& context, RowSink sink,
                                             PlanRunner run) {
  SqlTransaction& transaction = *transaction_;
  transaction.set_unconfirmed_tables(plan.tables);
  const absl::Cleanup record_confirmation = [&] {
    statement.is_confirmed |= !transaction.has_unconfirmed_tables();
    transaction.set_unconfirmed_tables({});
  };
  std::uint64_t row_count = 0;
  std::exception_ptr failure;
  try {
    row_count = run(plan, context, [&](RowView row) {
      transaction.confirm_results();
      sink(row);
    });
  } catch (const SqlError& error) {
    if (!can_depend_on_schema(error)) {
      throw;
    }
    failure = std::current_exception();
  }
  transaction.confirm_results();
  if (failure) {
    std::rethrow_exception(failure);
  }
  return row_count;
}

// A statement can start again after a conflict as long as the client has seen nothing that the
// conflict invalidates, which includes every autocommit statement.
std::uint64_t SqlSession::run_with_retries(const Invocation& invocation, RowSink sink,
                                           PlanRunner run, bool is_repeatable) {
  SqlTransaction& transaction = get_transaction();
  const bool is_first = transaction.is_empty();
  bool has_sent_row = !is_repeatable;
  const auto send_row = [&](RowView row) {
    task_.yield_periodically();
    has_sent_row = true;
    history_.record_row(row);
    sink(row);
  };
  const TimePoint start_time = read_clock();
  AttemptPolicy policy;
  policy.prepare_retry(std::nullopt, !is_repeatable);
  const auto check_writable = [this] { require_write_access(Role::kRestricted); };
  RoutineRunner routines(identity_.role, identity_.grants, check_writable);
  const bool is_whole_transaction = invocation.ends_transaction && is_first;
  // The error of a prefetched query does not end its transaction, so that must stay valid.
  const bool may_repeat_block = !transaction.can_outlive_error();
  for (int attempt = 0;; ++attempt) {
    update_plan(invocation.statement);
    std::shared_ptr<const Plan> plan = invocation.statement.plan;
    while (policy.choose_next_access(*plan)) {
      plan = build_plan(invocation.statement, policy.get_access());
    }
    routines.check_access(*plan);
    routines.take_notices();
    record_possible_writes(invocation.statement, *plan);
    transaction.begin_client_statement(!invocation.ends_transaction &&
                                       may_write(identity_.role, identity_.grants));
    if (!is_whole_transaction) {
      history_.begin_attempt(plan);
    }
    // A compiled program cannot keep an advisory lock until a later commit.
    const bool may_compile_in_block =
        !invocation.ends_transaction && is_first && !policy.is_large() &&
        !transaction.can_outlive_error() && !staged_tables_ &&
        !(plan->calls_routines &&
          cluster_.write_analysis->can_reach_advisory_lock(
              invocation.statement.tree->get_statement_sql(invocation.statement.node),
              cluster_.schema));
    std::optional<SqlError> block_conflict;
    ExpressionEvaluator evaluator(*this, invocation.parameters);
    const ExecutionContext context{cluster_,
                                   task_,
                                   transaction,
                                   evaluator,
                                   invocation.ends_transaction,
                                   is_whole_transaction && !policy.is_large(),
                                   may_write(identity_.role, identity_.grants),
                                   &routines,
                                   may_compile_in_block};
    try {
      const auto size_guard = transaction.set_statement_size(policy.get_size());
      const std::uint64_t row_count =
          run_confirmed_plan(invocation.statement, *plan, context, send_row, run);
      send_routine_notices(invocation, routines);
      history_.finish_attempt(invocation.parameters, row_count);
      return row_count;
    } catch (const SqlError& error) {
      if (transaction.get_commit_epoch()) {
        throw task_.mask_error(error);
      }
      const bool is_conflict = is_first || transaction.has_client_statement_conflict()
                                   ? error.code == sqlstate::kSerializationFailure
                                   : dynamic_cast<const StatementConflict*>(&error) != nullptr;
      const Duration elapsed = read_clock() - start_time;
      const bool exceeds_limit = error.code == sqlstate::kProgramLimitExceeded;
      // Slices lock what they read, and a user who cannot write must not delay those who can.
      const bool becomes_large = exceeds_limit && plan->may_write() && context.may_lock_rows &&
                                 !policy.is_large() && transaction.can_enlarge_statement();
      bool has_fallback = exceeds_limit && plan->fallback && transaction.can_discard_statement();
      if (plan->fallback == AccessPolicy::kNoIndex) {
        has_fallback &= is_single_read(*plan, context) || policy.is_large();
      } else if (plan->fallback == AccessPolicy::kRangeWrite) {
        // ROLLBACK TO would have to read all rows of the range.
        has_fallback =
            savepoints_.empty() && (has_fallback || (is_conflict && elapsed > kRangeWriteDelay));
      }
      // A large statement can take that long by itself. Its first retry makes its competitors wait.
      const bool has_time = elapsed <= kRetryDuration || becomes_large ||
                            (policy.is_large() && attempt < kMinLargeAttemptCount);
      if (!is_conflict && may_repeat_block && can_repeat_block(error)) {
        block_conflict = error;
      }
      if (!(is_conflict || block_conflict || has_fallback || becomes_large) || error.is_raised ||
          has_sent_row || transaction.has_used_id() || !has_time) {
        send_routine_notices(invocation, routines);
        throw;
      }
      policy.prepare_retry(has_fallback ? plan->fallback : std::nullopt, becomes_large);
    }
    block_conflict ? repeat_block(*block_conflict) : transaction.discard_statement();
    task_.sleep_for(attempt < kImmediateRetryCount ? 0ms : 1ms);
  }
}

// A call that finds its work done reaches no write, but must wait until that work is durable.
void SqlSession::record_possible_writes(const SqlStatement& statement, const Plan& plan) {
  // While the setting is off the analysis is omitted, although it may be on by the commit.
  if (plan.calls_routines &&
      (!settings_.is_enabled(Setting::kWaitForDurability) ||
       cluster_.write_analysis->can_reach_write(statement.tree->get_statement_sql(statement.node),
                                                cluster_.schema))) {
    get_transaction().require_durable_reads();
  }
}

void SqlSession::send_routine_notices(const Invocation& invocation, RoutineRunner& routines) {
  for (const auto& [severity, content] : routines.take_notices()) {
    history_.record_notice(content);
    if (severity == "INFO") {
      invocation.channel.send_notice(severity, content);
    } else {
      send_notice(invocation, severity == "WARNING", content);
    }
  }
}

std::string SqlSession::execute_query(const Invocation& invocation) {
  constexpr std::array kTagPrefixes = {"SELECT ", "INSERT 0 ", "UPDATE ", "DELETE "};
  if (const std::size_t count = invocation.statement.plan->parameter_types.size();
      invocation.parameters.size() < count) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}", count);
  }
  SuspendedQuery* suspended = invocation.channel.find_suspended_query();
  SuspendedQuery attempt;  // Only a successful one advances `suspended`.
  const std::uint64_t row_count = run_with_retries(
      invocation, [&](RowView row) { invocation.channel.send_row(row); },
      [&](const Plan& plan, const ExecutionContext& context, RowSink sink) {
        context.evaluator.set_parameters(invocation.channel.update_parameters());
        const std::uint64_t row_limit = invocation.channel.get_row_limit();
        if (row_limit != UINT64_MAX || suspended != nullptr) {
          history_.invalidate_later();  // A repetition would compute all rows.
        }
        if (suspended == nullptr) {
          return execute_limited_plan(plan, context, sink, row_limit);
        }
        attempt = *suspended;
        if (!attempt.has_started()) {
          // A schema change may have replaced the plan.
          if (!SuspendedQuery::is_suspendable(plan)) {
            return execute_plan(plan, context, sink);
          }
          attempt.read_rows(plan, context);
        }
        return attempt.fetch_rows(context, sink, row_limit);
      });
  if (suspended != nullptr) {
    *suspended = std::move(attempt);
  }
  if (const std::string_view type = invocation.statement.node.get_type();
      type == "CallStmt" || type == "DoStmt") {
    return type == "DoStmt" ? "DO" : "CALL";
  }
  return kTagPrefixes[static_cast<std::size_t>(invocation.statement.plan->get_main_query().kind)] +
         std::to_string(row_count);
}

}  // namespace tessdb::gateway
