#include "cluster/membership/loss_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tessdb {
namespace {

constexpr std::size_t kRequiredPeerCount = 3;
// Under heavy loss, many delays look like the end of an outage. A series of delays outlasts that
// if each begins within this time after the end of the previous one.
constexpr Duration kMaxSeriesGap = 1500ms;
constexpr Duration kBusyHostDuration = 2s;

}  // namespace

LossDetector::LossDetector(const MembershipSettings& settings, std::size_t peer_count)
    : settings_(settings), required_peer_count_(std::min(kRequiredPeerCount, peer_count)) {}

TimePoint LossDetector::record_run(TimePoint now) {
  if (std::exchange(run_time_, now) < now - kControlHeartbeatInterval * 5 / 8) {
    stall_end_time_ = now;
  }
  return now + kControlHeartbeatInterval / 2;
}

void LossDetector::record_reply(NodeId peer, TimePoint probe_time, TimePoint now) {
  Path& path = paths_[peer];
  // After an outage, a replaced connection may still deliver a probe that a later one has
  // overtaken.
  if (probe_time < path.answered_probe_time) {
    return;
  }
  path.answered_probe_time = probe_time;
  path.shortest_round_trip = std::min(path.shortest_round_trip, now - probe_time);
  const Duration delay = now - probe_time - path.shortest_round_trip;
  if (delay < kControlHeartbeatInterval * 3 / 4) {
    path.timely_reply_time = now;
    return;
  }
  if (delay >= settings_.control_timeout) {
    record_heal(now);
  }
  // One partition or pause delays the probes on many paths, which then leave TCP's backoff one by
  // one. So a delay is new evidence only if its path has worked since the previous one.
  const bool is_new_delay = path.timely_reply_time > late_reply_time_;
  // On a host that stalls this thread, shorter waits for a core add up to a late reply too.
  const bool is_host_busy = stall_end_time_ > now - kBusyHostDuration;
  const bool was_lossy = is_lossy(now);
  if (probe_time <= std::max(stall_end_time_, late_reply_time_) || is_host_busy ||
      (!was_lossy && !is_new_delay)) {
    return;
  }
  if (late_reply_time_ < probe_time - kMaxSeriesGap) {
    series_start_time_ = probe_time;
  }
  path.late_reply_time = late_reply_time_ = now;
  const TimePoint evidence_start =
      std::max(std::min(heal_time_, series_start_time_), now - settings_.max_readmission_delay);
  const std::ptrdiff_t peer_count = std::ranges::count_if(
      paths_, [&](const auto& entry) { return entry.second.late_reply_time > evidence_start; });
  is_lossy_ = was_lossy || peer_count >= required_peer_count_;
  if (is_lossy_ && !was_lossy) {
    spdlog::warn("this host's network loses packets: {} processes have replied late", peer_count);
  }
}

bool LossDetector::was_stalled(TimePoint now) const {
  return stall_end_time_ > now - kControlHeartbeatInterval / 2;
}

bool LossDetector::has_late_reply(TimePoint now) const {
  return late_reply_time_ > now - settings_.max_readmission_delay;
}

}  // namespace tessdb
