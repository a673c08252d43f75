#pragma once

#include <map>
#include <vector>

#include "engine/transaction/primary_partition.h"

namespace tessdb {

// Answers DigestRequests at a primary: logs a digest record and collects the result of every live
// replica. Requests that arrive during a computation share its result.
class DigestService {
 public:
  explicit DigestService(PrimaryPartition& primary) : primary_(primary) {}

  void add_request(const Requester& requester);
  void handle_reply(NodeId sender, const ReplicaDigestReply& reply);
  void refuse_all(RefusalReason reason, const Status& status);
  // Returns the time of the next call.
  TimePoint poll();

 private:
  PrimaryPartition& primary_;
  std::vector<Requester> requesters_;  // Empty unless a computation runs.
  LogPosition position_;               // Of its record.
  std::map<NodeId, StateDigest> digests_;
  TimePoint next_query_time_;
};

}  // namespace tessdb
