#include "cluster/replication/split_guard.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr Duration kLeaderReplyTimeout = 10ms;

Endpoint get_matching_worker(const ActorContext& context, const View& view, NodeId node) {
  return get_worker_endpoint(node,
                             context.get_worker_index() % view.topology.get_worker_count(node));
}

// Returns the workers of each online ack set that shares no data node with that of `context.self`.
std::vector<std::vector<Endpoint>> list_other_ack_sets(const ActorContext& context,
                                                       const View& view) {
  const std::vector<Member> own_ack_set = view.get_group(context.self.node).get_ack_set();
  const auto is_own = [&](NodeId node) { return find_member(own_ack_set, node) != nullptr; };
  std::vector<std::vector<Endpoint>> ack_sets;
  for (const GroupView& group : view.groups) {
    std::vector<Endpoint> workers;
    for (const Member member : group.get_ack_set()) {
      if (member.node != kArbitratorId) {
        workers.push_back(get_matching_worker(context, view, member.node));
      }
    }
    if (!group.is_offline() && !group.primaries.empty() &&
        std::ranges::none_of(workers, is_own, &Endpoint::node)) {
      ack_sets.push_back(std::move(workers));
    }
  }
  return ack_sets;
}

// Returns true if that has removed the last element of `ack_sets`.
bool remove_ack_sets_of(std::vector<std::vector<Endpoint>>& ack_sets, Endpoint worker) {
  const auto has_worker = [&](const std::vector<Endpoint>& workers) {
    return std::ranges::count(workers, worker) > 0;
  };
  return std::erase_if(ack_sets, has_worker) > 0 && ack_sets.empty();
}

}  // namespace

bool answer_split_probe(Transport& transport, const Message& message) {
  return dispatch_message<SplitProbe>(message, [&](const SplitProbe& probe) {
    if (probe.is_receiver_unreachable) {
      transport.reset_link(message.sender);
    }
    transport.send(message.sender, SplitProbeReply{probe.round});
  });
}

// Replies for an earlier incarnation can reach this one, so they must not share round numbers.
SplitGuard::SplitGuard(const ActorContext& context)
    : context_(context), started_round_(context.incarnation.value >> 1) {}

void SplitGuard::install_view(const View& view, TimePoint now) {
  const bool includes_leader =
      find_member(view.get_group(context_.self.node).get_ack_set(), view.leader) != nullptr;
  other_ack_sets_ = includes_leader ? WorkerSets() : list_other_ack_sets(context_, view);
  update_unreached_ack_sets(view, now);
  if (const Endpoint leader = get_matching_worker(context_, view, view.leader);
      std::exchange(leader_, leader) != leader) {
    is_leader_silent_ = false;
    link_reset_time_ = kNever;
  }
  if (!is_required()) {
    started_round_ += std::exchange(is_round_requested_, false) ? 1 : 0;
    completed_round_ = started_round_;
  } else if (!is_complete(started_round_)) {
    start_probing(now);
  }
}

void SplitGuard::update_unreached_ack_sets(const View& view, TimePoint now) {
  const GroupView& group = view.get_group(context_.self.node);
  const std::vector<Member> ack_set = group.get_ack_set();
  const bool must_wait =
      (awaits_other_ack_sets() || !contains_members(ack_set, previous_ack_set_)) &&
      contains_member(group.live, {context_.self.node, context_.incarnation});
  unreached_ack_sets_ = must_wait ? list_other_ack_sets(context_, view) : WorkerSets();
  ++reachability_round_;
  reachability_probe_time_ = now;
  previous_ack_set_ = is_arbitrator_witness(view) ? ack_set : std::vector<Member>();
  std::erase(previous_ack_set_, view.arbitrator);
}

bool SplitGuard::handle_reply(Endpoint sender, const SplitProbeReply& reply) {
  if (reply.round == reachability_round_) [[unlikely]] {
    return remove_ack_sets_of(unreached_ack_sets_, sender);
  }
  const bool is_from_leader = sender == leader_;
  is_leader_silent_ &= !is_from_leader;
  if (sender.node == leader_.node) {
    link_reset_time_ = kNever;
  }
  if (reply.round != started_round_ || is_complete(reply.round)) {
    return false;
  }
  if (sender.node != leader_.node && !remove_ack_sets_of(silent_ack_sets_, sender)) {
    return false;
  }
  is_leader_silent_ = !is_from_leader;
  completed_round_ = started_round_;
  completed_start_time_ = start_time_;
  return true;
}

TimePoint SplitGuard::poll(TimePoint now) {
  if (!awaits_other_ack_sets()) [[likely]] {
    return poll_rounds(now);
  }
  if (now >= reachability_probe_time_) {
    send_probes(unreached_ack_sets_, reachability_round_);
    reachability_probe_time_ = now + context_.config.replication.retransmit_interval;
  }
  return std::min(reachability_probe_time_, poll_rounds(now));
}

TimePoint SplitGuard::poll_rounds(TimePoint now) {
  if (is_complete(started_round_)) {
    if (std::exchange(retry_time_, kNever) != kNever) {
      duration_.record_round(now - start_time_);
    }
    if (!std::exchange(is_round_requested_, false)) {
      return kNever;
    }
    ++started_round_;
    start_time_ = now;
    start_probing(now);
  } else if (now >= retry_time_) {
    probe_control_thread(now);
    probe_ack_sets();
    retry_time_ = now + context_.config.replication.retransmit_interval;
  }
  return retry_time_;
}

void SplitGuard::start_probing(TimePoint now) {
  silent_ack_sets_.clear();
  if (is_leader_silent_) {
    probe_control_thread(now);
    probe_ack_sets();
  }
  context_.transport.send(leader_, SplitProbe{started_round_});
  retry_time_ = now + std::max(kLeaderReplyTimeout, 3 * duration_.get_mean());
}

// After a partition, a new connection does not wait for TCP's retransmission backoff.
void SplitGuard::probe_control_thread(TimePoint now) {
  const Endpoint leader = get_control_endpoint(leader_.node);
  const bool is_unreachable = now >= link_reset_time_;
  if (is_unreachable) {
    context_.transport.reset_link(leader);
  }
  if (is_unreachable || link_reset_time_ == kNever) {
    link_reset_time_ = now + context_.config.membership.control_timeout;
  }
  context_.transport.send(leader, SplitProbe{started_round_, is_unreachable});
}

void SplitGuard::probe_ack_sets() {
  if (silent_ack_sets_.empty()) {
    silent_ack_sets_ = other_ack_sets_;
  }
  send_probes(silent_ack_sets_, started_round_);
}

void SplitGuard::send_probes(const WorkerSets& ack_sets, SplitRound round) {
  for (const std::vector<Endpoint>& workers : ack_sets) {
    for (const Endpoint worker : workers) {
      context_.transport.send(worker, SplitProbe{round});
    }
  }
}

}  // namespace tessdb
