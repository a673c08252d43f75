// Measures two-row transactions under contention in simulated time, where only network round trips
// and locks cost anything. The counters are the result; see journal/home_last.md.

#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "common/errors.h"
#include "sim/cluster.h"

namespace tessdb::sim {
namespace {

constexpr std::size_t kKeyCount = 2'000'000;
constexpr Duration kRunTime = 1s;
constexpr Duration kTimeout = 100ms;

struct Traffic {
  double first_exponent = 0;  // Of a Zipf distribution.
  double second_exponent = 0;
  double rate = 0;
};

std::discrete_distribution<std::int64_t> make_zipf_distribution(double exponent) {
  return {kKeyCount, 0.5, kKeyCount + 0.5, [=](double rank) { return std::pow(rank, -exponent); }};
}

PreparedTransaction make_transaction(bool names_home) {
  Program program;
  for (const std::uint32_t index : {0, 1}) {
    program.upsert("counter", {parameter(index)}).set("value", coalesce(column("value"), 0) + 1);
  }
  if (names_home) {
    program.home_operation = 0;
  }
  return program;
}

void run_transfers(benchmark::State& state, Traffic traffic) {
  ClusterOptions options;
  options.shape.group_count = 12;
  Cluster cluster(options);
  TESSDB_CHECK(cluster.start().is_ok());
  Simulation& simulation = cluster.get_simulation();
  const Duration round_trip = state.range(0) * 1us;
  simulation.get_network().get_conditions().latency = {round_trip * 4 / 10, round_trip * 6 / 10};

  const NodeId client = cluster.add_client({});
  cluster.get_client(client).get_library().create_table_async(
      {"counter", {{"id"}, {"value"}}, {"id"}},
      [](const auto& result) { TESSDB_CHECK(result.is_ok()); });
  cluster.run_for(kTimeout);

  const PreparedTransaction transaction = make_transaction(state.range(1) != 0);
  auto draw_first_key = make_zipf_distribution(traffic.first_exponent);
  auto draw_second_key = make_zipf_distribution(traffic.second_exponent);
  std::exponential_distribution<double> draw_gap_nanoseconds(traffic.rate / 1e9);
  std::mt19937_64 random(1);
  std::vector<double> latencies;  // In milliseconds, of the transactions that commit in time.
  std::size_t failure_count = 0;
  for ([[maybe_unused]] auto iteration : state) {
    for (const TimePoint end = simulation.get_time() + kRunTime; simulation.get_time() < end;) {
      const auto record_result = [&, start = simulation.get_time()](const auto& result) {
        if (result.is_ok()) {
          latencies.push_back((simulation.get_time() - start) / 1.0ms);
        } else {
          ++failure_count;
        }
      };
      cluster.get_client(client).get_library().execute_async(
          transaction, {draw_first_key(random), draw_second_key(random)}, {.timeout = kTimeout},
          record_result);
      cluster.run_for(Duration(std::llround(draw_gap_nanoseconds(random))));
    }
    cluster.run_for(2 * kTimeout);
  }
  std::sort(latencies.begin(), latencies.end());
  state.counters["committed"] = latencies.size();
  state.counters["failed"] = failure_count;
  state.counters["p50_ms"] = latencies.at(latencies.size() / 2);
  state.counters["p99_ms"] = latencies.at(latencies.size() * 99 / 100);
}

void add_variants(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"round_trip_us", "names_home"})
      ->ArgsProduct({{200, 1200}, {0, 1}})
      ->Iterations(1);
}

BENCHMARK_CAPTURE(run_transfers, telco, {0.9, 0, 10'000})->Apply(add_variants);
BENCHMARK_CAPTURE(run_transfers, both_skewed, {0.99, 0.99, 10'000})->Apply(add_variants);
BENCHMARK_CAPTURE(run_transfers, one_hot_row, {100, 0, 50'000})->Apply(add_variants);

}  // namespace
}  // namespace tessdb::sim
