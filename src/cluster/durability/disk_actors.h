#pragma once

#include <memory>
#include <vector>

#include "common/file_system.h"
#include "protocol/actor.h"
#include "protocol/format_upgrade.h"

namespace tessdb {

// Returns the disk lanes that every data node runs for its redo log and its checkpoints.
std::vector<Lane> list_durability_lanes(std::uint32_t worker_count);

// Precondition: list_durability_lanes includes the lane of `context`. `files` outlives the actor.
std::unique_ptr<Actor> create_durability_actor(const ActorContext& context, FileSystem& files,
                                               FormatUpgrader upgrader = refuse_format_upgrade);

}  // namespace tessdb
