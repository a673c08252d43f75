#pragma once

#include "replication/replica_log.h"
#include "replication/replication_context.h"

namespace tessdb {

// Extends the log of a suspended node that a view has promoted, until it is at least as recent as
// the log of one member of each WitnessSet that has installed that view. Together these logs hold
// every committed record, and their witnesses acknowledge no earlier primary any more.
class Promotion {
 public:
  // Precondition: the group has witnesses. The object is valid until the group's term changes.
  Promotion(ReplicationContext& context, PartitionId partition, ReplicaLog& log)
      : context_(context),
        partition_(partition),
        log_(log),
        remaining_sets_(context.view.get_group(partition).list_witness_sets()) {}

  // Returns true if the log is now complete.
  [[nodiscard]] bool handle_fetch_response(Member sender, const FetchResponse& response);
  TimePoint poll(TimePoint now);

 private:
  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  std::vector<WitnessSet> remaining_sets_;  // Oldest first.
  TimePoint request_time_ = TimePoint::min();
};

}  // namespace tessdb
