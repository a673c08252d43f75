// The members of SqlSession that compute values for expressions.

#include <cmath>

#include "gateway/session/sql_session.h"

namespace tessdb::gateway {

Value SqlSession::call_session_function(SessionFunction function, ValueView argument) {
  switch (function) {
    case SessionFunction::kVersion:
      return "PostgreSQL " + settings_.get_value(Setting::kServerVersion);
    case SessionFunction::kCurrentUser:
      return identity_.user;
    case SessionFunction::kCurrentDatabase:
      return identity_.database;
    case SessionFunction::kCurrentSchema:
      return "public";
    case SessionFunction::kCurrentSetting:
      return settings_.get_value(SessionSettings::resolve_name(argument.get_string()));
    case SessionFunction::kBackendPid:
      return identity_.process_id;
    case SessionFunction::kSleep:
      task_.sleep_for(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
          std::fmin(std::fmax(argument.get_double(), 0), INT32_MAX))));
      return "";
    case SessionFunction::kUnlockAll:
      return "";  // Connection pools call it. No session can have an advisory lock.
    case SessionFunction::kTransactionId:
      require_role(Role::kWrite);
      if (staged_tables_) {
        throw_unsupported("tessdb_transaction_id() in a transaction with TRUNCATE or a large COPY");
      }
      return tessdb::to_string(get_transaction().get_or_create_id());
    case SessionFunction::kOutcome:
      require_role(Role::kWrite);  // It aborts a transaction that has no outcome yet.
      return tessdb::to_string(
          cluster_.call_client<Outcome>(task_, &AsyncClient::get_outcome_async,
                                        get_or_throw(parse_transaction_id(argument.get_string()))));
    case SessionFunction::kLastCommitEpoch:
      return last_commit_epoch_ ? Value(tessdb::to_string(*last_commit_epoch_)) : Value();
    case SessionFunction::kDurableEpoch:
      return tessdb::to_string(
          cluster_.call_client<Epoch>(task_, &AsyncClient::get_durable_epoch_async));
    case SessionFunction::kEpochStatus:
      break;
  }
  return tessdb::to_string(
      cluster_.call_client<EpochStatus>(task_, &AsyncClient::get_epoch_status_async,
                                        get_or_throw(parse_epoch(argument.get_string()))));
}

std::int64_t SqlSession::allocate_sequence_values(const std::string& table,
                                                  const std::string& column, std::size_t count) {
  check_transaction_size(count, 0);
  return cluster_.call_client<std::int64_t>(task_, &AsyncClient::allocate_sequence_values_async,
                                            table, column, static_cast<std::uint32_t>(count));
}

}  // namespace tessdb::gateway
