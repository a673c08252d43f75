#include "cluster/durability/disk_actors.h"

#include <numeric>

#include "cluster/durability/checkpoint_actor.h"
#include "cluster/durability/log_actor.h"

namespace tessdb {

std::vector<Lane> list_durability_lanes(std::uint32_t worker_count) {
  std::vector<Lane> lanes(1 + get_checkpoint_lane_count(worker_count));
  std::iota(lanes.begin(), lanes.end(), kLogLane);
  return lanes;
}

std::unique_ptr<Actor> create_durability_actor(const ActorContext& context, FileSystem& files,
                                               FormatUpgrader upgrader) {
  if (context.self.lane == kLogLane) {
    return std::make_unique<LogActor>(context, files);
  }
  return std::make_unique<CheckpointActor>(context, files, upgrader);
}

}  // namespace tessdb
