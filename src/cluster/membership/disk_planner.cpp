#include "cluster/membership/disk_planner.h"

#include <fmt/format.h>

#include "cluster/membership/readiness.h"

namespace tessdb {
namespace {

// Like an admitted node, it has not synced the earlier watermarks.
void include_disk(ViewBuilder& builder, GroupView& group, Member member) {
  View& next = builder.get_next_view();
  std::erase(group.bad_disks, member);
  next.live_since[member.node.value] = next.number;
  builder.add_cause(fmt::format("the disk of node {} counts again", member.node));
}

void plan_group_disks(ViewBuilder& builder, GroupView& group) {
  std::erase_if(group.bad_disks,
                [&](Member member) { return !contains_member(group.live, member); });
  const bool has_counted_disk = !group.list_counted_disks().empty();
  for (const Member member : group.live) {
    const NodeReport* report = builder.get_peer_reports().find_report(member);
    if (contains_member(group.bad_disks, member)) {
      if (!has_counted_disk || (report != nullptr && !report->has_bad_disk)) {
        include_disk(builder, group, member);
      }
    } else if (report != nullptr && report->has_bad_disk &&
               std::ranges::any_of(group.live,
                                   [&](Member peer) { return can_take_over(builder, peer); })) {
      group.bad_disks.push_back(member);
      builder.add_cause(fmt::format("the disk of node {} is bad", member.node));
    }
  }
}

}  // namespace

bool can_take_over(const ViewBuilder& builder, Member peer) {
  const PeerReportSet& peer_reports = builder.get_peer_reports();
  return builder.is_connected(peer) &&
         check_replica(peer_reports.get_view(), peer, *peer_reports.find_report(peer)) ==
             Readiness::kReady;
}

void plan_bad_disks(ViewBuilder& builder) {
  for (GroupView& group : builder.get_next_view().groups) {
    plan_group_disks(builder, group);
  }
}

}  // namespace tessdb
