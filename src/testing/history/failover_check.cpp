#include "testing/history/failover_check.h"

#include <fmt/format.h>

namespace tessdb::history {
namespace {

// Returns the ascending times of the acknowledgements of the writes whose epochs satisfy `filter`.
template <typename Filter>
std::vector<Timestamp> list_commit_times(const History& history, Filter filter) {
  std::vector<Timestamp> times;
  for (const Operation& operation : history.operations) {
    if (operation.completion == Completion::kSucceeded && !operation.writes.empty() &&
        filter(operation.epoch)) {
      times.push_back(operation.end_time);
    }
  }
  std::ranges::sort(times);
  return times;
}

std::vector<Timestamp> list_lost_commit_times(const History& history, const Promotion& promotion) {
  return list_commit_times(history, [&](Epoch epoch) {
    return epoch > promotion.epoch && epoch.generation < promotion.first_generation;
  });
}

}  // namespace

Duration measure_lost_period(const History& history, const Promotion& promotion) {
  const std::vector<Timestamp> times = list_lost_commit_times(history, promotion);
  return Duration(times.empty() ? 0 : times.back() - times.front());
}

std::optional<Violation> check_promotion(const History& history, const Promotion& promotion) {
  const std::vector<Timestamp> lost_times = list_lost_commit_times(history, promotion);
  const std::vector<Timestamp> later_times = list_commit_times(
      history, [&](Epoch epoch) { return epoch.generation >= promotion.first_generation; });
  if (!lost_times.empty() && !later_times.empty() && lost_times.back() > later_times.front()) {
    return Violation{"failover",
                     fmt::format("the former primary acknowledged a write {} ms after the first "
                                 "one of generation {}",
                                 Duration(lost_times.back() - later_times.front()) / 1ms,
                                 promotion.first_generation)};
  }
  if (const Duration period = measure_lost_period(history, promotion);
      period > promotion.max_lost_period.value_or(period)) {
    return Violation{"failover", fmt::format("the promotion at epoch {} lost the commits of {} ms",
                                             to_string(promotion.epoch), period / 1ms)};
  }
  return std::nullopt;
}

}  // namespace tessdb::history
