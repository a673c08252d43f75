#include "cluster/replication/split_guard.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr Duration kLeaderReplyTimeout = 10ms;

}  // namespace

bool answer_split_probe(Transport& transport, const Message& message) {
  return dispatch_message<SplitProbe>(message, [&](const SplitProbe& probe) {
    if (probe.is_receiver_unreachable) {
      transport.close_link(message.sender);
    }
    transport.send(message.sender, SplitProbeReply{probe.round});
  });
}

// Replies for an earlier incarnation can reach this one, so they must not share round numbers.
SplitGuard::SplitGuard(const ActorContext& context)
    : context_(context), started_round_(context.incarnation.value >> 1) {}

void SplitGuard::install_view(const View& view, TimePoint now) {
  const std::vector<Member> own_ack_set = view.get_group(context_.self.node).get_ack_set();
  const auto is_own = [&](NodeId node) { return find_member(own_ack_set, node) != nullptr; };
  const auto get_worker = [&](NodeId node) {
    return get_worker_endpoint(node,
                               context_.get_worker_index() % view.topology.get_worker_count(node));
  };
  other_ack_sets_.clear();
  for (const GroupView& group : view.groups) {
    std::vector<Endpoint> workers;
    for (const Member member : group.get_ack_set()) {
      if (member.node != kArbitratorId) {
        workers.push_back(get_worker(member.node));
      }
    }
    if (!is_own(view.leader) && !group.is_offline() && !group.primaries.empty() &&
        std::ranges::none_of(workers, is_own, &Endpoint::node)) {
      other_ack_sets_.push_back(std::move(workers));
    }
  }
  if (const Endpoint leader = get_worker(view.leader); std::exchange(leader_, leader) != leader) {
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

bool SplitGuard::handle_reply(Endpoint sender, const SplitProbeReply& reply) {
  const bool is_from_leader = sender == leader_;
  is_leader_silent_ &= !is_from_leader;
  if (sender.node == leader_.node) {
    link_reset_time_ = kNever;
  }
  if (reply.round != started_round_ || is_complete(reply.round)) {
    return false;
  }
  if (sender.node != leader_.node) {
    const auto has_sender = [&](const std::vector<Endpoint>& workers) {
      return std::ranges::count(workers, sender) > 0;
    };
    if (std::erase_if(silent_ack_sets_, has_sender) == 0 || !silent_ack_sets_.empty()) {
      return false;
    }
  }
  is_leader_silent_ = !is_from_leader;
  completed_round_ = started_round_;
  completed_start_time_ = start_time_;
  return true;
}

TimePoint SplitGuard::poll(TimePoint now) {
  if (is_complete(started_round_)) {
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
  retry_time_ = now + kLeaderReplyTimeout;
}

// After a partition, a new connection does not wait for TCP's retransmission backoff.
void SplitGuard::probe_control_thread(TimePoint now) {
  const Endpoint leader = get_control_endpoint(leader_.node);
  const bool is_unreachable = now >= link_reset_time_;
  if (is_unreachable) {
    context_.transport.close_link(leader);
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
  for (const std::vector<Endpoint>& workers : silent_ack_sets_) {
    for (const Endpoint worker : workers) {
      context_.transport.send(worker, SplitProbe{started_round_});
    }
  }
}

}  // namespace tessdb
