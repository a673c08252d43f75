#pragma once

#include "gateway/runtime/cluster_context.h"
#include "program/catalog_change.h"

namespace tessdb::gateway {

// Returns the epoch of the change. Errors throw SqlError.
Epoch change_schema(const CatalogChange& change, ClusterContext& cluster, SessionTask& task,
                    bool waits_for_durability);

}  // namespace tessdb::gateway
