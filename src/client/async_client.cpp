#include "tessdb/async_client.h"

#include "client/client_components.h"
#include "client/optimistic_runner.h"
#include "client/outcome_query.h"
#include "client/schema_changer.h"
#include "common/errors.h"
#include "engine/program/hidden_tables.h"
#include "engine/program/program_check.h"
#include "engine/program/sequences.h"
#include "engine/program/staged_table_name.h"

namespace tessdb {
namespace {

using Task = std::function<void(ClientComponents&)>;

// Returns the home of an execution, as far as the cached catalog and hints determine it.
Result<PartitionId> predict_home(ClientComponents& client, const PreparedTransaction& transaction,
                                 ByteView parameters) {
  const LocalPointer<CachedProgram> program = client.programs.find_or_add(transaction);
  TESSDB_RETURN_IF_ERROR(program->compile(client.catalog));
  if (!program->compiled) {
    return client.router.choose_online_partition();
  }
  BoundProgram& bound = client.bound_program;
  TESSDB_RETURN_IF_ERROR(bound.set_parameters(*program->compiled, parameters));
  HintResolver hints(client.dispatcher, *client.hint_cache);
  hints.set_keys(bound);
  hints.read_cache();
  TESSDB_RETURN_IF_ERROR(bound.route_operations(hints.encode_hints(), client.get_topology()));
  return !bound.needs_partition(bound.get_home()) &&
                 client.router.get_route(bound.get_home()).is_offline
             ? client.router.choose_online_partition()
             : bound.get_home();
}

std::vector<TableSchema> list_schemas(const Catalog& catalog) {
  std::vector<TableSchema> schemas;
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!is_hidden_table(name)) {
      schemas.push_back(table->schema);
    }
  }
  return schemas;
}

// Returns a task that fetches the catalog and passes read(catalog) to `callback`.
template <typename T, typename Read>
Task make_catalog_task(ResultCallback<T> callback, Read read) {
  return [callback = std::move(callback), read](ClientComponents& client) {
    client.catalog.fetch_catalog(kAnyPartition, [callback, read, &client](const Status& status) {
      callback(status.is_ok() ? read(client.catalog.get_catalog()) : Result<T>(status));
    });
  };
}

// Returns a task that watches `epoch` and passes read(answer) to `callback`.
template <typename T, typename Read>
Task make_epoch_task(Epoch epoch, EpochWatcher::Wait wait, std::function<void(T)> callback,
                     Read read) {
  return [=, callback = std::move(callback)](ClientComponents& client) {
    client.epochs.watch_epoch(
        epoch, wait, [callback, read](const Result<EpochWatcher::Answer>& answer) {
          callback(answer.is_ok() ? T(std::invoke(read, *answer)) : T(answer.get_status()));
        });
  };
}

Status check_durability(Epoch epoch, const EpochWatcher::Answer& answer) {
  if (answer.status == EpochStatus::kUnknown) {
    return make_error(ErrorCode::kOutcomeUnknown,
                      "a declaration may have kept only some commits of epoch {}; query the "
                      "outcome of the transaction ID",
                      epoch);
  }
  return answer.status == EpochStatus::kDurable
             ? Status()
             : make_error(ErrorCode::kAborted, "epoch {} was lost in a cluster recovery", epoch);
}

Status make_no_standby_error() {
  return {ErrorCode::kFailedPrecondition, "the cluster has no standby"};
}

ReplicaComparison compare_digests(PartitionId partition, const DigestReply& reply) {
  ReplicaComparison comparison{.partition = partition, .is_identical = !reply.replicas.empty()};
  for (const ReplicaDigest& replica : reply.replicas) {
    comparison.nodes.push_back(replica.node);
    comparison.row_count = reply.replicas.front().digest.row_count;
    comparison.is_identical &= replica.digest == reply.replicas.front().digest;
  }
  return comparison;
}

void request_digests(ClientComponents& client,
                     const ResultCallback<std::vector<ReplicaComparison>>& callback) {
  struct Progress {
    Result<std::vector<ReplicaComparison>> comparisons;
    std::size_t unanswered_count;
  };
  const std::size_t partition_count = client.router.get_partition_count();
  const auto progress = std::make_shared<Progress>(
      Progress{std::vector<ReplicaComparison>(partition_count), partition_count});
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    client.dispatcher.submit_query<DigestReply>(
        {partition, client.context.compute_deadline()}, DigestRequest{},
        [progress, partition, callback](const Result<DigestReply>& reply) {
          if (!reply.is_ok()) {
            progress->comparisons = reply.get_status();
          } else if (progress->comparisons.is_ok()) {
            (*progress->comparisons)[partition.value] = compare_digests(partition, *reply);
          }
          if (--progress->unanswered_count == 0) {
            callback(std::move(progress->comparisons));
          }
        });
  }
}

// Any request opens the connection; a catalog request is the cheapest that has an answer.
void contact_partitions(ClientComponents& client, const StatusCallback& callback) {
  struct Progress {
    std::size_t unanswered_count;
    Status status{};
  };
  const std::size_t partition_count = client.router.get_partition_count();
  const auto progress = std::make_shared<Progress>(Progress{partition_count});
  for (PartitionId partition; partition.value < partition_count; ++partition.value) {
    client.catalog.fetch_catalog(
        partition, [progress, callback, partition, &client](const Status& status) {
          if (progress->status.is_ok() && !client.router.get_route(partition).is_offline) {
            progress->status = status;
          }
          if (--progress->unanswered_count == 0) {
            callback(progress->status);
          }
        });
  }
}

// Returns a task that calls run(client, callback) once the view, an epoch and a catalog are
// known.
template <typename Callback, typename Run>
Task make_connected_task(Callback callback, Run run) {
  return [callback = std::move(callback), run](ClientComponents& client) {
    if (client.catalog.is_valid()) {
      return run(client, callback);
    }
    client.catalog.fetch_catalog(kAnyPartition, [callback, run, &client](const Status& status) {
      status.is_ok() ? run(client, callback) : callback(status);
    });
  };
}

}  // namespace

void AsyncClient::warm_up_async(StatusCallback callback) {
  post([](ClientComponents& client) { client.hint_cache->prefault_memory(); });
  post(make_connected_task(std::move(callback), contact_partitions));
}

void AsyncClient::create_transaction_id_async(const PreparedTransaction& transaction,
                                              Parameters parameters,
                                              ResultCallback<TransactionId> callback) {
  Buffer buffer;
  append_parameters(buffer, parameters);
  post(make_connected_task(
      std::move(callback), [transaction, encoded_parameters = std::string(buffer.get_view())](
                               ClientComponents& client, const auto& complete) {
        // Any home is correct, and the execution will report what is wrong with the arguments.
        const Result<PartitionId> home = predict_home(client, transaction, encoded_parameters);
        WriteSession& session = *client.sessions.get_open_session(SessionKind::kApplication);
        complete(session.create_id(home.is_ok() ? *home : client.router.choose_online_partition()));
      }));
}

void AsyncClient::create_owned_transaction_id_async(std::uint64_t id_owner,
                                                    ResultCallback<TransactionId> callback) {
  post(make_connected_task(
      std::move(callback), [id_owner](ClientComponents& client, const auto& complete) {
        complete(client.sessions.get_open_session(SessionKind::kApplication, id_owner)
                     ->create_id(client.router.choose_online_partition()));
      }));
}

void AsyncClient::prepare_async(const Program& program,
                                ResultCallback<PreparedTransaction> callback) {
  post(make_catalog_task(std::move(callback),
                         [transaction = PreparedTransaction(program)](
                             const Catalog& catalog) -> Result<PreparedTransaction> {
                           TESSDB_ASSIGN_OR_RETURN(
                               compiled, compile_program(transaction.get_encoding(), catalog));
                           TESSDB_RETURN_IF_ERROR(check_program(*compiled));
                           return transaction;
                         }));
}

void AsyncClient::run_optimistic_async(OptimisticBody body, const TransactionOptions& options,
                                       TransactionCallback callback) {
  post([runner = std::make_shared<OptimisticRunner>(
            *this, std::move(body), options, std::move(callback))](ClientComponents& client) {
    runner->start(client);
  });
}

void AsyncClient::get_outcome_async(const TransactionId& id,
                                    std::function<void(OutcomeResult)> callback) {
  post([id, callback = std::move(callback)](ClientComponents& client) {
    OutcomeQuery::submit(client, id, callback);
  });
}

void AsyncClient::get_durable_epoch_async(ResultCallback<Epoch> callback) {
  post(make_epoch_task({}, EpochWatcher::Wait::kNone, std::move(callback),
                       &EpochWatcher::Answer::durable_epoch));
}

void AsyncClient::get_epoch_status_async(Epoch epoch, ResultCallback<EpochStatus> callback) {
  post(make_epoch_task(epoch, EpochWatcher::Wait::kNone, std::move(callback),
                       &EpochWatcher::Answer::status));
}

void AsyncClient::wait_until_durable_async(Epoch epoch, StatusCallback callback) {
  post(make_epoch_task(epoch, EpochWatcher::Wait::kUntilDurable, std::move(callback),
                       std::bind_front(check_durability, epoch)));
}

void AsyncClient::get_protected_epoch_async(ResultCallback<Epoch> callback) {
  post(make_epoch_task({}, EpochWatcher::Wait::kNone, std::move(callback),
                       [](EpochWatcher::Answer answer) {
                         return answer.protected_epoch ? Result<Epoch>(*answer.protected_epoch)
                                                       : make_no_standby_error();
                       }));
}

void AsyncClient::wait_until_protected_async(Epoch epoch, StatusCallback callback) {
  post(make_epoch_task(epoch, EpochWatcher::Wait::kUntilProtected, std::move(callback),
                       [epoch](EpochWatcher::Answer answer) {
                         TESSDB_RETURN_IF_ERROR(check_durability(epoch, answer));
                         return answer.is_protected ? Status() : make_no_standby_error();
                       }));
}

void AsyncClient::create_table_async(TableSchema schema, TransactionCallback callback) {
  create_table_with_exclusive_names_async(std::move(schema), {}, std::move(callback));
}

void AsyncClient::create_table_with_exclusive_names_async(TableSchema schema,
                                                          std::vector<std::string> exclusive_names,
                                                          TransactionCallback callback) {
  SchemaChanger::submit_change(
      *this,
      {CreateTable{.schema = std::move(schema), .exclusive_names = std::move(exclusive_names)}},
      std::move(callback));
}

void AsyncClient::drop_table_async(std::string table, TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {DropTable{std::move(table)}}, std::move(callback));
}

void AsyncClient::add_column_async(std::string table, ColumnSchema column,
                                   TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {AddColumn{std::move(table), std::move(column)}},
                               std::move(callback));
}

void AsyncClient::truncate_table_async(std::string table, bool restarts_sequences,
                                       TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {TruncateTable{std::move(table), restarts_sequences}},
                               std::move(callback));
}

void AsyncClient::create_index_async(std::string table, IndexSchema index,
                                     TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {CreateIndex{std::move(table), std::move(index)}},
                               std::move(callback));
}

void AsyncClient::add_unique_key_async(std::string table, UniqueKeySchema key,
                                       TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {AddUniqueKey{std::move(table), std::move(key)}},
                               std::move(callback));
}

void AsyncClient::drop_index_async(std::string table, std::string name,
                                   TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {DropIndex{std::move(table), std::move(name)}},
                               std::move(callback));
}

void AsyncClient::replace_tables_async(std::vector<TableReplacement> replacements,
                                       TransactionCallback callback) {
  replace_tables_async(std::move(replacements), std::nullopt, std::move(callback));
}

void AsyncClient::replace_tables_async(std::vector<TableReplacement> replacements,
                                       std::optional<SchemaVersion> unchanged_since,
                                       TransactionCallback callback, std::uint64_t id_owner) {
  SchemaChanger::submit_change(*this, {ReplaceTables{std::move(replacements), unchanged_since}},
                               std::move(callback), id_owner);
}

void AsyncClient::change_sql_objects_async(std::vector<SqlObjectChange> changes,
                                           TransactionCallback callback) {
  SchemaChanger::submit_change(*this, {ChangeSqlObjects{std::move(changes)}}, std::move(callback));
}

void AsyncClient::finish_restore_async(std::uint64_t restore_id, TransactionCallback callback,
                                       std::vector<std::string> trimmed_tables) {
  SchemaChanger::submit_change(*this, {FinishRestore{restore_id, std::move(trimmed_tables)}},
                               std::move(callback));
}

void AsyncClient::finish_char_migration_async(std::string table, std::uint64_t table_id,
                                              std::vector<std::string> varchar_columns,
                                              TransactionCallback callback) {
  SchemaChanger::submit_change(
      *this,
      {FinishCharMigration{std::move(table), TableId{static_cast<std::uint32_t>(table_id)},
                           std::move(varchar_columns)}},
      std::move(callback));
}

void AsyncClient::allocate_sequence_values_async(std::string table, std::string column,
                                                 std::uint32_t count,
                                                 ResultCallback<std::int64_t> callback) {
  post([table = std::move(table), column = std::move(column), count,
        callback = std::move(callback)](ClientComponents& client) {
    const auto allocate_values = [=, &client](const Status& status) {
      status.is_ok() ? client.sequences.allocate_values(
                           table, column, {count, client.context.compute_deadline(), callback})
                     : callback(status);
    };
    find_sequence(client.catalog.get_catalog(), table, column).is_ok()
        ? allocate_values({})
        : client.catalog.fetch_catalog(kAnyPartition, allocate_values);
  });
}

void AsyncClient::get_schema_async(ResultCallback<SchemaSnapshot> callback) {
  post(make_catalog_task(std::move(callback), [](const Catalog& catalog) {
    SchemaSnapshot snapshot{catalog.get_version(), list_schemas(catalog)};
    for (const TableSchema& schema : snapshot.tables) {
      const Table* table = *catalog.find_table(schema.name);
      snapshot.sequence_ids.push_back(table->list_ids().sequences.value);
      snapshot.table_ids.push_back(table->id.value);
      if (table->needs_char_migration()) {
        snapshot.untrimmed_tables.insert(schema.name);
      }
    }
    snapshot.sql_objects = catalog.get_sql_objects();
    return snapshot;
  }));
}

void AsyncClient::list_tables_async(ResultCallback<std::vector<TableSchema>> callback) {
  post(make_catalog_task(std::move(callback), list_schemas));
}

void AsyncClient::describe_table_async(std::string table, ResultCallback<TableSchema> callback) {
  post(make_catalog_task(std::move(callback),
                         [name = std::move(table)](const Catalog& catalog) -> Result<TableSchema> {
                           TESSDB_ASSIGN_OR_RETURN(found_table, catalog.find_table(name));
                           return found_table->schema;
                         }));
}

void AsyncClient::open_scan_async(std::vector<ScanQuery> queries,
                                  ResultCallback<ScanCursor> callback) {
  post([queries = std::move(queries), callback = std::move(callback)](ClientComponents& client) {
    client.scans.open_scan(queries, callback);
  });
}

void AsyncClient::read_scan_page_async(const ScanCursor& cursor,
                                       ResultCallback<ScanPage> callback) {
  post([cursor, callback = std::move(callback)](ClientComponents& client) {
    client.scans.read_page(cursor, callback);
  });
}

void AsyncClient::compare_replicas_async(ResultCallback<std::vector<ReplicaComparison>> callback) {
  post(make_connected_task(std::move(callback), request_digests));
}

}  // namespace tessdb
