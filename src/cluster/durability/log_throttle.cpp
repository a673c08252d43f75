#include "cluster/durability/log_throttle.h"

#include "common/errors.h"

namespace tessdb {

Status LogThrottle::check_backlog(const EpochUpdate& update, std::uint64_t logged_bytes) {
  const Status backlog_status = check_unsynced_bytes(update, logged_bytes);
  const Status allowance_status = check_allowance(update.announced, logged_bytes);
  return backlog_status.is_ok() ? allowance_status : backlog_status;
}

// A worker admits writes for a whole epoch, so later epochs make up for what exceeds the allowance.
Status LogThrottle::check_allowance(Epoch announced, std::uint64_t logged_bytes) {
  const bool is_new_epoch = std::exchange(allowance_epoch_, announced) != announced;
  if (!limit_.epoch_bytes) {
    allowed_bytes_.reset();
    return {};
  }
  if (is_new_epoch || !allowed_bytes_) {
    allowed_bytes_ =
        std::min(allowed_bytes_.value_or(logged_bytes), logged_bytes) + *limit_.epoch_bytes;
  }
  if (logged_bytes < *allowed_bytes_) {
    return {};
  }
  return make_error(ErrorCode::kOverloaded,
                    "the checkpoints of the group are too slow for the bound on disk use, so a "
                    "worker may log {} bytes in each epoch; a higher "
                    "durability.checkpoint_log_bytes gives them more time",
                    *limit_.epoch_bytes);
}

Status LogThrottle::check_unsynced_bytes(const EpochUpdate& update, std::uint64_t logged_bytes) {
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
