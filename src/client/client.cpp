#include "tessdb/client.h"

#include <thread>

#include "client/client_components.h"
#include "client/driver_handle.h"
#include "client/optimistic_runner.h"
#include "common/errors.h"
#include "engine/program/key_encoding.h"

namespace tessdb {
namespace {

// Calls the asynchronous `method` of `object` and returns a copy of what its callback receives.
template <typename T, typename Object, typename Method, typename... Arguments>
T call_and_wait(ClientDriver& driver, Object* object, Method method, Arguments&&... arguments) {
  if (driver.is_in_callback()) {
    return T(Status(ErrorCode::kFailedPrecondition, "a callback made a blocking call"));
  }
  std::optional<T> result;
  CompletionEvent event;
  std::invoke(method, object, std::forward<Arguments>(arguments)..., [&](auto&& value) {
    result.emplace(std::forward<decltype(value)>(value));
    event.set();
  });
  driver.wait_for(event);
  return std::move(*result);
}

}  // namespace

Client::Client(std::unique_ptr<ClientDriver> driver)
    : driver_(std::make_unique<DriverHandle>(std::move(driver))) {}

Client::~Client() { driver_->shut_down(); }

ClientDriver& Client::get_driver() const { return driver_->get_driver(); }

Result<std::unique_ptr<Client>> connect_driver(std::unique_ptr<ClientDriver> driver) {
  std::unique_ptr<Client> client(new Client(std::move(driver)));
  const auto fetch_topology = [](Client* self, const StatusCallback& callback) {
    self->post([self, callback](ClientComponents& components) {
      components.catalog.fetch_catalog(kAnyPartition, [=, &components](const Status& status) {
        if (status.is_ok()) {
          self->topology_ = std::make_unique<Topology>(components.get_topology());
          self->cluster_time_ = &components.cluster_time;
        }
        callback(status);
      });
    });
  };
  TESSDB_RETURN_IF_ERROR(call_and_wait<Status>(client->get_driver(), client.get(), fetch_topology));
  return client;
}

void Client::submit(const Submission& submission, TransactionCallback&& callback) {
  get_driver().submit(submission, std::move(callback));
}

void Client::post(std::function<void(ClientComponents&)> task) {
  get_driver().post(std::move(task));
}

Status Client::warm_up() {
  return call_and_wait<Status>(get_driver(), this, &Client::warm_up_async);
}

Result<PreparedTransaction> Client::prepare(const Program& program) {
  return call_and_wait<Result<PreparedTransaction>>(get_driver(), this, &Client::prepare_async,
                                                    program);
}

TransactionResult Client::execute(const PreparedTransaction& transaction, Parameters parameters,
                                  const TransactionOptions& options) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::execute_async, transaction,
                                          parameters, options);
}

Result<TransactionId> Client::create_transaction_id(const PreparedTransaction& transaction,
                                                    Parameters parameters) {
  return call_and_wait<Result<TransactionId>>(
      get_driver(), this, &Client::create_transaction_id_async, transaction, parameters);
}

OutcomeResult Client::get_outcome(const TransactionId& id) {
  return call_and_wait<OutcomeResult>(get_driver(), this, &Client::get_outcome_async, id);
}

Result<Epoch> Client::get_durable_epoch() {
  return call_and_wait<Result<Epoch>>(get_driver(), this, &Client::get_durable_epoch_async);
}

Result<EpochStatus> Client::get_epoch_status(Epoch epoch) {
  return call_and_wait<Result<EpochStatus>>(get_driver(), this, &Client::get_epoch_status_async,
                                            epoch);
}

Status Client::wait_until_durable(Epoch epoch) {
  return call_and_wait<Status>(get_driver(), this, &Client::wait_until_durable_async, epoch);
}

Result<Epoch> Client::get_protected_epoch() {
  return call_and_wait<Result<Epoch>>(get_driver(), this, &Client::get_protected_epoch_async);
}

Status Client::wait_until_protected(Epoch epoch) {
  return call_and_wait<Status>(get_driver(), this, &Client::wait_until_protected_async, epoch);
}

Status Client::create_table(TableSchema schema) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::create_table_async,
                                          std::move(schema))
      .get_status();
}

Status Client::drop_table(std::string table) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::drop_table_async,
                                          std::move(table))
      .get_status();
}

Status Client::add_column(std::string table, ColumnSchema column) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::add_column_async,
                                          std::move(table), std::move(column))
      .get_status();
}

Status Client::truncate_table(std::string table, bool restarts_sequences) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::truncate_table_async,
                                          std::move(table), restarts_sequences)
      .get_status();
}

Status Client::create_index(std::string table, IndexSchema index) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::create_index_async,
                                          std::move(table), std::move(index))
      .get_status();
}

Status Client::add_unique_key(std::string table, UniqueKeySchema key) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::add_unique_key_async,
                                          std::move(table), std::move(key))
      .get_status();
}

Status Client::drop_index(std::string table, std::string name) {
  return call_and_wait<TransactionResult>(get_driver(), this, &Client::drop_index_async,
                                          std::move(table), std::move(name))
      .get_status();
}

Status Client::finish_restore(std::uint64_t restore_id) {
  return call_and_wait<TransactionResult>(
             get_driver(), this,
             [restore_id](Client* client, TransactionCallback callback) {
               client->finish_restore_async(restore_id, std::move(callback));
             })
      .get_status();
}

Result<std::int64_t> Client::allocate_sequence_values(std::string table, std::string column,
                                                      std::uint32_t count) {
  return call_and_wait<Result<std::int64_t>>(get_driver(), this,
                                             &Client::allocate_sequence_values_async,
                                             std::move(table), std::move(column), count);
}

Result<SchemaSnapshot> Client::get_schema() {
  return call_and_wait<Result<SchemaSnapshot>>(get_driver(), this, &Client::get_schema_async);
}

Result<std::vector<TableSchema>> Client::list_tables() {
  return call_and_wait<Result<std::vector<TableSchema>>>(get_driver(), this,
                                                         &Client::list_tables_async);
}

Result<TableSchema> Client::describe_table(std::string table) {
  return call_and_wait<Result<TableSchema>>(get_driver(), this, &Client::describe_table_async,
                                            std::move(table));
}

Result<ScanCursor> Client::open_scan(std::vector<ScanQuery> queries) {
  return call_and_wait<Result<ScanCursor>>(get_driver(), this, &Client::open_scan_async,
                                           std::move(queries));
}

Result<ScanPage> Client::read_scan_page(const ScanCursor& cursor) {
  return call_and_wait<Result<ScanPage>>(get_driver(), this, &Client::read_scan_page_async, cursor);
}

Result<Epoch> Client::create_subscription(std::string name, std::vector<std::string> tables) {
  return call_and_wait<Result<Epoch>>(get_driver(), this, &Client::create_subscription_async,
                                      std::move(name), std::move(tables));
}

Status Client::drop_subscription(std::string name) {
  return call_and_wait<Status>(get_driver(), this, &Client::drop_subscription_async,
                               std::move(name));
}

Result<std::vector<SubscriptionInfo>> Client::list_subscriptions() {
  return call_and_wait<Result<std::vector<SubscriptionInfo>>>(get_driver(), this,
                                                              &Client::list_subscriptions_async);
}

Result<SubscriptionCursor> Client::open_subscription(std::string name,
                                                     std::optional<Epoch> position) {
  return call_and_wait<Result<SubscriptionCursor>>(
      get_driver(), this, &Client::open_subscription_async, std::move(name), position);
}

Result<ChangeBatch> Client::read_changes(const SubscriptionCursor& cursor) {
  return call_and_wait<Result<ChangeBatch>>(get_driver(), this, &Client::read_changes_async,
                                            cursor);
}

Status Client::acknowledge_changes(const ChangeBatch& batch) {
  return call_and_wait<Status>(get_driver(), this, &Client::acknowledge_changes_async, batch);
}

Result<std::vector<ReplicaComparison>> Client::compare_replicas() {
  return call_and_wait<Result<std::vector<ReplicaComparison>>>(get_driver(), this,
                                                               &Client::compare_replicas_async);
}

Result<Epoch> Client::scan(std::vector<ScanQuery> queries,
                           const std::function<Status(const ScanPage&)>& visit_page) {
  TESSDB_ASSIGN_OR_RETURN(cursor, open_scan(std::move(queries)));
  for (bool is_finished = false; !is_finished;) {
    TESSDB_ASSIGN_OR_RETURN(page, read_scan_page(cursor));
    TESSDB_RETURN_IF_ERROR(visit_page(page));
    is_finished = page.is_last;
  }
  return cursor.get_epoch();
}

TransactionResult Client::run_optimistic(const std::function<Status(OptimisticTransaction&)>& body,
                                         const TransactionOptions& options) {
  using Clock = std::chrono::steady_clock;
  if (const Status status = check_optimistic_options(options); !status.is_ok()) {
    return TransactionResult(status);
  }
  const TimePoint deadline =
      Clock::now() + resolve_timeout(options.timeout, get_driver().get_options());
  std::minstd_rand random(deadline.time_since_epoch().count());
  for (ConflictRetries retries(deadline);;) {
    OptimisticTransaction transaction(*this, options);
    transaction.deadline_ = deadline;
    const Status status = body(transaction);
    TransactionResult result = status.is_ok() ? transaction.commit() : TransactionResult(status);
    const std::optional<TimePoint> retry_time =
        retries.schedule_retry(result.get_code(), Clock::now(), random());
    if (!retry_time) {
      return result;
    }
    std::this_thread::sleep_until(*retry_time);
  }
}

KeyLocation Client::locate_key(Parameters partition_key) const {
  thread_local Buffer key;
  key.clear();
  for (std::size_t index = 0; index < partition_key.size(); ++index) {
    append_key_value(key, partition_key[index]);
  }
  const PartitionId partition = topology_->get_partition(hash_partition_key(key.get_view()));
  return {partition, topology_->get_group(partition)};
}

std::size_t Client::get_partition_count() const { return topology_->get_partition_count(); }

Timestamp Client::get_cluster_time() const {
  return cluster_time_->get_time(std::chrono::steady_clock::now());
}

void Client::poll(std::chrono::nanoseconds max_wait) {
  TESSDB_CHECK(get_driver().get_options().threading == Threading::kCallerDriven);
  get_driver().poll(max_wait);
}

void Client::flush() {
  TESSDB_CHECK(get_driver().get_options().threading == Threading::kCallerDriven);
  get_driver().flush();
}

int Client::get_descriptor() const { return get_driver().get_descriptor(); }

std::chrono::steady_clock::time_point Client::get_next_poll_time() const {
  return get_driver().get_next_poll_time();
}

OptimisticTransaction::OptimisticTransaction(Client& client, const TransactionOptions& options)
    : AsyncOptimisticTransaction(client, options), blocking_client_(&client) {}

TransactionResult OptimisticTransaction::execute(const PreparedTransaction& statement,
                                                 Parameters parameters) {
  return call_and_wait<TransactionResult>(blocking_client_->get_driver(), this,
                                          &OptimisticTransaction::execute_async, statement,
                                          parameters);
}

TransactionResult OptimisticTransaction::commit() {
  return call_and_wait<TransactionResult>(blocking_client_->get_driver(), this,
                                          &OptimisticTransaction::commit_async);
}

}  // namespace tessdb
