#pragma once

#include "cluster/replication/replica_log.h"
#include "cluster/replication/replication_context.h"

namespace tessdb {

// Answers `message` from the memory of a replica if it is a request of the holder of its seal. So a
// group can go offline although its log has not reached any witness.
void answer_seal_holder(ReplicationContext& context, const ReplicaLog& log, const Message& message);

}  // namespace tessdb
