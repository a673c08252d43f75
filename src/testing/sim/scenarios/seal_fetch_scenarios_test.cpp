#include "cluster/replication/messages.h"
#include "protocol/seal_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// Each repetition would add a copy of the piece to the queue of the link.
TEST_P(ScenarioTest, ReplicaRarelyRepeatsItsRequestToASlowSealHolder) {
  options_.shape.group_count = 4;
  start_cluster();
  crash_nodes(peers_);
  wait_until_removed(peers_);
  run_for(500ms);
  stall_disks({kA}, 1s);
  Call write = commit_write();
  cut_power({kA});
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });

  intercept_frames<FetchResponse>(FrameAction::kHold, match_receiver(kA));
  const int& answer_count =
      intercept_frames<SealedLogResponse>(FrameAction::kHold, match_receiver(kA));
  start_nodes({kA});
  wait_until("the first answer", [&] { return answer_count > 0; });
  run_for(1s);
  EXPECT_LE(answer_count, 5 * std::ssize(cluster_->get_topology().list_partitions({0})));
  release_frames();
  wait_until("the return", [&] { return is_live(kA); });
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

}  // namespace
}  // namespace tessdb::sim
