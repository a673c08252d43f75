#pragma once

#include "engine/program/change_request.h"
#include "gateway/runtime/cluster_context.h"

namespace tessdb::gateway {

// The statement has had no final effect. It must be checked against a fresh schema, and run again.
class StaleDefinitionError : public SqlError {
 public:
  StaleDefinitionError()
      : SqlError(sqlstate::kSerializationFailure, "the schema was changed concurrently") {}
};

// Returns the epoch of the change. Errors throw SqlError.
Epoch change_schema(const CatalogChange& change, ClusterContext& cluster, SessionTask& task,
                    bool waits_for_durability, const ChangeOptions& options = {});
// Like change_schema, but ignores interrupts and throws no error.
TransactionResult submit_change(const CatalogChange& change, ClusterContext& cluster,
                                SessionTask& task, const ChangeOptions& options = {});

}  // namespace tessdb::gateway
