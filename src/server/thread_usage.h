#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "common/time.h"

namespace tessdb {

struct ThreadUsage {
  // As of the thread's last scheduler tick. Unlike a CPU-time clock, it does not advance while a
  // hypervisor has preempted the thread's core.
  Duration cpu_time{};
  // The time for which the thread was runnable without a core, as before a late wake-up, plus the
  // time that a hypervisor took from the cores on which it ran.
  Duration descheduled_time{};
};

// Reads the usage of one thread of this process from procfs. Thread-safe.
class ThreadUsageMeter {
 public:
  explicit ThreadUsageMeter(std::string procfs_directory = "/proc")
      : procfs_directory_(std::move(procfs_directory)) {}

  // Returns std::nullopt if the thread is stopped or does not exist.
  std::optional<ThreadUsage> read_usage(pid_t thread_id, TimePoint now);

 private:
  // Attributes the steal time of `cpu` since the last update to the thread, and returns its total.
  Duration update_steal_time(int cpu, TimePoint now);

  const std::string procfs_directory_;
  std::mutex mutex_;
  std::map<int, Duration> cpu_steal_times_;
  Duration steal_time_{};
  TimePoint next_steal_update_ = TimePoint::min();
};

}  // namespace tessdb
