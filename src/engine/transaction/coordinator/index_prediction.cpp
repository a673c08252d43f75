#include "engine/transaction/coordinator/index_prediction.h"

#include "protocol/encoded_sequence.h"

namespace tessdb {

std::optional<IndexPrediction::Routes> IndexPrediction::route_changes(
    const std::vector<IndexChange>& home_changes, ByteView participant_changes,
    std::optional<PartitionId> home, const Topology& topology) {
  if (predicted_changes_ && encode_to_string(home_changes) != *predicted_changes_) {
    return std::nullopt;
  }
  Routes routes;
  if (predicted_changes_ && !home) {
    return routes;
  }
  const auto route_change = [&](const IndexChange& change) {
    const PartitionId partition = topology.get_partition(change.entry.get_hash());
    if (partition == home) {
      routes.local_changes.push_back(change);
    } else if (!predicted_changes_) {
      encode(routes.remote_changes[partition], change);
    }
  };
  std::for_each(home_changes.begin(), home_changes.end(), route_change);
  visit_encoded<IndexChange>(participant_changes, route_change);
  if (!routes.remote_changes.empty()) {
    predicted_changes_ = encode_to_string(home_changes);
  }
  return routes;
}

}  // namespace tessdb
