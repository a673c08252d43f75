#pragma once

#include <memory>
#include <vector>

#include "common/file_system.h"
#include "protocol/actor.h"

namespace tessdb {

// Returns the indexes of the actors of the data node or arbitrator `node`.
std::vector<ActorIndex> list_actor_indexes(const ClusterConfig& config, NodeId node);

// Creates the actor of `context.self`. Only disk actors use `file_system`.
std::unique_ptr<Actor> create_actor(const ActorContext& context, FileSystem& file_system);

}  // namespace tessdb
