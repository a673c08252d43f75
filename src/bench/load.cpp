#include <atomic>
#include <future>

#include "bench/dataset_registry.h"
#include "common/cpu_affinity.h"
#include "common/errors.h"

namespace tessdb::bench {
namespace {

constexpr std::size_t kMaxThreadCount = 8;
constexpr std::size_t kBatchesInFlightPerThread = 8;
constexpr std::uint32_t kChunkSubscriberCount = 1024;
constexpr std::uint32_t kMinSubscribersPerThread = 50'000;

// Drops the tables of an earlier load. The row in bench_dataset shows that a load created them.
Status create_tables(Client& client, const DatasetKind& kind, const Dataset& dataset) {
  const Result<std::uint32_t> earlier_load = read_subscriber_count(client, kind);
  if (!earlier_load.is_ok() && earlier_load.get_code() != ErrorCode::kNotFound) {
    return earlier_load.get_status();
  }
  std::vector<std::string> existing_tables;
  for (const TableSchema& schema : dataset.get_schemas()) {
    if (Status status = client.describe_table(schema.name).get_status(); status.is_ok()) {
      existing_tables.push_back(schema.name);
    } else if (status.get_code() != ErrorCode::kUnknownTable) {
      return status;
    }
  }
  if (!earlier_load.is_ok() && !existing_tables.empty()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "table {} exists and was not created by `bench load`; drop it first",
                      existing_tables.front());
  }
  TESSDB_RETURN_IF_ERROR(write_subscriber_count(client, kind, 0));
  for (const std::string& table : existing_tables) {
    TESSDB_RETURN_IF_ERROR(client.drop_table(table));
  }
  for (const TableSchema& schema : dataset.get_schemas()) {
    TESSDB_RETURN_IF_ERROR(client.create_table(schema));
  }
  return {};
}

class Loader {
 public:
  Loader(const std::string& config_path, const Dataset& dataset, std::uint32_t subscriber_count)
      : config_path_(config_path), dataset_(dataset), subscriber_count_(subscriber_count) {}

  Status insert_subscribers() {
    std::vector<std::future<Status>> threads(
        std::min<std::size_t>({kMaxThreadCount, list_allowed_cpus().size() / 4 + 1,
                               subscriber_count_ / kMinSubscribersPerThread + 1}));
    for (std::future<Status>& thread : threads) {
      thread = std::async(std::launch::async, [this] { return insert_chunks(); });
    }
    for (std::future<Status>& thread : threads) {
      while (thread.wait_for(1s) == std::future_status::timeout) {
        fmt::print(stderr, "loaded {} of {} subscribers\n",
                   std::min(next_subscriber_index_.load(), subscriber_count_), subscriber_count_);
      }
      TESSDB_RETURN_IF_ERROR(thread.get());
    }
    return {};
  }

 private:
  Status insert_chunks() {
    TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path_));
    CallWindow window(*client, kBatchesInFlightPerThread);
    std::vector<BatchInserter> inserters;
    for (const TableSchema& schema : dataset_.get_schemas()) {
      inserters.emplace_back(schema, window);
    }
    Random random(generate_unique_number());
    while (next_subscriber_index_ < subscriber_count_ && !window.has_failed()) {
      const std::uint32_t begin = next_subscriber_index_.fetch_add(kChunkSubscriberCount);
      const std::uint32_t end = std::min(begin + kChunkSubscriberCount, subscriber_count_);
      for (std::uint32_t index = begin; index < end; ++index) {
        dataset_.insert_subscriber(index, random, inserters);
      }
    }
    next_subscriber_index_ = subscriber_count_;  // After an error, this stops the other threads.
    for (BatchInserter& inserter : inserters) {
      inserter.flush_batches();
    }
    return window.wait_for_calls();
  }

  const std::string& config_path_;
  const Dataset& dataset_;
  const std::uint32_t subscriber_count_;
  std::atomic<std::uint32_t> next_subscriber_index_ = 0;
};

}  // namespace

Result<Report> load_workload(const std::string& config_path, const std::string& workload,
                             std::uint32_t subscriber_count) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  const std::unique_ptr<Dataset> dataset = kind->create_dataset(subscriber_count);
  TESSDB_RETURN_IF_ERROR(create_tables(*client, *kind, *dataset));
  TESSDB_RETURN_IF_ERROR(Loader(config_path, *dataset, subscriber_count).insert_subscribers());
  TESSDB_RETURN_IF_ERROR(write_subscriber_count(*client, *kind, subscriber_count));
  return Report{{{"workload", kind->name},
                 {"subscriber_count", subscriber_count},
                 {"duration_seconds", to_seconds(std::chrono::steady_clock::now() - start_time)}}};
}

}  // namespace tessdb::bench
