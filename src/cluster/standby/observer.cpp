#include "cluster/standby/observer.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr std::int64_t kTimeoutRoundCount = kObserverTimeout / kSiteHeartbeatInterval;

}  // namespace

Observer::Observer(Transport& transport, MetricRegistry& metrics, Incarnation incarnation,
                   std::vector<SiteAddress> seeds, Duration delay)
    : transport_(transport),
      incarnation_(incarnation),
      seeds_(std::move(seeds)),
      delay_round_count_(std::max(delay, kMinFailoverDelay) / kSiteHeartbeatInterval),
      armed_gauge_(
          metrics.get_gauge("observer_armed", "1 if this observer would promote the standby")) {
  for (const SiteAddress& seed : seeds_) {
    list_peer(seed.host, seed.port);
  }
}

void Observer::list_peer(const std::string& host, std::uint16_t port) {
  const std::size_t index = peers_.size();
  if (!peers_.contains({host, port}) && kFirstSeedNodeId.value + index >= kClientNodeId.value) {
    spdlog::error("ignoring {}:{}, because {} addresses are known; restart the observer", host,
                  port, index);
    return;
  }
  const auto [entry, is_new] = peers_.try_emplace(
      {host, port}, Peer{get_remote_endpoint({static_cast<std::uint16_t>(index)})});
  entry->second.is_listed = true;
  if (is_new) {
    transport_.set_address(entry->second.endpoint.node, host, port);
  }
}

void Observer::adopt_view(View view) {
  if (view.site.pairing != view_.site.pairing) {
    standby_topology_.reset();
    silent_round_count_ = 0;
  }
  view_ = std::move(view);
  for (auto& [address, peer] : peers_) {
    peer.is_listed = false;
  }
  for (const NodeId node : view_.topology.list_processes()) {
    const NodeDescription& description = view_.topology.get_description(node);
    list_peer(description.host, description.port);
  }
  for (const std::vector<SiteAddress>* addresses : {&view_.site.standby_nodes, &seeds_}) {
    for (const SiteAddress& address : *addresses) {
      list_peer(address.host, address.port);
    }
  }
}

void Observer::handle_message(const Message& message, TimePoint /*now*/) {
  dispatch_message<ObserverPingReply>(message, [&](ObserverPingReply& reply) {
    for (auto& [address, peer] : peers_) {
      if (peer.endpoint == message.sender) {
        peer.unanswered_round_count = 0;
        peer.link_error.clear();
      }
    }
    handle_reply(reply);
  });
}

void Observer::handle_reply(ObserverPingReply& reply) {
  if (reply.view && reply.view->number > view_.number && is_well_formed(*reply.view)) {
    adopt_view(*std::move(reply.view));
  }
  const SiteView& site = view_.site;
  if (!site.has_standby() || reply.pairing != site.pairing) {
    return;
  }
  if (reply.is_running || reply.primary_durable_epoch > durable_epoch_) {
    durable_epoch_ = std::max(durable_epoch_, reply.primary_durable_epoch);
    silent_round_count_ = 0;
  }
  if (reply.is_standby) {
    standby_silent_round_count_ = 0;
    if (reply.standby_topology && is_well_formed(*reply.standby_topology)) {
      standby_topology_ = std::move(reply.standby_topology);
    }
  }
  if (site.observer != incarnation_) {
    return;
  }
  if (reply.fresh_term == site.failover_term && confirmed_term_ < site.failover_term) {
    spdlog::info("automatic failover is armed in term {}", site.failover_term);
    confirmed_term_ = site.failover_term;
  }
  if (reply.release_request == site.failover_term &&
      std::max(released_term_, decided_term_) < site.failover_term) {
    spdlog::warn(
        "released term {} at the primary's request; no failover is possible until the "
        "next term",
        site.failover_term);
    released_term_ = site.failover_term;
    send_pings();
  }
}

void Observer::handle_link_failure(Endpoint peer_endpoint, LinkFailure /*failure*/,
                                   std::string_view reason, TimePoint /*now*/) {
  for (auto& [address, peer] : peers_) {
    if (peer.endpoint == peer_endpoint && std::exchange(peer.link_error, reason) != reason) {
      spdlog::warn("{}:{}: {}", address.first, address.second, reason);
    }
  }
}

TimePoint Observer::poll(TimePoint now) {
  if (now >= next_round_time_) {
    next_round_time_ = now + kSiteHeartbeatInterval;
    start_round();
  }
  armed_gauge_.set(is_armed());
  return next_round_time_;
}

void Observer::start_round() {
  silent_round_count_ += standby_silent_round_count_++ == 0 ? 1 : 0;
  retry_round_count_ -= retry_round_count_ > 0 ? 1 : 0;
  for (auto& [address, peer] : peers_) {
    if (peer.is_listed && ++peer.unanswered_round_count % kTimeoutRoundCount == 0) {
      transport_.reset_link(peer.endpoint);
    }
  }
  send_pings();
}

void Observer::send_pings() {
  const bool reaches_standby =
      standby_topology_ && standby_silent_round_count_ < kTimeoutRoundCount;
  const ObserverPing ping{.observer = incarnation_,
                          .known_view = view_.number,
                          .reached_pairing = reaches_standby ? view_.site.pairing : PairingId{},
                          .confirmed_term = confirmed_term_,
                          .released_term = released_term_};
  for (const auto& [address, peer] : peers_) {
    if (peer.is_listed) {
      send_unless_queued(transport_, peer.endpoint, ping);
    }
  }
}

bool Observer::is_armed() const {
  return confirmed_term_ == view_.site.failover_term && released_term_ < confirmed_term_ &&
         standby_topology_.has_value();
}

// After the decision, the primary gets no release, so only the promotion ends the outage.
bool Observer::is_failover_due() const {
  return is_armed() && retry_round_count_ == 0 &&
         (silent_round_count_ > delay_round_count_ || decided_term_ == confirmed_term_);
}

AutomaticFailover Observer::take_failover() {
  retry_round_count_ = 1s / kSiteHeartbeatInterval;
  return {view_.site.pairing, confirmed_term_, standby_topology_.value()};
}

Result<TimePoint> Observer::decide_failover(FailoverTerm term, TimePoint now) {
  if (term <= released_term_) {
    return make_error(ErrorCode::kFailedPrecondition, "the observer has released term {}", term);
  }
  if (std::exchange(decided_term_, term) != term) {
    decision_time_ = now;
  }
  return decision_time_;
}

}  // namespace tessdb
