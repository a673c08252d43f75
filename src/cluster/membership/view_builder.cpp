#include "cluster/membership/view_builder.h"

#include <fmt/format.h>

#include "common/errors.h"

namespace tessdb {
namespace {

// The member that two ack sets share is what keeps a deposed primary from committing.
void check_group_change(const GroupView& previous, const GroupView& next, ViewNumber number) {
  TESSDB_CHECK(next == previous || next.term == number || !next.has_ack_set(),
               "an online group changes without a new term");
  if (previous.has_ack_set() && next.has_ack_set()) {
    const std::vector<Member> ack_set = next.get_ack_set();
    TESSDB_CHECK(std::ranges::find_first_of(ack_set, previous.get_ack_set()) != ack_set.end(),
                 "view {} replaces a whole ack set", number);
    TESSDB_CHECK(!next.list_counted_disks().empty(), "view {} counts no disk of a group", number);
  }
}

// Returns true if the arbitrator would witness for the group of `process` after its admission.
bool would_need_arbitrator(const View& view, Member process) {
  const GroupView& group = view.get_group(process.node);
  if (group.has_ack_set()) {
    return group.is_witnessed_by_arbitrator() &&
           group.live.size() < view.topology.list_peers(process.node).size();
  }
  std::vector<Member> nodes = list_live_nodes(view);
  nodes.push_back(process);
  return !is_ack_set_safe(view, nodes);
}

}  // namespace

ViewBuilder::ViewBuilder(const PeerReportSet& peer_reports)
    : peer_reports_(peer_reports),
      health_(select_connected_set(peer_reports)),
      next_(peer_reports.get_view()) {
  next_.number = peer_reports.get_next_view_number();
  next_.arbitrator = peer_reports.get_arbitrator();
}

const NodeHealth& ViewBuilder::get_health(Member member) const {
  static constexpr NodeHealth kReplacedProcess{Fault::kStopped, false};
  const NodeHealth& health = health_[member.node.value];
  return health.is_connected && peer_reports_.find_report(member) == nullptr ? kReplacedProcess
                                                                             : health;
}

bool ViewBuilder::is_healthy(Member member) const {
  const NodeHealth& health = get_health(member);
  return health.is_connected && health.fault == Fault::kNone &&
         !peer_reports_.find_report(member)->is_draining &&
         next_.topology.nodes[member.node.value].stage == NodeStage::kActive;
}

bool ViewBuilder::can_store_log(Member member) const {
  const NodeReport* report = peer_reports_.find_report(member);
  return is_healthy(member) && !report->has_bad_disk && !report->cannot_sync_votes &&
         !report->replication.has_bad_witness_disk;
}

bool ViewBuilder::is_slow(Member member) const {
  const NodeReport* report = peer_reports_.find_report(member);
  return report != nullptr && (report->has_slow_link || report->has_cpu_shortage ||
                               get_health(member).fault == Fault::kSlow);
}

bool ViewBuilder::has_connected(const std::vector<Member>& members) const {
  return std::ranges::any_of(members,
                             [&](Member member) { return get_health(member).is_connected; });
}

bool ViewBuilder::is_arbitrator_resigning() const {
  const NodeReport* report = peer_reports_.find_report(next_.arbitrator);
  return report != nullptr && report->is_draining;
}

bool ViewBuilder::may_be_working(Member member) const {
  if (is_connected(member)) {
    return true;
  }
  if (member.node == kArbitratorId || !is_live_process(next_, member) ||
      peer_reports_.has_lost_memory(member)) {
    return false;
  }
  const std::vector<Member> ack_set = peer_reports_.get_view().get_group(member.node).get_ack_set();
  return !has_connected(ack_set) || std::ranges::any_of(ack_set, [&](Member other) {
    return is_connected(other) && !peer_reports_.is_link_broken(other.node, member.node);
  });
}

bool ViewBuilder::is_admissible(Member process) const {
  const NodeReport* report = peer_reports_.find_report(process);
  if (report == nullptr || report->has_bad_disk || report->is_draining ||
      !peer_reports_.is_known_to_every_recovery(process.node)) {
    return false;
  }
  // The recovery that ends a declaration trusts the disks of live nodes, and needs one in each
  // group.
  if (const View& view = peer_reports_.get_view();
      view.is_discarding_epochs &&
      !(report->has_only_kept_history &&
        peer_reports_.lacks_working_disk(view.get_group(process.node)))) {
    return false;
  }
  if (next_.get_group(process.node).has_ack_set() &&
      std::ranges::any_of(peer_reports_.list_returning_replicas(), [&](NodeId replica) {
        return peer_reports_.is_link_broken(process.node, replica);
      })) {
    return false;
  }
  std::vector<Member> partners = list_live_nodes(peer_reports_.get_view());
  if (would_need_arbitrator(next_, process)) {
    partners.push_back(next_.arbitrator);
  }
  return std::ranges::none_of(partners, [&](Member partner) {
    return may_be_working(partner) && peer_reports_.is_link_broken(process.node, partner.node);
  });
}

void ViewBuilder::make_live(Member member, std::string_view action) {
  GroupView& group = next_.groups[next_.topology.get_group(member.node).value];
  std::erase_if(group.suspended, [&](Member other) { return other.node == member.node; });
  group.live.insert(std::ranges::upper_bound(group.live, member), member);
  next_.live_since[member.node.value] = next_.number;
  add_cause(fmt::format("{} node {}", action, member.node));
}

void ViewBuilder::mark_connected(Member member) {
  TESSDB_CHECK(peer_reports_.find_report(member) != nullptr, "node {} has not answered",
               member.node);
  health_[member.node.value] = {Fault::kNone, true};
}

Proposal ViewBuilder::take_proposal() {
  record_former_replicas(peer_reports_.get_view(), next_);
  TESSDB_CHECK(is_well_formed(next_), "planned the groups {}", format_groups(next_));
  TESSDB_CHECK(are_ack_sets_safe(next_), "planned an unsafe ack set in {}", format_groups(next_));
  for (std::size_t index = 0; index < peer_reports_.get_view().groups.size(); ++index) {
    check_group_change(peer_reports_.get_view().groups[index], next_.groups[index], next_.number);
  }
  return {std::move(next_), fmt::format("{}", fmt::join(causes_, "; "))};
}

}  // namespace tessdb
