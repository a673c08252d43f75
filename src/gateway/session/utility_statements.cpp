// The members of SqlSession that run statements other than SELECT, INSERT, UPDATE and DELETE.

#include "gateway/catalog/psql_catalog.h"
#include "gateway/catalog/table_definition.h"
#include "gateway/protocol/copy_format.h"
#include "gateway/session/sql_session.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using Scope = SessionSettings::Scope;

void submit_change(AsyncClient& client, const CatalogChange& change, TransactionCallback callback) {
  if (const auto* creation = std::get_if<CreateTable>(&change)) {
    client.create_table_async(creation->schema, std::move(callback));
  } else if (const auto* addition = std::get_if<AddColumn>(&change)) {
    client.add_column_async(addition->table, addition->column, std::move(callback));
  } else {
    client.drop_table_async(std::get<DropTable>(change).table, std::move(callback));
  }
}

const std::string& get_table_name(const CatalogChange& change) {
  if (const auto* creation = std::get_if<CreateTable>(&change)) {
    return creation->schema.name;
  }
  const auto* addition = std::get_if<AddColumn>(&change);
  return addition != nullptr ? addition->table : std::get<DropTable>(change).table;
}

std::vector<Value> parse_fields(const CopyFormat::Fields& fields,
                                const std::vector<SqlType>& types) {
  if (fields.size() != types.size()) {
    throw SqlError(sqlstate::kBadCopyFileFormat, "the record has {} fields; expected {}",
                   fields.size(), types.size());
  }
  std::vector<Value> values(fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (fields[index]) {
      values[index] = parse_text_value(types[index], *fields[index]);
    }
  }
  return values;
}

}  // namespace

std::string SqlSession::execute_utility(const Invocation& invocation) {
  static constexpr std::pair<std::string_view, std::string (SqlSession::*)(const Invocation&)>
      kHandlers[] = {{"TransactionStmt", &SqlSession::execute_transaction_control},
                     {"CreateStmt", &SqlSession::execute_definition},
                     {"AlterTableStmt", &SqlSession::execute_definition},
                     {"DropStmt", &SqlSession::execute_definition},
                     {"VariableSetStmt", &SqlSession::execute_set},
                     {"VariableShowStmt", &SqlSession::execute_show},
                     {"DeallocateStmt", &SqlSession::execute_deallocate},
                     {"DiscardStmt", &SqlSession::execute_discard},
                     {"ClosePortalStmt", &SqlSession::execute_close},
                     {"UnlistenStmt", &SqlSession::execute_unlisten},
                     {"SelectStmt", &SqlSession::execute_catalog_query},
                     {"CopyStmt", &SqlSession::execute_copy}};
  for (const auto& [type, handler] : kHandlers) {
    if (type == invocation.statement.node.get_type()) {
      return (this->*handler)(invocation);
    }
  }
  invocation.statement.node.reject_node();
}

std::string SqlSession::execute_transaction_control(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const std::string_view kind = node.get_text("kind").substr(std::strlen("TRANS_STMT_"));
  if (node["savepoint_name"] || kind.find("PREPARE") != std::string_view::npos) {
    throw_unsupported(node["savepoint_name"] ? "SAVEPOINT" : "PREPARE TRANSACTION");
  }
  node.allow_fields({"kind", "options"});
  if (kind == "BEGIN" || kind == "START") {
    if (std::exchange(state_, State::kInBlock) != State::kIdle) {
      send_notice(
          invocation, true,
          SqlError(sqlstate::kActiveTransaction, "there is already a transaction in progress"));
    }
    set_transaction_modes(node.get_list("options"), false);
    return kind == "BEGIN" ? "BEGIN" : "START TRANSACTION";
  }
  if (state_ == State::kIdle) {
    send_notice(invocation, true,
                SqlError(sqlstate::kNoActiveTransaction, "there is no transaction in progress"));
  }
  const bool commits = kind == "COMMIT" && state_ != State::kFailed;
  end_transaction(commits);
  return commits ? "COMMIT" : "ROLLBACK";
}

void SqlSession::set_transaction_modes(const std::vector<ParseNode>& modes, bool sets_defaults) {
  for (const ParseNode& mode : modes) {
    const std::string name =
        fmt::format("{}{}", sets_defaults ? "default_" : "", mode.get_text("defname"));
    settings_.set_value(SessionSettings::resolve_name(name), mode["arg"].get_constant_text(),
                        sets_defaults ? Scope::kSession : Scope::kTransaction);
  }
}

std::string SqlSession::execute_definition(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const CatalogChange change = translate_definition(node);
  std::string tag = std::array{"CREATE TABLE", "DROP TABLE", "ALTER TABLE"}[change.index()];
  require_write_access(Role::kAdmin);
  if (!invocation.ends_transaction || !get_transaction().is_empty() || get_transaction().has_id()) {
    throw_unsupported(tag + " in a transaction of several statements",
                      "Run it alone in autocommit mode.");
  }
  const auto result = task_.wait_for_callback<TransactionResult>(
      [&](auto callback) { submit_change(cluster_.client, change, std::move(callback)); },
      SessionTask::Interruptible::kNo);
  const bool is_alteration = std::holds_alternative<AddColumn>(change);
  const std::string& message = result.get_status().get_message();
  const bool exists = result.get_code() == ErrorCode::kAlreadyExists;
  if ((exists &&
       (is_alteration ? node.get_list("cmds")[0]["missing_ok"] : node["if_not_exists"])) ||
      (result.get_code() == ErrorCode::kUnknownTable && node["missing_ok"])) {
    send_notice(invocation, false, SqlError(sqlstate::kSuccess, "{}, skipping", message));
    return tag;
  }
  if (exists) {
    throw SqlError(is_alteration ? sqlstate::kDuplicateColumn : sqlstate::kDuplicateTable, "{}",
                   message);
  }
  throw_if_failed(result.get_status(), result.get_id());
  last_commit_epoch_ = result.get_epoch();
  cluster_.schema.remove_table(get_table_name(change));
  if (settings_.is_enabled(Setting::kWaitForDurability)) {
    const auto status = task_.wait_for_callback<Status>(
        [&](auto callback) {
          cluster_.client.wait_until_durable_async(result.get_epoch(), std::move(callback));
        },
        SessionTask::Interruptible::kNo);
    throw_if_failed(
        status.is_ok() ? status : Status(ErrorCode::kOutcomeUnknown, status.get_message()),
        result.get_id());
  }
  return tag;
}

std::string SqlSession::execute_set(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const std::string_view kind = node.get_text("kind");
  const std::string_view name = node.get_text("name");
  const Scope scope = node["is_local"] ? Scope::kTransaction : Scope::kSession;
  if (kind == "VAR_SET_VALUE") {
    std::vector<std::string> values;
    for (const ParseNode& argument : node.get_list("args")) {
      values.push_back(argument.get_constant_text());
    }
    settings_.set_value(SessionSettings::resolve_name(name),
                        fmt::format("{}", fmt::join(values, ", ")), scope);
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
  invocation.channel.close_statements("");
  settings_.reset_all();
  return "DISCARD ALL";
}

std::string SqlSession::execute_close(const Invocation& invocation) {
  if (invocation.statement.node["portalname"]) {
    throw_unsupported("CLOSE other than CLOSE ALL");
  }
  invocation.channel.close_portals();
  return "CLOSE CURSOR ALL";
}

// Connection pools send it to reset a session. No session can be listening.
// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
std::string SqlSession::execute_unlisten(const Invocation& /*invocation*/) { return "UNLISTEN"; }

std::string SqlSession::execute_catalog_query(const Invocation& invocation) {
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

std::string SqlSession::execute_copy(const Invocation& invocation) {
  cluster_.refresh_schema(task_);
  update_plan(invocation.statement);
  return fmt::format("COPY {}", invocation.statement.node["is_from"] ? copy_from_client(invocation)
                                                                     : copy_to_client(invocation));
}

std::uint64_t SqlSession::copy_from_client(const Invocation& invocation) {
  CopyFormat format(invocation.statement.node.get_list("options"));
  require_write_access(Role::kWrite);
  const std::string data =
      invocation.channel.receive_copy_data(invocation.statement.plan->slots.parameter_types.size());
  const auto insert_records = [&](const PlanExecution& execution) {
    std::string_view input = data;
    std::size_t record_number = format.has_header() && format.consume_record(input);
    return execute_insertions(execution, [&]() -> std::optional<SlotValues> {
      try {
        ++record_number;
        if (const auto fields = format.consume_record(input)) {
          return compute_slots(execution.plan,
                               parse_fields(*fields, execution.plan.slots.parameter_types));
        }
        return std::nullopt;
      } catch (SqlError& error) {
        error.detail = fmt::format("In record {} of the COPY data.", record_number);
        throw;
      }
    });
  };
  return run_with_retries(
      invocation, [](std::span<const ValueView> /*row*/) {}, insert_records);
}

std::uint64_t SqlSession::copy_to_client(const Invocation& invocation) {
  const CopyFormat format(invocation.statement.node.get_list("options"));
  if (!invocation.statement.plan->returns_rows) {
    throw_unsupported("COPY of a statement without RETURNING");
  }
  Buffer record;
  const auto send_record = [&](std::span<const ValueView> row) {
    record.clear();
    format.append_record(record, invocation.statement.plan->output.columns, row);
    invocation.channel.send_copy_data(record.get_view());
  };
  const std::vector<OutputColumn> columns = invocation.statement.plan->output.columns;
  invocation.channel.begin_copy_out(columns.size());
  if (format.has_header()) {
    std::vector<ValueView> names(columns.size());
    std::transform(columns.begin(), columns.end(), names.begin(), std::mem_fn(&OutputColumn::name));
    send_record(names);
  }
  const std::uint64_t row_count =
      run_with_retries(invocation, send_record, [&](const PlanExecution& execution) {
        if (execution.plan.output.columns != columns) {
          throw_unsupported("a change of the table's columns during COPY");
        }
        return execute_plan(execution, compute_slots(execution.plan, {}));
      });
  invocation.channel.finish_copy_out();
  return row_count;
}

void SqlSession::send_notice(const Invocation& invocation, bool is_warning,
                             const SqlError& notice) const {
  const std::string& threshold = settings_.get_value(Setting::kClientMinMessages);
  if (threshold == "notice" || (threshold == "warning" && is_warning)) {
    invocation.channel.send_notice(is_warning ? "WARNING" : "NOTICE", notice);
  }
}

}  // namespace tessdb::gateway
