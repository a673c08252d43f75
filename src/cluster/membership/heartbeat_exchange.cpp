#include "cluster/membership/heartbeat_exchange.h"

#include <spdlog/spdlog.h>

#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

// The silent peers that one process keeps probing beyond its usual targets.
constexpr std::size_t kMaxUnansweredTargetCount = 4;
// The nodes that supervise at one time when the leader's ack set reaches no quorum.
constexpr std::uint32_t kFallbackSupervisorCount = 4;
// The silence after which the loss detector samples another peer.
constexpr Duration kSampledPeerTimeout = 3s;

void add_nodes(NodeSet& nodes, const std::vector<Member>& members) {
  for (const Member member : members) {
    nodes[member.node.value] = true;
  }
}

}  // namespace

HeartbeatExchange::HeartbeatExchange(const ActorContext& context, PeerTable& peers)
    : context_(context),
      settings_(context.config.membership),
      peers_(peers),
      links_(peers.get_peers().size()),
      loss_detector_(settings_, links_.size() - 1),
      heartbeat_counter_(context.metrics.get_counter(
          "control_heartbeats_total", "Heartbeats that the control thread received")) {}

void HeartbeatExchange::handle_view_change() {
  links_.resize(peers_.get_peers().size());
  loss_detector_.set_peer_count(peers_.get_topology().list_processes().size() - 1);
}

void HeartbeatExchange::handle_heartbeat(Member sender, Heartbeat& heartbeat, TimePoint now) {
  heartbeat_counter_.add();
  loss_detector_.record_run(now);
  if (!heartbeat.answered_probe) {
    handle_probe(sender, heartbeat, now);
  } else if (start_time_ && heartbeat.answered_probe->incarnation == context_.incarnation) {
    handle_reply(sender, heartbeat, now);
  }
}

void HeartbeatExchange::handle_link_failure(NodeId node, LinkFailure failure,
                                            std::string_view reason, TimePoint now) {
  peers_.record_link_failure(node, failure, reason);
  // The new connection is refused at once if the process has ended.
  if (failure == LinkFailure::kClosed && is_supervising(now) &&
      std::exchange(links_[node.value].may_reconnect, false)) {
    context_.transport.send(get_control_endpoint(node), make_heartbeat(now));
  }
}

TimePoint HeartbeatExchange::poll(TimePoint now) {
  const bool is_due = now >= next_probe_time_;
  if (peers_.get_view() && (is_due || is_quorum_evidence_stale(now))) {
    direct_quorum_time_ = peers_.get_quorum_time(now);
    quorum_time_ = std::max(quorum_time_, direct_quorum_time_);
  }
  if (is_due) {
    update_link_delay(now);
    update_loss_rate();
    congestion_.finish_interval();
    next_probe_time_ = now + kControlHeartbeatInterval;
    ++interval_count_;
    const NodeSet targets = choose_periodic_targets(now);
    peers_.record_periodic_probes(targets);
    for (NodeId node; node.value < targets.size(); ++node.value) {
      if (peers_.get_fault(node) == Fault::kUnreachable) {
        reset_link(node, now);
      }
    }
    send_probes(targets, now);
  }
  for (const NodeId node : loss_detector_.take_due_peers(now)) {
    context_.transport.send(get_control_endpoint(node), make_heartbeat(now));
  }
  return std::min(next_probe_time_, loss_detector_.record_run(now));
}

void HeartbeatExchange::publish_report(TimePoint now) {
  send_probes(list_report_receivers(now), now);
}

void HeartbeatExchange::probe_all(TimePoint now) {
  send_probes(NodeSet(peers_.get_peers().size(), true), now);
}

bool HeartbeatExchange::is_supervising(TimePoint now) const {
  const std::optional<View>& view = peers_.get_view();
  if (!view || context_.self.node == kArbitratorId) {
    return view && is_arbitrator_witness(*view);
  }
  const GroupView& group = view->get_group(view->leader);
  return find_member(group.live, context_.self.node) != nullptr ||
         find_member(group.witnesses, context_.self.node) != nullptr ||
         (needs_fallback_supervisor(now) && has_fallback_turn()) ||
         (peers_.get_self().report.is_proposer && !is_leader_working(now));
}

void HeartbeatExchange::handle_reply(Member sender, Heartbeat& reply, TimePoint now) {
  const TimePoint probe_time = std::min(now, *start_time_ + reply.answered_probe->time);
  if (quorum_time_ < now - settings_.get_quorum_timeout()) {
    loss_detector_.record_outage(now);
  }
  if (reply.quorum_age && reply.report.view == peers_.get_self().report.view) {
    quorum_time_ = std::max(quorum_time_, probe_time - std::max(*reply.quorum_age, Duration{}));
  }
  if (reply.report.is_proposer) {
    proposer_time_ = std::max(proposer_time_, probe_time);
  }
  if (peers_.get_fault(sender.node) == Fault::kUnreachable) {
    loss_detector_.record_heal(now);
  }
  const std::uint32_t lost_packet_count =
      reply.lost_packet_count +
      context_.transport.count_lost_packets(get_control_endpoint(sender.node));
  loss_detector_.record_reply(
      sender.node, {probe_time, lost_packet_count, reply.was_stalled, reply.report.has_lossy_link},
      now);
  loss_rate_.record_reply(sender.node, lost_packet_count, reply.loss_parts_per_million / 1e6);
  slow_link_detector_.record_reply(sender.node, now - probe_time, reply.link_delay);
  congestion_.record_reply(sender.node, probe_time,
                           std::max(slow_link_detector_.get_shortest_round_trip(sender.node),
                                    reply.link_delay.value_or(Duration{})),
                           now);
  links_[sender.node.value].may_reconnect = true;
  peers_.record_reply(sender, probe_time, now);
  peers_.record_report(sender, reply, now);
}

void HeartbeatExchange::handle_probe(Member sender, Heartbeat& probe, TimePoint now) {
  const Endpoint endpoint = get_control_endpoint(sender.node);
  if (probe.is_receiver_unreachable) {
    reset_link(sender.node, now);
  }
  Heartbeat reply = make_heartbeat(now);
  reply.answered_probe = {sender.incarnation, probe.time};
  reply.lost_packet_count = context_.transport.count_lost_packets(endpoint);
  context_.transport.send(endpoint, reply);

  const bool needs_confirmation = sender.incarnation != peers_.get_peer(sender.node).incarnation &&
                                  std::exchange(links_[sender.node.value].probed_incarnation,
                                                sender.incarnation) != sender.incarnation;
  const bool offers_evidence = probe.quorum_age && is_quorum_evidence_stale(now);
  if (needs_confirmation || offers_evidence) {
    context_.transport.send(endpoint, make_heartbeat(now));
  }
  peers_.record_report(sender, probe, now);
}

// Relayed evidence is up to three intervals old without any fault.
bool HeartbeatExchange::is_quorum_evidence_stale(TimePoint now) const {
  return quorum_time_ < now - settings_.control_timeout - 2 * kControlHeartbeatInterval;
}

bool HeartbeatExchange::is_leader_working(TimePoint now) const {
  const PeerTable::Peer& leader = peers_.get_peer(peers_.get_view()->leader);
  return leader.answered_at >= now - settings_.control_timeout && leader.report.is_proposer;
}

// A node can have evidence of a quorum that no member of the leader's ack set reaches.
bool HeartbeatExchange::needs_fallback_supervisor(TimePoint now) const {
  return is_quorum_evidence_stale(now) || proposer_time_ < now - settings_.get_quorum_timeout();
}

bool HeartbeatExchange::has_fallback_turn() const {
  const std::uint32_t turn_count =
      std::max(1U, static_cast<std::uint32_t>(peers_.get_topology().list_members().size()) /
                       kFallbackSupervisorCount);
  const std::uint64_t turn =
      interval_count_ * kControlHeartbeatInterval / settings_.get_quorum_timeout();
  return (turn + context_.self.node.value) % turn_count == 0;
}

NodeSet HeartbeatExchange::list_report_receivers(TimePoint now) const {
  NodeSet receivers(peers_.get_peers().size(), is_supervising(now));
  if (const std::optional<View>& view = peers_.get_view()) {
    add_nodes(receivers, view->get_group(view->leader).get_ack_set());
    if (is_arbitrator_witness(*view)) {
      receivers[kArbitratorId.value] = true;
    }
  }
  return receivers;
}

NodeSet HeartbeatExchange::choose_periodic_targets(TimePoint now) {
  const Topology& topology = peers_.get_topology();
  const NodeId self = context_.self.node;
  const std::optional<View>& view = peers_.get_view();
  const bool is_settled = view && !is_supervising(now) && is_leader_working(now) &&
                          !loss_detector_.needs_sampling(now) &&
                          (!has_slow_link() || self == kArbitratorId) && is_live();
  NodeSet targets = is_settled ? make_node_set(topology) : list_report_receivers(now);
  if (is_settled) {
    targets[view->leader.value] = true;
  } else if (self != kArbitratorId) {
    targets[kArbitratorId.value] = true;
    for (const NodeId node : topology.list_peers(self)) {
      targets[node.value] = true;
    }
    if (view) {
      add_nodes(targets, view->get_group(self).witnesses);
    }
  }
  std::vector<NodeId> sampled_peers = choose_sampled_peers(now);
  for (const NodeId node : sampled_peers) {
    targets[node.value] = true;
  }
  loss_detector_.set_sampled_peers(std::move(sampled_peers));
  add_near_peers(targets);
  add_unanswered_peers(targets);
  const std::vector<NodeId> processes = topology.list_processes();
  targets[processes[(self.value + interval_count_) % processes.size()].value] = true;
  for (NodeId node; node.value < targets.size(); ++node.value) {
    targets[node.value] = targets[node.value] && topology.has_process(node);
  }
  targets[self.value] = false;
  return targets;
}

// A path within this host does not use its link. Taking the next IDs spreads the probes of many
// processes.
std::vector<NodeId> HeartbeatExchange::choose_sampled_peers(TimePoint now) const {
  if (!loss_detector_.needs_sampling(now)) {
    return {};
  }
  const Topology& topology = peers_.get_topology();
  const NodeId self = context_.self.node;
  std::vector<NodeId> nodes = topology.list_processes();
  std::erase_if(nodes, [&](NodeId node) {
    return node == self || peers_.get_peer(node).answered_at < now - kSampledPeerTimeout;
  });
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    return std::tuple(topology.get_description(node).host == topology.get_description(self).host,
                      peers_.get_peer(node).report.has_lossy_link, node < self, node.value);
  });
  nodes.resize(std::min(nodes.size(), LossDetector::kRequiredPeerCount));
  return nodes;
}

bool HeartbeatExchange::is_live() const {
  const std::optional<View>& view = peers_.get_view();
  return view &&
         get_node_state(*view, {context_.self.node, context_.incarnation}) == NodeState::kLive;
}

void HeartbeatExchange::update_link_delay(TimePoint now) {
  const bool was_slow = has_slow_link();
  slow_link_detector_.finish_interval(interval_count_ == 0 ? Duration{} : now - next_probe_time_,
                                      is_live(), now);
  const Duration delay = slow_link_detector_.get_link_delay().value_or(Duration{});
  // The arbitrator's few links carry every commit while it witnesses.
  if (slow_link_detector_.get_link_delay() && context_.self.node != kArbitratorId) {
    context_.transport.report_link_delay(delay, now);
  }
  // The arbitrator may be remote by design.
  if (has_slow_link() && !was_slow && context_.self.node != kArbitratorId) {
    spdlog::warn("this host's link is slow: the round trip to the nearest process takes {:.1f} ms",
                 delay / 1.0ms);
  }
  context_.metrics
      .get_gauge("link_delay_microseconds", "Median round trip to the nearest other process")
      .set(delay / 1us);
}

void HeartbeatExchange::update_loss_rate() {
  const bool was_confirmed = loss_rate_.is_confirmed();
  loss_rate_.finish_interval(loss_detector_.is_lossy());
  if (loss_rate_.is_confirmed() && !was_confirmed) {
    spdlog::warn("this host's network loses packets on several paths, about {:.1f}% of them",
                 100 * loss_rate_.get_loss_rate());
  }
}

void HeartbeatExchange::add_near_peers(NodeSet& targets) {
  const std::optional<View>& view = peers_.get_view();
  if (!view || !slow_link_detector_.needs_near_peers()) {
    return;
  }
  const NodeId self = context_.self.node;
  std::vector<NodeId> nodes = view->topology.list_members();
  std::erase_if(nodes, [&](NodeId node) {
    return node == self || find_member(view->get_group(node).live, node) == nullptr;
  });
  std::ranges::stable_sort(nodes, {}, [&](NodeId node) {
    return std::pair(view->topology.get_description(node).failure_domain !=
                         view->topology.get_description(self).failure_domain,
                     std::abs(node.value - self.value));
  });
  for (const NodeId node : slow_link_detector_.choose_near_peers(std::move(nodes))) {
    targets[node.value] = true;
  }
}

// Members of the view take precedence. The supervisors watch for the return of an absent node that
// refuses connections. A live one may run behind a firewall, so its suspicion must last. After its
// suspension that holds for two rotations, until it has found the broken link by itself.
void HeartbeatExchange::add_unanswered_peers(NodeSet& targets) const {
  const std::optional<View>& view = peers_.get_view();
  std::size_t added_count = 0;
  // Suspended peers that refuse connections must not displace live ones.
  for (const auto& [is_listed, includes_refusing] :
       {std::pair{true, false}, {true, true}, {false, false}}) {
    for (NodeId node; view && node.value < targets.size(); ++node.value) {
      const PeerTable::Peer& peer = peers_.get_peer(node);
      if (added_count < kMaxUnansweredTargetCount && !targets[node.value] &&
          peer.unanswered_count > 0 &&
          (!peer.is_refusing || node == kArbitratorId ||
           find_member(view->get_group(node).live, node) != nullptr ||
           (includes_refusing && std::cmp_less_equal(peer.unanswered_count, 2 * targets.size()))) &&
          (find_member(*view, node) != nullptr) == is_listed) {
        targets[node.value] = true;
        ++added_count;
      }
    }
  }
}

// After a partition, a new connection does not wait for TCP's retransmission backoff.
void HeartbeatExchange::reset_link(NodeId node, TimePoint now) {
  if (now >= links_[node.value].next_reset) {
    links_[node.value].next_reset = now + settings_.control_timeout;
    context_.transport.reset_link(get_control_endpoint(node));
    // A process ignores the probes of nodes that were added after its last view.
    if (const std::optional<View>& view = peers_.get_view();
        view && view->leader == context_.self.node) {
      context_.transport.send(get_control_endpoint(node),
                              ChosenView{{*view, "received from the leader"}});
    }
  }
}

void HeartbeatExchange::send_probes(const NodeSet& targets, TimePoint now) {
  Heartbeat probe = make_heartbeat(now);
  for (NodeId node; node.value < targets.size(); ++node.value) {
    if (targets[node.value] && node != context_.self.node &&
        peers_.get_topology().has_process(node)) {
      probe.is_receiver_unreachable = peers_.get_fault(node) == Fault::kUnreachable;
      context_.transport.send(get_control_endpoint(node), probe);
    }
  }
}

Heartbeat HeartbeatExchange::make_heartbeat(TimePoint now) {
  if (!start_time_) {
    start_time_ = now;
  }
  const std::optional<View>& view = peers_.get_view();
  Heartbeat heartbeat{.cluster_id = view ? view->cluster_id : ClusterId{},
                      .sequence = ++sequence_,
                      .time = now - *start_time_,
                      .has_undecided_vote = peers_.get_self().has_undecided_vote,
                      .was_stalled = loss_detector_.was_stalled(now),
                      .link_delay = slow_link_detector_.get_link_delay(),
                      .loss_parts_per_million = static_cast<std::uint32_t>(
                          1e6 * std::min(1.0, loss_rate_.get_loss_rate())),
                      .report = peers_.get_self().report};
  if (view) {
    heartbeat.declaration_views = view->declaration_views;
  }
  // The arbitrator may reach both sides of a split, so its evidence says nothing about either.
  if (context_.self.node != kArbitratorId &&
      direct_quorum_time_ >= now - settings_.control_timeout) {
    heartbeat.quorum_age = now - direct_quorum_time_;
  }
  return heartbeat;
}

}  // namespace tessdb
