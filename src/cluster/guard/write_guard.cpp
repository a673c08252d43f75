#include "cluster/guard/write_guard.h"

namespace tessdb {
namespace {

// After this time without its receipt, a commit asks for a round. It follows the leader's delay
// only up to the maximum, or to the duration of a round on a slower or congested network. Otherwise
// all groups would wait for a slow leader.
constexpr Duration kMinReceiptTimeout = 1ms;
constexpr Duration kMaxReceiptTimeout = 2ms;
// Between two requests to the reference peer. They share the packets of the replication.
constexpr Duration kSampleInterval = 20ms;
// On a slow network, each further one costs the leader as much again, and saves little time.
constexpr int kRequestsPerRoundTrip = 2;
// After the longer of these times without an answer, a worker probes all groups itself.
constexpr Duration kMinCollectorTimeout = 10ms;
constexpr Duration kCollectorTimeoutPerNode = 400us;
// A collector that still sends probably waits for a silent group. If all workers then probed all
// nodes, their packets would delay that group further.
constexpr Duration kMaxActiveCollectorDelay = 100ms;
// Between two fallbacks, as a multiple of the collectors' delay and of the congestion interval.
constexpr int kFallbackIntervalPerDelay = 3;

}  // namespace

WriteGuard::WriteGuard(const ActorContext& context)
    : context_(context),
      fallback_counter_(context.metrics.get_counter(
          "guard_fallbacks_total",
          "Batches of writes for which a worker has probed the groups, because the collectors "
          "were late")),
      prober_(context),
      next_number_(get_initial_guard_number(context) + 1) {}

void WriteGuard::install_view(const View& view, TimePoint now) {
  const GroupView& own_group = view.get_group(context_.self.node);
  const GuardLayout layout = plan_guard_layout(view, context_.config.replication);
  view_ = view.number;
  last_write_time_ = std::min(last_write_time_, now);
  if (std::exchange(leader_, view.leader).value_or(view.leader) != view.leader) {
    is_leader_new_ = true;
    first_epoch_of_leader_.reset();
  }
  needs_all_nodes_ = is_leader_new_ || is_arbitrator_witness(view);
  const auto is_other_online_group = [&](const GroupView& group) {
    return &group != &own_group && group.has_ack_set() && !group.is_offline();
  };
  can_be_split_ = needs_all_nodes_ ? std::ranges::any_of(view.groups, is_other_online_group)
                                   : find_member(own_group.get_ack_set(), view.leader) == nullptr &&
                                         !list_other_ack_sets(view, context_.self.node).empty();
  has_other_groups_ = std::ranges::any_of(view.groups, [&](const GroupView& group) {
    return &group != &own_group && must_be_live(group);
  });
  progress_.raise_to({can_be_split_ ? 0 : next_number_, has_other_groups_ ? 0 : next_number_});
  ++next_number_;
  prober_.install_view(view, layout, needs_all_nodes_, now);
  collector_.install_view(view.number, layout.sections.size());
  list_peers(view, layout);
  apply_rounds();
}

// A node reports its epochs only to the leader of its view, and the watermark needs every group.
bool WriteGuard::record_epochs(const View& view, Epoch announced, Epoch watermark, TimePoint now) {
  if (!is_leader_new_) [[likely]] {
    return false;
  }
  first_epoch_of_leader_ = first_epoch_of_leader_.value_or(announced);
  if (watermark <= *first_epoch_of_leader_) {
    return false;
  }
  is_leader_new_ = false;
  install_view(view, now);
  return true;
}

void WriteGuard::list_peers(const View& view, const GuardLayout& layout) {
  const std::size_t section_index =
      layout.find_section(view.topology.get_group(context_.self.node));
  const GuardSection& section = layout.sections[section_index];
  always_probes_ = section.collectors.empty() || prober_.is_collector();
  asks_leader_ = can_be_split_ && !needs_all_nodes_ &&
                 (always_probes_ ||
                  layout.find_section(view.topology.get_group(view.leader)) == section_index);
  round_interval_ = get_collector_interval(section.node_count, context_.config.replication);
  receipt_interval_ = section.node_count * context_.config.replication.guard_interval_per_node;
  collector_timeout_ = std::max<Duration>(kMinCollectorTimeout,
                                          list_live_nodes(view).size() * kCollectorTimeoutPerNode);
  min_rare_write_gap_ =
      layout.sections.size() == 1 && !always_probes_
          ? std::optional(
                Duration(section.node_count * context_.config.replication.rare_write_gap_per_node))
          : std::nullopt;
  const std::vector<Peer> former_peers = std::exchange(peers_, {});
  const auto add_peer = [&](NodeId node) -> Peer& {
    const Endpoint worker = get_matching_worker(context_, view, node);
    const auto peer = std::ranges::find(peers_, worker, &Peer::worker);
    return peer != peers_.end() ? *peer : peers_.emplace_back(Peer{worker});
  };
  for (const auto& [node, incarnation] : section.collectors) {
    if (node != context_.self.node) {
      add_peer(node).collector_incarnation = incarnation;
    }
  }
  if (asks_leader_) {
    add_peer(view.leader).is_leader = true;
    for (const Member member : view.get_group(context_.self.node).get_ack_set()) {
      if (member.node != context_.self.node && member.node != kArbitratorId) {
        add_peer(member.node).is_reference = true;
        break;
      }
    }
  }
  for (Peer& peer : peers_) {
    if (const auto former = std::ranges::find(former_peers, peer.worker, &Peer::worker);
        former != former_peers.end()) {
      peer.receipt_timer = former->receipt_timer;
    }
  }
}

bool WriteGuard::handle_message(const Message& message,
                                const std::function<bool(GroupId)>& can_seal, TimePoint now) {
  if (answer_guard_probe(context_.transport, message, can_seal)) {
    for (Peer& peer : peers_) {
      if (peer.worker == message.sender) {
        peer.has_queued_echo = true;
        collector_contact_time_ = peer.collector_incarnation ? now : collector_contact_time_;
      }
    }
    return true;
  }
  return dispatch_message<GuardEcho>(message,
                                     [&](const GuardEcho& echo) {
                                       if (prober_.handle_echo(message, echo, now)) {
                                         apply_rounds();
                                       }
                                     }) ||
         dispatch_message<GuardRequest>(
             message,
             [&](const GuardRequest& request) { collector_.handle_request(message, request); }) ||
         dispatch_message<GuardAnswer>(
             message, [&](const GuardAnswer& answer) { handle_answer(message, answer, now); });
}

void WriteGuard::handle_answer(const Message& message, const GuardAnswer& answer, TimePoint now) {
  if (answer.is_for_section) {
    if (prober_.handle_section_answer(message, answer, now)) {
      apply_rounds();
    }
    return;
  }
  const auto peer = std::ranges::find(peers_, message.sender, &Peer::worker);
  if (peer == peers_.end() ||
      std::max({answer.receipt, answer.progress.connected, answer.progress.live}) >= next_number_) {
    return;
  }
  peer->window.record_answer(std::max(answer.receipt, answer.progress.connected));
  peer->receipt_timer.record_completion(answer.receipt, now);
  if (peer->is_leader) {
    progress_.raise_to({.connected = answer.receipt});
  }
  if (peer->collector_incarnation == message.incarnation && answer.view == view_) {
    progress_.raise_to(answer.progress);
    collector_contact_time_ = now;
    const bool awaits_round = answer.progress.live < peer->sent_request.number;
    collector_timer_.record_completion(
        awaits_round ? answer.progress.get_minimum() : answer.progress.connected, now);
  }
}

void WriteGuard::apply_rounds() {
  own_coverage_.apply_rounds(prober_.get_progress(GuardScope::kCluster));
  progress_.raise_to(own_coverage_.get_progress());
  collector_.apply_rounds();
}

TimePoint WriteGuard::poll(TimePoint now) {
  next_number_ += needed_.connected == next_number_ ? 1 : 0;
  probe_if_writes_are_rare(now);
  TimePoint deadline = send_requests(now);
  for (Peer& peer : peers_) {
    peer.has_queued_echo = false;
  }
  deadline = std::min(deadline, prober_.poll(now));
  collector_.apply_connection(progress_.connected);
  collector_.send_answers(now);
  return deadline;
}

// A round of two collectors for one write takes twice the messages and twice the time.
void WriteGuard::probe_if_writes_are_rare(TimePoint now) {
  if (std::exchange(last_write_number_, needed_.live) == needed_.live) {
    return;
  }
  const TimePoint previous_time = std::exchange(last_write_time_, now);
  if (min_rare_write_gap_ && previous_time <= now - *min_rare_write_gap_ &&
      needed_.live > std::max(progress_.live, own_coverage_.get_last_request())) {
    rare_write_number_ = needed_.connected;
    own_coverage_.bind_request(needed_.connected, prober_.request_round(GuardScope::kCluster));
  }
}

TimePoint WriteGuard::get_receipt_deadline(TimePoint now) const {
  const auto leader = std::ranges::find_if(peers_, &Peer::is_leader);
  if (leader == peers_.end()) {
    return now;
  }
  Duration max_timeout = kMaxReceiptTimeout;
  for (const Peer& peer : peers_) {
    if (peer.is_reference) {
      max_timeout = std::max(max_timeout, 2 * peer.receipt_timer.get_mean());
    }
  }
  return leader->receipt_timer.get_fixed_deadline(
      std::clamp(3 * leader->receipt_timer.get_mean(), kMinReceiptTimeout,
                 max_timeout + context_.transport.get_congestion_interval()));
}

TimePoint WriteGuard::get_fallback_time() const {
  const TimePoint silence_deadline =
      std::min(collector_contact_time_ + collector_timer_.get_timeout(collector_timeout_),
               collector_timer_.get_deadline(collector_timeout_ + kMaxActiveCollectorDelay));
  return std::max(
      {collector_timer_.get_deadline(collector_timeout_), silence_deadline, next_fallback_time_});
}

TimePoint WriteGuard::send_requests(TimePoint now) {
  const GuardNumber receipt_number =
      needed_.connected > progress_.connected ? needed_.connected : 0;
  GuardNumber round_number = needed_.live > progress_.live ? needed_.live : 0;
  if (receipt_number == 0 && round_number == 0) {
    return kNever;
  }
  if (now >= get_receipt_deadline(now)) {
    round_number = std::max(round_number, receipt_number);
  }
  TimePoint deadline = send_to_peers(round_number, receipt_number, now);
  if (receipt_number > round_number) {
    deadline = std::min(deadline, get_receipt_deadline(now));
  }
  if (round_number <= own_coverage_.get_last_request()) {
    return deadline;
  }
  if (!always_probes_) {
    if (const TimePoint time = get_fallback_time(); now < time) {
      return std::min(deadline, time);
    }
    fallback_counter_.add();
    next_fallback_time_ =
        now + kFallbackIntervalPerDelay *
                  (collector_timer_.get_mean() + context_.transport.get_congestion_interval());
  }
  own_coverage_.bind_request(needed_.connected, prober_.request_round(GuardScope::kCluster));
  return deadline;
}

TimePoint WriteGuard::send_to_peers(GuardNumber round_number, GuardNumber receipt_number,
                                    TimePoint now) {
  const Duration round_interval =
      collector_timer_.get_interval(round_interval_, 2 * kRequestsPerRoundTrip);
  const bool is_sample_due = asks_leader_ && receipt_number != 0 && now >= next_sample_time_;
  next_sample_time_ = is_sample_due ? now + kSampleInterval : next_sample_time_;
  TimePoint deadline = kNever;
  for (Peer& peer : peers_) {
    GuardRequest& request = peer.sent_request;
    // A round cannot replace the receipt of a late leader, and would delay it further.
    const GuardNumber peer_round_number =
        peer.is_leader ? (needed_.live > progress_.live ? needed_.live : 0) : round_number;
    const bool needs_round =
        peer.collector_incarnation &&
        peer_round_number > std::max({request.number, request.connection, rare_write_number_});
    const bool needs_receipt = (peer.is_leader || (peer.is_reference && is_sample_due)) &&
                               receipt_number > request.receipt;
    if (!needs_round && !needs_receipt) {
      continue;
    }
    const Duration interval = std::max(
        needs_round ? round_interval
                    : peer.receipt_timer.get_interval(receipt_interval_, kRequestsPerRoundTrip),
        context_.transport.get_congestion_interval());
    const TimePoint send_time =
        std::max(peer.has_queued_echo ? now : peer.window.get_send_time() + interval,
                 peer.window.get_open_time(context_.config.replication.retransmit_interval));
    if (now < send_time) {
      deadline = std::min(deadline, send_time);
      continue;
    }
    request.view = view_;
    if (needs_round) {
      const bool needs_only_connection =
          !asks_leader_ && needed_.live <= std::max(progress_.live, request.number);
      if (!needs_only_connection) {
        request.number = needed_.connected;
      }
      if (!asks_leader_ && receipt_number != 0) {
        request.connection = needed_.connected;
      }
      collector_timer_.record_start(needed_.connected, now);
    }
    if (needs_receipt) {
      request.receipt = needed_.connected;
      peer.receipt_timer.record_start(request.receipt, now);
    }
    peer.window.record_send(needed_.connected, now);
    context_.transport.send(peer.worker, request);
  }
  return deadline;
}

}  // namespace tessdb
