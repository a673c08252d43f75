#include "server/thread_usage.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

namespace tessdb {
namespace {

// Indexes in /proc/PID/stat, counted from the end of the thread name. See proc(5).
constexpr std::size_t kStateIndex = 1;
constexpr std::size_t kUserTimeIndex = 12;
constexpr std::size_t kSystemTimeIndex = 13;

}  // namespace

std::optional<Duration> read_thread_cpu_time(pid_t thread_id) {
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread_id));
  std::string line;
  std::getline(file, line);
  line.erase(0, line.rfind(')'));
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  std::int64_t user_ticks = 0;
  std::int64_t system_ticks = 0;
  if (fields.size() <= kSystemTimeIndex || fields[kStateIndex] == "T" ||
      fields[kStateIndex] == "t" || !absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) ||
      !absl::SimpleAtoi(fields[kSystemTimeIndex], &system_ticks)) {
    return std::nullopt;
  }
  return Duration(1s) / sysconf(_SC_CLK_TCK) * (user_ticks + system_ticks);
}

}  // namespace tessdb
