#pragma once

#include "replication/replica_log.h"
#include "replication/replication_context.h"

namespace tessdb {

// Extends the log of a suspended node that a view has promoted, until it is at least as recent as
// the log of one witness that has installed that view. Such a log holds every committed record, and
// the witness acknowledges no earlier primary any more.
class Promotion {
 public:
  Promotion(ReplicationContext& context, PartitionId partition, ReplicaLog& log)
      : context_(context), partition_(partition), log_(log) {}

  // Returns true if the log is now complete.
  [[nodiscard]] bool handle_fetch_response(Member sender, const FetchResponse& response);
  TimePoint poll(TimePoint now);

 private:
  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  TimePoint request_time_ = TimePoint::min();
};

// Answers `request` from the witness log `log`.
void answer_fetch_request(const ReplicationContext& context, const ReplicaLog& log, Member sender,
                          const FetchRequest& request);

}  // namespace tessdb
