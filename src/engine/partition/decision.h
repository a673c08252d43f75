#pragma once

#include <absl/container/btree_map.h>

#include "engine/records/state_records.h"
#include "engine/records/write_set.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

// A commit that some participant may not have logged yet. The views are those of DecisionRecord.
struct Decision {
  Epoch commit_epoch;
  PrepareLocations prepares;
  ByteView remote_effects;
};

using DecisionMap = absl::btree_map<AttemptId, Decision>;

// What a partition keeps of a DecisionRecord until it is forgotten.
struct OpenDecision {
  AttemptId attempt;
  Decision decision;
};

// The rest of an EpochCloseRecord. With it, the log from that record on tells which attempts have
// committed, and in which epochs, to a reader that has no state.
struct EpochCloseDetails {
  Epoch partition_epoch;
  // Those that some participant has not acknowledged. Large ones are not repeated in every epoch.
  std::optional<DecisionMap> undelivered_decisions;
  TrailingBytes decision_lsns{};  // The encoded LSN of each. Release 0.2.0 wrote none.
};

inline RemoteEffects get_remote_effects(const Decision& decision) {
  return Decoder(decision.remote_effects).read<RemoteEffects>();
}

// Calls `visit` with each RemoteWrite that `decision` carries to `participant`.
template <typename Visitor>
void visit_remote_writes(const Decision& decision, PartitionId participant, Visitor&& visit) {
  visit_encoded<RemoteWrite>(get_remote_effects(decision).writes, [&](const RemoteWrite& write) {
    if (write.partition.value_or(participant) == participant) {
      visit(write);
    }
  });
}

// Returns the index of `prepare` among the prepares of its partition that `decision` commits.
std::optional<std::size_t> find_prepare_index(const Decision& decision,
                                              const PrepareLocation& prepare);
// Returns the write set that `decision` carries to `participant`. It may point into `storage`.
ByteView select_remote_writes(const Decision& decision, PartitionId participant, Buffer& storage);
// The result points into `decision`.
std::optional<OutcomeRecord> find_initiator_outcome(const Decision& decision);
// Returns `decision` without the effects that concern only other participants. The result may point
// into `storage`.
Decision select_effects(const Decision& decision, const AttemptId& attempt, PartitionId participant,
                        Buffer& storage);

}  // namespace tessdb
