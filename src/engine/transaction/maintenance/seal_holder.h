#pragma once

#include <map>

#include "engine/transaction/primary_partition.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// The part of a primary that holds logs for offline groups. While a group is being sealed, it
// copies the end of a witness's log into this partition's state, where replication and checkpoints
// protect it. Later it serves that copy to returning replicas, and drops it when no view needs it.
class SealHolder {
 public:
  explicit SealHolder(PrimaryPartition& primary) : primary_(primary) { handle_view_change(); }

  void handle_view_change();
  void handle_message(const Message& message);
  // Returns the time of the next call.
  TimePoint poll();

 private:
  // It grows backward from the tail of one witness, until it starts with a close record that a disk
  // of the sealed group has synced.
  struct Copy {
    PartitionSeal seal;
    std::optional<Member> source;  // Set by the first piece, as are `seal.base` and `seal.end`.
    std::optional<Epoch> first_closed_epoch;
    bool has_all_decisions = false;  // A close record of the copy repeats the undelivered ones.
    TimePoint request_time = TimePoint::min();
    int unanswered_count = 0;
    bool is_complete = false;
  };

  [[nodiscard]] bool is_needed(const SealedLogId& log) const;
  [[nodiscard]] Copy make_copy(const PartitionSeal& assignment) const;
  void request_piece(Copy& copy);
  void handle_piece(Member sender, const WitnessTailResponse& response);
  // Completes `copy` if it reaches back far enough.
  void try_to_complete(Copy& copy);
  void answer_replica(Endpoint replica, const SealedLogRequest& request) const;

  PrimaryPartition& primary_;
  std::map<PartitionId, Copy> copies_;
};

}  // namespace tessdb
