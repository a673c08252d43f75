#pragma once

#include <optional>

#include "replication/follower.h"

namespace tessdb {

// Stores the log of another group's partition in memory for one WitnessSet, without applying it.
class Witness {
 public:
  // Precondition: the context's view lists this node in the set `witness_term` of `partition`.
  Witness(ReplicationContext& context, PartitionId partition, Term witness_term);

  // Acts on the context's view, which has just changed. Returns false if it releases this log.
  [[nodiscard]] bool install_view();
  void handle_message(Member sender, const Message& message, TimePoint now);
  TimePoint poll(TimePoint now) { return follower_ ? follower_->poll(now) : kNever; }

 private:
  void update_follower();
  void answer_fetch_request(Member sender, const FetchRequest& request) const;

  ReplicationContext& context_;
  PartitionId partition_;
  Term witness_term_;
  ReplicaLog log_;
  std::optional<Follower> follower_;  // Absent in a former witness.
};

}  // namespace tessdb
