// Loads and runs the telco workload on a local Valkey Cluster. scripts/benchmark_valkey.sh uses it.

#include <future>

#include "benchmarks/load_generator/command_options.h"
#include "benchmarks/load_generator/report.h"
#include "benchmarks/valkey_bench/driver.h"

namespace tessdb::bench::valkey {
namespace {

Status load_shards(const Keyspace& keyspace) {
  std::vector<std::future<Status>> shards(keyspace.get_primary_ports().size());
  for (std::size_t index = 0; index < shards.size(); ++index) {
    shards[index] = std::async(std::launch::async, &Keyspace::load_shard, &keyspace, index);
  }
  for (std::future<Status>& shard : shards) {
    TESSDB_RETURN_IF_ERROR(shard.get());
  }
  return {};
}

Status run_telco(const Keyspace& keyspace, LoadOptions load, DriverOptions driver) {
  // The driver batches for each shard, instead of the generator for all shards.
  driver.flush_interval = load.get_batch_interval();
  load.batch_interval = 0s;
  const auto create_driver = [&](std::size_t, Random& random, Recorder& recorder) {
    return std::make_unique<ValkeyDriver>(keyspace, driver, random, recorder);
  };
  TESSDB_ASSIGN_OR_RETURN(result,
                          run_open_loop(load, std::size(telco::kTransactionNames), create_driver));
  print_report(make_report(load, result, telco::kTransactionNames), /*is_json=*/true);
  return {};
}

int run_command_line(int argc, char** argv) {
  std::vector<std::uint16_t> ports;
  std::uint32_t subscriber_count = 0;
  LoadOptions load{.batch_interval = 700us, .thread_count = 3};
  DriverOptions driver;

  CLI::App app("The telco workload on a local Valkey Cluster");
  app.require_subcommand(1);
  app.add_option("--ports", ports, "Loopback ports of the primaries, in slot order")
      ->delimiter(',')
      ->expected(1, UINT8_MAX)
      ->required();
  app.add_option("--subscribers", subscriber_count)
      ->check(CLI::Range(2, 1'000'000'000))
      ->required();
  app.add_subcommand("load", "Write the subscribers");
  CLI::App& run = *app.add_subcommand("run", "Run the workload and print a JSON report");
  add_load_options(run, load);
  run.add_option("--zipf", driver.zipf_exponent)->check(CLI::Range(0.0, 3.0));
  run.add_option("--wait-connections", driver.wait_connection_count,
                 "Connections to each shard for writes with WAIT 1; 0 replicates asynchronously");
  CLI11_PARSE(app, argc, argv);

  const Keyspace keyspace(subscriber_count, ports);
  const Status status = run.parsed() ? run_telco(keyspace, load, driver) : load_shards(keyspace);
  if (!status.is_ok()) {
    fmt::print(stderr, "error: {}\n", status.get_message());
  }
  return status.is_ok() ? 0 : 1;
}

}  // namespace
}  // namespace tessdb::bench::valkey

int main(int argc, char** argv) { return tessdb::bench::valkey::run_command_line(argc, argv); }
