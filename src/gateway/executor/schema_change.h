#pragma once

#include "engine/program/catalog_change.h"
#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

// Returns the epoch of the change. Errors throw SqlError.
Epoch change_schema(const CatalogChange& change, ClusterContext& cluster, SessionTask& task,
                    bool waits_for_durability);
// Like change_schema, but ignores interrupts and throws no error.
TransactionResult submit_change(const CatalogChange& change, ClusterContext& cluster,
                                SessionTask& task);

}  // namespace tessdb::gateway
