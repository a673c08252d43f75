// The members of SqlSession that dispatch utility statements, and run those that change no data.

#include "gateway/catalog/asyncpg_catalog.h"
#include "gateway/catalog/psql_catalog.h"
#include "gateway/catalog/schema_statements.h"
#include "gateway/planner/plan_description.h"
#include "gateway/routine/object_statements.h"
#include "gateway/routine/program_execution.h"
#include "gateway/routine/routine_runner.h"
#include "gateway/session/sql_session.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using Scope = SessionSettings::Scope;

// Schemas install these extensions for functions that are built in here.
bool is_builtin_extension(const ParseNode& statement) {
  constexpr std::array<std::string_view, 3> kNames = {"plpgsql", "pgcrypto", "uuid-ossp"};
  return statement.get_type() == "CreateExtensionStmt" &&
         std::ranges::count(kNames, statement.get_text("extname")) > 0;
}

// For SET TIME ZONE INTERVAL.
std::string format_zone_hours(const ParseNode& interval) {
  const auto microseconds =
      static_cast<double>(parse_interval(interval.get_constant_text()).microseconds);
  return fmt::format("{}", microseconds / text::kMicrosecondsPerHour);
}

// Returns the command tag of OWNER TO or OWNED BY, which pg_dump writes. Objects have no owner.
std::optional<std::string> match_owner_change(const ParseNode& statement) {
  if (statement.get_type() == "AlterOwnerStmt") {
    return fmt::format("ALTER {}", statement.get_text("objectType").substr(std::strlen("OBJECT_")));
  }
  if (statement.get_type() != "AlterSeqStmt") {
    return std::nullopt;
  }
  const std::vector<ParseNode> options = statement.get_list("options");
  return options.size() == 1 && options[0].get_text("defname") == "owned_by"
             ? std::optional("ALTER SEQUENCE")
             : std::nullopt;
}

}  // namespace

std::string SqlSession::execute_utility(const Invocation& invocation) {
  static constexpr std::pair<std::string_view, std::string (SqlSession::*)(const Invocation&)>
      kHandlers[] = {{"TransactionStmt", &SqlSession::execute_transaction_control},
                     {"TruncateStmt", &SqlSession::execute_truncate},
                     {"GrantStmt", &SqlSession::execute_grant},
                     {"VacuumStmt", &SqlSession::execute_vacuum},
                     {"VariableSetStmt", &SqlSession::execute_set},
                     {"VariableShowStmt", &SqlSession::execute_show},
                     {"DeallocateStmt", &SqlSession::execute_deallocate},
                     {"DiscardStmt", &SqlSession::execute_discard},
                     {"ClosePortalStmt", &SqlSession::execute_close},
                     {"UnlistenStmt", &SqlSession::execute_unlisten},
                     {"ExplainStmt", &SqlSession::execute_explain},
                     {"SelectStmt", &SqlSession::execute_catalog_query},
                     {"CopyStmt", &SqlSession::execute_copy}};
  for (const auto& [type, handler] : kHandlers) {
    if (type == invocation.statement.node.get_type()) {
      return (this->*handler)(invocation);
    }
  }
  if (is_definition(invocation.statement.node) || is_object_definition(invocation.statement.node)) {
    return invocation.statement.node.get_type() == "DropStmt" ? execute_drop(invocation)
                                                              : execute_definition(invocation);
  }
  if (is_builtin_extension(invocation.statement.node)) {
    return "CREATE EXTENSION";
  }
  if (const std::optional<std::string> command_tag =
          match_owner_change(invocation.statement.node)) {
    require_role(Role::kAdmin);
    return *command_tag;
  }
  if (invocation.statement.node.get_type() == "CommentStmt") {
    return "COMMENT";  // There is no system catalog that could return it.
  }
  invocation.statement.node.reject_node();
}

std::string SqlSession::execute_explain(const Invocation& invocation) {
  for (const ParseNode& option : invocation.statement.node.get_list("options")) {
    if (option.get_text("defname") != "costs") {
      throw_unsupported(fmt::format("the EXPLAIN option {}", option.get_text("defname")));
    }
  }
  cluster_.refresh_schema(task_);
  update_plan(invocation.statement);
  const std::shared_ptr<const Plan> plan = invocation.statement.plan;
  const auto allow_writes = [] {};
  const RoutineRunner routines(identity_.role, identity_.grants, allow_writes);
  routines.check_privileges(*plan);
  if (plan->is_sole_call) {
    routines.check_call(*get_sole_routine(*plan));
  }
  std::vector<std::string> lines = describe_plan(*plan);
  std::ranges::move(describe_requests(*plan, get_format_context(), cluster_, task_),
                    std::back_inserter(lines));
  for (const std::string& line : lines) {
    const ValueView value = line;
    invocation.channel.send_row({&value, 1});
  }
  return "EXPLAIN";
}

// Tables have no dead rows and the planner uses no statistics, so only the names are checked.
std::string SqlSession::execute_vacuum(const Invocation& invocation) {
  cluster_.refresh_schema(task_);
  for (const ParseNode& target : invocation.statement.node.get_list("rels")) {
    std::ignore = cluster_.schema.resolve_table(target["relation"])
                      ->resolve_columns(target.get_names("va_cols"));
  }
  return invocation.statement.node["is_vacuumcmd"] ? "VACUUM" : "ANALYZE";
}

void SqlSession::set_setting(Setting setting, const std::string& value, Scope scope) {
  if (setting == Setting::kDateStyle) {
    settings_.set_date_style(value, scope);
    may_have_other_client_ |= last_commit_epoch_.has_value();
    return;
  }
  settings_.set_value(setting, value, scope);
  if (setting == Setting::kWaitForDurability && scope == Scope::kSession) {
    settings_.mark_client();
  }
}

std::string SqlSession::execute_set(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const std::string_view kind = node.get_text("kind");
  const std::string_view name = node.get_text("name");
  const Scope scope = node["is_local"] ? Scope::kTransaction : Scope::kSession;
  if (kind == "VAR_SET_VALUE") {
    std::vector<std::string> values;
    for (const ParseNode& argument : node.get_list("args")) {
      values.push_back(argument.get_type() == "TypeCast" ? format_zone_hours(argument["arg"])
                                                         : argument.get_constant_text());
    }
    set_setting(SessionSettings::resolve_name(name), fmt::format("{}", fmt::join(values, ", ")),
                scope);
  } else if (kind == "VAR_SET_DEFAULT" || kind == "VAR_RESET") {
    settings_.reset_value(SessionSettings::resolve_name(name), scope);
  } else if (kind == "VAR_RESET_ALL") {
    settings_.reset_all();
  } else if (kind == "VAR_SET_MULTI" && name != "TRANSACTION SNAPSHOT") {
    set_transaction_modes(node.get_list("args"), name != "TRANSACTION");
  } else {
    throw_unsupported("SET with FROM CURRENT or TRANSACTION SNAPSHOT");
  }
  return kind.starts_with("VAR_RESET") ? "RESET" : "SET";
}

std::string SqlSession::execute_show(const Invocation& invocation) {
  const ValueView value = settings_.get_value(
      SessionSettings::resolve_name(invocation.statement.node.get_text("name")));
  invocation.channel.send_row({&value, 1});
  return "SHOW";
}

std::string SqlSession::execute_deallocate(const Invocation& invocation) {
  const std::string_view name = invocation.statement.node.get_text("name");
  invocation.channel.close_statements(name);
  return name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE";
}

std::string SqlSession::execute_discard(const Invocation& invocation) {
  if (invocation.statement.node.get_text("target") != "DISCARD_ALL") {
    throw_unsupported("DISCARD other than DISCARD ALL");
  }
  if (state_ != State::kIdle || !get_transaction().is_empty() ||
      invocation.statement.tree->get_statements().size() > 1) {
    throw SqlError(sqlstate::kActiveTransaction,
                   "DISCARD ALL cannot run inside a transaction block");
  }
  invocation.channel.close_portals(0);
  invocation.channel.close_statements("");
  settings_.reset_all();
  last_commit_epoch_.reset();
  may_have_other_client_ = false;
  settings_.clear_client_mark();
  return "DISCARD ALL";
}

std::string SqlSession::execute_close(const Invocation& invocation) {
  if (invocation.statement.node["portalname"]) {
    throw_unsupported("CLOSE other than CLOSE ALL");
  }
  invocation.channel.close_portals(0);
  return "CLOSE CURSOR ALL";
}

// Connection pools send it to reset a session. No session can be listening.
// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
std::string SqlSession::execute_unlisten(const Invocation& /*invocation*/) { return "UNLISTEN"; }

std::string SqlSession::execute_catalog_query(const Invocation& invocation) {
  if (is_asyncpg_type_query(invocation.statement.tree->get_sql())) {
    if (invocation.parameters.empty() || invocation.parameters[0].is_null()) {
      throw_unsupported("the system catalog");
    }
    const ValueRows rows = describe_array_types(invocation.parameters[0].get_string());
    for (const std::vector<Value>& row : rows) {
      invocation.channel.send_row(std::vector<ValueView>(row.begin(), row.end()));
    }
    return fmt::format("SELECT {}", rows.size());
  }
  if (invocation.statement.is_described || invocation.statement.tree->get_statements().size() > 1) {
    throw_unsupported("the system catalog");
  }
  cluster_.refresh_schema(task_);
  const CatalogAnswer answer =
      answer_psql_catalog_query(invocation.statement.tree->get_sql(), cluster_.schema);
  invocation.statement.columns = answer.columns;
  for (const std::vector<Value>& row : answer.rows) {
    invocation.channel.send_row(std::vector<ValueView>(row.begin(), row.end()));
  }
  return fmt::format("SELECT {}", answer.rows.size());
}

void SqlSession::send_notice(const Invocation& invocation, bool is_warning,
                             const SqlError& notice) const {
  const std::string& threshold = settings_.get_value(Setting::kClientMinMessages);
  if (threshold == "notice" || (threshold == "warning" && is_warning)) {
    invocation.channel.send_notice(is_warning ? "WARNING" : "NOTICE", notice);
  }
}

}  // namespace tessdb::gateway
