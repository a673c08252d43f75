#include "cluster/durability/log_throttle.h"

#include "common/errors.h"

namespace tessdb {

Status LogThrottle::check_backlog(const EpochUpdate& update, std::uint64_t logged_bytes) {
  auto& history = logged_bytes_by_epoch_;
  history.try_emplace(update.announced, logged_bytes);
  history.erase(history.begin(), history.upper_bound(update.durable));

  const auto first_unsynced = history.upper_bound(limit_.closed);
  const std::uint64_t backlog_bytes =
      first_unsynced == history.end() ? 0 : logged_bytes - first_unsynced->second;
  if (limit_.byte_count == 0 || backlog_bytes <= limit_.byte_count) {
    overload_start_.reset();
    return {};
  }
  // A backlog from before the limit can last seconds, so writes keep a quarter of the disks' rate.
  const ByteTotals totals{logged_bytes, logged_bytes - backlog_bytes};
  const ByteTotals start = overload_start_.emplace(overload_start_.value_or(totals));
  if (start.synced + 4 * (totals.logged - start.logged) < totals.synced) {
    return {};
  }
  return make_error(ErrorCode::kOverloaded,
                    "the disks of the group are overloaded: {} bytes of a worker's log wait for "
                    "them; expected at most {} (a fifth of durability.max_durable_lag at their "
                    "rate)",
                    backlog_bytes, limit_.byte_count);
}

}  // namespace tessdb
