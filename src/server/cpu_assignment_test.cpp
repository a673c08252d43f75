#include "server/cpu_assignment.h"

#include <gmock/gmock.h>

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::vector<int> kCpus = {0, 1, 2, 3, 8, 9, 10, 11};

TEST(CpuAssignmentTest, GivesEachWorkerOneOfTheLastCpus) {
  const Topology topology =
      Topology::make_uniform({.group_count = 1, .replica_count = 3, .worker_count = 2});
  EXPECT_THAT(assign_worker_cpus(topology, NodeId{1}, kCpus), ElementsAre(2, 3));
  EXPECT_THAT(assign_worker_cpus(topology, NodeId{3}, kCpus), ElementsAre(10, 11));
  EXPECT_THAT(assign_worker_cpus(topology, kArbitratorId, kCpus), IsEmpty());
}

TEST(CpuAssignmentTest, PutsTheControlThreadOnTheCpusOfTheNextGroup) {
  const Topology topology = Topology::make_uniform({.group_count = 3});
  EXPECT_THAT(assign_control_cpus(topology, NodeId{1}, kCpus), ElementsAre(8));
  EXPECT_THAT(assign_control_cpus(topology, NodeId{6}, kCpus), ElementsAre(3));
  EXPECT_THAT(assign_control_cpus(topology, kArbitratorId, kCpus), IsEmpty());
}

TEST(CpuAssignmentTest, LeavesSmallAndOversizedClustersUnpinned) {
  EXPECT_THAT(assign_worker_cpus(Topology::make_uniform({.group_count = 2}), NodeId{1}, kCpus),
              IsEmpty());
  EXPECT_THAT(assign_worker_cpus(Topology::make_uniform({.group_count = 4}), NodeId{1}, kCpus),
              IsEmpty());
}

TEST(CpuAssignmentTest, KeepsBackgroundThreadsOffTheCpusOfWorkers) {
  ClusterConfig config;
  config.topology = Topology::make_uniform({.group_count = 3});
  config.processes.resize(7);
  EXPECT_THAT(assign_thread_cpus(config, NodeId{3}, kCpus).background, ElementsAre(0, 1));
  EXPECT_THAT(assign_thread_cpus(config, kArbitratorId, kCpus).background, IsEmpty());
  config.processes.back().host = "other";
  EXPECT_THAT(assign_thread_cpus(config, NodeId{3}, kCpus).background, IsEmpty());
}

TEST(CpuAssignmentTest, LeavesTheFirstCpusToClientsOfALocalCluster) {
  ClusterConfig config;
  config.topology = Topology::make_uniform({.group_count = 3});
  config.processes.resize(7);
  EXPECT_THAT(list_client_cpus(config, kCpus), ElementsAre(0, 1));
  config.processes.back().host = "other";
  EXPECT_THAT(list_client_cpus(config, kCpus), IsEmpty());
}

}  // namespace
}  // namespace tessdb
