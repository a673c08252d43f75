#include "gateway/session/sql_session.h"

#include <cmath>

#include "gateway/catalog/psql_catalog.h"
#include "io/poller.h"
#include "security/user_store.h"

namespace tessdb::gateway {
namespace {

constexpr Duration kRetryDuration = 10s;
constexpr int kImmediateRetryCount = 20;

bool ends_failed_block(const ParseNode& statement) {
  const std::string_view kind =
      statement.get_type() == "TransactionStmt" ? statement.get_text("kind") : "";
  return kind == "TRANS_STMT_COMMIT" || kind == "TRANS_STMT_ROLLBACK";
}

}  // namespace

void SqlSession::prepare_statement(SqlStatement& statement) {
  begin_statement(statement);
  if (statement.node.get_type() == "VariableShowStmt") {
    const Setting setting = SessionSettings::resolve_name(statement.node.get_text("name"));
    statement.columns.emplace().push_back({std::string(SessionSettings::get_name(setting))});
  } else if (is_plannable(statement.node) && !is_psql_catalog_query(statement.tree->get_sql())) {
    update_plan(statement);
    statement.parameter_types = statement.plan->slots.parameter_types;
  }
}

std::string SqlSession::execute_statement(SqlStatement& statement,
                                          const std::vector<Value>& parameters, bool ends_batch,
                                          StatementChannel& channel) {
  cluster_.statement_count.add();
  begin_statement(statement);
  get_transaction();
  const Invocation invocation{statement, parameters, ends_batch && state_ == State::kIdle, channel};
  return statement.plan && is_plannable(statement.node) ? execute_query(invocation)
                                                        : execute_utility(invocation);
}

void SqlSession::finish_batch() {
  if (state_ == State::kIdle) {
    end_transaction(true);
  }
}

void SqlSession::fail_transaction() {
  cluster_.error_count.add();
  const bool is_in_block = state_ != State::kIdle;
  end_transaction(false);
  state_ = is_in_block ? State::kFailed : State::kIdle;
}

void SqlSession::begin_statement(const SqlStatement& statement) {
  if (state_ == State::kFailed && statement.node && !ends_failed_block(statement.node)) {
    throw SqlError(
        sqlstate::kInFailedTransaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
  task_.begin_statement(settings_.get_duration(Setting::kStatementTimeout));
  if (is_plannable(statement.node) || statement.node.get_type() == "CopyStmt") {
    settings_.begin_query();
  }
}

void SqlSession::update_plan(SqlStatement& statement) {
  if (statement.plan &&
      (!statement.plan->table || cluster_.schema.is_current(*statement.plan->table))) {
    return;
  }
  const bool is_copy = statement.node.get_type() == "CopyStmt";
  std::shared_ptr<const Plan> plan;
  for (bool is_schema_fresh = false;; is_schema_fresh = true) {
    try {
      plan = is_copy ? plan_copy(statement.node, cluster_.schema)
                     : plan_statement(statement.node, cluster_.schema, statement.parameter_types);
      break;
    } catch (const SqlError&) {
      if (is_schema_fresh) {
        throw;
      }
    }
    cluster_.refresh_schema(task_);
  }
  if (plan->returns_rows && !is_copy) {
    if (statement.is_described && statement.columns != plan->output.columns) {
      // JDBC prepares the statement again after exactly this message and routine.
      SqlError error(sqlstate::kFeatureNotSupported, "cached plan must not change result type");
      error.routine = "RevalidateCachedQuery";
      throw std::move(error);
    }
    statement.columns = plan->output.columns;
  }
  statement.plan = std::move(plan);
}

SqlTransaction& SqlSession::get_transaction() {
  if (!transaction_) {
    transaction_.emplace(cluster_, task_);
  }
  transaction_->set_waits_for_durability(settings_.is_enabled(Setting::kWaitForDurability));
  return *transaction_;
}

void SqlSession::end_transaction(bool commits) {
  state_ = State::kIdle;  // A failed commit ends the block too.
  if (transaction_ && commits) {
    get_transaction().commit();
  }
  if (transaction_ && transaction_->get_commit_epoch()) {
    last_commit_epoch_ = transaction_->get_commit_epoch();
  }
  transaction_.reset();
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

// A statement can start again after a conflict as long as the client has seen nothing of its
// transaction, which includes every autocommit statement.
std::uint64_t SqlSession::run_with_retries(
    const Invocation& invocation, RowSink sink,
    absl::FunctionRef<std::uint64_t(const PlanExecution&)> run) {
  SqlTransaction& transaction = get_transaction();
  bool can_retry = transaction.is_empty();
  const auto send_row = [&](std::span<const ValueView> row) {
    can_retry = false;
    sink(row);
  };
  const TimePoint retry_deadline = read_clock() + kRetryDuration;
  for (int attempt = 0;; ++attempt) {
    update_plan(invocation.statement);
    const std::shared_ptr<const Plan> plan = invocation.statement.plan;
    if (plan->kind != StatementKind::kSelect) {
      require_write_access(Role::kWrite);
    }
    try {
      return run({*plan, cluster_, task_, transaction, invocation.ends_transaction, send_row});
    } catch (const SqlError& error) {
      const bool has_used_id = transaction.has_id() && invocation.ends_transaction;
      if (error.code != sqlstate::kSerializationFailure || !can_retry || has_used_id ||
          read_clock() > retry_deadline) {
        throw;
      }
    }
    transaction.discard_steps();
    task_.sleep_for(attempt < kImmediateRetryCount ? 0ms : 1ms);
  }
}

SlotValues SqlSession::compute_slots(const Plan& plan, const std::vector<Value>& parameters) {
  if (parameters.size() < plan.slots.parameter_types.size()) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}",
                   plan.slots.parameter_types.size());
  }
  return plan.slots.compute_values(parameters,
                                   [this](SessionFunction function, const Value& argument) {
                                     return call_function(function, argument);
                                   });
}

Value SqlSession::call_function(SessionFunction function, const Value& argument) {
  switch (function) {
    case SessionFunction::kNow:
      return get_transaction().get_start_time();
    case SessionFunction::kVersion:
      return "PostgreSQL " + settings_.get_value(Setting::kServerVersion);
    case SessionFunction::kCurrentUser:
      return identity_.user;
    case SessionFunction::kCurrentDatabase:
      return identity_.database;
    case SessionFunction::kCurrentSchema:
      return "public";
    case SessionFunction::kUnlockAll:
      return "";
    case SessionFunction::kBackendPid:
      return identity_.process_id;
    case SessionFunction::kTransactionId:
      require_role(Role::kWrite);
      return tessdb::to_string(get_transaction().get_or_create_id());
    case SessionFunction::kLastCommitEpoch:
      return last_commit_epoch_ ? Value(tessdb::to_string(*last_commit_epoch_)) : Value();
    case SessionFunction::kDurableEpoch:
      return tessdb::to_string(
          cluster_.call_client<Epoch>(task_, &AsyncClient::get_durable_epoch_async));
    default:
      return argument.is_null() ? Value() : call_function_with_argument(function, argument);
  }
}

Value SqlSession::call_function_with_argument(SessionFunction function, const Value& argument) {
  switch (function) {
    case SessionFunction::kCurrentSetting:
      return settings_.get_value(SessionSettings::resolve_name(argument.get_string()));
    case SessionFunction::kOutcome:
      require_role(Role::kWrite);  // It aborts a transaction that has no outcome yet.
      return tessdb::to_string(
          cluster_.call_client<Outcome>(task_, &AsyncClient::get_outcome_async,
                                        get_or_throw(parse_transaction_id(argument.get_string()))));
    case SessionFunction::kEpochStatus:
      return tessdb::to_string(
          cluster_.call_client<EpochStatus>(task_, &AsyncClient::get_epoch_status_async,
                                            get_or_throw(parse_epoch(argument.get_string()))));
    default: {
      const std::chrono::duration<double> duration(
          std::fmin(std::fmax(argument.get_double(), 0), INT32_MAX));
      task_.sleep_for(std::chrono::duration_cast<Duration>(duration));
      return "";
    }
  }
}

std::string SqlSession::execute_query(const Invocation& invocation) {
  constexpr std::array kTagPrefixes = {"SELECT ", "INSERT 0 ", "UPDATE ", "DELETE "};
  const std::uint64_t row_count = run_with_retries(
      invocation, [&](std::span<const ValueView> row) { invocation.channel.send_row(row); },
      [&](const PlanExecution& execution) {
        return execute_plan(execution, compute_slots(execution.plan, invocation.parameters));
      });
  return kTagPrefixes[static_cast<std::size_t>(invocation.statement.plan->kind)] +
         std::to_string(row_count);
}

}  // namespace tessdb::gateway
