#pragma once

#include <memory>
#include <span>

#include "benchmarks/bench/bench.h"
#include "benchmarks/bench/workload_driver.h"
#include "transfer/bulk_loader.h"

namespace tessdb::bench {

// One run of a workload.
class WorkloadRun {
 public:
  virtual ~WorkloadRun() = default;

  // Indexed by the type_index that the drivers record.
  [[nodiscard]] virtual std::span<const std::string_view> get_type_names() const = 0;
  virtual Status begin_run(Client& /*client*/) { return {}; }
  // Called concurrently, once on each thread.
  virtual std::unique_ptr<Driver> create_driver(const DriverContext& context) = 0;
  // Called after all drivers are destroyed. Adds the workload's own results to `report`.
  virtual void finish_run(Client& /*client*/, Report& /*report*/) {}
};

// The result of each check of `bench verify`, by name.
using CheckResults = std::vector<std::pair<std::string, Status>>;

using TableLoaders = std::deque<transfer::BulkLoader>;

// The tables that one or more workloads use.
class Dataset {
 public:
  virtual ~Dataset() = default;

  [[nodiscard]] virtual std::vector<TableSchema> get_schemas() const = 0;
  // Inserts the initial rows of one subscriber. `loaders` corresponds to get_schemas().
  // Thread-safe.
  virtual void insert_subscriber(std::uint32_t subscriber_index, Random& random,
                                 TableLoaders& loaders) const = 0;
  // `options` and this object must outlive the run.
  [[nodiscard]] virtual std::unique_ptr<WorkloadRun> create_run(
      const RunOptions& options) const = 0;
  // Works while workloads run. `client` is caller-driven and has no hint cache.
  virtual Result<CheckResults> verify_tables(Client& client) const = 0;
};

// Creates and fills the tables of `dataset`. `client` is caller-driven.
Status load_dataset(Client& client, const Dataset& dataset, std::uint32_t subscriber_count,
                    std::uint64_t seed);

}  // namespace tessdb::bench
