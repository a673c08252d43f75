#include "server/thread_usage.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <ctime>

namespace tessdb {
namespace {

TEST(ThreadUsageTest, CpuTimeAdvancesWhileTheThreadComputes) {
  pthread_setname_np(pthread_self(), "a) T (b");
  const std::optional<Duration> initial_time = read_thread_cpu_time(gettid());
  ASSERT_TRUE(initial_time.has_value());
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 10; std::clock() < end;) {
  }
  EXPECT_GE(read_thread_cpu_time(gettid()), *initial_time + 50ms);
  EXPECT_LE(read_thread_cpu_time(gettid()), *initial_time + 500ms);
}

TEST(ThreadUsageTest, UnknownThreadHasNoCpuTime) {
  EXPECT_EQ(read_thread_cpu_time(0), std::nullopt);
}

}  // namespace
}  // namespace tessdb
