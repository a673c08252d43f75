#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "testing/sim/cluster.h"
#include "testing/sim/unusable_log_check.h"
#include "testing/sim/witnessed_log_check.h"

namespace tessdb::sim {

// Injects random faults, within the limits under which the cluster must keep its promises and
// recover: at most one disk has lost data at a time, and never a group's only complete disk.
class FaultInjector {
 public:
  // Returns the names of the classes of faults, such as "partition".
  static std::set<std::string> list_fault_classes();

  // The injector must outlive every run of the cluster's scheduler.
  FaultInjector(Cluster& cluster, WitnessedLogCheck& witnessed_log_check,
                const std::set<std::string>& fault_classes);

  // Disables nodes indefinitely, except one of each group, and requires the remaining ones to
  // serve. Precondition: the cluster is healthy.
  Status check_availability();
  // Crashes the peers of a node that has just recovered from a fault, and requires the cluster to
  // serve without a recovery. Precondition: the cluster is healthy and has several groups.
  Status check_survival();
  // Crashes one node of some groups, which then stay stopped during all faults.
  std::vector<NodeId> stop_survivors();
  // Call it after end_faults. Erases the peers of `survivors`, which must then take over.
  Status check_takeover(const std::vector<NodeId>& survivors);
  // Call it after end_faults. Interrupts up to three cluster recoveries, and then erases the peers
  // of one of `survivors`. No durable epoch may be lost.
  Status check_loss_during_restore(const std::vector<NodeId>& survivors);
  // Call it after end_faults. Requires the cluster to serve while one disk fails or is full, in
  // half of the runs also after a power loss.
  Status check_service_with_bad_disk();
  // Call it after end_faults. Crashes a whole group, and bounds the commits that this discards.
  Status check_group_loss();
  // Call it after end_faults. Terminates and restarts processes, possibly while others are down,
  // and requires the cluster to serve again without a recovery.
  Status check_orderly_exits();
  // Call it after end_faults. Crashes whole groups or all processes on hosts that keep running, and
  // requires the cluster to serve again without a recovery.
  Status check_process_crashes();
  // Runs the cluster for about `duration`, with about one fault per `mean_interval`.
  void inject_faults(Duration duration, Duration mean_interval);
  // Ends the faults, and puts back a last replica's current disk if the cluster waits for it.
  void end_faults();

  // Returns how often each fault was injected.
  [[nodiscard]] const MetricTotals& get_counters() const { return counters_; }

 private:
  // The disk that `node` had in `view`, before an old copy replaced it.
  struct RemovedDisk {
    NodeId node;
    ViewNumber view;
    DiskImage image;
  };

  // A file that was damaged in `view` while its node ran, with its `content` before that.
  struct DamagedFile {
    NodeId node;
    ViewNumber view;
    Incarnation incarnation;           // The last process that has used the disk.
    std::int64_t detection_count = 0;  // The counter of damaged files at that time.
    std::string name;
    std::string content;
    std::optional<std::size_t> flipped_offset;  // Absent if the file was removed.
    bool is_repairable = false;
  };

  struct FaultType {
    const char* fault_class;
    const char* name;
    int weight;
    // Returns false if the fault is not applicable to the target now.
    bool (FaultInjector::*inject)(NodeId target);
  };
  static const std::vector<FaultType>& list_fault_types();

  NodeId wait_for_target(Duration mean_interval);
  void observe_frame(const FrameEvent& event);
  void start_burst(std::size_t operation_count);
  Duration draw_fault_duration();
  // Runs `action` after `delay`, unless the faults have ended.
  void schedule_action(Duration delay, std::function<void()> action);
  void schedule_restart(NodeId node);
  void schedule_heal(Duration delay);
  void schedule_heal() { schedule_heal(draw_fault_duration()); }
  // Returns `target`, its peers, its group, one node of each group or all processes.
  std::vector<NodeId> draw_targets(NodeId target);
  void stop_processes(NodeId target, bool cuts_power);
  std::array<std::vector<NodeId>, 2> draw_sides();
  void disable_node(NodeId node);
  void handle_exit(NodeId node, const Status& status);
  std::vector<NodeId> draw_exiting_processes(NodeId target);  // In random order.
  void send_exit_signals(const std::vector<NodeId>& nodes);
  // Starts `node`, and first terminates or crashes some of its processes.
  void restart_after_exit(NodeId node);
  // Fills or empties the shared memory of `nodes`, and runs until the mirrors must be complete
  // again.
  void disturb_shared_memory(const std::vector<NodeId>& nodes);
  // Terminates `nodes` while their disks are full, and then some of their successors. Only the
  // hosts of exits with code 0 restart. Returns false if a process does not exit.
  bool fail_exits(const std::vector<NodeId>& nodes);
  void run_with_transient_fault(NodeId node);
  // Pauses or isolates the rack of `node`, and returns it during that outage or soon after its end.
  std::vector<NodeId> start_rack_outage(NodeId node);
  std::vector<NodeId> crash_peers(NodeId node);  // Returns them.
  void restart_peers(NodeId node);
  Status check_service_without_peers(std::vector<NodeId> survivors);
  // Requires the cluster to serve, or to name the nodes that it waits for.
  Status check_wait_reason();
  // Returns true if the arbitrator has released the absent voters and exited, so that
  // `erased_nodes` are a quorum. Only the operator can rule out a view that they alone knew.
  [[nodiscard]] bool has_exit_left_erased_quorum(const std::vector<NodeId>& erased_nodes) const;
  // Declares `erased_nodes` stopped, and requires that every acknowledged commit survives.
  Status check_takeover_by_declaration(const std::vector<NodeId>& survivors,
                                       const std::vector<NodeId>& erased_nodes);
  // Stops all processes, starts them again, and runs until shortly after the recovery.
  void start_recovery();
  bool reserve_disk_damage(NodeId target);
  void replace_disk(NodeId target, const DiskImage& image);
  void set_disk_flag(NodeId target, bool DiskConditions::*flag);

  // Starts a new node and appends it to `nodes`.
  void add_node(GroupId group, std::vector<NodePlacement>& nodes);
  // Requests `nodes`, and returns at a random stage of the change.
  bool reconfigure_cluster(std::vector<NodePlacement> nodes);

  bool add_group(NodeId target);
  bool retire_group(NodeId target);
  bool change_replicas(NodeId target);
  bool cancel_retirements(NodeId target);
  bool change_worker_count(NodeId target);
  bool delay_packets(NodeId target);
  bool slow_down_link(NodeId target);
  bool lose_packets(NodeId target);
  bool delay_threads(NodeId target);
  bool break_connections(NodeId target);
  // Breaks connections of `target` or of a client, which reconnects before the failure reports.
  bool delay_failure_reports(NodeId target);
  bool delay_rare_frames(NodeId target);
  // Exceeds the Transport contract. No coordinator resends a step, so only this fault tests the
  // commit protocol's tolerance of duplicates.
  bool duplicate_prepares(NodeId target);
  void schedule_duplicate_prepare(const FrameEvent& event);
  bool isolate_host(NodeId target);
  bool split_network(NodeId target);
  bool split_network_until_refusal(NodeId target);
  bool split_network_until_grant(NodeId target);
  bool cut_links(NodeId target);
  bool block_one_direction(NodeId target);
  bool crash_processes(NodeId target);
  bool crash_peers_of_suspended_node(NodeId target);
  bool crash_peers_after_transient_fault(NodeId target);
  bool crash_processes_during_rack_outage(NodeId target);
  // Stops the peers of `target` and then `target`, and adds faults in random states of the seal.
  bool take_group_offline(NodeId target);
  void stop_nodes_for(const std::vector<NodeId>& nodes, Duration duration);
  void stop_group_in_turn(NodeId last_node);
  // `group` is the group of `target`, and has a seal.
  void disturb_offline_group(NodeId target, const GroupView& group);
  bool pause_processes(NodeId target);
  bool pause_thread(NodeId target);
  bool pause_client(NodeId target);
  bool drain_node(NodeId target);
  bool terminate_processes(NodeId target);
  bool stop_cluster(NodeId target);
  bool cut_power(NodeId target);
  bool overload_cluster(NodeId target);
  bool stall_disk(NodeId target);
  // Also pauses `target`, so that the following faults meet a view that no disk holds.
  bool stall_voter_stores(NodeId target);
  bool slow_down_disk(NodeId target);
  bool delay_syncs(NodeId target);  // By up to disk_timeout.
  bool shrink_disk(NodeId target);
  bool fill_disk(NodeId target);
  bool fill_shared_memory(NodeId target);
  bool remove_shared_memory_file(NodeId target);
  bool fail_disk(NodeId target);
  bool fail_sync(NodeId target);
  bool erase_disk(NodeId target);
  bool roll_back_disk(NodeId target);
  // Crashes the peers of `target` first. The cluster must wait instead of losing a durable epoch,
  // until restore_current_disk.
  bool roll_back_last_disk(NodeId target);
  void restore_current_disk();
  bool corrupt_file(NodeId target);
  bool corrupt_file_of_running_node(NodeId target);
  // Schedules repair_last_disk when `node` restarts, if that damage was undetected when later
  // faults made its disk the only counted one of its group. Call it before each disk operation.
  void schedule_last_disk_repair(NodeId node);
  // Reverts the damage and restarts the node if `process` still does not serve. One that serves
  // keeps the damaged disk, so that the checks see any wrong data.
  void repair_last_disk(Member process);
  bool make_block_unreadable(NodeId target);

  Cluster& cluster_;
  Simulation& simulation_;
  Network& network_;
  ClusterMonitor& monitor_;
  Random random_;
  // Absent once a disk has been damaged.
  std::optional<UnusableLogCheck> unusable_log_check_{std::in_place, simulation_, monitor_};
  WitnessedLogCheck& witnessed_log_check_;
  std::set<NodeId> reading_witnesses_;  // They have restarted, and not yet read their files.
  std::vector<const FaultType*> weighted_types_;
  bool has_ended_ = false;
  bool is_checking_exits_ = false;
  std::set<NodeId> exited_nodes_;
  std::set<Incarnation> exiting_incarnations_;  // The check of exits waits for them.
  NodeId restoring_node_;
  bool has_restore_progress_ = false;  // A worker of `restoring_node_` has its inherited logs.
  MetricTotals counters_;

  // A fault is aimed at a protocol state by waiting for a rare message or file operation.
  bool awaits_trigger_ = false;
  std::optional<NodeId> triggering_node_;
  boost::unordered_flat_map<MessageType, std::uint64_t> frame_counts_;

  std::optional<NodeId>
      granted_node_;  // The last proposer that the arbitrator's acceptance reached.
  std::uint64_t partition_number_ = 0;
  TimePoint last_stall_end_time_;
  TimePoint rack_return_time_;
  TimePoint last_isolation_end_time_ = TimePoint::min();
  std::optional<DamagedFile> damaged_file_;  // `damaged_node_` may still report a complete disk.
  TimePoint duplication_end_time_;
  std::optional<RemovedDisk> removed_disk_;
  std::optional<NodeId> damaged_node_;  // Its disk lost data and is not complete again.
  std::map<NodeId, DiskImage> old_images_;
};

}  // namespace tessdb::sim
