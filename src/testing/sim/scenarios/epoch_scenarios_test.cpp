#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// Only the log that the survivors take from the witness has the epochs that they have missed.
TEST_P(ScenarioTest, EpochsContinueFromTheLogIfNoSurvivorReceivedTheAnnouncements) {
  start_cluster();
  cluster_->set_load(20);
  isolate_nodes(second_side_);
  run_for(20s);
  cut_power(first_side_);
  get_network().heal_partitions();
  commit_write();
  commit_write({.timeout = 1s, .is_durable = true});
  EXPECT_EQ(get_view().get_generation(), 1);
}

}  // namespace
}  // namespace tessdb::sim
