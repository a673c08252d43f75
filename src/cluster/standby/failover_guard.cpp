#include "cluster/standby/failover_guard.h"

#include <spdlog/spdlog.h>

namespace tessdb {
namespace {

// A term starts after this time without a fault.
constexpr Duration kArmingDelay = 1s;
constexpr std::size_t kMaxObserverCount = 16;

}  // namespace

void FailoverGuard::handle_observer_ping(const ObserverPing& ping, const SiteView& site,
                                         TimePoint now) {
  if (ping.observer == site.observer) {
    record_release(std::min(ping.released_term, site.failover_term));
  }
  if (observers_.size() < kMaxObserverCount || observers_.contains(ping.observer)) {
    observers_[ping.observer] = {now, ping.reached_pairing == site.pairing, ping.confirmed_term};
  }
}

const std::pair<const Incarnation, FailoverGuard::ObserverState>* FailoverGuard::find_observer(
    const SiteView& site) const {
  const auto found = site.is_armed()
                         ? observers_.find(site.observer)
                         : std::ranges::max_element(observers_, {}, [](const auto& entry) {
                             return std::pair(entry.second.reaches_standby, entry.second.ping_time);
                           });
  return found == observers_.end() ? nullptr : &*found;
}

std::string_view FailoverGuard::find_fault(const SiteView& site, const Facts& facts,
                                           TimePoint now) const {
  if (!site.has_automatic_failover) {
    return "it is turned off";
  }
  if (!site.has_standby()) {
    return "the cluster has no standby";
  }
  if (!is_fresh(facts.lag) || is_lease_ending(now)) {
    return "the standby is stale or does not answer";
  }
  const auto* observer = find_observer(site);
  if (observer == nullptr) {
    return "no observer answers; start `tessdb standby observe` at a third site";
  }
  return observer->second.reaches_standby ? "" : "the observer does not reach the standby";
}

std::optional<SiteView> FailoverGuard::poll(const View& view, const Facts& facts, TimePoint now) {
  std::erase_if(observers_,
                [&](const auto& entry) { return now - entry.second.ping_time > kObserverTimeout; });
  const SiteView& site = view.site;
  const std::string_view fault = find_fault(site, facts, now);
  if (!fault.empty() || site.is_armed() || fault_time_ == kNever) {
    fault_time_ = now;
  }
  if (facts.may_decide && !fault.empty() && requested_term_ < site.failover_term) {
    spdlog::warn("suspending automatic failover: {}", fault);
    requested_term_ = site.failover_term;
  }
  const bool is_confirmed = fault.empty() && requested_term_ < site.failover_term &&
                            find_observer(site)->second.confirmed_term == site.failover_term;
  obstacle_ = is_confirmed || !fault.empty() ? fault : "it is about to resume";

  const bool ends_term = is_released(site);
  if (!ends_term && (!facts.may_decide || now - fault_time_ < kArmingDelay)) {
    return std::nullopt;
  }
  SiteView next = site;
  next.failover_term = ends_term ? FailoverTerm{} : view.number;
  next.observer = ends_term ? Incarnation{} : find_observer(site)->first;
  next.released_term = ends_term ? site.failover_term : site.released_term;
  return next;
}

}  // namespace tessdb
