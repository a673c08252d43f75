#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/time.h"
#include "testing/history/history.h"

namespace tessdb::history {

// A network split that lasted from `start_time` to `end_time`, with the clients of its sides.
struct Split {
  Timestamp start_time = 0;
  Timestamp end_time = 0;
  std::array<std::set<std::int64_t>, 2> clients;
};

// What the checker must know about the run.
struct CheckOptions {
  // The largest difference between the clocks of two clients.
  Duration clock_tolerance{};
  // The faults included the loss of a whole group, so epochs that were not durable may be lost.
  bool allows_lost_epochs = false;
  // Processes were declared stopped. `discard_time` implies it.
  bool allows_unknown_epochs = false;
  // If present, a declaration at that time discarded the history of processes that had served.
  std::optional<Timestamp> discard_time;
  // The outcome retention, if it was shorter than the run.
  std::optional<std::uint64_t> retained_epoch_count;
  std::vector<Split> splits;
  // From this long after the start of a split, at most one side may serve.
  Duration refusal_timeout = 3s;
};

struct Violation {
  std::string promise;  // "P1" to "P6", "serializability" or "answer".
  std::string description;
};

// Checks strict serializability and P1 to P6, and returns the first violations.
//
// `history` must have a final outcome query for each write whose completion is unknown, and a
// final epoch query for each epoch of a reply; collect_final_state adds them.
std::vector<Violation> check_history(const History& history, const CheckOptions& options);

}  // namespace tessdb::history
