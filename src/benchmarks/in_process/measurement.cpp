#include "benchmarks/in_process/measurement.h"

#include "benchmarks/bench/dataset_registry.h"
#include "benchmarks/bench/table_checks.h"
#include "benchmarks/in_process/in_process_cluster.h"
#include "benchmarks/in_process/policy_dataset.h"

namespace tessdb::bench {
namespace {

void run_transactions(InProcessCluster& cluster, Driver& driver, const MeasurementOptions& options,
                      std::uint32_t transaction_count) {
  const std::uint32_t count_per_step =
      options.batch_size * options.shape.group_count * options.shape.replica_count;
  for (std::uint32_t count = 1; count <= transaction_count; ++count) {
    driver.start_transaction(cluster.get_time());
    if (count % count_per_step == 0) {
      driver.poll({});
    }
  }
  while (driver.get_pending_count() > 0) {
    driver.poll({});
  }
}

// Not inlined, so that a profiler can select it by name.
[[gnu::noinline]] ClusterCost measure_transactions(InProcessCluster& cluster, Driver& driver,
                                                   const MeasurementOptions& options) {
  cluster.take_cost();
  run_transactions(cluster, driver, options, options.transaction_count);
  return cluster.take_cost();
}

void print_cost(std::string_view type_name, const ClusterCost& cost, double count) {
  fmt::print("{:<22}{:>10.2f}{:>8.2f}{:>11.2f}{:>13.2f}{:>8.2f}{:>13.0f}{:>12.0f}\n", type_name,
             cost.workers.cpu_time / 1.0us / count, cost.log_actors.cpu_time / 1.0us / count,
             cost.clients.cpu_time / 1.0us / count, cost.workers.allocation_count / count,
             (cost.workers.frame_count + cost.clients.frame_count) / count,
             (cost.workers.frame_bytes + cost.clients.frame_bytes) / count,
             cost.disk_bytes / count);
}

void measure_types(InProcessCluster& cluster, Driver& driver,
                   std::span<const std::string_view> type_names,
                   const MeasurementOptions& options) {
  const auto measure_type = [&](std::string_view name, std::optional<std::size_t> type_index) {
    if (options.type_name.empty() || options.type_name == name) {
      driver.set_only_type(type_index);
      run_transactions(cluster, driver, options, options.transaction_count / 2);  // The warm-up.
      print_cost(name, measure_transactions(cluster, driver, options), options.transaction_count);
    }
  };
  measure_type("mix", std::nullopt);
  for (std::size_t index = 0; index < type_names.size(); ++index) {
    // The other types belong to the workloads that measure contention.
    if (type_names[index] != "move_session" && !type_names[index].starts_with("hot_")) {
      measure_type(type_names[index], index);
    }
  }
}

Status run_driver(InProcessCluster& cluster, WorkloadRun& run, const MeasurementOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(client, cluster.connect_client({}));
  ClientSet clients(std::move(client));
  Random random(1);
  IntervalCollector intervals(1, {}, 1h);
  Recorder recorder(run.get_type_names().size(), {}, {}, intervals, 0);
  // A driver deducts real time from the timeout, and that can run far ahead of the cluster's time.
  measure_types(cluster, *run.create_driver({0, 30min, clients, random, recorder}),
                run.get_type_names(), options);
  const RunStatistics statistics = recorder.finish_run();
  if (statistics.failures.empty()) {
    return {};
  }
  const auto& [kind, summary] = *statistics.failures.begin();
  return make_error(ErrorCode::kFailedPrecondition, "{} transactions ended with {}: {}",
                    summary.count, kind, summary.first_message);
}

}  // namespace

Status measure_workload(const std::string& workload, const MeasurementOptions& options) {
  const Result<const DatasetKind*> kind = find_dataset_kind(workload);
  const std::unique_ptr<Dataset> dataset =
      (kind.is_ok() ? (*kind)->create_dataset : policy::create_dataset)(options.subscriber_count);
  InProcessCluster cluster(options.shape);
  TESSDB_ASSIGN_OR_RETURN(
      client, cluster.connect_client({.default_timeout = 30min, .hint_cache_bytes = 0}));
  TESSDB_RETURN_IF_ERROR(load_dataset(*client, *dataset, options.subscriber_count, /*seed=*/1));

  const RunOptions run_options{.workload = workload, .load = {.thread_count = 1}};
  const std::unique_ptr<WorkloadRun> run = dataset->create_run(run_options);
  TESSDB_RETURN_IF_ERROR(run->begin_run(*client));
  fmt::print("{:<22} worker_us  log_us  client_us  allocations  frames  frame_bytes  disk_bytes\n",
             workload);
  TESSDB_RETURN_IF_ERROR(run_driver(cluster, *run, options));
  Report report;
  run->finish_run(*client, report);
  TESSDB_RETURN_IF_ERROR(report.check_status);

  TESSDB_ASSIGN_OR_RETURN(checks, dataset->verify_tables(*client));
  for (const auto& [name, status] : checks) {
    TESSDB_RETURN_IF_ERROR(status);
  }
  return check_replicas(*client);
}

}  // namespace tessdb::bench
