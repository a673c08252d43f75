#pragma once

// The known workloads, and the table bench_dataset, which records the datasets of a cluster.

#include <map>

#include "benchmarks/bench/dataset.h"

namespace tessdb::bench {

struct DatasetKind {
  std::string name;
  std::vector<std::string> workload_names;
  std::unique_ptr<Dataset> (*create_dataset)(std::uint32_t subscriber_count);
};

const std::vector<DatasetKind>& list_dataset_kinds();
Result<const DatasetKind*> find_dataset_kind(const std::string& workload_name);

// Returns a caller-driven client whose timeout suits bulk work.
Result<std::unique_ptr<Client>> connect_bulk_client(const std::string& config_path);

// The numbers of bench_dataset. Reading fails with kNotFound if `name` has none, and writing
// returns when the change is durable.
Result<std::uint32_t> read_dataset_number(Client& client, const std::string& name);
Status write_dataset_numbers(Client& client, const std::map<std::string, std::uint32_t>& numbers);

// Returns 0 for a load that has started but not finished, and kNotFound if none has started.
Result<std::uint32_t> read_subscriber_count(Client& client, const DatasetKind& kind);

// Marks `table` as one that a load has created.
void mark_dataset_table(TableSchema& table);
// Returns the tables of `dataset` that exist. Fails with kAlreadyExists if a load has not created
// one of them. With `requires_marks`, so it does for a load that marked no table, because an
// application's table could be among those.
Result<std::vector<std::string>> list_loaded_tables(Client& client, const DatasetKind& kind,
                                                    const Dataset& dataset,
                                                    bool requires_marks = false);

// Returns the dataset as it was loaded, or kNotFound.
Result<std::unique_ptr<Dataset>> open_dataset(Client& client, const DatasetKind& kind);

}  // namespace tessdb::bench
