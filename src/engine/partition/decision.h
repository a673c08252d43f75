#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>

#include "engine/partition/state_records.h"

namespace tessdb {

// A Decision that does not own its effects. The two have the same encoding.
struct DecisionView {
  Epoch commit_epoch;
  PrepareLocations prepares;
  ByteView remote_effects;
};

// A commit that some participant may not have logged yet.
struct Decision {
  [[nodiscard]] DecisionView get_view() const { return {commit_epoch, prepares, remote_effects}; }

  Epoch commit_epoch;
  PrepareLocations prepares;
  std::string remote_effects;  // As in DecisionRecord.
};

// The decisions of a partition. The order differs between replicas.
using DecisionTable = boost::unordered_flat_map<AttemptId, Decision>;

// `epoch` is the partition's when it applies `record`.
inline Decision make_decision(const DecisionRecord& record, Epoch epoch) {
  return {epoch, record.prepares, std::string(record.remote_effects)};
}

// Appends the write set that `decision` carries to `participant`.
void append_remote_writes(const DecisionView& decision, PartitionId participant, Buffer& write_set);
// The result points into `decision`.
std::optional<OutcomeRecord> find_initiator_outcome(const DecisionView& decision);
// Returns `decision` without the effects that concern only other participants. The result may point
// into `storage`.
DecisionView select_effects(const Decision& decision, const AttemptId& attempt,
                            PartitionId participant, Buffer& storage);

}  // namespace tessdb
