#include "benchmarks/bench/dataset_registry.h"
#include "common/errors.h"
#include "transfer/progress.h"

namespace tessdb::bench {
namespace {

// Consecutive subscribers.
struct Shard {
  std::uint32_t index = 0;
  std::uint32_t count = 1;

  [[nodiscard]] std::uint32_t get_begin(std::uint64_t subscriber_count) const {
    return subscriber_count * index / count;
  }
  [[nodiscard]] std::uint32_t get_end(std::uint64_t subscriber_count) const {
    return subscriber_count * (index + 1) / count;
  }
};

// The rows of bench_dataset that describe a sharded load.
std::string get_shard_count_name(const DatasetKind& kind) { return kind.name + "/shards"; }
std::string get_planned_count_name(const DatasetKind& kind) { return kind.name + "/subscribers"; }
// A repeated shard generates the same rows from its seed. The seed of a finished one is 0.
std::string get_seed_name(const DatasetKind& kind, std::uint32_t shard_index) {
  return fmt::format("{}/seed/{}", kind.name, shard_index);
}

// Returns 0 unless the last load was a sharded one.
Result<std::uint32_t> read_shard_count(Client& client, const DatasetKind& kind) {
  Result<std::uint32_t> count = read_dataset_number(client, get_shard_count_name(kind));
  return count.get_code() == ErrorCode::kNotFound ? Result<std::uint32_t>(0U) : count;
}

// Drops the tables of an earlier load.
Status begin_load(Client& client, const DatasetKind& kind, const Dataset& dataset) {
  TESSDB_ASSIGN_OR_RETURN(existing_tables,
                          list_loaded_tables(client, kind, dataset, /*requires_marks=*/true));
  TESSDB_ASSIGN_OR_RETURN(shard_count, read_shard_count(client, kind));
  std::map<std::string, std::uint32_t> numbers = {{kind.name, 0}};
  if (shard_count > 0) {
    numbers[get_shard_count_name(kind)] = 0;
  }
  TESSDB_RETURN_IF_ERROR(write_dataset_numbers(client, numbers));
  for (const std::string& table : existing_tables) {
    TESSDB_RETURN_IF_ERROR(client.drop_table(table));
  }
  return {};
}

Status create_tables(Client& client, const Dataset& dataset) {
  for (TableSchema schema : dataset.get_schemas()) {
    mark_dataset_table(schema);
    TESSDB_RETURN_IF_ERROR(client.create_table(schema));
  }
  return {};
}

Status fill_tables(Client& client, const Dataset& dataset, std::uint32_t subscriber_count,
                   Shard shard, std::uint64_t seed) {
  TableLoaders loaders;
  for (const TableSchema& schema : dataset.get_schemas()) {
    loaders.emplace_back(client, schema).share_concurrency(shard.count);
  }
  Random random(seed);
  transfer::ProgressPrinter progress("loading subscribers");
  const std::uint32_t end_index = shard.get_end(subscriber_count);
  for (std::uint32_t index = shard.get_begin(subscriber_count); index < end_index; ++index) {
    dataset.insert_subscriber(index, random, loaders);
    progress.add_rows(1);
    for (const transfer::BulkLoader& loader : loaders) {
      TESSDB_RETURN_IF_ERROR(loader.get_error());
    }
  }
  for (transfer::BulkLoader& loader : loaders) {
    TESSDB_RETURN_IF_ERROR(loader.finish());
  }
  return {};
}

Result<std::uint32_t> count_pending_shards(Client& client, const DatasetKind& kind,
                                           std::uint32_t shard_count) {
  std::uint32_t pending_count = 0;
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    TESSDB_ASSIGN_OR_RETURN(seed, read_dataset_number(client, get_seed_name(kind, index)));
    pending_count += seed != 0 ? 1 : 0;
  }
  return pending_count;
}

Report make_report(const DatasetKind& kind, std::uint32_t subscriber_count, TimePoint start_time) {
  return {{{"workload", kind.name},
           {"subscriber_count", subscriber_count},
           {"duration_seconds", to_seconds(std::chrono::steady_clock::now() - start_time)}}};
}

}  // namespace

Status load_dataset(Client& client, const Dataset& dataset, std::uint32_t subscriber_count,
                    std::uint64_t seed) {
  TESSDB_RETURN_IF_ERROR(create_tables(client, dataset));
  return fill_tables(client, dataset, subscriber_count, {}, seed);
}

Result<Report> load_workload(const std::string& config_path, const std::string& workload,
                             std::uint32_t subscriber_count) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  const std::unique_ptr<Dataset> dataset = kind->create_dataset(subscriber_count);
  TESSDB_RETURN_IF_ERROR(begin_load(*client, *kind, *dataset));
  TESSDB_RETURN_IF_ERROR(
      load_dataset(*client, *dataset, subscriber_count, generate_unique_number()));
  TESSDB_RETURN_IF_ERROR(write_dataset_numbers(*client, {{kind->name, subscriber_count}}));
  return make_report(*kind, subscriber_count, start_time);
}

Result<Report> begin_sharded_load(const std::string& config_path, const std::string& workload,
                                  std::uint32_t subscriber_count, std::uint32_t shard_count) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  const std::unique_ptr<Dataset> dataset = kind->create_dataset(subscriber_count);
  TESSDB_RETURN_IF_ERROR(begin_load(*client, *kind, *dataset));
  TESSDB_RETURN_IF_ERROR(create_tables(*client, *dataset));
  std::map<std::string, std::uint32_t> numbers = {
      {get_shard_count_name(*kind), shard_count},
      {get_planned_count_name(*kind), subscriber_count}};
  for (std::uint32_t index = 0; index < shard_count; ++index) {
    numbers[get_seed_name(*kind, index)] = static_cast<std::uint32_t>(generate_unique_number()) | 1;
  }
  TESSDB_RETURN_IF_ERROR(write_dataset_numbers(*client, numbers));
  Report report = make_report(*kind, subscriber_count, start_time);
  report.fields["pending_shard_count"] = shard_count;
  return report;
}

Result<Report> load_shard(const std::string& config_path, const std::string& workload,
                          std::uint32_t shard_index) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  TESSDB_ASSIGN_OR_RETURN(shard_count, read_shard_count(*client, *kind));
  if (shard_count == 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no sharded load of {0} has begun; run `tessdb bench load --workload {0} "
                      "--subscribers N --shards K`",
                      kind->name);
  }
  if (shard_index >= shard_count) {
    return make_error(ErrorCode::kInvalidArgument, "--shard is {}; expected less than {}",
                      shard_index, shard_count);
  }
  TESSDB_ASSIGN_OR_RETURN(subscriber_count,
                          read_dataset_number(*client, get_planned_count_name(*kind)));
  const std::string seed_name = get_seed_name(*kind, shard_index);
  TESSDB_ASSIGN_OR_RETURN(seed, read_dataset_number(*client, seed_name));
  if (seed != 0) {
    TESSDB_RETURN_IF_ERROR(fill_tables(*client, *kind->create_dataset(subscriber_count),
                                       subscriber_count, {shard_index, shard_count}, seed));
    TESSDB_RETURN_IF_ERROR(write_dataset_numbers(*client, {{seed_name, 0}}));
  }
  // Each shard writes before it reads, so at least one finds that none is pending.
  TESSDB_ASSIGN_OR_RETURN(pending_count, count_pending_shards(*client, *kind, shard_count));
  if (pending_count == 0) {
    TESSDB_RETURN_IF_ERROR(write_dataset_numbers(*client, {{kind->name, subscriber_count}}));
  }
  Report report = make_report(*kind, subscriber_count, start_time);
  report.fields["pending_shard_count"] = pending_count;
  return report;
}

}  // namespace tessdb::bench
