#pragma once

// Each cluster counts its epochs from its own offset, so that it recognizes those of another one.
// The generations that a release before 0.4.0 started have the offset 0.

#include <algorithm>

#include "protocol/view.h"

namespace tessdb {

// At the default epoch_interval, a generation takes 15 months to reach the next offset. It then
// continues, and only fails to recognize the epochs of the clusters whose offsets it has passed.
inline constexpr std::uint64_t kEpochOffsetSpacing = 1'000'000'000;

// Returns the number before the first epoch of a new generation, one of 1,024. Applications pack an
// epoch into 64 bits, so numbers stay below 2^40 for 95 years at the default epoch_interval.
constexpr std::uint64_t get_epoch_offset(ClusterId cluster) {
  return ((cluster.value >> 48) + 63) / 64 * kEpochOffsetSpacing;
}

// Returns the offset of the generation of `epoch`, which belongs to `cluster`.
constexpr std::uint64_t get_epoch_offset(ClusterId cluster, Epoch epoch) {
  return epoch.number >= get_epoch_offset(cluster) ? get_epoch_offset(cluster) : 0;
}

inline Epoch get_first_epoch(const View& view) {
  return {view.get_generation(), get_epoch_offset(view.cluster_id) + 1};
}

// Returns true if the cluster of `view`, whose durable epoch is `durable`, cannot have issued
// `epoch`.
inline bool is_foreign_epoch(const View& view, Epoch durable, Epoch epoch) {
  const auto covers_epoch = [&](Epoch issued) {
    const std::uint64_t offset = get_epoch_offset(view.cluster_id, issued);
    return issued != Epoch() && epoch.number >= offset &&
           epoch.number <
               std::max(offset + kEpochOffsetSpacing, issued.number + kEpochOffsetSpacing / 2);
  };
  return epoch != Epoch() && !covers_epoch(get_first_epoch(view)) && !covers_epoch(durable) &&
         std::ranges::none_of(view.restart_epochs, covers_epoch);
}

}  // namespace tessdb
