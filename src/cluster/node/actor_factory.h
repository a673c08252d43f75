#pragma once

#include <memory>
#include <vector>

#include "common/file_system.h"
#include "protocol/actor.h"

namespace tessdb {

// Returns the lanes of the data node or arbitrator `node`. Each lane runs one actor.
std::vector<Lane> list_lanes(const ClusterConfig& config, NodeId node);

// Creates the actor of `context.self`. Only disk lanes use `file_system`.
std::unique_ptr<Actor> create_actor(const ActorContext& context, FileSystem& file_system);

}  // namespace tessdb
