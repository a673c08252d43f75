#include "server/thread_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace tessdb {
namespace {

// Indexes in /proc/PID/stat, counted from the end of the thread name. See proc(5).
constexpr std::size_t kStateIndex = 1;
constexpr std::size_t kUserTimeIndex = 12;
constexpr std::size_t kSystemTimeIndex = 13;
constexpr std::size_t kProcessorIndex = 37;
// The index in a CPU's line of /proc/stat.
constexpr std::size_t kStealTimeIndex = 8;
// The kernel needs a long time for /proc/stat on a large host.
constexpr Duration kStealUpdateInterval = 100ms;

Duration convert_clock_ticks(std::int64_t tick_count) {
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count;
}

std::map<int, Duration> read_steal_times(const std::string& path) {
  std::map<int, Duration> steal_times;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    int cpu = 0;
    std::int64_t tick_count = 0;
    if (fields.size() > kStealTimeIndex &&
        absl::SimpleAtoi(absl::StripPrefix(fields.front(), "cpu"), &cpu) &&
        absl::SimpleAtoi(fields[kStealTimeIndex], &tick_count)) {
      steal_times[cpu] = convert_clock_ticks(tick_count);
    }
  }
  return steal_times;
}

Duration read_run_queue_time(const std::string& path) {
  std::int64_t run_nanoseconds = 0;
  std::int64_t wait_nanoseconds = 0;
  std::ifstream(path) >> run_nanoseconds >> wait_nanoseconds;
  return std::chrono::nanoseconds(wait_nanoseconds);
}

}  // namespace

std::optional<ThreadUsage> ThreadUsageMeter::read_usage(pid_t thread_id, TimePoint now) {
  const std::string directory = fmt::format("{}/self/task/{}", procfs_directory_, thread_id);
  std::ifstream file(directory + "/stat");
  std::string line;
  std::getline(file, line);
  line.erase(0, line.rfind(')'));
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  std::int64_t user_ticks = 0;
  std::int64_t system_ticks = 0;
  int cpu = 0;
  if (fields.size() <= kProcessorIndex || fields[kStateIndex] == "T" ||
      fields[kStateIndex] == "t" || !absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) ||
      !absl::SimpleAtoi(fields[kSystemTimeIndex], &system_ticks) ||
      !absl::SimpleAtoi(fields[kProcessorIndex], &cpu)) {
    return std::nullopt;
  }
  return ThreadUsage{convert_clock_ticks(user_ticks + system_ticks),
                     read_run_queue_time(directory + "/schedstat") + update_steal_time(cpu, now)};
}

Duration ThreadUsageMeter::update_steal_time(int cpu, TimePoint now) {
  const std::lock_guard lock(mutex_);
  if (now >= next_steal_update_) {
    next_steal_update_ = now + kStealUpdateInterval;
    const std::map<int, Duration> previous =
        std::exchange(cpu_steal_times_, read_steal_times(procfs_directory_ + "/stat"));
    if (previous.contains(cpu)) {
      steal_time_ += std::max(Duration{}, cpu_steal_times_[cpu] - previous.at(cpu));
    }
  }
  return steal_time_;
}

}  // namespace tessdb
