#include "benchmarks/bench/dataset_registry.h"
#include "common/errors.h"
#include "transfer/progress.h"

namespace tessdb::bench {
namespace {

// Drops the tables of an earlier load. The row in bench_dataset shows that a load created them.
Status begin_load(Client& client, const DatasetKind& kind, const Dataset& dataset) {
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
  return {};
}

}  // namespace

Status load_dataset(Client& client, const Dataset& dataset, std::uint32_t subscriber_count,
                    std::uint64_t seed) {
  TableLoaders loaders;
  for (const TableSchema& schema : dataset.get_schemas()) {
    TESSDB_RETURN_IF_ERROR(client.create_table(schema));
    loaders.emplace_back(client, schema);
  }
  Random random(seed);
  transfer::ProgressPrinter progress("loading subscribers");
  for (std::uint32_t index = 0; index < subscriber_count; ++index) {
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

Result<Report> load_workload(const std::string& config_path, const std::string& workload,
                             std::uint32_t subscriber_count) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  TESSDB_ASSIGN_OR_RETURN(kind, find_dataset_kind(workload));
  TESSDB_ASSIGN_OR_RETURN(client, connect_bulk_client(config_path));
  const std::unique_ptr<Dataset> dataset = kind->create_dataset(subscriber_count);
  TESSDB_RETURN_IF_ERROR(begin_load(*client, *kind, *dataset));
  TESSDB_RETURN_IF_ERROR(
      load_dataset(*client, *dataset, subscriber_count, generate_unique_number()));
  TESSDB_RETURN_IF_ERROR(write_subscriber_count(*client, *kind, subscriber_count));
  return Report{{{"workload", kind->name},
                 {"subscriber_count", subscriber_count},
                 {"duration_seconds", to_seconds(std::chrono::steady_clock::now() - start_time)}}};
}

}  // namespace tessdb::bench
