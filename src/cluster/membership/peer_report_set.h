#pragma once

#include <memory>
#include <vector>

#include "cluster/membership/node_report.h"
#include "cluster/membership/quorum.h"

namespace tessdb {

// What a proposer knows about one node.
struct PeerState {
  // The process that answered recently, which need not be the incarnation that the view lists.
  // `report` is nullptr if none did.
  Incarnation incarnation;
  const NodeReport* report = nullptr;
  bool has_undecided_vote = false;
  // Another process has answered at the address of the incarnation that the view lists.
  bool is_replaced = false;
  bool is_refusing = false;         // Its port refuses connections.
  bool is_overdue = false;          // The listed process has not answered for control_timeout.
  bool has_just_connected = false;  // It was unreachable less than control_timeout ago.
  // A process answered that has not been able to use its disk since its start. It has no `report`.
  bool has_inaccessible_disk = false;
  // The last process that answered, however long ago, has inherited the logs of the listed one.
  bool has_successor = false;
  bool had_congested_link = false;  // By its last report, however old.
  bool was_degraded = false;        // Likewise.
};

// The input of the planners. It refers to the view and the reports, which must outlive it.
class PeerReportSet {
 public:
  // `nodes` is indexed by NodeId, and every report in it is well-formed.
  PeerReportSet(const View& view, NodeId proposer, std::vector<PeerState> nodes);

  // Returns the chosen view with each of get_successors() in the place of its predecessor.
  [[nodiscard]] const View& get_view() const { return view_; }
  [[nodiscard]] const View& get_chosen_view() const { return chosen_view_; }
  // Returns the processes that have restored the logs of listed ones after their orderly exits.
  [[nodiscard]] const std::vector<Member>& get_successors() const { return successors_; }
  // Returns true if the listed process `member` has exited, and its successor is not ready yet.
  [[nodiscard]] bool awaits_successor(Member member) const;
  [[nodiscard]] NodeId get_proposer() const { return proposer_; }
  [[nodiscard]] const PeerState& get_node(NodeId node) const { return nodes_[node.value]; }
  // Returns the processes that answered, in node order.
  [[nodiscard]] const std::vector<Member>& get_processes() const { return processes_; }

  // Returns nullptr unless exactly this incarnation answered.
  [[nodiscard]] const NodeReport* find_report(Member member) const;
  // Returns an empty report unless `member` has reported on its group's current term. The
  // arbitrator reports on the term of group 0.
  [[nodiscard]] const WorkerReport& get_replication_report(Member member) const;
  // Returns true if the listed process `member` is known to have lost its memory. Silence and
  // refused connections prove nothing.
  [[nodiscard]] bool has_lost_memory(Member member) const;
  // Returns std::nullopt unless `member` has reported on its group's current term.
  [[nodiscard]] std::optional<LogState> find_log_state(Member member) const;
  // Returns true if `member` is being promoted, and reports that it cannot serve soon.
  [[nodiscard]] bool is_promotion_stalled(Member member) const;
  // Returns true if the congested link of the live node `member` can explain its silence so far.
  [[nodiscard]] bool may_only_be_congested(Member member) const;
  // Returns the process of `group_id` that is not live and can take over soonest, if there is one.
  // A node behind a slow link does not replace another one, because it would be replaced in turn.
  [[nodiscard]] std::optional<Member> find_promotion_candidate(GroupId group_id) const;
  // Returns the nodes of `group_id` that have the group's commits or may get them from its
  // witnesses, as far as is known. Without one, only a cluster recovery brings the group back.
  [[nodiscard]] std::vector<NodeId> list_possible_survivors(GroupId group_id) const;
  // Returns true if either process reports that one of its threads does not reach the other. Unlike
  // the proposer's own probes, that is the same for every proposer that hears from them.
  [[nodiscard]] bool is_link_broken(NodeId first, NodeId second) const;
  // Returns a running replica of each sealed group that could return, if necessary after the
  // suspension of the live nodes that it does not reach.
  [[nodiscard]] std::vector<NodeId> list_returning_replicas() const;
  // Returns true if `group` is online, and each of its live nodes reports a bad disk.
  [[nodiscard]] bool lacks_working_disk(const GroupView& group) const;
  // Returns true if a vote or a fence in the current view awaits the next view.
  [[nodiscard]] bool has_unfinished_round() const;
  // Returns PlacementReport::has_synced_view of `node` for the current view.
  [[nodiscard]] bool has_synced_view(NodeId node) const;
  // Returns false if `node` is new, and only the disk of the single live node may list it. After a
  // rollback of that disk, a recovery round would not ask `node` for the views that it knows.
  [[nodiscard]] bool is_known_to_every_recovery(NodeId node) const;
  // Returns true if the arbitrator has restarted, and has every record of `group_id` that the
  // view's arbitrator acknowledged.
  [[nodiscard]] bool has_restored_arbitrator_log(GroupId group_id) const;
  // Returns the running arbitrator, or the view's if none answered or its successor is still
  // reading its logs.
  [[nodiscard]] Member get_arbitrator() const;

  // Like Topology::list_members, which is too slow to be called for each group of a large cluster.
  [[nodiscard]] const std::vector<NodeId>& get_members(GroupId group) const {
    return members_by_group_[group.value];
  }
  // Returns the voters that answered.
  [[nodiscard]] Responders get_responders() const;
  [[nodiscard]] const RecoveryEvidence& get_recovery_evidence() const { return evidence_; }
  // Returns true if a declaration replaces voters that may have chosen later views by themselves.
  // Clients and the declared processes may know those views, so their numbers must not be reused.
  [[nodiscard]] bool may_discard_views() const;
  // Returns the multiple of the usual skip of those numbers. It differs between the two sides of a
  // cluster, so that opposite declarations do not use the same numbers.
  [[nodiscard]] std::uint32_t get_skip_factor() const;
  [[nodiscard]] ViewNumber get_next_view_number() const;

 private:
  // Returns nullptr unless a later process than the view's arbitrator has answered.
  [[nodiscard]] const NodeReport* find_next_arbitrator_report() const;
  // Returns true until that process has reported which logs of the view's arbitrator it has.
  [[nodiscard]] bool is_arbitrator_reading_logs() const;

  const View& chosen_view_;
  std::vector<PeerState> nodes_;
  std::vector<Member> successors_;
  std::shared_ptr<const View> view_with_successors_;  // nullptr if there are none.
  const View& view_;
  std::vector<std::vector<NodeId>> members_by_group_;
  NodeId proposer_;
  std::vector<Member> processes_;
  RecoveryEvidence evidence_;
};

}  // namespace tessdb
