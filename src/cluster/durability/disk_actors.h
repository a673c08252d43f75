#pragma once

#include <memory>
#include <vector>

#include "common/file_system.h"
#include "protocol/actor.h"
#include "protocol/format_upgrade.h"

namespace tessdb {

// Returns the disk actors that every data node runs for its redo log and its checkpoints.
std::vector<ActorIndex> list_durability_actors(std::uint32_t worker_count);

// Precondition: list_durability_actors includes the actor index of `context`. `files` outlives the
// actor.
std::unique_ptr<Actor> create_durability_actor(const ActorContext& context, FileSystem& files,
                                               FormatUpgrader upgrader = refuse_format_upgrade);

}  // namespace tessdb
