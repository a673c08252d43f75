#include "cluster/membership/loss_detector.h"

#include <algorithm>

namespace tessdb {
namespace {

// Under heavy loss, many delays look like the end of an outage. A series of delays outlasts that
// if each begins within this time after the end of the previous one.
constexpr Duration kMaxSeriesGap = 1500ms;
constexpr int kSeriesLength = 3;
constexpr Duration kBusyHostDuration = 2s;
constexpr Duration kLossSamplingDuration = 3s;

}  // namespace

std::vector<NodeId> LossDetector::take_due_peers(TimePoint now) {
  if (now < next_sampling_time_) {
    return {};
  }
  next_sampling_time_ = now + kSamplingInterval;
  // Under heavy loss, more probes would keep the connection in TCP's backoff.
  std::vector<NodeId> peers = sampled_peers_;
  std::erase_if(peers, [&](NodeId peer) {
    const Path& path = paths_[peer];
    return path.reply_time < now - 5 * kSamplingInterval ||
           std::min(path.delay_time, path.loss_time) > now - kMaxSeriesGap;
  });
  return peers;
}

TimePoint LossDetector::record_run(TimePoint now) {
  if (std::exchange(run_time_, now) < now - kControlHeartbeatInterval * 5 / 8) {
    stall_end_time_ = now;
  }
  return sampled_peers_.empty() ? now + kControlHeartbeatInterval / 2 : next_sampling_time_;
}

void LossDetector::record_reply(NodeId peer, const Reply& reply, TimePoint now) {
  Path& path = paths_[peer];
  // After an outage, a replaced connection may still deliver a probe that a later one has
  // overtaken.
  if (reply.probe_time < path.answered_probe_time) {
    return;
  }
  path.reply_time = now;
  path.is_peer_lossy = reply.is_peer_lossy;
  path.shortest_round_trip = std::min(path.shortest_round_trip, now - reply.probe_time);
  const Duration delay = now - reply.probe_time - path.shortest_round_trip;
  const bool has_loss =
      std::exchange(path.lost_packet_count, reply.lost_packet_count) < reply.lost_packet_count;
  if (delay < kControlHeartbeatInterval * 3 / 4) {
    path.timely_reply_time = now;
    path.lossless_probe_time = has_loss ? path.lossless_probe_time : reply.probe_time;
  } else {
    path.delay_time = now;
    if (!reply.was_peer_stalled && !reply.is_peer_lossy) {
      record_late_reply(path, reply.probe_time, delay, now);
    }
  }
  ++path.lossless_reply_count;
  if (has_loss) {
    record_loss(path, reply.probe_time, now);
  }
  path.answered_probe_time = reply.probe_time;
  if (has_loss || is_lossy_) {
    update_diagnosis(now);
  }
}

void LossDetector::record_late_reply(Path& path, TimePoint probe_time, Duration delay,
                                     TimePoint now) {
  if (delay >= settings_.control_timeout) {
    record_heal(now);
  }
  // One partition or pause delays the probes on many paths, which then leave TCP's backoff one by
  // one. So a delay is new evidence only if its path has worked since the previous one.
  const bool is_new_delay = path.timely_reply_time > late_reply_time_;
  // On a host that stalls this thread, shorter waits for a core add up to a late reply too.
  const bool is_host_busy = stall_end_time_ > now - kBusyHostDuration;
  if (probe_time <= std::max(stall_end_time_, late_reply_time_) || is_host_busy || !is_new_delay) {
    return;
  }
  if (late_reply_time_ < probe_time - kMaxSeriesGap) {
    series_start_time_ = probe_time;
  }
  path.late_reply_time = late_reply_time_ = now;
}

void LossDetector::record_loss(Path& path, TimePoint probe_time, TimePoint now) {
  path.loss_time = now;
  path.lossless_reply_count = 0;
  const std::size_t healthy_peer_count = std::ranges::count_if(paths_, [&](const auto& entry) {
    return !entry.second.is_peer_lossy && entry.second.reply_time > now - kLossSamplingDuration;
  });
  if (path.is_peer_lossy && healthy_peer_count >= kRequiredPeerCount) {
    return;
  }
  loss_time_ = now;
  // The peer reports the loss of a reply at the latest when it answers a probe sent after it.
  if (path.answered_probe_time <= path.late_reply_time) {
    path.delaying_loss_time = path.late_reply_time;
  }
  // The reply to a probe that was sent after the previous loss has shown all earlier losses.
  if (path.answered_probe_time > path.series_loss_time) {
    const bool continues_series = path.series_loss_time >= probe_time - kMaxSeriesGap;
    path.series_loss_count =
        continues_series ? std::min(path.series_loss_count + 1, kSeriesLength) : 1;
    path.series_loss_time = now;
  }
  // One partition counts once here too.
  if (path.lossless_probe_time > separate_loss_time_) {
    *std::ranges::min_element(path.separate_loss_times) = separate_loss_time_ = now;
  }
}

void LossDetector::update_diagnosis(TimePoint now) {
  const TimePoint evidence_start =
      std::max(std::min(heal_time_, series_start_time_), now - settings_.max_readmission_delay);
  std::size_t lossy_path_count = 0;
  std::size_t lossy_sampled_count = 0;
  for (const auto& [peer, path] : paths_) {
    const TimePoint series_time =
        path.series_loss_count == kSeriesLength ? path.series_loss_time : TimePoint::min();
    if (std::max({path.delaying_loss_time, std::ranges::min(path.separate_loss_times),
                  series_time}) > evidence_start) {
      lossy_path_count += path.is_peer_lossy ? 0 : 1;
      lossy_sampled_count += std::ranges::count(sampled_peers_, peer);
    }
  }
  // Diagnosed peers are sampled only for lack of others. If all paths have losses, as behind a
  // shared switch, this link is no better than theirs, and none of them must yield to it.
  lossy_path_count = std::max(lossy_path_count, lossy_sampled_count);
  if (lossy_path_count < std::min(kRequiredPeerCount, peer_count_)) {
    is_lossy_ = is_lossy_ && !are_sampled_paths_lossless(now);
  } else if (!std::exchange(is_lossy_, true)) {
    for (auto& [peer, path] : paths_) {
      path.lossless_reply_count = 0;
    }
  }
}

// One path can be without loss by chance, and one can have losses at its other end.
bool LossDetector::are_sampled_paths_lossless(TimePoint now) const {
  const Duration duration = settings_.max_readmission_delay;
  int lossless_count = 0;
  int healthy_peer_count = 0;
  for (const auto& [peer, path] : paths_) {
    if (std::ranges::count(sampled_peers_, peer) > 0) {
      const bool has_enough_replies = path.lossless_reply_count > duration / kSamplingInterval / 2;
      lossless_count += has_enough_replies && path.loss_time <= now - duration ? 1 : 0;
      healthy_peer_count += path.is_peer_lossy ? 0 : 1;
    }
  }
  return lossless_count >= std::clamp(healthy_peer_count, 1, 2);
}

bool LossDetector::was_stalled(TimePoint now) const {
  return stall_end_time_ > now - kControlHeartbeatInterval / 2;
}

bool LossDetector::needs_sampling(TimePoint now) const {
  return is_lossy_ || loss_time_ > now - kLossSamplingDuration;
}

}  // namespace tessdb
