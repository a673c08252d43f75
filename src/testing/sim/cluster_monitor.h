#pragma once

#include <map>
#include <set>

#include "cluster/replication/witness_store_messages.h"
#include "protocol/view.h"
#include "testing/sim_kernel/simulation.h"

namespace tessdb::sim {

// Returns the number of groups that are neither retired nor waiting for their start.
std::size_t count_started_groups(const View& view);

// Watches what the control threads tell their workers, and checks the invariants that a client's
// history cannot show.
class ClusterMonitor {
 public:
  explicit ClusterMonitor(Simulation& simulation);

  [[nodiscard]] const std::map<ViewNumber, View>& get_views() const { return views_; }
  // Returns the highest view that any node has installed. Precondition: there is one.
  [[nodiscard]] const View& get_view() const { return views_.rbegin()->second; }
  [[nodiscard]] bool has_view() const { return !views_.empty(); }
  // Returns the last view that the workers of `node` have received, or nullptr.
  [[nodiscard]] const View* find_installed_view(NodeId node) const;
  // Returns true if the highest view lists the running incarnation of the data node or arbitrator
  // as live.
  [[nodiscard]] bool is_live(NodeId node) const;
  [[nodiscard]] bool is_suspended(NodeId node) const;
  // Returns true if the node's workers accept requests.
  [[nodiscard]] bool is_serving(NodeId node) const { return get_service_state(node).is_serving; }
  [[nodiscard]] bool accepts_writes(NodeId node) const {
    return get_service_state(node).accepts_writes;
  }
  [[nodiscard]] Epoch get_durable_epoch() const;
  // If `frame` is the ViewDelta of a message of `type`, returns that message's payload.
  [[nodiscard]] std::optional<std::string> expand_delta(const Frame& frame, MessageType type) const;

  // Returns true if a witness has dropped records of `group` since all its replicas were last live,
  // and no running member of its set still has them. A drop counts only after the witness has
  // received min_witness_log_bytes.
  [[nodiscard]] bool has_exceeded_witness_log(GroupId group) const;

  // Returns true if any process has received a declaration.
  [[nodiscard]] bool has_seen_declaration() const { return has_seen_declaration_; }

  // For a declaration of processes that have served by themselves: forgets their views after
  // `last_common_view`, and their durable epochs after `last_common_epoch`.
  void discard_history(ViewNumber last_common_view, Epoch last_common_epoch);

  // Call it when the process of `node` has exited without an error. After an orderly exit, it
  // counts as a survivor while the view lists it.
  void record_exit(NodeId node);
  // Returns true if the view lists `member`, and it has ended by an orderly exit.
  [[nodiscard]] bool has_exited(Member member) const { return exited_processes_.contains(member); }
  // Returns true if a process with a witness log of `group` has begun an exit that has not
  // succeeded, and no backfill has replaced that log since.
  [[nodiscard]] bool has_unsaved_witness_exit(GroupId group) const;
  // Call it when each replica of `group` is live, or synced witness files lead from its disk to the
  // commits of `commit_time`.
  void record_witness_coverage(GroupId group, TimePoint commit_time);
  // Returns the estimated size of the last copy of `partition` that has started, or 0.
  [[nodiscard]] std::uint64_t get_copy_bytes(PartitionId partition) const;
  // From now on, no successor on `node` is required to restore the logs of an exit.
  void record_disk_fault(NodeId node) { faulty_disks_.insert(node); }

  // Only the first violation is kept.
  void report_violation(std::string description);
  [[nodiscard]] const Status& get_violation() const { return violation_; }

 private:
  struct ServiceState {
    bool is_serving = false;
    bool accepts_writes = true;
  };

  [[nodiscard]] ServiceState get_service_state(NodeId node) const;
  [[nodiscard]] bool is_running(Member member) const;
  [[nodiscard]] bool has_saved_logs(Member member) const;
  template <typename... M>
  void check_last_view(const FrameEvent& event);
  void count_log_bytes(const FrameEvent& event);
  void observe_frame(const FrameEvent& event);
  void record_view(const View& view);
  void record_view_change(const View& previous, const View& view);
  void record_overflow(GroupId group, Member witness);
  void record_stored_log(Member arbitrator, const StoredWitnessLog& stored);
  // Returns true if `witness` runs, or its successor has read files with all that it acknowledged.
  [[nodiscard]] bool has_whole_log(const View& view, GroupId group, Member witness) const;
  [[nodiscard]] bool has_rows(Member member) const;
  [[nodiscard]] bool has_survivor(const View& view, const GroupView& group) const;
  void check_recovery_cause(const View& previous, const View& view);
  void check_witness_rule(const View& view);
  void check_lost_nodes(const View& view);
  void check_ack_sets(const View& view);
  [[nodiscard]] bool is_forked(std::uint32_t generation) const;
  void record_durable_epoch(Epoch epoch);
  void check_durable_epochs();

  Simulation& simulation_;
  std::map<ViewNumber, View> views_;
  std::map<ViewNumber, View> chosen_views_;  // Not yet added to `views_`.
  std::map<NodeId, ViewNumber> installed_views_;
  std::map<Member, ServiceState> service_states_;
  std::map<std::uint32_t, Epoch> durable_epoch_by_generation_;
  std::set<Member> replicas_;         // The processes that have been live in the latest generation.
  std::set<Member> failed_restores_;  // Listed processes that report the loss of their rows.
  // For each group, its live nodes in every view since the last one without a promotion.
  std::map<std::size_t, std::set<std::vector<Member>>> live_sets_;
  // Since their last admission, these nodes were declared stopped, or have reported
  // that they cannot get the records that they lack.
  std::map<NodeId, std::uint64_t> declared_nodes_;  // With the ID of a request that has not failed.
  std::set<NodeId> unusable_nodes_;
  bool has_seen_declaration_ = false;
  // For each group, the witnesses that have dropped records, with the members of their sets.
  std::map<GroupId, std::map<Member, std::vector<Member>>> overflowed_witnesses_;
  // What the last arbitrator process that has read its files has found at the ends of their logs.
  Member restored_arbitrator_;
  std::map<PartitionId, AckCoverage> restored_coverages_;
  std::map<GroupId, std::map<NodeId, std::size_t>> received_log_bytes_;  // While it has witnesses.
  std::map<NodeId, Member> closed_processes_;  // The last one of each node that began to exit.
  std::map<Member, ViewNumber> closed_views_;  // The last one that each of them had installed.
  std::set<Member> exited_processes_;
  // For each group, with a time by which the process had ended, or kNever.
  std::map<GroupId, std::map<Member, TimePoint>> closing_witnesses_;
  std::map<PartitionId, std::uint64_t> copy_bytes_;
  std::set<NodeId> faulty_disks_;
  Status violation_;
};

}  // namespace tessdb::sim
