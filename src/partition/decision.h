#pragma once

#include <string>

#include "partition/state_records.h"

namespace tessdb {

// A commit that some participant may not have logged yet.
struct Decision {
  Epoch commit_epoch;
  PrepareLocations prepares;
  std::string remote_effects;  // As in DecisionRecord.
};

// `epoch` is the partition's when it applies `record`.
inline Decision make_decision(const DecisionRecord& record, Epoch epoch) {
  return {epoch, record.prepares, std::string(record.remote_effects)};
}

// Appends the write set that `decision` carries to `participant`.
void append_remote_writes(const Decision& decision, PartitionId participant, Buffer& write_set);
// The result points into `decision`.
std::optional<OutcomeRecord> find_initiator_outcome(const Decision& decision);
// Returns `decision` without the effects that concern only other participants.
Decision select_effects(const Decision& decision, const AttemptId& attempt,
                        PartitionId participant);

}  // namespace tessdb
