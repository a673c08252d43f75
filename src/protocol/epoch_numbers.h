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

// Returns the ID whose offset `cluster` uses after `fork_count` forks. The library of 0.4.0 has no
// status for forked epochs. It is told this ID, and so refuses all epochs before the last fork.
constexpr ClusterId get_cluster_alias(ClusterId cluster, std::size_t fork_count) {
  constexpr std::uint64_t kOffsetCount = 1023;
  constexpr std::uint64_t kOffsetStep = 257;
  const std::uint64_t index =
      (get_epoch_offset(cluster) / kEpochOffsetSpacing + fork_count * kOffsetStep - 1) %
      kOffsetCount;
  return fork_count == 0 ? cluster : ClusterId{(index + 1) * 64 << 48 | cluster.value << 16 >> 16};
}

inline ClusterId get_cluster_alias(const View& view, std::uint32_t generation) {
  return get_cluster_alias(view.cluster_id,
                           std::ranges::count_if(view.forks, [&](const auto& fork) {
                             return fork.generation < generation;
                           }));
}

// Returns the offset of the generation of `epoch`, which belongs to the cluster of `view`.
inline std::uint64_t get_epoch_offset(const View& view, Epoch epoch) {
  const std::uint64_t offset = get_epoch_offset(get_cluster_alias(view, epoch.generation));
  return epoch.number >= offset ? offset : 0;
}

inline Epoch get_first_epoch(const View& view, std::uint32_t generation) {
  return {generation, get_epoch_offset(get_cluster_alias(view, generation)) + 1};
}

inline Epoch get_first_epoch(const View& view) {
  return get_first_epoch(view, view.get_generation());
}

// Returns true if the cluster of `view`, whose durable epoch is `durable`, cannot have issued
// `epoch`.
inline bool is_foreign_epoch(const View& view, Epoch durable, Epoch epoch) {
  const auto covers_epoch = [&](Epoch issued) {
    const std::uint64_t offset = get_epoch_offset(view, issued);
    return issued != Epoch() && epoch.number >= offset &&
           epoch.number <
               std::max(offset + kEpochOffsetSpacing, issued.number + kEpochOffsetSpacing / 2);
  };
  // The declared processes may have had a fork of their own.
  const bool follows_other_fork =
      !view.declaration_views.empty() &&
      epoch.number - get_epoch_offset(get_cluster_alias(view.cluster_id, view.forks.size() + 1)) <
          kEpochOffsetSpacing;
  return epoch != Epoch() && !follows_other_fork && !covers_epoch(get_first_epoch(view)) &&
         !covers_epoch(durable) && std::ranges::none_of(view.restart_epochs, covers_epoch);
}

}  // namespace tessdb
