#pragma once

#include <vector>

#include "cluster/guard/guard_messages.h"
#include "protocol/view.h"

namespace tessdb {

// While the arbitrator witnesses, a side without any node of some ack set has a quorum too. It can
// remove the other side's nodes from its own ack set, but cannot keep serving, so the other side
// takes over again. Such a reduced ack set therefore commits nothing until a data node of every
// other ack set has answered a probe.
class ReachabilityCheck {
 public:
  explicit ReachabilityCheck(const ActorContext& context)
      : context_(context), round_(~get_initial_guard_number(context)) {}

  void install_view(const View& view, TimePoint now);
  [[nodiscard]] bool is_pending() const { return !unreached_ack_sets_.empty(); }
  void handle_echo(NodeId sender, const GuardEcho& echo);
  TimePoint poll(TimePoint now);

 private:
  ActorContext context_;
  // The worker's own ack set in the last view, or empty if the arbitrator was no witness there.
  std::vector<Member> previous_ack_set_;
  std::vector<std::vector<Endpoint>> unreached_ack_sets_;
  GuardNumber round_;  // Above the numbers of all other rounds.
  TimePoint probe_time_;
};

}  // namespace tessdb
