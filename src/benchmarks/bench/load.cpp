#include "benchmarks/bench/dataset_registry.h"
#include "common/errors.h"
#include "transfer/progress.h"

namespace tessdb::bench {
namespace {

// Drops the tables of an earlier load.
Status begin_load(Client& client, const DatasetKind& kind, const Dataset& dataset) {
  TESSDB_ASSIGN_OR_RETURN(existing_tables, list_loaded_tables(client, kind, dataset));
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
  for (TableSchema schema : dataset.get_schemas()) {
    mark_dataset_table(schema);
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
