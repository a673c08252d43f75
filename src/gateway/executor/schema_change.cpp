#include "gateway/executor/schema_change.h"

#include "client/schema_changer.h"
#include "common/errors.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

void check_change_result(const CatalogChange& change, const TransactionResult& result) {
  const std::string& message = result.get_status().get_message();
  if (result.get_code() == ErrorCode::kSchemaChanged) {
    throw StaleDefinitionError();
  }
  if (result.get_code() == ErrorCode::kAlreadyExists) {
    throw SqlError(std::holds_alternative<AddColumn>(change) ? sqlstate::kDuplicateColumn
                                                             : sqlstate::kDuplicateTable,
                   "{}", message);
  }
  const auto* replacement = std::get_if<ReplaceTables>(&change);
  if (result.get_code() == ErrorCode::kUnknownTable && replacement != nullptr &&
      !replacement->replacements.front().source.empty()) {
    throw SqlError(sqlstate::kSerializationFailure, "a table was dropped concurrently: {}",
                   message);
  }
  if (result.get_code() == ErrorCode::kNotFound) {
    throw SqlError(sqlstate::kUndefinedObject, "{}", message);
  }
  throw_if_failed(result.get_status(), result.get_id());
}

}  // namespace

TransactionResult submit_change(const CatalogChange& change, ClusterContext& cluster,
                                SessionTask& task, const ChangeOptions& options) {
  // Only a replacement, for COPY, needs no admin.
  const std::uint64_t id_owner =
      std::holds_alternative<ReplaceTables>(change) ? task.get_id_owner() : 0;
  return task.wait_for_callback<TransactionResult>(
      [&](auto callback) {
        SchemaChanger::submit_change(cluster.client, {change, options}, std::move(callback),
                                     id_owner);
      },
      SessionTask::Interruptible::kNo);
}

Epoch change_schema(const CatalogChange& change, ClusterContext& cluster, SessionTask& task,
                    bool waits_for_durability, const ChangeOptions& options) {
  task.check_interrupts();
  task.check_access();
  const TransactionResult result = submit_change(change, cluster, task, options);
  check_change_result(change, result);
  task.set_unreported_commit(result.get_id());
  cluster.schema.mark_outdated();
  if (waits_for_durability) {
    const auto status = task.wait_for_callback<Status>(
        [&](auto callback) {
          cluster.client.wait_until_durable_async(result.get_epoch(), std::move(callback));
        },
        SessionTask::Interruptible::kNo);
    throw_if_failed(
        status.is_ok() ? status : Status(ErrorCode::kOutcomeUnknown, status.get_message()),
        result.get_id());
  }
  return result.get_epoch();
}

}  // namespace tessdb::gateway
