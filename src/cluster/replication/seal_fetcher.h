#pragma once

#include "cluster/replication/replica_log.h"
#include "cluster/replication/replication_context.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// Returns true if `log` belongs to a sealed partition and has no record from after its return.
bool precedes_return(const View& view, PartitionId partition, const ReplicaLog& log);

// Commits the records of `log` that the seal is known to contain, and discards those that it cannot
// contain. The others may be committed, and a witness may have their only copy.
// Precondition: precedes_return, and no uncommitted record is applied.
void truncate_to_seal(const View& view, PartitionId partition, ReplicaLog& log);

// Extends the log of a replica to its partition's seal, from the holder's copy.
class SealFetcher {
 public:
  SealFetcher(ReplicationContext& context, PartitionId partition, ReplicaLog& log)
      : context_(context), partition_(partition), log_(log) {}

  // Returns true if the log ends before the seal, and an online holder is known to have the next
  // record. Before the seal's base, only an answer shows that.
  [[nodiscard]] bool has_source() const;
  // Returns true if `response` changed the log.
  bool handle_response(const SealedLogResponse& response, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  [[nodiscard]] bool can_fetch() const;

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  std::optional<std::pair<SealedLogId, NodeId>> source_;  // Of the last request.
  TimePoint request_time_ = TimePoint::min();
  std::optional<TimePoint> first_request_time_;  // For the missing piece.
  Duration response_delay_{};                    // Of the last piece.
  bool was_answered_ = false;  // The request before the pending one extended the log.
};

}  // namespace tessdb
