#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "benchmarks/load_generator/arrival_schedule.h"
#include "benchmarks/load_generator/report.h"
#include "benchmarks/load_generator/zipf_distribution.h"

namespace tessdb::bench {
namespace {

TEST(ZipfDistributionTest, FrequenciesMatchTheExponent) {
  constexpr int kRankCount = 50;
  constexpr int kSampleCount = 200'000;
  for (const double exponent : {0.0, 0.5, 0.9, 0.99, 1.0, 1.5}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    Random random(1);
    std::vector<int> counts(kRankCount);
    for (int index = 0; index < kSampleCount; ++index) {
      ++counts.at(distribution.draw_rank(random));
    }
    double total_weight = 0;
    for (int rank = 0; rank < kRankCount; ++rank) {
      total_weight += std::pow(rank + 1, -exponent);
    }
    for (int rank = 0; rank < kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank + 1, -exponent) / total_weight;
      EXPECT_NEAR(counts[rank], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(LatencyHistogramTest, QuantilesRoundUpByLessThanOnePercent) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.99), 0s);
  for (int index = 1; index <= 1000; ++index) {
    histogram.record_latency(index * 1ms);
  }
  for (const int permille : {1, 500, 990, 999}) {
    EXPECT_GE(histogram.get_quantile(permille / 1000.0), permille * 1ms);
    EXPECT_LE(histogram.get_quantile(permille / 1000.0), permille * 1010us);
  }
  histogram.record_latency(100h);
  EXPECT_EQ(histogram.get_maximum(), 100h);
}

TEST(RecorderTest, FastFailureCountsAsLateAndAsError) {
  Statistics statistics;
  statistics.record_transaction(1us, Verdict::kUnknownOutcome);
  EXPECT_EQ(statistics.completed_count, 0U);
  EXPECT_EQ(statistics.error_count, 1U);
  EXPECT_EQ(statistics.unknown_count, 1U);
  EXPECT_EQ(statistics.late_count, 1U);
  EXPECT_GT(statistics.latency.get_quantile(0.99), kLateThreshold);
}

TEST(RecorderTest, IntervalIsCompleteWhenEveryThreadHasPassedIt) {
  const TimePoint start(1h);
  IntervalCollector collector(2, start, 100ms);
  Recorder first(1, start, start, collector, 0);
  Recorder second(1, start, start, collector, 1);
  first.record_transaction(0, start, start + 1ms, Verdict::kRightAnswer);
  second.record_transaction(0, start, start + 9ms, Verdict::kRightAnswer);

  first.advance_time(start + 350ms);
  EXPECT_TRUE(collector.take_complete_intervals().empty());
  second.advance_time(start + 100ms);
  const auto intervals = collector.take_complete_intervals();

  ASSERT_EQ(intervals.size(), 1U);
  EXPECT_EQ(intervals.at(start + 100ms).completed_count, 2U);
  EXPECT_EQ(intervals.at(start + 100ms).late_count, 1U);
}

std::vector<TimePoint> take_all_arrivals(ArrivalSchedule& schedule, TimePoint end_time) {
  std::vector<TimePoint> all_times;
  std::vector<TimePoint> times;
  do {
    schedule.take_arrivals(end_time, 7, times);
    all_times.insert(all_times.end(), times.begin(), times.end());
  } while (!times.empty());
  return all_times;
}

TEST(ArrivalScheduleTest, GapsAreExponentialAndIndependent) {
  ArrivalSchedule schedule(TimePoint(), 1e6, 7);
  const std::vector<TimePoint> times = take_all_arrivals(schedule, TimePoint(200ms));
  EXPECT_NEAR(times.size(), 200'000, 2000);
  double long_gap_count = 0;
  double long_pair_count = 0;
  for (std::size_t index = 2; index < times.size(); ++index) {
    if (times[index] - times[index - 1] > 1us) {
      ++long_gap_count;
      long_pair_count += times[index - 1] - times[index - 2] > 1us ? 1 : 0;
    }
  }
  EXPECT_NEAR(long_gap_count / times.size(), std::exp(-1), 0.005);
  EXPECT_NEAR(long_pair_count / times.size(), std::exp(-2), 0.005);
}

TEST(ArrivalScheduleTest, RateChangesAtTheGivenTimes) {
  ArrivalSchedule schedule(TimePoint(), 1e4, 7, {{1s, 4e4}, {2s, 2e4}});
  EXPECT_NEAR(take_all_arrivals(schedule, TimePoint(1s)).size(), 1e4, 500);
  EXPECT_NEAR(take_all_arrivals(schedule, TimePoint(2s)).size(), 4e4, 1000);
  EXPECT_NEAR(take_all_arrivals(schedule, TimePoint(3s)).size(), 2e4, 700);
}

TEST(ArrivalScheduleTest, ConcurrentThreadsTakeEachArrivalOnce) {
  ArrivalSchedule shared_schedule(TimePoint(), 1e6, 7);
  auto other_thread = std::async(std::launch::async, take_all_arrivals, std::ref(shared_schedule),
                                 TimePoint(200ms));
  std::vector<TimePoint> times = take_all_arrivals(shared_schedule, TimePoint(200ms));
  std::ranges::copy(other_thread.get(), std::back_inserter(times));
  std::ranges::sort(times);
  ArrivalSchedule private_schedule(TimePoint(), 1e6, 7);
  EXPECT_TRUE(times == take_all_arrivals(private_schedule, TimePoint(200ms)));
}

// Blocks its thread once for `stall`, and otherwise answers at the next poll.
class StallingDriver : public Driver {
 public:
  StallingDriver(Recorder& recorder, Duration stall) : recorder_(recorder), stall_(stall) {}

  void start_transaction(TimePoint scheduled_time) override { pending_.push_back(scheduled_time); }
  void poll(TimePoint deadline) override {
    std::this_thread::sleep_until(deadline + std::exchange(stall_, 0s));
    for (const TimePoint scheduled_time : std::exchange(pending_, {})) {
      recorder_.record_transaction(0, scheduled_time, std::chrono::steady_clock::now(),
                                   Verdict::kRightAnswer);
    }
  }
  [[nodiscard]] std::size_t get_pending_count() const override { return pending_.size(); }

 private:
  Recorder& recorder_;
  Duration stall_;
  std::vector<TimePoint> pending_;
};

Json run_with_stall(Duration stall, Duration timeout) {
  const LoadOptions options{.rate = 10'000,
                            .duration = 400ms,
                            .warm_up = 0s,
                            .timeout = timeout,
                            .thread_count = 2,
                            .seed = 7};
  const auto create_driver = [&](std::size_t, Random&, Recorder& recorder) {
    return std::make_unique<StallingDriver>(recorder, stall);
  };
  const std::string_view type_names[] = {"read"};
  return make_report(options, *run_open_loop(options, 1, create_driver), type_names);
}

TEST(OpenLoopTest, StallDelaysArrivalsWithoutOmittingThem) {
  const Json report = run_with_stall(200ms, 60s);
  EXPECT_NEAR(report["count"], 4000, 300);
  EXPECT_EQ(report["count"], run_with_stall(0s, 60s)["count"]);
  EXPECT_GT(report["late_count"], 1700);
  EXPECT_GT(report["longest_stall_ms"], 195);
  EXPECT_GT(report["send_delay_ms"]["max"], 170);
  EXPECT_EQ(report["error_count"], 0);
}

TEST(OpenLoopTest, OtherThreadsTakeTheArrivalsOfAStalledThread) {
  const LoadOptions options{.rate = 10'000, .duration = 400ms, .warm_up = 0s, .thread_count = 2};
  const auto create_driver = [&](std::size_t thread_index, Random&, Recorder& recorder) {
    return std::make_unique<StallingDriver>(recorder, thread_index == 0 ? 3s : 0s);
  };
  const std::string_view type_names[] = {"read"};
  const Json report = make_report(options, *run_open_loop(options, 1, create_driver), type_names);
  EXPECT_NEAR(report["count"], 4000, 400);
  EXPECT_LT(report["send_delay_ms"]["max"], 2000);
}

TEST(OpenLoopTest, WaitsForStartTimeAndFailsIfItHasPassed) {
  const auto start_time = std::chrono::system_clock::now() + 1s;
  const LoadOptions options{.rate = 100,
                            .start_unix_time = start_time.time_since_epoch(),
                            .duration = 10ms,
                            .warm_up = 0s,
                            .thread_count = 1};
  const auto create_driver = [&](std::size_t, Random&, Recorder& recorder) {
    EXPECT_GE(std::chrono::system_clock::now(), start_time);
    return std::make_unique<StallingDriver>(recorder, 0s);
  };
  EXPECT_TRUE(run_open_loop(options, 1, create_driver).is_ok());
  EXPECT_EQ(run_open_loop(options, 1, create_driver).get_code(), ErrorCode::kDeadlineExceeded);
}

TEST(OpenLoopTest, ExpiredArrivalsCountAsErrors) {
  const Json report = run_with_stall(300ms, 200ms);
  EXPECT_GT(report["error_count"], 1700);
  EXPECT_NEAR(report["count"].get<int>() + report["error_count"].get<int>(), 4000, 300);
}

}  // namespace
}  // namespace tessdb::bench
