// Measures transactions under contention in simulated time, where only network round trips
// and locks cost anything. The counters are the result; see journal/home_last.md.

#include <benchmark/benchmark.h>

#include <cmath>
#include <random>

#include "common/errors.h"
#include "testing/sim/cluster.h"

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

PreparedTransaction make_transaction(bool names_home, std::uint32_t key_count = 2) {
  Program program;
  for (std::uint32_t index = 0; index < key_count; ++index) {
    program.upsert("counter", {parameter(index)}).set("value", coalesce(column("value"), 0) + 1);
  }
  if (names_home) {
    program.home_operation = 0;
  }
  return program;
}

// 24 nodes with the table "counter", and one client.
struct CounterCluster {
  explicit CounterCluster(Duration round_trip) : cluster(make_options()) {
    TESSDB_CHECK(cluster.start().is_ok());
    cluster.get_simulation().get_network().get_conditions().latency = {round_trip * 4 / 10,
                                                                       round_trip * 6 / 10};
    client = cluster.add_client({});
    get_client().create_table_async({"counter", {{"id"}, {"value"}}, {"id"}},
                                    [](const auto& result) { TESSDB_CHECK(result.is_ok()); });
    cluster.run_for(kTimeout);
  }

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.shape.group_count = 12;
    return options;
  }
  AsyncClient& get_client() { return cluster.get_client(client).get_library(); }

  Cluster cluster;
  NodeId client;
};

void run_transfers(benchmark::State& state, Traffic traffic) {
  CounterCluster counters(state.range(0) * 1us);
  Cluster& cluster = counters.cluster;
  Simulation& simulation = cluster.get_simulation();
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
      counters.get_client().execute_async(transaction,
                                          {draw_first_key(random), draw_second_key(random)},
                                          {.timeout = kTimeout}, record_result);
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

// Starts 64 transactions at once. Each increments `keys` of 20,000 rows, so most pairs conflict.
void run_wide_writes(benchmark::State& state) {
  CounterCluster counters(200us);
  Simulation& simulation = counters.cluster.get_simulation();
  const PreparedTransaction transaction = make_transaction(false, state.range(0));
  std::mt19937_64 random(1);
  std::vector<double> latencies;
  for ([[maybe_unused]] auto iteration : state) {
    for (int index = 0; index < 64; ++index) {
      std::vector<Value> keys(state.range(0));
      std::ranges::generate(keys, [&] { return static_cast<std::int64_t>(random() % 20'000); });
      counters.get_client().execute_async(
          transaction, keys, {.timeout = 2s},
          [&, start = simulation.get_time()](const auto& result) {
            if (result.is_ok()) {
              latencies.push_back((simulation.get_time() - start) / 1.0ms);
            }
          });
    }
    counters.cluster.run_for(2100ms);
  }
  state.counters["committed"] = latencies.size();
  state.counters["max_ms"] = latencies.empty() ? 0 : latencies.back();
  state.counters["retries"] = simulation.sum_counters()["attempt_retries_total"];
  state.counters["stalls"] = simulation.sum_counters()["stalled_attempts_total"];
}

void add_variants(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"round_trip_us", "names_home"})
      ->ArgsProduct({{200, 1200}, {0, 1}})
      ->Iterations(1);
}

BENCHMARK(run_wide_writes)->ArgName("keys")->Arg(50)->Arg(400)->Iterations(1);
BENCHMARK_CAPTURE(run_transfers, telco, {0.9, 0, 10'000})->Apply(add_variants);
BENCHMARK_CAPTURE(run_transfers, both_skewed, {0.99, 0.99, 10'000})->Apply(add_variants);
BENCHMARK_CAPTURE(run_transfers, one_hot_row, {100, 0, 50'000})->Apply(add_variants);

}  // namespace
}  // namespace tessdb::sim
