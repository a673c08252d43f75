#include "gateway/executor/schema_change.h"

#include "common/errors.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {
namespace {

struct ChangeSubmitter {
  void operator()(const CreateTable& change) {
    client.create_table_with_exclusive_names_async(change.schema, change.exclusive_names, callback);
  }
  void operator()(const DropTable& change) { client.drop_table_async(change.table, callback); }
  void operator()(const AddColumn& change) {
    client.add_column_async(change.table, change.column, callback);
  }
  void operator()(const CreateIndex& change) {
    client.create_index_async(change.table, change.index, callback);
  }
  void operator()(const AddUniqueKey& change) {
    client.add_unique_key_async(change.table, change.key, callback);
  }
  void operator()(const DropIndex& change) {
    client.drop_index_async(change.table, change.name, callback);
  }
  void operator()(const TruncateTable& change) {
    client.truncate_table_async(change.table, change.restarts_sequences, callback);
  }
  void operator()(const ReplaceTables& change) {
    client.replace_tables_async(change.replacements, change.unchanged_since, callback, id_owner);
  }
  void operator()(const ChangeSqlObjects& change) {
    client.change_sql_objects_async(change.changes, callback);
  }
  void operator()(const FinishIndex& /*change*/) {
    TESSDB_CHECK(false, "no statement finishes an index");
  }
  void operator()(const FinishRestore& /*change*/) {
    TESSDB_CHECK(false, "no statement finishes a restore");
  }
  void operator()(const FinishCharMigration& /*change*/) {
    TESSDB_CHECK(false, "no statement finishes a migration");
  }

  AsyncClient& client;
  TransactionCallback callback;
  std::uint64_t id_owner = 0;  // Only a replacement, for COPY, needs no admin.
};

void check_change_result(const CatalogChange& change, const TransactionResult& result) {
  const std::string& message = result.get_status().get_message();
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
                                SessionTask& task) {
  return task.wait_for_callback<TransactionResult>(
      [&](auto callback) {
        std::visit(ChangeSubmitter{cluster.client, std::move(callback), task.get_id_owner()},
                   change);
      },
      SessionTask::Interruptible::kNo);
}

Epoch change_schema(const CatalogChange& change, ClusterContext& cluster, SessionTask& task,
                    bool waits_for_durability) {
  task.check_interrupts();
  task.check_access();
  const TransactionResult result = submit_change(change, cluster, task);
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
