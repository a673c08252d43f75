#include "cluster/membership/readiness.h"

#include <algorithm>

#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

Readiness check_arbitrator(const View& view, const NodeReport& report) {
  if (report.has_bad_disk || report.cannot_sync_votes || report.replication.has_bad_witness_disk) {
    return Readiness::kBadDisk;
  }
  const auto has_other_source = [&](const WitnessSet& set) {
    return std::ranges::any_of(set.members, [&](Member member) {
      return member.node != kArbitratorId && is_live_process(view, member);
    });
  };
  const bool is_copying = std::ranges::any_of(view.groups, [&](const GroupView& group) {
    return group.is_witnessed_by_arbitrator() && !group.is_offline() &&
           std::ranges::any_of(group.former_witnesses, has_other_source);
  });
  return is_copying || report.replication.is_reading_witness_files ? Readiness::kLoadingWitnessLogs
                                                                   : Readiness::kReady;
}

}  // namespace

std::string_view to_string(Readiness readiness) {
  switch (readiness) {
    case Readiness::kNotLive:
      return "this process is not a live member of a view";
    case Readiness::kReady:
      return "ok";
    case Readiness::kNotServing:
      return "this process does not serve; see `tessdb status`";
    case Readiness::kDraining:
      return "this process is about to exit";
    case Readiness::kLoadingRows:
      return "this node has not loaded all rows of its group yet";
    case Readiness::kBadDisk:
      return "the disk of this process is full, fails or lags";
    case Readiness::kIncompleteDisk:
      return "the disk of this node cannot restore its group yet";
    case Readiness::kLoadingWitnessLogs:
      return "this process is still reading or copying the logs of absent nodes";
    case Readiness::kNoArbitrator:
      break;
  }
  return "without a peer of this node, commits would wait for the unreachable arbitrator";
}

Readiness check_replica(const View& view, Member replica, const NodeReport& report) {
  if (!report.has_complete_memory) {
    return Readiness::kLoadingRows;
  }
  if (report.has_bad_disk || contains_member(view.get_group(replica.node).bad_disks, replica)) {
    return Readiness::kBadDisk;
  }
  return report.has_complete_disk ? Readiness::kReady : Readiness::kIncompleteDisk;
}

bool needs_arbitrator_without(const View& view, Member node) {
  std::vector<Member> others = list_live_nodes(view);
  std::erase(others, node);
  return !is_ack_set_safe(view, others);
}

Readiness check_readiness(const View& view, Member self, const NodeReport& report,
                          ProcessCondition condition) {
  if (get_node_state(view, self) != NodeState::kLive) {
    return Readiness::kNotLive;
  }
  if (!condition.is_serving) {
    return Readiness::kNotServing;
  }
  if (report.is_draining) {
    return Readiness::kDraining;
  }
  if (self.node == kArbitratorId) {
    return check_arbitrator(view, report);
  }
  if (const Readiness readiness = check_replica(view, self, report);
      readiness != Readiness::kReady) {
    return readiness;
  }
  const auto blocks_commits = [&](Member peer) {
    return peer != self && needs_arbitrator_without(view, peer);
  };
  return !condition.is_arbitrator_reachable &&
                 std::ranges::any_of(view.get_group(self.node).live, blocks_commits)
             ? Readiness::kNoArbitrator
             : Readiness::kReady;
}

}  // namespace tessdb
