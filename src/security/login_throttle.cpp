#include "security/login_throttle.h"

#include "common/errors.h"
#include "security/crypto.h"

namespace tessdb {

Result<Duration> LoginThrottle::record_attempt(std::string_view host, std::string_view user,
                                               bool is_known, TimePoint now, Duration max_delay) {
  constexpr std::size_t kSlotCount = 1 << 16;
  constexpr Duration kFailureInterval = 1s;
  const std::lock_guard lock(mutex_);
  if (is_known && recovery_times_.empty()) {
    return Duration();
  }
  recovery_times_.resize(kSlotCount, TimePoint::min());
  // The secret keeps a client from choosing a name that shares the slot of another one.
  static const std::string kSecret = generate_random_bytes(16);
  const std::string digest = compute_hmac_sha256(kSecret, fmt::format("{} {}", host, user));
  TimePoint& recovery_time =
      recovery_times_[load_unaligned<std::uint32_t>(digest.data()) % kSlotCount];
  const TimePoint burst_end = now + (kBurstCount - 1) * kFailureInterval;
  const Duration delay = std::max(recovery_time, burst_end) - burst_end;
  if (delay > max_delay) {
    return make_throttling_error(host, user);
  }
  if (!is_known) {
    recovery_time = std::max(recovery_time, now) + kFailureInterval;
  }
  return delay;
}

Status LoginThrottle::make_throttling_error(std::string_view host, std::string_view user) {
  return make_error(ErrorCode::kOverloaded,
                    "password authentication failed too often for user {} from {}; one attempt "
                    "a second is checked",
                    quote_excerpt(user, 100), host);
}

}  // namespace tessdb
