#include "transfer/archive/clock_steps.h"

#include "client/stream/batch_contents.h"
#include "common/errors.h"

namespace tessdb::transfer {
namespace {

bool is_step_back(const ClockStep& step) { return step.after.get_time() < step.before.get_time(); }

Status make_ambiguous_time_error(const ArchiveIndex& index, Timestamp time) {
  const auto step = std::ranges::min_element(index.clock_steps, {}, [&](const ClockStep& other) {
    return std::pair(!is_step_back(other), std::chrono::abs(other.after.get_time() - time));
  });
  return make_error(ErrorCode::kFailedPrecondition,
                    "--until names no single point, because the cluster's clock stepped back from "
                    "{} to {}; expected an epoch, or a time that it showed exactly once",
                    format_point(step->before), format_point(step->after));
}

}  // namespace

bool is_clock_step(const ArchivePoint& before, const ArchivePoint& after) {
  const std::uint64_t epoch_count = before.epoch.generation == after.epoch.generation
                                        ? after.epoch.number - before.epoch.number
                                        : 1;
  const auto elapsed = after.get_time() - before.get_time();
  return elapsed < 0s ||
         elapsed / std::max<std::int64_t>(static_cast<std::int64_t>(epoch_count), 1) >
             kMaxOrdinaryEpochLength;
}

Result<AscendingEpochs> find_epochs_of_time(const ArchiveIndex& index, Timestamp time) {
  const std::vector<ClockStep>& steps = index.clock_steps;
  if (std::ranges::none_of(steps, is_step_back) || index.backups.empty()) {
    return AscendingEpochs{};
  }
  std::vector<AscendingEpochs> matches;
  ArchivePoint first = index.backups.front().point;
  const auto add_match = [&](const ArchivePoint& last) {
    if (first.get_time() <= time && time <= last.get_time()) {
      matches.push_back({first.epoch, last.epoch});
    }
  };
  for (const ClockStep& step : steps) {
    if (step.before.epoch >= first.epoch) {
      add_match(step.before);
      first = step.after;
    }
  }
  add_match(index.segments.back().end);
  if (matches.size() == 1) {
    return matches.front();
  }
  const auto skip = std::ranges::find_if(steps, [&](const ClockStep& step) {
    return step.before.get_time() < time && time < step.after.get_time();
  });
  // A step forward that no step back undoes was an outage of the cluster.
  const auto undoes_skip = [&](const ClockStep& step) {
    return is_step_back(step) && step.after.get_time() < skip->after.get_time() &&
           step.before.get_time() > skip->before.get_time();
  };
  if (!matches.empty() || (skip != steps.end() && std::ranges::any_of(steps, undoes_skip))) {
    return make_ambiguous_time_error(index, time);
  }
  if (skip != steps.end()) {
    return AscendingEpochs{skip->before.epoch, skip->after.epoch};
  }
  return make_error(ErrorCode::kNotFound, "the archive does not have that point; it has {}",
                    format_ranges(index.list_ranges()));
}

Timestamp subtract_age(const std::vector<ClockStep>& steps, Timestamp now, Duration age) {
  Timestamp time = std::chrono::floor<std::chrono::microseconds>(now - age);
  for (auto step = steps.rbegin(); step != steps.rend() && step->after.get_time() > time; ++step) {
    if (!is_step_back(*step)) {
      time -= step->after.get_time() - step->before.get_time();
    }
  }
  return time;
}

}  // namespace tessdb::transfer
