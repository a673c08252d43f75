#include "cluster/durability/disk_actors.h"

#include <numeric>

#include "cluster/durability/checkpoint_actor.h"
#include "cluster/durability/log_actor.h"

namespace tessdb {

std::vector<ActorIndex> list_durability_actors(std::uint32_t worker_count) {
  std::vector<ActorIndex> actor_indexes(1 + get_checkpoint_actor_count(worker_count));
  std::iota(actor_indexes.begin(), actor_indexes.end(), kLogActor);
  return actor_indexes;
}

std::unique_ptr<Actor> create_durability_actor(const ActorContext& context, FileSystem& files,
                                               FormatUpgrader upgrader) {
  if (context.self.actor_index == kLogActor) {
    return std::make_unique<LogActor>(context, files);
  }
  return std::make_unique<CheckpointActor>(context, files, upgrader);
}

}  // namespace tessdb
