#include "cluster/membership/link_prober.h"

#include <spdlog/spdlog.h>

#include "protocol/link_messages.h"

namespace tessdb {
namespace {

// A connection retransmits a probe by itself, so a repetition only covers a lost connection.
constexpr std::int64_t kRoundsPerProbe = 8;

// Large transactions can fill such a link for a long time.
std::int64_t get_max_unanswered_probe_count(const MembershipSettings& settings) {
  return 3 * std::max(settings.get_quorum_timeout(), settings.exclusion_timeout) /
         kControlHeartbeatInterval;
}

}  // namespace

void LinkProber::handle_message(const Message& message) {
  dispatch_message<WorkerLinkCheck>(message, [&](const WorkerLinkCheck& check) {
    if (check.worker.node != context_.self.node && !slow_links_.contains(check.worker) &&
        find_member(live_nodes_, check.worker.node) != nullptr) {
      links_.try_emplace(check.worker);
    }
  });
  dispatch_message<WorkerLinkProbe>(message, [&](const WorkerLinkProbe& probe) {
    if (probe.is_reply) {
      if (const auto entry = links_.extract(message.sender);
          entry && entry.mapped().round_count > 1 && !is_broken(entry.mapped())) {
        slow_links_[message.sender] = kRoundsPerProbe;
      }
    } else {
      send_probe(message.sender, /*is_reply=*/true);
    }
  });
  // A worker that stays in one iteration is busy, which its own ack set judges. Two queries that
  // were queued together look the same, so a reply discounts only one probe.
  dispatch_message<WorkerProgressReply>(message, [&](const WorkerProgressReply& reply) {
    const auto entry = links_.find({message.sender.node, reply.actor_index});
    const std::int64_t count = reply.progress.iteration_count;
    if (entry != links_.end() && !is_broken(entry->second) &&
        std::exchange(entry->second.iteration_count, count) == count) {
      entry->second.unanswered_count -= entry->second.unanswered_count > 0 ? 1 : 0;
    }
  });
}

void LinkProber::install_view(const View& view) {
  const std::vector<Member> previous = std::exchange(live_nodes_, list_live_nodes(view));
  std::erase_if(links_, [&](const auto& entry) {
    const Endpoint worker = entry.first;
    const Member* live = find_member(live_nodes_, worker.node);
    // Evidence from before a node became live does not count against it.
    return !view.topology.has_process(worker.node) ||
           worker.actor_index >= kFirstWorkerActor + view.topology.get_worker_count(worker.node) ||
           (live == nullptr ? !is_broken(entry.second) : !contains_member(previous, *live)) ||
           (view.live_since[context_.self.node.value] == view.number);
  });
  // A promotion does not wait for working links, and these may still be in the backoff of the
  // node's absence. The holders of the group's log have used theirs already.
  for (const GroupView& group : view.groups) {
    if (!group.is_promoting || group.live.empty() || previous.empty()) {
      continue;
    }
    if (const Member member = group.live.front();
        !contains_member(previous, member) && member.node != context_.self.node &&
        find_member(group.list_log_holders(), context_.self.node) == nullptr) {
      for (std::uint32_t index = 0; index < view.topology.get_worker_count(member.node); ++index) {
        context_.transport.reset_link(get_worker_endpoint(member.node, index));
      }
    }
  }
}

bool LinkProber::is_broken(const Link& link) const {
  return link.unanswered_count > get_max_unanswered_probe_count(context_.config.membership);
}

void LinkProber::send_probes(TimePoint now) {
  constexpr int kRoundsPerConnection = 2;
  if (now < next_probe_time_) {
    return;
  }
  next_probe_time_ = now + kControlHeartbeatInterval;
  for (auto entry = slow_links_.begin(); entry != slow_links_.end();) {
    entry = --entry->second == 0 ? slow_links_.erase(entry) : std::next(entry);
  }
  for (auto& [worker, link] : links_) {
    bool is_probe_due = link.round_count++ % kRoundsPerProbe == 0;
    const bool was_broken = is_broken(link);
    ++link.unanswered_count;
    if (!is_broken(link)) {
      context_.transport.send(get_control_endpoint(worker.node),
                              WorkerProgressQuery{worker.actor_index});
    } else if (!was_broken) {
      spdlog::warn("worker {} of node {} does not answer; check the worker ports and the MTU",
                   worker.actor_index - kFirstWorkerActor, worker.node);
    } else if (link.unanswered_count % kRoundsPerConnection == 0) {
      context_.transport.reset_link(worker);  // A new connection has no retransmission backoff.
      is_probe_due = true;
    }
    if (is_probe_due) {
      send_probe(worker, /*is_reply=*/false);
    }
  }
}

void LinkProber::send_probe(Endpoint worker, bool is_reply) const {
  static constexpr std::array<char, 9216> kPadding{};
  context_.transport.send(worker, WorkerLinkProbe{is_reply, {kPadding.data(), kPadding.size()}});
}

void LinkProber::add_to_report(WorkerSuspicions& report) const {
  for (const auto& [worker, link] : links_) {
    if (is_broken(link)) {
      report.unconfirmed_links.push_back(worker.node);
      if (const Member* live = find_member(live_nodes_, worker.node)) {
        report.suspicions.push_back({*live, Fault::kUnreachable});
      }
    }
  }
}

}  // namespace tessdb
