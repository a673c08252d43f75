#include "engine/transaction/participant/prepare_monitor.h"

#include <algorithm>

namespace tessdb {
namespace {

// The interval between requests about one prepare grows to this multiple of resolve_interval.
constexpr int kMaxResolveIntervalFactor = 16;
// An overdue prepare that blocks nothing waits its turn while this many attempts are watched. If a
// home is only overloaded, more requests would slow it down further.
constexpr std::size_t kMaxOverdueAttemptCount = 64;

}  // namespace

TimePoint PrepareMonitor::poll() {
  const bool is_view_changed = std::exchange(is_view_changed_, false);
  for (const AttemptId& attempt : primary_.waiters.take_new_blocking_attempts()) {
    if (primary_.waiters.is_blocking(attempt)) {
      // The home may have deferred the commit.
      request_resolution(attempt, LockContention::kNew);
    }
  }
  if (primary_.state.get_prepare_table().empty()) {
    checks_.clear();
    watched_attempts_.clear();
    oldest_prepare_time_ = kNever;
    return kNever;
  }
  if (primary_.environment.now >= next_check_time_ || is_view_changed) {
    check_prepares(is_view_changed);
  }
  return next_check_time_;
}

void PrepareMonitor::check_prepares(bool asks_about_all) {
  const WorkerEnvironment& environment = primary_.environment;
  const TimePoint now = environment.now;
  const Duration interval = environment.add_pacing_delay(environment.settings.resolve_interval);
  const Duration timeout = environment.add_pacing_delay(environment.settings.attempt_timeout);
  next_check_time_ = now + interval;
  Lsn last_lsn = checks_.empty() ? 0 : checks_.back().last_lsn;
  Lsn first_lsn = std::numeric_limits<Lsn>::max();
  const PrepareTable& prepares = primary_.state.get_prepare_table();
  prepares.visit_prepares([&](const Prepare& prepare) {
    last_lsn = std::max(last_lsn, prepare.position.lsn);
    first_lsn = std::min(first_lsn, prepare.position.lsn);
  });
  checks_.push_back({now, last_lsn});
  while (checks_.size() > 1 && checks_[1].time + timeout <= now) {
    checks_.pop_front();
  }
  oldest_prepare_time_ = find_first_seen(first_lsn);
  const Lsn overdue_lsn = checks_.front().time + timeout <= now ? checks_.front().last_lsn : 0;

  std::erase_if(watched_attempts_,
                [&](const auto& entry) { return prepares.get_prepares(entry.first).empty(); });
  prepares.visit_prepares([&](const Prepare& prepare) {
    const PrepareId& id = prepare.record.id;
    const bool is_blocking = primary_.waiters.is_blocking(id.attempt);
    if (!asks_about_all && !is_blocking &&
        (prepare.position.lsn > overdue_lsn ||
         watched_attempts_.size() >= kMaxOverdueAttemptCount) &&
        !watched_attempts_.contains(id.attempt)) {
      return;
    }
    const TimePoint first_seen = find_first_seen(prepare.position.lsn);
    WatchedAttempt& watched =
        watched_attempts_.try_emplace(id.attempt, WatchedAttempt{first_seen, first_seen + timeout})
            .first->second;
    oldest_prepare_time_ = std::min(oldest_prepare_time_, watched.first_seen);
    const Duration age = now - watched.first_seen;
    if (asks_about_all || now >= watched.next_request || (is_blocking && age >= interval)) {
      watched.next_request = now + std::min(age, interval * kMaxResolveIntervalFactor);
      request_resolution(id.attempt,
                         is_blocking ? LockContention::kPersistent : LockContention::kNone);
    }
  });
}

TimePoint PrepareMonitor::find_first_seen(Lsn lsn) const {
  return std::ranges::lower_bound(checks_, lsn, {}, &Check::last_lsn)->time;
}

void PrepareMonitor::request_resolution(const AttemptId& attempt, LockContention contention) const {
  if (!primary_.environment.is_offline(attempt.home)) {
    primary_.environment.context.transport.send(
        primary_.environment.get_primary_endpoint(attempt.home),
        ResolutionRequest{attempt, primary_.id, contention});
  }
}

}  // namespace tessdb
