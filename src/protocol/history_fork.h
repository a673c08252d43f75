#pragma once

// Declared processes that are a quorum may have served by themselves. Their history and that of the
// remaining processes then continue one generation differently.

#include <algorithm>
#include <optional>

#include "common/ids.h"

namespace tessdb {

// What the logs of some remaining partitions show about the other history.
struct ForkBounds {
  // Both histories have the same commits up to this epoch.
  Epoch last_common_epoch{UINT32_MAX, UINT64_MAX};
  // A log has a transaction that the other history may lack, and may have executed again in any
  // later epoch of the generation.
  bool has_unconfirmed_writes = false;
  // A log may depend on a view of the other history, and thus on records that another log lacks.
  // Only the common epochs are kept then. See ViewDependencies.
  bool has_other_view = false;

  friend bool operator==(const ForkBounds&, const ForkBounds&) = default;

  void merge(const ForkBounds& other) {
    last_common_epoch = std::min(last_common_epoch, other.last_common_epoch);
    has_unconfirmed_writes |= other.has_unconfirmed_writes;
    has_other_view |= other.has_other_view;
  }
};

// Those of a partition that cannot tell which of its records precede the fork.
inline constexpr ForkBounds kUnknownForkBounds{Epoch{}, true};

struct HistoryFork {
  static constexpr bool kIsExtensible = true;
  std::uint32_t generation = 0;
  ViewNumber last_common_view;
  Term term;                         // The first view of the remaining history.
  std::optional<ForkBounds> bounds;  // Of all partitions. Present once the generation has ended.

  friend bool operator==(const HistoryFork&, const HistoryFork&) = default;

  [[nodiscard]] bool discards_view(ViewNumber number) const {
    return number > last_common_view && number < term;
  }
};

}  // namespace tessdb
