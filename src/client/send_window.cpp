#include "client/send_window.h"

#include <algorithm>

namespace tessdb {

void SendWindow::record_ping(TimePoint now) {
  pings_.push_back({now, sent_count_});
  pinged_count_ = sent_count_;
}

void SendWindow::record_pong(TimePoint now, Duration pacing_delay) {
  if (pings_.empty()) {
    return;
  }
  const SentPing ping = pings_.front();
  pings_.erase(pings_.begin());
  const Duration round_trip = now - ping.time;
  // The bound keeps a connection that opens during an overload from taking the backlog for
  // distance.
  constexpr Duration kMaxShortestRoundTrip = 200ms;
  shortest_round_trip_ = std::min({shortest_round_trip_, round_trip, kMaxShortestRoundTrip});
  const Duration target = shortest_round_trip_ + 2 * pacing_delay + kTargetDelay;
  const std::int64_t size =
      round_trip > target
          ? std::min<std::int64_t>(size_, (sent_count_ - read_count_) * target / round_trip)
          : size_ + size_ / kPingsPerWindow / 2;
  size_ = std::clamp<std::int64_t>(size, kMinSize, kMaxSize);
  read_count_ = ping.sent_count;
}

}  // namespace tessdb
