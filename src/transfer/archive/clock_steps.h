#pragma once

// The times of an archive are those of the cluster's clock, which can step in both directions.

#include <limits>

#include "common/time.h"
#include "transfer/archive/archive_index.h"

namespace tessdb::transfer {

// Returns true if the consecutive points `before` and `after` are a ClockStep.
bool is_clock_step(const ArchivePoint& before, const ArchivePoint& after);

// The times ascend from the epoch `first` to `last`.
struct AscendingEpochs {
  Epoch first;
  Epoch last{std::numeric_limits<std::uint32_t>::max(), 0};
};

// Returns the epochs among which the clock showed `time`. Fails if it did so more than once, or
// skipped that time while it may have been wrong.
Result<AscendingEpochs> find_epochs_of_time(const ArchiveIndex& index, Timestamp time);

// Returns the time at which the clock was `age` before `now`, without its steps forward.
Timestamp subtract_age(const std::vector<ClockStep>& steps, Timestamp now, Duration age);

}  // namespace tessdb::transfer
