#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "testing/sim/random_run.h"

namespace tessdb::sim {

struct SeedRange {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  std::uint64_t max_failure_count = 10;    // No further seed starts after this many failures.
  std::chrono::seconds cpu_limit = 10min;  // For one seed; it ends an infinite loop.
};

struct CounterSummary {
  std::int64_t total = 0;
  std::uint64_t seed_count = 0;  // The seeds in which the counter was not zero.
};

struct RangeSummary {
  std::uint64_t seed_count = 0;
  std::uint64_t failure_count = 0;
  std::map<std::string, CounterSummary> counters;
};

// Calls `run` for each seed in a child process, so that an abort fails only that seed and no state
// passes between seeds. Calls `report_failure` in this process; the description of an abort
// includes the child's standard error.
RangeSummary run_seed_range(
    const SeedRange& range, const std::function<RunResult(std::uint64_t seed)>& run,
    const std::function<void(std::uint64_t seed, const std::string& description)>& report_failure);

}  // namespace tessdb::sim
