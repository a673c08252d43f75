#include "cluster/standby/primary_site.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/epoch_messages.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

constexpr std::string_view kFencedRefusal =
    "this site is fenced, because its standby was promoted; `tessdb standby create` makes it the "
    "standby of the other site";
constexpr std::string_view kSwitchoverRefusal =
    "a switchover has started; if it was interrupted, run `tessdb standby switchover` again";
constexpr std::string_view kLeaseRefusal =
    "the standby has not confirmed that it was not promoted; start it, or run `tessdb standby "
    "drop` if it was never promoted and is gone for good";
constexpr std::string_view kFailoverRefusal =
    "neither the standby nor the observer answers, so they may be failing over; if both are down, "
    "run `tessdb standby auto-failover off --force`";

// A failover loses the commits of at most 3 s. The rest is for clock drift and replies in transit.
constexpr Duration kMaxUnprotectedAge = 2900ms;

// No view has this generation, so the clean stop ignores the echo.
constexpr std::uint32_t kSwitchoverFenceGeneration = 0;

}  // namespace

bool PrimarySite::handle_message(const Message& message, Epoch durable_epoch, TimePoint now) {
  if (message.type == StopFence::kType) {
    const auto echo = Decoder(message.payload).read<StopFence>();
    if (echo.generation == kSwitchoverFenceGeneration) {
      last_commit_epoch_ = std::max(last_commit_epoch_, echo.partition_epoch);
      --unconfirmed_worker_count_;
    }
    return echo.generation == kSwitchoverFenceGeneration;
  }
  const auto handle_lease_request = [&](const LeaseRequest& request) {
    if (now < lease_deadline_ && !is_fenced()) {
      context_.transport.send(message.sender,
                              LeaseGrant{request.send_time, lease_deadline_ - now,
                                         std::max(guard_.get_lease_deadline(), now) - now});
    }
  };
  return dispatch_message<StandbyPing>(
             message,
             [&](const StandbyPing& ping) { handle_ping(message, ping, durable_epoch, now); }) ||
         dispatch_message<LeaseRequest>(message, handle_lease_request) ||
         dispatch_message<ReleaseRequest>(
             message,
             [&](const ReleaseRequest& request) { guard_.request_release(request.term); }) ||
         dispatch_message<LeaseGrant>(message, [&](const LeaseGrant& grant) {
           extend_leases(grant.request_time, grant.duration, grant.failover_duration);
         });
}

void PrimarySite::handle_ping(const Message& message, const StandbyPing& ping, Epoch durable_epoch,
                              TimePoint now) {
  if (message.role < Role::kAdmin) {
    return;
  }
  const View& view = membership_.get_view().value();
  StandbyPingReply reply{
      .send_time = {context_.incarnation, now.time_since_epoch()},
      .durable_epoch = durable_epoch,
      .needs_fence = ping.pairing == view.site.pairing && view.site.role != SiteRole::kFenced,
      .release_request = guard_.get_release_request()};
  if (ping.is_promoted) {
    fence_site(ping.pairing);
  } else if (view.number > ping.known_view) {
    reply.view = view;
  }
  if (!ping.is_promoted && ping.pairing == pairing_ && ping.pairing == view.site.pairing) {
    lag_meter_.record_protected_epoch(ping.protected_epoch, now);
    epoch_starts_.record_protected_epoch(ping.protected_epoch);
    retained_epoch_ = ping.retained_epoch;
    standby_version_ = ping.max_version;
    standby_version_deadline_ = now + kSiteLeaseDuration;
    guard_.record_release(ping.released_term);
    if (ping.lease_start.incarnation == context_.incarnation) {
      const TimePoint deadline = TimePoint(ping.lease_start.time) + kSiteLeaseDuration;
      lease_deadline_ = std::max(lease_deadline_, deadline);
      guard_.extend_lease(std::min(deadline, get_max_failover_lease_deadline(now)));
    }
  }
  context_.transport.send(message.sender, reply);
}

ObserverPingReply PrimarySite::answer_observer(const ObserverPing& ping, TimePoint now) {
  const View& view = membership_.get_view().value();
  guard_.handle_observer_ping(ping, view.site, now);
  return {.pairing = view.site.pairing,
          .view = view.number > ping.known_view ? std::optional(view) : std::nullopt,
          .is_running = membership_.is_serving() && context_.self.node != kArbitratorId,
          .fresh_term = can_confirm_term(now) ? view.site.failover_term : FailoverTerm{},
          .release_request = guard_.get_release_request()};
}

void PrimarySite::extend_leases(ProcessTime start, Duration duration, Duration failover_duration) {
  if (start.incarnation == context_.incarnation) {
    const TimePoint start_time(start.time);
    lease_deadline_ =
        std::max(lease_deadline_, start_time + std::min(duration, kSiteLeaseDuration));
    guard_.extend_lease(start_time + std::min(failover_duration, kSiteLeaseDuration));
  }
}

// The replies that end an isolation may precede the view with a standby, which may be promoted.
bool PrimarySite::is_known_to_lack_standby() const {
  const View& view = membership_.get_view().value();
  return !view.site.has_standby() && std::ranges::none_of(membership_.get_peers().get_peers(),
                                                          [&](const PeerTable::Peer& peer) {
                                                            return peer.report.view > view.number;
                                                          });
}

// A node that does not serve may not know the current epoch.
std::optional<Duration> PrimarySite::find_lag(TimePoint now) const {
  return membership_.is_serving() && lag_meter_.is_exact() ? std::optional(lag_meter_.get_lag(now))
                                                           : std::nullopt;
}

// The lag decides whether the standby is fresh. It can be too low, so it does not bound the loss.
TimePoint PrimarySite::get_max_failover_lease_deadline(TimePoint now) const {
  const std::optional<TimePoint> start_time = epoch_starts_.find_min_start_time();
  return start_time && FailoverGuard::is_fresh(find_lag(now)) ? *start_time + kMaxUnprotectedAge
                                                              : TimePoint::min();
}

// A node renews its own lease until it has the view of the term.
bool PrimarySite::can_confirm_term(TimePoint now) const {
  const View& view = membership_.get_view().value();
  const auto knows_term = [&](Member member) {
    return membership_.get_peers().get_peer(member.node).report.view >= view.site.failover_term;
  };
  return pairing_ == view.site.pairing &&
         get_max_failover_lease_deadline(now) > now + kSiteLeaseDuration &&
         std::ranges::all_of(list_live_nodes(view), knows_term);
}

void PrimarySite::record_epochs(Epoch announced_epoch, Epoch durable_epoch, TimePoint now) {
  const View& view = membership_.get_view().value();
  const Member self{context_.self.node, context_.incarnation};
  bool is_awaited = self.node != kArbitratorId && view.topology.is_member(self.node);
  if (is_awaited) {
    const GroupView& group = view.get_group(self.node);
    is_awaited = contains_member(group.live, self) &&
                 (view.leader == self.node || !contains_member(group.bad_disks, self));
  }
  lag_meter_.record_announced_epoch(announced_epoch, now);
  epoch_starts_.record_epochs(announced_epoch, durable_epoch, is_awaited, now);
}

// The standby also becomes stale when this site loses its quorum or its processes exit. A release
// would then prevent the failover that ends the outage.
void PrimarySite::poll_guard(TimePoint now) {
  const View& view = membership_.get_view().value();
  const bool can_change = !is_fenced();
  const bool may_decide =
      can_change && view.leader == context_.self.node &&
      !membership_.get_admin_requests().is_terminating &&
      membership_.has_quorum(now + context_.config.membership.get_quorum_timeout() -
                             3 * kControlHeartbeatInterval);
  if (const std::optional<SiteView> next = guard_.poll(view, {find_lag(now), may_decide}, now);
      next && can_change && !requested_change_) {
    request_change({view.site, *next}, now);
  }
  if (may_decide && view.site.is_armed() &&
      guard_.get_release_request() == view.site.failover_term &&
      now >= next_release_request_time_) {
    next_release_request_time_ = now + kSiteHeartbeatInterval;
    spread_release_request();
  }
}

// The leader may be the only process that the observer does not reach.
void PrimarySite::spread_release_request() {
  for (const NodeId node : membership_.get_view().value().topology.list_processes()) {
    if (node != context_.self.node) {
      send_unless_queued(context_.transport, get_control_endpoint(node),
                         ReleaseRequest{guard_.get_release_request()});
    }
  }
}

void PrimarySite::request_change(const SiteChange& change, TimePoint now) {
  requested_change_ = change;
  change_deadline_ = now + context_.config.membership.get_quorum_timeout();
}

void PrimarySite::fence_site(PairingId pairing) {
  if (get_site().has_standby() && pairing == get_site().pairing) {
    pairing_ = pairing;
    is_fenced_ = true;
  }
}

// For some time after a promotion, the former primary can become the standby without a copy.
RetainLog PrimarySite::get_retention(Epoch announced_epoch) const {
  constexpr Duration kFailbackRetention = 1h;
  const View& view = membership_.get_view().value();
  if (view.site.has_standby()) {
    return {retained_epoch_, !refusal_.empty()};
  }
  Epoch last_epoch = get_first_epoch(view);
  last_epoch.number += kFailbackRetention / context_.config.durability.epoch_interval;
  const bool follows_promotion = view.site.promoted_pairing != PairingId{} &&
                                 get_last_restart_epoch(view) == view.site.promotion_epoch;
  return follows_promotion && announced_epoch < last_epoch ? RetainLog{view.site.promotion_epoch}
                                                           : RetainLog{};
}

std::optional<Epoch> PrimarySite::get_last_commit_epoch() const {
  return refusal_ == kSwitchoverRefusal && unconfirmed_worker_count_ == 0
             ? std::optional(last_commit_epoch_)
             : std::nullopt;
}

TimePoint PrimarySite::poll(Epoch announced_epoch, Epoch durable_epoch, TimePoint now) {
  const SiteView& site = get_site();
  if (std::exchange(pairing_, site.pairing) != site.pairing) {
    lag_meter_ = {context_.config.durability.epoch_interval, now};
    epoch_starts_ = {};
    guard_ = {};
    retained_epoch_ = {};
    standby_version_ = {};
    next_heartbeat_time_ = now;
  }
  if (site.has_standby()) {
    record_epochs(announced_epoch, durable_epoch, now);
  }
  poll_guard(now);
  if (membership_.has_quorum(now) && (now < lease_deadline_ || is_known_to_lack_standby())) {
    lease_deadline_ = now + kSiteLeaseDuration;
  }
  if (is_fenced_) {
    SiteView fenced = site;
    fenced.role = SiteRole::kFenced;
    request_change({site, fenced}, now);
  }
  if (requested_change_ && (now >= change_deadline_ || requested_change_->previous != site ||
                            requested_change_->next == site)) {
    requested_change_.reset();
  }
  std::optional<SiteChange>& intent = membership_.get_admin_requests().site_change;
  const bool has_new_intent = std::exchange(intent, requested_change_) != requested_change_;
  if (const std::string_view refusal = find_refusal(now);
      refusal != refusal_ || now >= next_heartbeat_time_) {
    next_heartbeat_time_ = site.has_standby() ? now + kSiteHeartbeatInterval : kNever;
    update_workers(now);
    if (refusal == kLeaseRefusal || (needs_failover_lease() && guard_.is_lease_ending(now))) {
      request_lease(now);
    }
  }
  update_gauges(now);
  return has_new_intent ? now : next_heartbeat_time_;
}

std::string_view PrimarySite::find_refusal(TimePoint now) const {
  if (is_fenced()) {
    return kFencedRefusal;
  }
  if (get_site().role == SiteRole::kSwitchover) {
    return kSwitchoverRefusal;
  }
  if (get_site().has_standby() && now >= lease_deadline_) {
    return kLeaseRefusal;
  }
  return needs_failover_lease() && now >= guard_.get_lease_deadline() ? kFailoverRefusal : "";
}

void PrimarySite::request_lease(TimePoint now) {
  const View& view = membership_.get_view().value();
  const std::vector<NodeId> processes = view.topology.list_processes();
  for (const NodeId node :
       {view.leader, kArbitratorId, processes[++lease_request_count_ % processes.size()]}) {
    if (node != context_.self.node) {
      send_unless_queued(context_.transport, get_control_endpoint(node),
                         LeaseRequest{{context_.incarnation, now.time_since_epoch()}});
    }
  }
}

void PrimarySite::update_workers(TimePoint now) {
  const std::string_view refusal = find_refusal(now);
  const bool is_new_refusal = std::exchange(refusal_, refusal) != refusal && !refusal.empty();
  if (is_new_refusal && (refusal != kLeaseRefusal || membership_.is_serving())) {
    spdlog::warn("refusing requests: {}", refusal);
  }
  const std::pair<TimePoint, std::string_view> end =
      !refusal.empty()
          ? std::pair(now, refusal)
          : std::min(std::pair(get_site().has_standby() ? lease_deadline_ : kNever, kLeaseRefusal),
                     std::pair(needs_failover_lease() ? guard_.get_lease_deadline() : kNever,
                               kFailoverRefusal));
  const ServiceLease lease{end.first.time_since_epoch(), std::string(end.second)};
  for (std::uint32_t index = 0; index < get_gated_worker_count(); ++index) {
    const Endpoint worker = get_worker_endpoint(context_.self.node, index);
    context_.transport.send(worker, lease);
    if (is_new_refusal && refusal == kSwitchoverRefusal) {
      context_.transport.send(worker, StopFence{kSwitchoverFenceGeneration});
      ++unconfirmed_worker_count_;
    }
  }
}

void PrimarySite::update_gauges(TimePoint now) {
  const bool has_standby = get_site().has_standby() && !is_fenced();
  standby_gauge_.set(has_standby);
  fenced_gauge_.set(is_fenced());
  lag_gauge_.set(has_standby ? lag_meter_.get_lag(now) / 1ms : 0);
  suspension_gauge_.set(get_site().has_automatic_failover && !is_fenced() &&
                        membership_.get_view()->leader == context_.self.node &&
                        !guard_.get_obstacle().empty());
}

}  // namespace tessdb
