#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "testing/sim/failover_run.h"
#include "testing/sim/seed_range.h"

namespace tessdb::sim {
namespace {

struct Arguments {
  SeedRange range{.first_seed = std::uint64_t{std::random_device{}()} * 1000,
                  .job_count = std::max(1U, std::thread::hardware_concurrency())};
  RunOptions run;
  bool prints_counters = false;
  bool has_two_sites = false;
};

void add_options(CLI::App& app, Arguments& arguments) {
  SeedRange& range = arguments.range;
  app.add_option("--seed", range.first_seed, "The first seed; random by default");
  app.add_option("--count", range.seed_count, "The number of consecutive seeds; 1 by default");
  app.add_option("--jobs", range.job_count, "Parallel runs; one for each core by default")
      ->check(CLI::Range(1, 256));
  app.add_option("--max-failures", range.max_failure_count, "Stop after this many; 10 by default")
      ->check(CLI::PositiveNumber);
  app.add_flag("--counters", arguments.prints_counters, "Print how often each path ran");

  app.add_flag("--sites", arguments.has_two_sites,
               "Run two sites with automatic failover, and faults of sites and their links");

  RunOptions& run = arguments.run;
  std::set<std::string> fault_names = list_fault_classes();
  fault_names.insert("none");
  app.add_option("--faults", run.fault_classes, "Comma-separated classes; all by default")
      ->delimiter(',')
      ->check(CLI::IsMember(fault_names));
  app.add_option("--nodes", run.node_count, "Data nodes, rounded down to whole groups")
      ->check(CLI::Range(2, 900));
  app.add_option("--replicas", run.replica_count, "Nodes of each group")->check(CLI::Range(2, 3));
  app.add_option("--workers", run.worker_count, "Workers of each node")->check(CLI::Range(1, 8));

  app.add_flag("--slices", run.runs_slices, "Also run sliced transactions");
  app.add_flag("--saturate", run.saturates_workers, "Give the workers 50 to 100 us for each frame");
  app.add_flag("--takeover", run.checks_takeover,
               "Keep some nodes stopped during the faults, and then erase their peers");
  app.add_flag(
      "--exits", run.checks_exits,
      "After the faults, terminate and restart processes, and require that nothing is lost");
  app.add_flag("--restore-loss", run.checks_restore_loss,
               "Like --takeover, but erase the peers during a series of cluster recoveries")
      ->excludes("--takeover");
  app.add_option("--trace", run.trace_level, "Print events with their simulated times")
      ->transform(CLI::CheckedTransformer(list_trace_levels()))
      ->option_text("logs|operations|messages");
}

void print_summary(const RangeSummary& summary, bool prints_counters) {
  if (prints_counters) {
    fmt::print("{:>14} {:>9}  counter\n", "total", "seeds");
    for (const auto& [name, counter] : summary.counters) {
      if (name.find("_total") != std::string::npos) {
        fmt::print("{:>14} {:>9}  {}\n", counter.total, counter.seed_count, name);
      }
    }
  }
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const double cpu_milliseconds = 1e3 * (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                                  1e-3 * (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  fmt::print("{} seeds, {} failed, {:.0f} ms of CPU per seed\n", summary.seed_count,
             summary.failure_count, cpu_milliseconds / std::max<double>(1, summary.seed_count));
}

int run_simulator(const char* program, const Arguments& arguments) {
  // A trace must be complete up to an abort.
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  fmt::print("first seed: {}\n", arguments.range.first_seed);
  const RangeSummary summary = run_seed_range(
      arguments.range,
      [&](std::uint64_t seed) {
        return (arguments.has_two_sites ? run_failover_seed : run_seed)(seed, arguments.run);
      },
      [&](std::uint64_t seed, const std::string& description) {
        fmt::print("seed {} failed: {}\nreproduce with: {} {}{} --trace logs\n", seed, description,
                   program, format_arguments(seed, arguments.run),
                   arguments.has_two_sites ? " --sites" : "");
      });
  print_summary(summary, arguments.prints_counters);
  return summary.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace tessdb::sim

int main(int argc, char** argv) {
  CLI::App app("Runs tessdb clusters with random faults in a deterministic simulation");
  tessdb::sim::Arguments arguments;
  add_options(app, arguments);
  CLI11_PARSE(app, argc, argv);
  return run_simulator(argv[0], arguments);
}
