// The members of SqlSession that change the schema.

#include "gateway/catalog/table_definition.h"
#include "gateway/session/sql_session.h"

namespace tessdb::gateway {
namespace {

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

}  // namespace

std::string SqlSession::execute_definition(const Invocation& invocation) {
  const ParseNode& node = invocation.statement.node;
  const CatalogChange change = translate_definition(node, get_time_context());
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

}  // namespace tessdb::gateway
