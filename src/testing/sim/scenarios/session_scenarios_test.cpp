#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// The session's set of undecided IDs then has too many runs for a run container of its bitmap,
// and few enough values for an array container.
TEST_P(ScenarioTest, LongSessionWithUnusedIdsSurvivesACopyAndAPowerLoss) {
  constexpr int kWriteCount = 2500;
  options_.config.durability.checkpoint_piece_bytes = 64 * kKiB;
  options_.config.replication = {};
  start_cluster();
  commit_write({.unused_id_count = 3});  // A longer gap creates a run container.
  for (int count = 0; count < kWriteCount; ++count) {
    commit_write({.unused_id_count = 1});
  }
  Call write = commit_write({.is_durable = true});
  run_for(3 * options_.config.durability.checkpoint_interval);
  power_cycle_cluster();
  restart_with_empty_disk(kA);
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(query_outcome(write), Answer::kCommitted);
  EXPECT_EQ(get_counter("damaged_files_total"), 0);
}

TEST_P(ScenarioTest, ClientConnectsAgainIfItsFirstRequestsWereLostInAPowerLoss) {
  start_cluster();
  pause_nodes(cluster_->list_processes());
  start_read();
  run_for(4s);
  power_cycle_cluster();
  run_for(2s);
  Call write = commit_write();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

}  // namespace
}  // namespace tessdb::sim
