#pragma once

#include "testing/history/checker.h"

namespace tessdb::history {

struct Promotion {
  Epoch epoch;                         // The last one of the former primary that has survived.
  std::uint32_t first_generation = 0;  // Of the promoted site.
  // The longest time between two acknowledgements of lost commits; unlimited if absent.
  std::optional<Duration> max_lost_period;
};

// Returns the time between the first and the last acknowledgement of a commit that was lost.
Duration measure_lost_period(const History& history, const Promotion& promotion);

// Checks the limit of the loss, and that the former primary has acknowledged no lost write after
// the promoted site has acknowledged its first.
std::optional<Violation> check_promotion(const History& history, const Promotion& promotion);

}  // namespace tessdb::history
