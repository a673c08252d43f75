#pragma once

#include <map>

#include "engine/transaction/maintenance/seal_copier.h"

namespace tessdb {

// Participant to holder: asks for the Resolution of one of PartitionSeal::omitted_attempts.
struct SealedDecisionRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 35);
  PartitionId holder;
  SealedLogId log;
  LogPosition base;  // PartitionSeal::base.
  AttemptId attempt;
  PartitionId participant;
};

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
  // It grows until it starts with a close record that a disk of the sealed group has synced.
  struct Copy {
    SealCopier copier;
    SealedLogId log;  // The pieces that the next two fields describe.
    std::optional<Epoch> first_closed_epoch;
    bool has_all_decisions = false;  // A close record of the copy repeats the undelivered ones.
    bool is_complete = false;
  };

  [[nodiscard]] bool is_needed(const SealedLogId& log) const;
  // Returns nullptr unless an incomplete copy belongs to the seal of `log`.
  Copy* find_copy(const SealedLogId& log);
  void handle_piece(Member sender, const WitnessTailResponse& response);
  // Completes `copy` if it reaches back far enough.
  void try_to_complete(Copy& copy);
  // Returns true while an earlier answer may be on its way, so that another would duplicate it.
  [[nodiscard]] bool is_link_backlogged(Endpoint receiver) const;
  void answer_replica(Endpoint replica, const SealedLogRequest& request) const;
  void answer_participant(Endpoint participant, const SealedDecisionRequest& request) const;

  PrimaryPartition& primary_;
  std::map<PartitionId, Copy> copies_;
};

}  // namespace tessdb
