#include "server/thread_usage.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

namespace tessdb {
namespace {

TEST(ThreadUsageTest, CpuTimeAdvancesWhileTheThreadComputes) {
  pthread_setname_np(pthread_self(), "a) T (b");
  ThreadUsageMeter meter;
  const Duration initial_time = meter.read_usage(gettid(), {}).value().cpu_time;
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 10; std::clock() < end;) {
  }
  EXPECT_GE(meter.read_usage(gettid(), {}).value().cpu_time, initial_time + 50ms);
  EXPECT_LE(meter.read_usage(gettid(), {}).value().cpu_time, initial_time + 500ms);
}

TEST(ThreadUsageTest, UnknownThreadHasNoCpuTime) {
  EXPECT_FALSE(ThreadUsageMeter().read_usage(0, {}).has_value());
}

TEST(ThreadUsageTest, CountsLateWakeUpsAndTheStealTimeOfItsOwnCore) {
  const std::filesystem::path directory = fmt::format("{}/procfs-{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(directory / "self/task/7");
  std::ofstream(directory / "self/task/7/stat")
      << "7 (worker-0) S 1 1 1 0 -1 0 0 0 0 0 30 10 0 0 20 0 1 0 5 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 "
         "17 1 0 0 0";
  ThreadUsageMeter meter(directory);
  const auto read_descheduled_time = [&](Duration wait_time, int steal_ticks, Duration time) {
    std::ofstream(directory / "self/task/7/schedstat") << "400000000 " << wait_time / 1ns << " 9";
    std::ofstream(directory / "stat") << fmt::format(
        "cpu  2 0 2 2 0 0 0 {} 0 0\ncpu0 1 0 1 1 0 0 0 {} 0 0\ncpu1 1 0 1 1 0 0 0 {} 0 0\nintr 0\n",
        4 * steal_ticks, 3 * steal_ticks, steal_ticks);
    return meter.read_usage(7, TimePoint(time)).value().descheduled_time;
  };
  EXPECT_EQ(read_descheduled_time(5ms, 900, 1s), 5ms);
  EXPECT_EQ(read_descheduled_time(205ms, 900, 2s), 205ms);
  EXPECT_EQ(read_descheduled_time(205ms, 950, 3s), 705ms);
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace tessdb
