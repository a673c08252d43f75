#include "cluster/guard/reachability_check.h"

#include "cluster/guard/guard_layout.h"

namespace tessdb {

void ReachabilityCheck::install_view(const View& view, TimePoint now) {
  const GroupView& group = view.get_group(context_.self.node);
  const std::vector<Member> ack_set = group.get_ack_set();
  const bool must_wait = (is_pending() || !contains_members(ack_set, previous_ack_set_)) &&
                         contains_member(group.live, {context_.self.node, context_.incarnation});
  unreached_ack_sets_.clear();
  if (must_wait) {
    for (const std::vector<NodeId>& nodes : list_other_ack_sets(view, context_.self.node)) {
      std::vector<Endpoint>& workers = unreached_ack_sets_.emplace_back();
      for (const NodeId node : nodes) {
        workers.push_back(get_matching_worker(context_, view, node));
      }
    }
  }
  ++round_;
  probe_time_ = now;
  previous_ack_set_ = is_arbitrator_witness(view) ? ack_set : std::vector<Member>();
  std::erase(previous_ack_set_, view.arbitrator);
}

void ReachabilityCheck::handle_echo(NodeId sender, const GuardEcho& echo) {
  if (echo.round == round_) {
    std::erase_if(unreached_ack_sets_, [&](const std::vector<Endpoint>& workers) {
      return std::ranges::count(workers, sender, &Endpoint::node) > 0;
    });
  }
}

TimePoint ReachabilityCheck::poll(TimePoint now) {
  if (!is_pending()) [[likely]] {
    return kNever;
  }
  if (now >= probe_time_) {
    for (const std::vector<Endpoint>& workers : unreached_ack_sets_) {
      for (const Endpoint worker : workers) {
        context_.transport.send(worker, GuardProbe{round_});
      }
    }
    probe_time_ = now + context_.config.replication.retransmit_interval;
  }
  return probe_time_;
}

}  // namespace tessdb
