#include "common/resource_limits.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "common/cpu_affinity.h"

namespace tessdb {
namespace {

// An absent file, "max" and -1 all mean that there is no limit.
void apply_directory_limits(ResourceLimits& limits, const std::filesystem::path& directory) {
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (std::uint64_t bytes = 0; std::ifstream(directory / name) >> bytes) {
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
    }
  }
  double quota = 0;
  double period = 0;
  const bool has_quota = std::ifstream(directory / "cpu.max") >> quota >> period ||
                         (std::ifstream(directory / "cpu.cfs_quota_us") >> quota &&
                          std::ifstream(directory / "cpu.cfs_period_us") >> period);
  if (has_quota && quota > 0 && period > 0) {
    limits.cpu_count = std::min(limits.cpu_count, quota / period);
  }
}

}  // namespace

ResourceLimits read_resource_limits() {
  return apply_cgroup_limits(
      {static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
       static_cast<double>(list_allowed_cpus().size())},
      "/");
}

// A line is "ID:CONTROLLERS:PATH", without controllers in version 2. A container may have its own
// group mounted as the root of the hierarchy, so PATH need not exist.
ResourceLimits apply_cgroup_limits(ResourceLimits limits, const std::filesystem::path& root) {
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(lines, id, ':') &&
                                          std::getline(lines, controllers, ':') &&
                                          std::getline(lines, path);) {
    std::filesystem::path directory = root / "sys/fs/cgroup" / controllers;
    apply_directory_limits(limits, directory);
    for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
      apply_directory_limits(limits, directory /= name);
    }
  }
  return limits;
}

}  // namespace tessdb
