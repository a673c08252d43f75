#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "tessdb/scan.h"
#include "tessdb/schema.h"
#include "tessdb/subscription.h"
#include "tessdb/transaction.h"

namespace tessdb {

template <typename T>
using ResultCallback = std::function<void(Result<T>)>;
using StatusCallback = std::function<void(Status)>;

// The comparison of the whole state of one partition's live replicas.
struct ReplicaComparison {
  PartitionId partition;
  std::vector<NodeId> nodes;
  std::uint64_t row_count = 0;  // Of the first of `nodes`, hidden tables included.
  bool is_identical = false;
};

struct SchemaSnapshot {
  SchemaVersion version;
  std::vector<TableSchema> tables;
  // Parallel to `tables`. An ID changes when the table's sequences start again from 1.
  std::vector<std::uint64_t> sequence_ids{};
  // Parallel to `tables`. An ID changes when the table is truncated, replaced or created again.
  std::vector<std::uint64_t> table_ids{};
  // The tables in which a char value may have the trailing spaces of release 0.1.0, until the
  // servers have removed them.
  std::set<std::string> untrimmed_tables{};
  std::vector<SqlObject> sql_objects{};  // In name order.
};

struct ClientComponents;
class AsyncOptimisticTransaction;

// It must call its second argument exactly once. The transaction is valid until then.
using OptimisticBody = std::function<void(AsyncOptimisticTransaction&, StatusCallback)>;

// The asynchronous calls of Client. Each runs its callback exactly once, and never from within the
// call itself. A callback must not block or throw; it may start further asynchronous calls.
// Concurrent calls have no order.
class AsyncClient {
 public:
  AsyncClient() = default;
  AsyncClient(const AsyncClient&) = delete;
  AsyncClient& operator=(const AsyncClient&) = delete;
  virtual ~AsyncClient() = default;

  // Connects to the primary of every partition and makes the hint cache resident. Without it, the
  // first transactions wait for both.
  void warm_up_async(StatusCallback callback);

  // Fails if no parameters could make `program` valid under the current schema: for an unknown
  // name, a malformed operation, an exceeded limit or a type error.
  void prepare_async(const Program& program, ResultCallback<PreparedTransaction> callback);

  // Executes `transaction` atomically, at most once. Failovers are retried until the timeout.
  void execute_async(const PreparedTransaction& transaction, Parameters parameters,
                     const TransactionOptions& options, TransactionCallback callback) {
    submit({transaction, parameters, options}, std::move(callback));
  }

  // Calls `body` on the thread that runs callbacks, and commits once `body` has passed a success to
  // its own callback. After kConflict it starts again, with a randomized backoff. The timeout of
  // `options` covers all calls of all attempts. `options` must have no ID.
  void run_optimistic_async(OptimisticBody body, const TransactionOptions& options,
                            TransactionCallback callback);

  // Creates an ID for TransactionOptions::id, without a round trip. Use it within a few minutes.
  // It works for any write, and is fastest for `transaction` with these `parameters`.
  void create_transaction_id_async(const PreparedTransaction& transaction, Parameters parameters,
                                   ResultCallback<TransactionId> callback);
  // Likewise, with TransactionOptions::id_owner.
  void create_owned_transaction_id_async(std::uint64_t id_owner,
                                         ResultCallback<TransactionId> callback);
  // Returns the final, durable outcome of a transaction of any client of this user; for the roles
  // gateway and admin, of any user. One that has not executed yet is aborted.
  void get_outcome_async(const TransactionId& id, std::function<void(OutcomeResult)> callback);

  void get_durable_epoch_async(ResultCallback<Epoch> callback);
  void get_epoch_status_async(Epoch epoch, ResultCallback<EpochStatus> callback);
  // Fails with kAborted if a cluster recovery lost `epoch`, and with kOutcomeUnknown if its status
  // is EpochStatus::kUnknown.
  void wait_until_durable_async(Epoch epoch, StatusCallback callback);
  // A protected epoch survives the loss of the site. Both fail with kFailedPrecondition without a
  // standby. The wait fails like wait_until_durable_async, also if a promotion has lost `epoch`.
  void get_protected_epoch_async(ResultCallback<Epoch> callback);
  void wait_until_protected_async(Epoch epoch, StatusCallback callback);

  // Schema changes are transactions: their results have an ID and an epoch.
  void create_table_async(TableSchema schema, TransactionCallback callback);
  // Also fails with kConflict if another table, or an index or key of one, has one of the
  // `exclusive_names`. A primary key has its name in SQL.
  void create_table_with_exclusive_names_async(TableSchema schema,
                                               std::vector<std::string> exclusive_names,
                                               TransactionCallback callback);
  void drop_table_async(std::string table, TransactionCallback callback);
  void add_column_async(std::string table, ColumnSchema column, TransactionCallback callback);
  void truncate_table_async(std::string table, bool restarts_sequences,
                            TransactionCallback callback);
  // These two complete once the index or key is ready, while writes continue. If existing rows
  // violate a unique key, it is dropped again. Repeating a call resumes an interrupted build.
  void create_index_async(std::string table, IndexSchema index, TransactionCallback callback);
  void add_unique_key_async(std::string table, UniqueKeySchema key, TransactionCallback callback);
  // Drops an index or a unique key.
  void drop_index_async(std::string table, std::string name, TransactionCallback callback);
  // Makes all replacements in one transaction, which publishes a bulk load atomically.
  void replace_tables_async(std::vector<TableReplacement> replacements,
                            TransactionCallback callback);
  // Also fails with kConflict if a replaced table has got a row, or a new value, under a schema
  // version after `unchanged_since`. See TransactionOptions for `id_owner`.
  void replace_tables_async(std::vector<TableReplacement> replacements,
                            std::optional<SchemaVersion> unchanged_since,
                            TransactionCallback callback, std::uint64_t id_owner = 0);
  // Makes all changes in one transaction.
  void change_sql_objects_async(std::vector<SqlObjectChange> changes, TransactionCallback callback);
  // Opens every table with this TableSchema::restore_id to programs.
  // `trimmed_tables` are those in which no char value has trailing spaces, so that they need
  // no migration.
  void finish_restore_async(std::uint64_t restore_id, TransactionCallback callback,
                            std::vector<std::string> trimmed_tables = {});
  // For the servers, which remove the trailing spaces of SchemaSnapshot::untrimmed_tables.
  // `varchar_columns` keep them, and change their type.
  void finish_char_migration_async(std::string table, std::uint64_t table_id,
                                   std::vector<std::string> varchar_columns,
                                   TransactionCallback callback);

  // Returns the first of `count` consecutive values of the sequence of a column whose default uses
  // next_value(). An insert that omits the column needs no such call.
  void allocate_sequence_values_async(std::string table, std::string column, std::uint32_t count,
                                      ResultCallback<std::int64_t> callback);

  // These reflect every acknowledged schema change. Tables are listed in name order.
  void get_schema_async(ResultCallback<SchemaSnapshot> callback);
  void list_tables_async(ResultCallback<std::vector<TableSchema>> callback);
  void describe_table_async(std::string table, ResultCallback<TableSchema> callback);

  // Opens one snapshot for all `queries`. It includes every commit acknowledged before this call.
  void open_scan_async(std::vector<ScanQuery> queries, ResultCallback<ScanCursor> callback);
  // Reads the next page; one call at a time for each scan. The restart of all replicas of a
  // partition, or a pause of transaction.scan_idle_timeout between calls, fails the scan with
  // kAborted.
  void read_scan_page_async(const ScanCursor& cursor, ResultCallback<ScanPage> callback);

  // Retains the changes of `tables`, or of all if it is empty, after the returned epoch. Every
  // commit that starts after the return is later. Repeating a call that was interrupted completes
  // it. This call and the next one require the admin role.
  void create_subscription_async(std::string name, std::vector<std::string> tables,
                                 ResultCallback<Epoch> callback);
  void drop_subscription_async(std::string name, StatusCallback callback);
  void list_subscriptions_async(ResultCallback<std::vector<SubscriptionInfo>> callback);
  // Continues after `position`, the epoch of the last batch that the consumer has stored, or else
  // after the last acknowledged one. Fails with kExpired if later changes were acknowledged.
  void open_subscription_async(std::string name, std::optional<Epoch> position,
                               ResultCallback<SubscriptionCursor> callback);
  // Waits for the next batch; one call at a time for each cursor. After kUnavailable, call it
  // again. kExpired means that the cluster no longer has the changes. This call and the next one
  // require the write role.
  void read_changes_async(const SubscriptionCursor& cursor, ResultCallback<ChangeBatch> callback);
  // Stores the position of `batch` in the cluster, which then releases the log up to it. Call it
  // every second or so, also for empty batches, once the consumer's output is durable.
  void acknowledge_changes_async(const ChangeBatch& batch, StatusCallback callback);

  // Compares the replicas of each partition, while writes continue. Requires the admin role.
  void compare_replicas_async(ResultCallback<std::vector<ReplicaComparison>> callback);

  // Returns the time by which rows expire, to within 250 ms and a round trip, even if this host's
  // clock is wrong. It is thread-safe and does not block.
  [[nodiscard]] virtual Timestamp get_cluster_time() const = 0;

  // The arguments of one execution.
  struct Submission {
    const PreparedTransaction& transaction;
    Parameters parameters;
    const TransactionOptions& options;
    std::string_view read_set{};       // Earlier reads of an optimistic transaction, to validate.
    bool is_optimistic_read = false;   // Discards writes and returns a read set.
    bool skips_unique_checks = false;  // For an optimistic read.
    std::string_view extension{};      // An encoded RequestExtension. It excludes a read set.
  };

 protected:
  friend class AsyncOptimisticTransaction;
  friend class MinimumCallTimeout;
  friend class OptimisticRunner;
  friend class SchemaChanger;
  friend class SlicedTransaction;
  friend class TransactionLeases;

  virtual void submit(const Submission& submission, TransactionCallback&& callback) = 0;
  // Runs `task` later, on the thread that runs callbacks.
  virtual void post(std::function<void(ClientComponents&)> task) = 0;
};

}  // namespace tessdb
