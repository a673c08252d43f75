#pragma once

#include <map>

#include "cluster/standby/observer_messages.h"

namespace tessdb {

// The primary's part of automatic failover, for one pairing. Performs no I/O.
//
// While the view has a failover term, the term's observer may promote the standby, so a data node
// serves only under a failover lease. That comes from the standby, and only while it is not stale.
// If the lease is about to end, the leader asks the observer and the standby to release the term.
// Either one suffices. The leader starts another term once both are well again.
class FailoverGuard {
 public:
  // What the process knows at a poll.
  struct Facts {
    std::optional<Duration> lag;  // Of the protected epoch; absent if unknown.
    bool may_decide = false;      // It is the leader, and has just heard from a quorum.
  };

  // Returns true unless `lag` is unknown or would let a failover lose more than a second.
  static bool is_fresh(std::optional<Duration> lag) { return lag && *lag < kMaxFreshLag; }

  void handle_observer_ping(const ObserverPing& ping, const SiteView& site, TimePoint now);
  void record_release(FailoverTerm term) { released_term_ = std::max(released_term_, term); }
  void request_release(FailoverTerm term) { requested_term_ = std::max(requested_term_, term); }
  void extend_lease(TimePoint deadline) { lease_deadline_ = std::max(lease_deadline_, deadline); }
  // Returns the SiteView that should replace that of `view`, if there is one.
  std::optional<SiteView> poll(const View& view, const Facts& facts, TimePoint now);

  [[nodiscard]] bool is_released(const SiteView& site) const {
    return site.is_armed() && released_term_ >= site.failover_term;
  }
  [[nodiscard]] TimePoint get_lease_deadline() const { return lease_deadline_; }
  [[nodiscard]] bool is_lease_ending(TimePoint now) const {
    return lease_deadline_ < now + kSiteLeaseDuration / 2;
  }
  [[nodiscard]] FailoverTerm get_release_request() const { return requested_term_; }
  // Returns why the loss of the primary would cause no failover, as of the last poll, or "".
  [[nodiscard]] std::string_view get_obstacle() const { return obstacle_; }

 private:
  // It leaves time for the request for a release to reach the observer.
  static constexpr Duration kMaxFreshLag = 800ms;

  struct ObserverState {
    TimePoint ping_time;
    bool reaches_standby = false;
    FailoverTerm confirmed_term;
  };

  // Returns the observer of the term, or without a term one that could have it, or nullptr.
  [[nodiscard]] const std::pair<const Incarnation, ObserverState>* find_observer(
      const SiteView& site) const;
  [[nodiscard]] std::string_view find_fault(const SiteView& site, const Facts& facts,
                                            TimePoint now) const;

  std::map<Incarnation, ObserverState> observers_;
  TimePoint lease_deadline_ = TimePoint::min();
  TimePoint fault_time_ = kNever;  // The last poll at which a term could not have started.
  FailoverTerm requested_term_;
  FailoverTerm released_term_;
  std::string_view obstacle_;
};

}  // namespace tessdb
