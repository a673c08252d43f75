#pragma once

// The tessdb client library. docs/manual/client.md is its guide.

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tessdb/async_client.h"
#include "tessdb/client_options.h"
#include "tessdb/optimistic_transaction.h"

namespace tessdb {

class ClientDriver;
class ClusterTime;
class DriverHandle;
struct Topology;

struct KeyLocation {
  PartitionId partition;
  GroupId group;
};

// A connection to a cluster. ClientOptions::threading determines its thread safety. In the child of
// a fork, every call on an inherited client fails with kFailedPrecondition.
class Client final : public AsyncClient {
 public:
  // Connects to the cluster that `config_file` describes. The user is $TESSDB_USER, or "admin". The
  // password is $TESSDB_PASSWORD, or the file USER_password in the credentials directory.
  static Result<std::unique_ptr<Client>> connect(const std::filesystem::path& config_file,
                                                 const ClientOptions& options = {});
  // Connects through any of `addresses`, each the "HOST:PORT" of a data node.
  static Result<std::unique_ptr<Client>> connect(const std::vector<std::string>& addresses,
                                                 const Credentials& credentials,
                                                 const ClientOptions& options = {});

  // Completes unfinished calls with kCancelled, or kOutcomeUnknown if a write may have executed.
  // Precondition: it is not called from a callback, and no other thread uses the client.
  ~Client() override;

  // The blocking forms of the calls that AsyncClient documents. In a callback they fail with
  // kFailedPrecondition. A caller-driven client runs the callbacks of other calls meanwhile.
  Status warm_up();
  Result<PreparedTransaction> prepare(const Program& program);
  TransactionResult execute(const PreparedTransaction& transaction, Parameters parameters = {},
                            const TransactionOptions& options = {});
  Result<TransactionId> create_transaction_id(const PreparedTransaction& transaction = {},
                                              Parameters parameters = {});
  OutcomeResult get_outcome(const TransactionId& id);
  Result<Epoch> get_durable_epoch();
  Result<EpochStatus> get_epoch_status(Epoch epoch);
  Status wait_until_durable(Epoch epoch);
  Result<Epoch> get_protected_epoch();
  Status wait_until_protected(Epoch epoch);
  Status create_table(TableSchema schema);
  Status drop_table(std::string table);
  Status add_column(std::string table, ColumnSchema column);
  Status truncate_table(std::string table, bool restarts_sequences = false);
  Status create_index(std::string table, IndexSchema index);
  Status add_unique_key(std::string table, UniqueKeySchema key);
  Status drop_index(std::string table, std::string name);
  Status finish_restore(std::uint64_t restore_id);
  Result<std::int64_t> allocate_sequence_values(std::string table, std::string column,
                                                std::uint32_t count = 1);
  Result<SchemaSnapshot> get_schema();
  Result<std::vector<TableSchema>> list_tables();
  Result<TableSchema> describe_table(std::string table);
  Result<ScanCursor> open_scan(std::vector<ScanQuery> queries);
  Result<ScanPage> read_scan_page(const ScanCursor& cursor);
  Result<Epoch> create_subscription(std::string name, std::vector<std::string> tables = {});
  Status drop_subscription(std::string name);
  Result<std::vector<SubscriptionInfo>> list_subscriptions();
  Result<SubscriptionCursor> open_subscription(std::string name,
                                               std::optional<Epoch> position = {});
  Result<ChangeBatch> read_changes(const SubscriptionCursor& cursor);
  Status acknowledge_changes(const ChangeBatch& batch);
  Result<std::vector<ReplicaComparison>> compare_replicas();

  // Runs a whole scan, calls `visit_page` on the calling thread, and returns the snapshot's epoch.
  // An error from `visit_page` ends the scan.
  Result<Epoch> scan(std::vector<ScanQuery> queries,
                     const std::function<Status(const ScanPage&)>& visit_page);

  // Calls `body` and commits, unless it returns an error. After kConflict it starts again, with a
  // randomized backoff, until the timeout of `options`, which covers all calls of all attempts.
  // `options` must have no ID.
  TransactionResult run_optimistic(const std::function<Status(OptimisticTransaction&)>& body,
                                   const TransactionOptions& options = {});

  // Returns where the rows with these partition key values are stored, for grouping bulk writes.
  // The group is the one at the time of connect. The values must have their columns' types.
  // Neither method blocks, and both are thread-safe.
  [[nodiscard]] KeyLocation locate_key(Parameters partition_key) const;
  [[nodiscard]] std::size_t get_partition_count() const;

  [[nodiscard]] Timestamp get_cluster_time() const override;

  // The remaining methods require Threading::kCallerDriven, and must not be called from a callback.

  // Sends submitted calls, waits up to `max_wait` for input, and runs callbacks. The timeout of a
  // call counts from the poll that first processes it.
  void poll(std::chrono::nanoseconds max_wait = {});
  // Sends submitted transactions without the batch delay, and reads nothing. It runs the callbacks
  // of calls that fail at once.
  void flush();
  // For use inside another event loop: call poll when this descriptor is readable and at
  // get_next_poll_time. Every call on the client can change that time.
  [[nodiscard]] int get_descriptor() const;
  [[nodiscard]] std::chrono::steady_clock::time_point get_next_poll_time() const;

 private:
  friend class GroupProber;
  friend class OptimisticTransaction;

  explicit Client(std::unique_ptr<ClientDriver> driver);
  friend Result<std::unique_ptr<Client>> connect_driver(std::unique_ptr<ClientDriver> driver);

  void submit(const Submission& submission, TransactionCallback&& callback) override;
  void post(std::function<void(ClientComponents&)> task) override;

  [[nodiscard]] ClientDriver& get_driver() const;

  std::unique_ptr<DriverHandle> driver_;
  std::unique_ptr<const Topology> topology_;
  const ClusterTime* cluster_time_ = nullptr;  // The driver owns it.
};

}  // namespace tessdb
