#include "cluster/membership/worker_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

namespace tessdb {
namespace {

// Returns the nodes that `self` watches, and for each whether it shares an ack set with `self`.
std::map<NodeId, bool> list_watched_nodes(const View& view, Member self) {
  std::map<NodeId, bool> nodes;
  for (const NodeId node : view.topology.list_peers(self.node)) {
    nodes[node] = false;
  }
  for (const GroupView& group : view.groups) {
    if (contains_member(group.live, self) || contains_member(group.witnesses, self)) {
      for (const Member member : group.get_ack_set()) {
        nodes[member.node] = true;
      }
    }
  }
  nodes.erase(self.node);
  return nodes;
}

// Each worker is paired with those of a peer whose index is equal modulo the lower worker count.
std::map<Endpoint, bool> list_watched_workers(const View& view, const ActorContext& context) {
  std::map<Endpoint, bool> workers;
  for (const auto& [node, shares_ack_set] :
       list_watched_nodes(view, {context.self.node, context.incarnation})) {
    const std::uint32_t peer_count = view.topology.get_worker_count(node);
    const std::uint32_t step = std::min(peer_count, context.get_worker_count());
    for (std::uint32_t index = context.get_worker_index() % step; index < peer_count;
         index += step) {
      workers[get_worker_endpoint(node, index)] = shares_ack_set;
    }
  }
  return workers;
}

}  // namespace

WorkerMonitor::WorkerMonitor(const ActorContext& context)
    : context_(context),
      settings_(context.config.membership),
      random_(context.random_seed),
      timeout_(settings_),
      timeout_gauge_(context.metrics.get_gauge("suspicion_timeout_microseconds",
                                               "Silence after which the worker suspects a peer")) {}

void WorkerMonitor::record_contact(Endpoint worker, TimePoint now) {
  Peer* peer = find_peer(worker);
  if (peer == nullptr) {
    return;
  }
  end_silence(*peer, now);
  peer->last_contact = now;
  peer->is_stopped = peer->is_unconfirmed = false;
  peer->may_reconnect = true;
}

void WorkerMonitor::record_ack_delay(NodeId node, Duration delay, TimePoint /*now*/) {
  for (Peer& peer : peers_) {
    if (peer.member.node == node) {
      peer.slowness.record_ack_delay(delay);
    }
  }
}

void WorkerMonitor::handle_message(const Message& message, TimePoint now) {
  link_prober_.handle_message(message);
  dispatch_message<WorkerHeartbeat>(message, [&](const WorkerHeartbeat& heartbeat) {
    handle_heartbeat({message.sender.node, message.incarnation}, message.sender.actor_index,
                     heartbeat, now);
  });
  dispatch_message<WorkerProgressReply>(message, [&](const WorkerProgressReply& reply) {
    handle_progress_reply({message.sender.node, message.incarnation}, reply.actor_index,
                          reply.progress, now);
  });
  dispatch_message<InstallView>(
      message, [&](const InstallView& install) { install_view(install.view, now); });
  dispatch_message<WorkerFence>(message, [&](const WorkerFence& fence) {
    fenced_view_ = fence.view;
    context_.transport.send(message.sender, fence);
  });
}

void WorkerMonitor::handle_link_failure(Endpoint endpoint, LinkFailure failure,
                                        std::string_view /*reason*/, TimePoint now) {
  // A query goes to the control thread, and its refusal concerns all workers of that node.
  const auto peer_of_node =
      std::ranges::find(peers_, endpoint.node, [](const Peer& peer) { return peer.member.node; });
  Peer* peer = endpoint.actor_index == kControlActor && peer_of_node != peers_.end()
                   ? &*peer_of_node
                   : find_peer(endpoint);
  if (peer == nullptr) {
    return;
  }
  if (failure == LinkFailure::kRefused) {
    discount_own_pause(now);
    peer->is_stopped = true;
    next_deadline_ = now;
  } else if (endpoint == get_endpoint(*peer) && std::exchange(peer->may_reconnect, false)) {
    // The new connection is refused at once if the process has ended.
    context_.transport.send(endpoint, WorkerHeartbeat{});
  }
}

TimePoint WorkerMonitor::poll(TimePoint now) {
  discount_own_pause(now);
  if (now < next_deadline_) {
    return next_deadline_;
  }
  if (now >= next_heartbeat_) {
    send_heartbeats(now);
    link_prober_.send_probes(now);
    timeout_.advance_window(now);
    for (Peer& peer : peers_) {
      peer.pauses.advance_window(now);
    }
    timeout_gauge_.set(timeout_.get_timeout() / 1us);
  }
  if (now >= slowness_window_end_) {
    finish_slowness_window(now);
  }
  query_silent_peers(now);
  report_suspicions(now);
  next_deadline_ = get_next_deadline(now);
  return next_deadline_;
}

WorkerMonitor::Peer* WorkerMonitor::find_peer(Endpoint worker) {
  const auto iterator =
      std::ranges::find_if(peers_, [&](const Peer& peer) { return get_endpoint(peer) == worker; });
  return iterator == peers_.end() ? nullptr : &*iterator;
}

Endpoint WorkerMonitor::get_endpoint(const Peer& peer) {
  return {peer.member.node, peer.actor_index};
}

void WorkerMonitor::install_view(const View& view, TimePoint now) {
  if (fenced_view_ && view.number > *fenced_view_) {
    fenced_view_.reset();
  }
  if (next_deadline_ == kNever) {
    last_run_time_ = next_heartbeat_ = slowness_window_end_ = now;
  }
  discount_own_pause(now);
  link_prober_.install_view(view);
  is_live_ = is_live_process(view, {context_.self.node, context_.incarnation});
  std::map<Endpoint, bool> workers = list_watched_workers(view, context_);
  for (Peer& peer : peers_) {
    peer.is_unconfirmed |= get_link_fault(peer, now) != Fault::kNone;
    if (peer.is_unconfirmed && peer.member.node.value < view.topology.nodes.size() &&
        view.topology.has_process(peer.member.node) &&
        peer.actor_index < kFirstWorkerActor + view.topology.get_worker_count(peer.member.node)) {
      workers.try_emplace(get_endpoint(peer), false);
    }
  }
  std::vector<Peer> peers;
  for (const auto& [worker, shares_ack_set] : workers) {
    const NodeId node = worker.node;
    const Member* listed = find_member(view, node);
    const Peer* known = find_peer(worker);
    // Evidence from before a node entered the ack set does not count against it.
    const bool is_new = known == nullptr || (shares_ack_set && !known->shares_ack_set) ||
                        (listed != nullptr && *listed != known->member);
    Peer peer = is_new ? Peer{.member = listed != nullptr ? *listed : Member{node},
                              .last_contact = now,
                              .silence_start = now,
                              .next_link_reset = now,
                              .last_heartbeat = now,
                              .pauses = {1s, settings_.descheduled_worker_timeout}}
                       : *known;
    if (known != nullptr && known->member == peer.member) {
      peer.slowness = is_live_ ? known->slowness : SlownessDetector();
      peer.pauses = known->pauses;
      peer.last_pause_end = known->last_pause_end;
    }
    peer.actor_index = worker.actor_index;
    peer.is_listed = listed != nullptr;
    peer.shares_ack_set = shares_ack_set;
    peer.is_unconfirmed &= !shares_ack_set;
    peers.push_back(peer);
  }
  peers_ = std::move(peers);
  next_deadline_ = now;
}

void WorkerMonitor::handle_heartbeat(Member sender, ActorIndex actor_index,
                                     const WorkerHeartbeat& heartbeat, TimePoint now) {
  Peer* peer = find_peer({sender.node, actor_index});
  if (peer == nullptr && heartbeat.needs_reply) {
    context_.transport.send({sender.node, actor_index}, WorkerHeartbeat{});
  }
  if (peer == nullptr || (peer->is_listed && sender != peer->member)) {
    return;
  }
  record_contact({sender.node, actor_index}, now);
  if (sender == peer->member) {
    peer->slowness.record_peer_scheduling_delay(
        std::clamp(heartbeat.scheduling_delay, Duration{}, settings_.slow_node_timeout));
  } else {
    peer->slowness = {};
  }
}

void WorkerMonitor::handle_progress_reply(Member sender, ActorIndex actor_index,
                                          const ThreadProgress& progress, TimePoint now) {
  Peer* peer = find_peer({sender.node, actor_index});
  if (peer == nullptr || sender != peer->member) {
    return;
  }
  discount_own_pause(now);
  const ThreadProgress previous = std::exchange(peer->progress, progress);
  if (progress.iteration_count == previous.iteration_count &&
      progress.cpu_time > previous.cpu_time) {
    peer->last_computation = now;
  }
  if (now - std::max(peer->last_contact, peer->last_computation) <
          settings_.descheduled_worker_timeout &&
      now - peer->last_contact < settings_.busy_worker_timeout) {
    context_.metrics
        .get_counter("worker_progress_replies_total",
                     "Replies of a control thread that postponed the suspicion of its worker")
        .add();
    end_silence(*peer, now);
  }
}

void WorkerMonitor::end_silence(Peer& peer, TimePoint now) {
  discount_own_pause(now);
  const Duration silence = now - peer.silence_start;
  if (peer.shares_ack_set) {
    timeout_.record_peer_delay(silence - kWorkerHeartbeatInterval);
  }
  // A pause that has suspended the peer ends outside the ack set. A peer whose pauses follow each
  // other within flap_window is not worth the wait, and FlapDamper keeps it out.
  if (silence >= settings_.min_suspicion_timeout &&
      std::exchange(peer.last_pause_end, now) <= now - settings_.flap_window &&
      (peer.shares_ack_set || peer.is_unconfirmed)) {
    peer.pauses.record_delay(silence - kWorkerHeartbeatInterval);
  }
  if (std::exchange(peer.is_queried, false) ||
      (peer.shares_ack_set && !report_.suspicions.empty())) {
    next_deadline_ = now;
  }
  peer.silence_start = now;
}

// A worker that did not run cannot tell whether its peers did. Call this before
// next_deadline_ is set to `now`, which would hide the pause.
void WorkerMonitor::discount_own_pause(TimePoint now) {
  const Duration elapsed = now - std::exchange(last_run_time_, now);
  if (now - kWorkerHeartbeatInterval / 2 <= next_deadline_) {
    return;
  }
  for (Peer& peer : peers_) {
    peer.silence_start = std::min(now, peer.silence_start + elapsed);
    // It sent no query either, and needs two replies to see that the peer computes.
    peer.last_computation =
        std::min(now, std::max(peer.last_contact, peer.last_computation) + elapsed);
  }
}

TimePoint WorkerMonitor::get_query_time(const Peer& peer) const {
  return peer.shares_ack_set && !peer.is_queried
             ? peer.silence_start + kWorkerHeartbeatInterval * 9 / 8
             : kNever;
}

void WorkerMonitor::query_silent_peers(TimePoint now) {
  for (Peer& peer : peers_) {
    if (now >= get_query_time(peer)) {
      peer.is_queried = true;
      context_.transport.send(get_control_endpoint(peer.member.node),
                              WorkerProgressQuery{peer.actor_index});
    }
  }
}

void WorkerMonitor::send_heartbeats(TimePoint now) {
  const Duration scheduling_delay = now - next_heartbeat_;
  own_scheduling_delay_.add_sample(scheduling_delay);
  // A restore or a copy makes the timers late without any contention for the host's cores.
  if (!is_restoring_ && std::ranges::any_of(peers_, &Peer::shares_ack_set)) {
    timeout_.record_own_delay(scheduling_delay);
  }
  const bool is_late_by_design = std::exchange(has_done_long_work_, false) || is_restoring_;
  for (Peer& peer : peers_) {
    if (now - peer.silence_start >= settings_.control_timeout) {
      if (now < peer.last_heartbeat + kControlHeartbeatInterval) {
        continue;
      }
      // After a partition, a new connection does not wait for TCP's retransmission backoff.
      // A reset aborts the attempts that use the link, so it waits as long as an exclusion does.
      if (now >= std::max(peer.next_link_reset, peer.silence_start + settings_.exclusion_timeout)) {
        context_.transport.reset_link(get_endpoint(peer));
        peer.next_link_reset = now + settings_.control_timeout / 2;
      }
    }
    peer.last_heartbeat = now;
    context_.transport.send(
        get_endpoint(peer),
        WorkerHeartbeat{is_late_by_design ? Duration{} : scheduling_delay, peer.is_unconfirmed});
  }
  // Random intervals keep a periodic stall, such as CPU throttling, from hiding between the timers.
  const Duration interval = kWorkerHeartbeatInterval;
  next_heartbeat_ = std::max(next_heartbeat_, now - interval);
  while (next_heartbeat_ <= now) {
    next_heartbeat_ += interval * static_cast<std::int64_t>(112 + random_() % 16) / 128 + 1ns;
  }
}

void WorkerMonitor::finish_slowness_window(TimePoint now) {
  slowness_window_end_ = now + settings_.slow_node_timeout / SlownessDetector::kWindowCount;
  const Duration own_delay = own_scheduling_delay_.take_mean();
  for (Peer& peer : peers_) {
    if (is_live_) {
      peer.slowness.finish_window(settings_, own_delay, now);
    } else {
      peer.slowness = {};  // Without a load, this worker is no measure for one that has it.
    }
  }
}

// Jitter extends this timeout by as much as it extends the suspicion timeout.
Duration WorkerMonitor::get_exclusion_timeout(const Peer& peer) const {
  return timeout_.get_timeout(peer.pauses) +
         std::max(Duration{}, settings_.exclusion_timeout - settings_.min_suspicion_timeout);
}

Fault WorkerMonitor::get_link_fault(const Peer& peer, TimePoint now) const {
  const Duration silence = peer.shares_ack_set ? now - peer.silence_start : Duration{};
  if (peer.shares_ack_set && peer.is_stopped) {
    return Fault::kStopped;
  }
  if (silence >= get_exclusion_timeout(peer)) {
    return Fault::kUnreachable;
  }
  return silence >= timeout_.get_timeout(peer.pauses) ? Fault::kSilent : Fault::kNone;
}

Fault WorkerMonitor::get_fault(const Peer& peer, TimePoint now) const {
  return std::max(get_link_fault(peer, now),
                  peer.slowness.is_slow(now) ? Fault::kSlow : Fault::kNone);
}

void WorkerMonitor::report_suspicions(TimePoint now) {
  WorkerSuspicions report;
  for (const Peer& peer : peers_) {
    if (peer.is_unconfirmed) {
      report.unconfirmed_links.push_back(peer.member.node);
    }
    if (const Fault fault = get_fault(peer, now); fault != Fault::kNone) {
      report.suspicions.push_back({peer.member, fault});
      if (std::ranges::count(report_.suspicions, report.suspicions.back()) == 0) {
        spdlog::info(
            "suspecting node {} ({}); its last message was {} ms ago, and the suspicion timeout is "
            "{} ms",
            peer.member.node, to_string(fault), (now - peer.last_contact) / 1ms,
            timeout_.get_timeout(peer.pauses) / 1ms);
      }
    }
  }
  link_prober_.add_to_report(report);
  if (report != report_) {
    report_ = std::move(report);
    context_.transport.send(get_control_endpoint(context_.self.node), report_);
  }
}

TimePoint WorkerMonitor::get_next_deadline(TimePoint now) const {
  TimePoint deadline = next_heartbeat_;
  for (const Peer& peer : peers_) {
    deadline = std::min(deadline, get_query_time(peer));
    const TimePoint suspicion_time = peer.silence_start + timeout_.get_timeout(peer.pauses);
    if (peer.shares_ack_set && suspicion_time > now) {
      deadline = std::min(deadline, suspicion_time);
    }
  }
  return deadline;
}

}  // namespace tessdb
