#pragma once

#include <optional>

#include "replication/follower.h"

namespace tessdb {

// Stores the log of another group's partition in memory for one suspension, without applying it.
class Witness {
 public:
  // Precondition: the context's view lists this node as a witness of `partition`.
  Witness(ReplicationContext& context, PartitionId partition);

  // Acts on the context's view, which has just changed. Returns false if it releases this log.
  [[nodiscard]] bool install_view();
  void handle_message(Member sender, const Message& message, TimePoint now);
  TimePoint poll(TimePoint now) { return follower_->poll(now); }

 private:
  ReplicationContext& context_;
  PartitionId partition_;
  Term witness_term_;
  ReplicaLog log_;
  std::optional<Follower> follower_;  // Always present; replaced when the primary changes.
};

}  // namespace tessdb
