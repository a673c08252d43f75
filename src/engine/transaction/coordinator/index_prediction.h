#pragma once

#include <map>
#include <optional>

#include "engine/storage/executor.h"

namespace tessdb {

// Assigns the index changes of one attempt to partitions. The home evaluates its operations without
// locks, so its changes are a prediction until it evaluates them again, after the remote entries
// are prepared.
class IndexPrediction {
 public:
  struct Routes {
    std::vector<IndexChange> local_changes;
    std::map<PartitionId, Buffer> remote_changes;  // Those that no earlier call has returned.
  };

  // `participant_changes` are encoded IndexChanges. Returns std::nullopt if `home_changes` differ
  // from the prediction. Without `home`, all changes are remote.
  std::optional<Routes> route_changes(const std::vector<IndexChange>& home_changes,
                                      ByteView participant_changes, std::optional<PartitionId> home,
                                      const Topology& topology);

  // Returns true if route_changes has returned remote changes.
  [[nodiscard]] bool has_prediction() const { return predicted_changes_.has_value(); }

 private:
  std::optional<std::string> predicted_changes_;
};

}  // namespace tessdb
