#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "common/time.h"

namespace tessdb {

// Bounds the requests of one connection that the worker has not read yet. A request's timeout
// counts from its arrival, so the worker cannot tell how long it has waited in a socket.
//
// Pings are interleaved with the requests, and a Pong shows that the worker has read all before it.
// The window shrinks until that takes kTargetDelay more than the shortest round trip, so a worker's
// backlog does not grow with the number of its clients. A worker with idle time has no backlog,
// so its delay counts as distance. Not thread-safe.
class SendWindow {
 public:
  static constexpr std::uint32_t kPingsPerWindow = 4;
  static constexpr std::uint32_t kMinSize = 32;
  static constexpr std::uint32_t kMaxSize = 2048;
  static constexpr Duration kTargetDelay = 50ms;

  SendWindow() = default;
  // Precondition: 2 * kPingsPerWindow <= `min_size` <= `initial_size` <= kMaxSize.
  SendWindow(std::uint32_t min_size, std::uint32_t initial_size)
      : min_size_(min_size), size_(initial_size) {}

  [[nodiscard]] bool is_open() const { return sent_count_ - read_count_ < size_ || pings_.empty(); }
  [[nodiscard]] std::uint32_t get_size() const { return size_; }
  [[nodiscard]] bool has_unanswered_ping() const { return !pings_.empty(); }
  // Returns how long a request would probably stay unread, or 0 without a recent Ping.
  [[nodiscard]] Duration estimate_delay(TimePoint now) const {
    return std::max<Duration>(now - pong_time_ < 2 * round_trip_ ? round_trip_ : 0ns,
                              pings_.empty() ? 0ns : now - pings_.front().time);
  }

  // Returns true if the caller must send a Ping with this request, which counts `weight` times.
  [[nodiscard]] bool record_request(std::uint32_t weight = 1) {
    sent_count_ += weight;
    return sent_count_ - pinged_count_ >= size_ / kPingsPerWindow;
  }
  void record_ping(TimePoint now);
  // Ignores a Pong without a Ping. Each of the two may have waited for `pacing_delay`.
  void record_pong(TimePoint now, bool has_idle_time, Duration pacing_delay = {});

 private:
  struct SentPing {
    TimePoint time;
    std::uint32_t sent_count;
  };

  std::uint32_t min_size_ = kMinSize;
  std::uint32_t size_ = kMaxSize;
  // These count requests and wrap around.
  std::uint32_t sent_count_ = 0;
  std::uint32_t pinged_count_ = 0;
  std::uint32_t read_count_ = 0;
  TimePoint pong_time_;
  Duration round_trip_{};  // Of the last Pong.
  Duration shortest_round_trip_ = Duration::max();
  Duration transit_delay_{};  // The recent round trip to the worker while it had idle time.
  std::vector<SentPing> pings_;
};

}  // namespace tessdb
