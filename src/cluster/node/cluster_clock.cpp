#include "cluster/node/cluster_clock.h"

namespace tessdb {
namespace {

constexpr Duration kClockInterval = 1s;
constexpr Duration kMaxReportAge = 200ms;
constexpr std::int64_t kMaxMicroseconds = Duration::max() / 1us;

std::int64_t find_lower_median(std::vector<std::int64_t> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

}  // namespace

ClusterClock::ClusterClock(const ActorContext& context)
    : context_(context),
      clock_error_(context.metrics.get_gauge(
          "clock_error_milliseconds", "This process's wall clock minus the cluster's median")) {}

void ClusterClock::record_contact(NodeId peer, TimePoint now) {
  TimePoint& report_time = next_report_times_.try_emplace(peer, now).first->second;
  if (now >= report_time) {
    report_time = now + kClockInterval;
    send_report(peer, now.time_since_epoch(), false, now);
  }
}

void ClusterClock::send_report(NodeId peer, Duration request_send_time, bool is_reply,
                               TimePoint now) {
  context_.transport.send(get_control_endpoint(peer),
                          ClockReport{context_.process.get_unix_time(now) / 1us,
                                      now.time_since_epoch() / 1us + get_age_clock_offset(now),
                                      request_send_time, is_reply},
                          Urgency::kDeferred);
}

void ClusterClock::handle_report(NodeId peer, const std::string& host, const ClockReport& report,
                                 TimePoint now) {
  age_clock_offset_ =
      std::max(get_age_clock_offset(now),
               std::clamp<std::int64_t>(report.age_clock_microseconds, 0, kMaxMicroseconds) -
                   now.time_since_epoch() / 1us);
  if (!report.is_reply) {
    return send_report(peer, report.request_send_time, true, now);
  }
  if (now.time_since_epoch() - report.request_send_time > kMaxReportAge) {
    return;
  }
  if (hosts_.insert_or_assign(peer, host).second) {
    next_update_time_ = now;  // The median of the first few clocks may be a wrong one.
  }
  record_reading(peer, std::clamp(report.unix_microseconds, -kMaxMicroseconds, kMaxMicroseconds),
                 now);
}

void ClusterClock::record_reading(NodeId node, std::int64_t unix_microseconds, TimePoint now) {
  const std::int64_t value = unix_microseconds - now.time_since_epoch() / 1us;
  ClockOffset& offset =
      monotonic_offsets_.try_emplace(node, ClockOffset{value, value}).first->second;
  offset.accepted =
      std::clamp(offset.accepted, std::min(offset.latest, value), std::max(offset.latest, value));
  offset.latest = value;
}

std::int64_t ClusterClock::get_age_clock_offset(TimePoint now) {
  if (!age_clock_offset_) {
    age_clock_offset_ = (context_.process.get_unix_time(now) - now.time_since_epoch()) / 1us;
  }
  return *age_clock_offset_;
}

void ClusterClock::poll(TimePoint now) {
  if (now < next_update_time_ || monotonic_offsets_.empty()) {
    return;
  }
  next_update_time_ = now + kClockInterval;
  const NodeId self = context_.self.node;
  hosts_[self] = context_.config.topology.get_description(self).host;
  record_reading(self, context_.process.get_unix_time(now) / 1us, now);
  const std::int64_t median_offset = median_offset_.emplace(compute_median_offset());
  clock_error_.set((monotonic_offsets_[self].accepted - median_offset) / 1000);
  if (self != kArbitratorId) {
    for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
      context_.transport.send(get_worker_endpoint(self, index),
                              ClusterTimeUpdate{median_offset, get_age_clock_offset(now)});
    }
  }
}

std::optional<std::int64_t> ClusterClock::get_cluster_microseconds(TimePoint now) const {
  return median_offset_ ? std::optional(now.time_since_epoch() / 1us + *median_offset_)
                        : std::nullopt;
}

std::int64_t ClusterClock::compute_median_offset() const {
  std::map<std::string_view, std::vector<std::int64_t>> offsets_by_host;
  for (const auto& [node, offset] : monotonic_offsets_) {
    offsets_by_host[hosts_.at(node)].push_back(offset.accepted);
  }
  std::vector<std::int64_t> host_offsets;
  host_offsets.reserve(offsets_by_host.size());
  for (const auto& [host, offsets] : offsets_by_host) {
    host_offsets.push_back(find_lower_median(offsets));
  }
  return find_lower_median(host_offsets);
}

}  // namespace tessdb
