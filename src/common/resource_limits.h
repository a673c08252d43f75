#pragma once

#include <cstdint>
#include <filesystem>

namespace tessdb {

// What the host and the control groups of this process allow it to use.
struct ResourceLimits {
  std::uint64_t memory_bytes = 0;
  double cpu_count = 0;  // A CPU quota can make it fractional.
};

// Returns the physical memory and the allowed CPUs, lowered to the limits of the control groups.
ResourceLimits read_resource_limits();

// Lowers `limits` to those of this process's control groups (version 1 or 2) and their ancestors.
// `root` is the directory that contains proc/self/cgroup and sys/fs/cgroup.
ResourceLimits apply_cgroup_limits(ResourceLimits limits, const std::filesystem::path& root);

}  // namespace tessdb
