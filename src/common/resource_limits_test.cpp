#include "common/resource_limits.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tessdb {
namespace {

class ResourceLimitsTest : public testing::Test {
 protected:
  ~ResourceLimitsTest() override { std::filesystem::remove_all(root_); }

  void write_file(const std::filesystem::path& name, std::string_view content) {
    std::filesystem::create_directories((root_ / name).parent_path());
    std::ofstream(root_ / name) << content << '\n';
  }
  std::pair<std::uint64_t, double> get_limits() {
    const ResourceLimits limits = apply_cgroup_limits({9000, 8}, root_);
    return {limits.memory_bytes, limits.cpu_count};
  }

 private:
  std::filesystem::path root_ = testing::TempDir() + "cgroups-" + std::to_string(getpid());
};

TEST_F(ResourceLimitsTest, TakesTheLowestLimitOfAllAncestorsInVersion2) {
  write_file("proc/self/cgroup", "0::/system.slice/tessdb.service");
  write_file("sys/fs/cgroup/system.slice/tessdb.service/memory.max", "max");
  write_file("sys/fs/cgroup/system.slice/tessdb.service/cpu.max", "max 100000");
  EXPECT_EQ(get_limits(), std::pair(9000UL, 8.0));
  write_file("sys/fs/cgroup/system.slice/memory.max", "4000");
  write_file("sys/fs/cgroup/system.slice/tessdb.service/cpu.max", "50000 100000");
  EXPECT_EQ(get_limits(), std::pair(4000UL, 0.5));
}

TEST_F(ResourceLimitsTest, FindsAContainersGroupAtTheRootInVersion1) {
  write_file("proc/self/cgroup", "5:memory:/docker/1f\n4:cpu,cpuacct:/docker/1f");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  EXPECT_EQ(get_limits(), std::pair(9000UL, 8.0));
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "250000");
  EXPECT_EQ(get_limits(), std::pair(2000UL, 2.5));
}

}  // namespace
}  // namespace tessdb
