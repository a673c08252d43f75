#include "benchmarks/bench/bench.h"
#include "benchmarks/load_generator/command_options.h"
#include "cli/commands.h"
#include "common/cpu_affinity.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "server/cpu_assignment.h"

namespace tessdb {
namespace {

struct BenchOptions {
  std::string config_path;
  bool is_json = false;
  std::uint32_t subscriber_count = 0;
  std::optional<std::uint32_t> shard_count;
  std::optional<std::uint32_t> shard_index;
  bench::RunOptions run;
};

using BenchAction = Result<bench::Report> (*)(const BenchOptions&);

CLI::App& add_report_command(CLI::App& group, const std::string& name,
                             const std::string& description,
                             const std::shared_ptr<BenchOptions>& options, BenchAction action) {
  CLI::App& command = add_command(group, name, description, [options, action] {
    TESSDB_ASSIGN_OR_RETURN(report, action(*options));
    bench::print_report(report.fields, options->is_json);
    return report.check_status;
  });
  add_config_option(command, options->config_path);
  command.add_flag("--json", options->is_json, "Print a JSON object");
  return command;
}

void add_workload_option(CLI::App& command, std::string& workload) {
  command
      .add_option(
          "--workload", workload,
          "The hot_debit workloads use the tables of telco, and hot_fleet those of charging")
      ->check(CLI::IsMember(bench::list_workload_names()));
}

void add_run_options(CLI::App& command, bench::RunOptions& options) {
  add_workload_option(command, options.workload);
  bench::add_load_options(command, options.load);
  const CLI::Validator exponent_range = CLI::Range(0.0, 3.0).description("");
  command.add_option("--zipf", options.zipf_exponent, "Zipf exponent of the subscriber or device")
      ->check(exponent_range)
      ->default_str("telco 0.9, charging 0.8");
  command
      .add_option("--second-zipf", options.second_zipf_exponent,
                  "Zipf exponent of a second subscriber; 0 is uniform")
      ->check(exponent_range);
  command.add_option("--rank-offset", options.rank_offset,
                     "Rank of the busiest subscriber of telco");
  command.add_option("--clients", options.client_count, "Client library instances")
      ->check(CLI::Range(1, 100'000).description(""))
      ->default_str("threads");
  command
      .add_option("--confirming-calls", options.confirming_calls_per_group,
                  "Calls for each group in a batch from which a client confirms that they are live")
      ->check(CLI::Range(0.0, 1e9).description(""));
  command.add_flag("--optimistic", options.is_optimistic,
                   "Run charging as optimistic transactions instead of one request each");
  command.add_flag("--count-by-group", options.counts_by_group,
                   "Count the transactions that touch each group in --interval-file");
  command.add_flag_callback(
      "--no-ledger", [&options] { options.checks_ledger = false; },
      "Skip the ledger check and its two table scans");
}

void add_load_options(CLI::App& command, BenchOptions& options) {
  constexpr int kMaxShardCount = 256;
  add_workload_option(command, options.run.workload);
  CLI::Option* subscribers =
      command.add_option("--subscribers", options.subscriber_count, "Number of subscribers")
          ->check(CLI::Range(2, 1'000'000'000).description(""))
          ->default_str("");
  command
      .add_option("--shards", options.shard_count,
                  "Only create the tables, for this many loads with --shard")
      ->check(CLI::Range(1, kMaxShardCount).description(""))
      ->needs(subscribers);
  command.add_option("--shard", options.shard_index, "Load the shard with this index, from 0")
      ->excludes(subscribers);
}

Result<bench::Report> load_workload(const BenchOptions& options) {
  const std::string& workload = options.run.workload;
  if (options.shard_index) {
    return bench::load_shard(options.config_path, workload, *options.shard_index);
  }
  if (options.subscriber_count == 0) {
    return Status(ErrorCode::kInvalidArgument, "--subscribers or --shard is required");
  }
  return options.shard_count
             ? bench::begin_sharded_load(options.config_path, workload, options.subscriber_count,
                                         *options.shard_count)
             : bench::load_workload(options.config_path, workload, options.subscriber_count);
}

Result<bench::Report> run_workload(const BenchOptions& options) {
  TESSDB_ASSIGN_OR_RETURN(config, load_config(options.config_path));
  bench::RunOptions run_options = options.run;
  run_options.load.cpus = list_client_cpus(config, list_allowed_cpus());
  return bench::run_workload(options.config_path, run_options);
}

}  // namespace

void add_bench_command(CLI::App& app) {
  const auto options = std::make_shared<BenchOptions>();
  CLI::App& group = add_command_group(app, "bench", "Load, run and verify benchmark workloads");

  CLI::App& load = add_report_command(group, "load", "Create and fill a workload's tables", options,
                                      load_workload);
  add_load_options(load, *options);

  CLI::App& run = add_report_command(
      group, "run", "Run a workload at a fixed rate and check every answer", options, run_workload);
  add_run_options(run, options->run);

  add_report_command(
      group, "verify", "Check the loaded tables and compare the replicas", options,
      [](const BenchOptions& given) { return bench::verify_database(given.config_path); });
}

}  // namespace tessdb
