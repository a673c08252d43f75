#include "testing/sim/random_run.h"

#include <gmock/gmock.h>

#include "common/errors.h"
#include "testing/sim/seed_range.h"

namespace tessdb::sim {
namespace {

// The counters include the number of events and the simulated time, which any difference changes.
TEST(RandomRunTest, SeedReproducesTheRun) {
  std::set<MetricTotals> distinct_runs;
  constexpr std::uint64_t kSeedCount = 10;
  for (std::uint64_t seed = 0; seed < kSeedCount; ++seed) {
    const RunResult result = run_seed(seed, {});
    EXPECT_EQ(run_seed(seed, {}).counters, result.counters) << seed;
    distinct_runs.insert(result.counters);
  }
  EXPECT_EQ(distinct_runs.size(), kSeedCount);
}

TEST(RandomRunTest, TraceIsReproducibleAndDoesNotChangeTheRun) {
  RunOptions options{.node_count = 4, .replica_count = 2};
  const MetricTotals expected = run_seed(1, options).counters;
  options.trace_level = TraceLevel::kMessages;
  std::array<std::string, 2> traces;
  for (std::string& trace : traces) {
    testing::internal::CaptureStdout();
    const RunResult result = run_seed(1, options);
    trace = testing::internal::GetCapturedStdout();
    EXPECT_EQ(result.counters, expected);
  }
  EXPECT_NE(traces[0].find("<- n1.w0 LogBatch{"), std::string::npos);
  EXPECT_TRUE(traces[0] == traces[1]);
}

TEST(RandomRunTest, CleanStopDuringATakeoverKeepsEveryCommit) {
  EXPECT_EQ(to_string(run_seed(1100000133, {}).status), "ok");
}

TEST(RandomRunTest, ReadErrorOfARestartedArbitratorKeepsTheEndOfItsLog) {
  EXPECT_EQ(to_string(run_seed(1100004093, {}).status), "ok");
}

TEST(RandomRunTest, ArgumentsIncludeEveryOption) {
  EXPECT_EQ(format_arguments(7, {}), "--seed 7");
  EXPECT_EQ(format_arguments(7, {{"crash", "pause"}, 6, 3, 2}),
            "--seed 7 --faults crash,pause --nodes 6 --replicas 3 --workers 2");
}

TEST(SeedRangeTest, ReportsFailuresAndAbortsAndSumsCounters) {
  const auto run = [](std::uint64_t seed) -> RunResult {
    TESSDB_CHECK(seed != 11, "seeded abort");
    return {seed == 12 ? Status(ErrorCode::kCorruption, "seeded failure") : Status(),
            {{"paths_total", seed % 2 == 0 ? 5 : 0}}};
  };
  std::map<std::uint64_t, std::string> failures;
  const RangeSummary summary =
      run_seed_range({.first_seed = 10, .seed_count = 5, .job_count = 2}, run,
                     [&](std::uint64_t seed, const std::string& text) { failures[seed] = text; });
  EXPECT_THAT(failures, testing::ElementsAre(testing::Pair(11, testing::HasSubstr("seeded abort")),
                                             testing::Pair(12, "seeded failure")));
  EXPECT_EQ(summary.failure_count, 2);
  EXPECT_EQ(summary.counters.at("paths_total").total, 15);
  EXPECT_EQ(summary.counters.at("paths_total").seed_count, 3);
}

}  // namespace
}  // namespace tessdb::sim
