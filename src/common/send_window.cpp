#include "common/send_window.h"

#include <algorithm>

namespace tessdb {

void SendWindow::record_ping(TimePoint now) {
  pings_.push_back({now, sent_count_});
  pinged_count_ = sent_count_;
}

void SendWindow::record_pong(TimePoint now, bool has_idle_time, Duration pacing_delay) {
  if (pings_.empty()) {
    return;
  }
  const SentPing ping = pings_.front();
  pings_.erase(pings_.begin());
  const Duration round_trip = now - ping.time;
  round_trip_ = round_trip;
  pong_time_ = now;
  // The bound keeps a connection that opens during an overload from taking the backlog for
  // distance, and limits the queue in a saturated network.
  constexpr Duration kMaxShortestRoundTrip = 200ms;
  shortest_round_trip_ = std::min({shortest_round_trip_, round_trip, kMaxShortestRoundTrip});
  // It outlasts the burst after a pause, but not an overload, whose start can look like idle time.
  transit_delay_ += has_idle_time
                        ? (std::min(round_trip, kMaxShortestRoundTrip) - transit_delay_) / 4
                        : -transit_delay_ / 64;
  const Duration target =
      std::max(shortest_round_trip_, transit_delay_) + 2 * pacing_delay + kTargetDelay;
  const std::int64_t size =
      round_trip > target
          ? std::min<std::int64_t>(size_, (sent_count_ - read_count_) * target / round_trip)
          : size_ + size_ / kPingsPerWindow / 2;
  size_ = std::clamp<std::int64_t>(size, min_size_, kMaxSize);
  read_count_ = ping.sent_count;
}

}  // namespace tessdb
