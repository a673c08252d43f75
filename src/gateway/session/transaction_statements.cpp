// The members of SqlSession that begin and end transactions and savepoints.

#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

using Scope = SessionSettings::Scope;

constexpr std::size_t kMaxSavepointCount = 10'000;

}  // namespace

std::string SqlSession::execute_transaction_control(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const std::string_view kind = node.get_text("kind").substr(std::strlen("TRANS_STMT_"));
  if (kind.find("PREPARE") != std::string_view::npos) {
    throw_unsupported("PREPARE TRANSACTION");
  }
  if (node["savepoint_name"]) {
    return execute_savepoint_command(kind, std::string(node.get_text("savepoint_name")),
                                     invocation.channel);
  }
  node.allow_fields({"kind", "options"});
  if (kind == "BEGIN" || kind == "START") {
    if (state_ != State::kIdle) {
      send_notice(
          invocation, true,
          SqlError(sqlstate::kActiveTransaction, "there is already a transaction in progress"));
    }
    set_transaction_modes(node.get_list("options"), false);
    state_ = State::kInBlock;  // A BEGIN that fails starts no block.
    return kind == "BEGIN" ? "BEGIN" : "START TRANSACTION";
  }
  if (state_ == State::kIdle) {
    send_notice(invocation, true,
                SqlError(sqlstate::kNoActiveTransaction, "there is no transaction in progress"));
  }
  const bool commits = kind == "COMMIT" && state_ != State::kFailed;
  invocation.channel.close_portals(0);
  end_transaction(commits);
  return commits ? "COMMIT" : "ROLLBACK";
}

std::string SqlSession::execute_savepoint_command(std::string_view kind, const std::string& name,
                                                  StatementChannel& channel) {
  if (state_ == State::kIdle) {
    throw SqlError(sqlstate::kNoActiveTransaction,
                   "savepoints can only be used in transaction blocks");
  }
  if (kind == "SAVEPOINT") {
    if (savepoints_.size() == kMaxSavepointCount) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "the transaction has {} savepoints",
                     kMaxSavepointCount);
    }
    savepoints_.push_back({name, ++last_savepoint_number_, get_transaction().get_steps().size(),
                           settings_, get_transaction().get_undo_count()});
    return "SAVEPOINT";
  }
  const auto savepoint =
      std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
  if (savepoint == savepoints_.rend()) {
    throw SqlError(sqlstate::kInvalidSavepoint, "savepoint \"{}\" does not exist", name);
  }
  if (kind == "RELEASE") {
    settings_.restore_access_mode(savepoint->settings);
    savepoints_.erase(savepoint.base() - 1, savepoints_.end());
    return "RELEASE";
  }
  // After an error in between, only ROLLBACK is possible.
  std::vector<Savepoint> remaining = std::exchange(savepoints_, {});
  remaining.erase(savepoint.base(), remaining.end());
  channel.close_portals(remaining.back().number);
  get_transaction().run_undo_actions(remaining.back().undo_count);
  get_transaction().roll_back_steps(remaining.back().step_count);
  settings_.restore_values(remaining.back().settings);
  savepoints_ = std::move(remaining);
  state_ = State::kInBlock;
  return "ROLLBACK";
}

void SqlSession::set_transaction_modes(const std::vector<ParseNode>& modes, bool sets_defaults) {
  for (const ParseNode& mode : modes) {
    const std::string name =
        fmt::format("{}{}", sets_defaults ? "default_" : "", mode.get_text("defname"));
    settings_.set_value(SessionSettings::resolve_name(name), mode["arg"].get_constant_text(),
                        sets_defaults ? Scope::kSession : Scope::kTransaction);
  }
}

}  // namespace tessdb::gateway
