// The members of SqlSession that repeat the statements of a transaction block after a conflict.

#include "gateway/routine/routine_runner.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

constexpr int kMaxRepetitionCount = 32;  // For one transaction.

}  // namespace

bool SqlSession::can_repeat_block(const SqlError& error) const {
  return error.code == sqlstate::kSerializationFailure && !error.is_raised &&
         history_.is_worth_repeating() && repetition_count_ < kMaxRepetitionCount &&
         transaction_.value().can_restart() &&
         std::ranges::all_of(history_.get_entries(), [&](const BlockHistory::Entry& entry) {
           return cluster_.schema.are_current(entry.plan->tables);
         });
}

bool SqlSession::repeat_statement(std::size_t index) {
  SqlTransaction& transaction = get_transaction();
  const BlockHistory::Entry& entry = history_.get_entries()[index];
  history_.begin_repetition(index);
  transaction.begin_statement(false);
  transaction.begin_client_statement(may_write(identity_.role, identity_.grants));
  const auto check_writable = [this] { require_write_access(Role::kRestricted); };
  RoutineRunner routines(identity_.role, identity_.grants, check_writable);
  routines.check_access(*entry.plan);
  ExpressionEvaluator evaluator(*this, entry.parameters);
  const ExecutionContext context{.cluster = cluster_,
                                 .task = task_,
                                 .transaction = transaction,
                                 .evaluator = evaluator,
                                 .may_lock_rows = may_write(identity_.role, identity_.grants),
                                 .routines = &routines,
                                 .begins_block = transaction.is_empty()};
  const std::uint64_t row_count =
      execute_plan(*entry.plan, context, [&](RowView row) { history_.record_row(row); });
  for (const RoutineNotice& notice : routines.take_notices()) {
    history_.record_notice(notice.content);
  }
  return history_.finish_repetition(row_count);
}

void SqlSession::repeat_block(const SqlError& conflict) {
  for (bool can_repeat = true; can_repeat;) {
    ++repetition_count_;
    get_transaction().restart();
    try {
      std::size_t index = 0;
      while (index < history_.get_entries().size() && repeat_statement(index)) {
        ++index;
      }
      if (index == history_.get_entries().size()) {
        return get_transaction().begin_statement(false);
      }
      can_repeat = false;
    } catch (const SqlError& error) {
      if (!error.is_raised && error.code.starts_with("57")) {
        throw;
      }
      can_repeat = can_repeat_block(error);
    }
  }
  throw conflict;
}

void SqlSession::commit_block() {
  get_transaction().require_explicit_locks();
  while (true) {
    std::optional<SqlError> conflict;
    try {
      get_transaction().begin_statement(false);
      return get_transaction().commit();
    } catch (const SqlError& error) {
      if (!can_repeat_block(error)) {
        throw;
      }
      conflict = error;
    }
    repeat_block(*conflict);
  }
}

}  // namespace tessdb::gateway
