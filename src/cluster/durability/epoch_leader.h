#pragma once

#include <map>
#include <optional>

#include "cluster/durability/epoch_messages.h"
#include "common/settings/durability.h"

namespace tessdb {

// The leader's part of the epoch protocol, within one generation. It concludes only from facts
// about synced data, so a deposed leader's announcements are still true. Performs no I/O.
class EpochLeader {
 public:
  // `view` is the node's current view. It outlives this object, and handle_view_change follows each
  // change of it. `settings` outlives it too.
  EpochLeader(const View& view, const DurabilitySettings& settings);

  void handle_view_change() {
    stop_epoch_.reset();
    nodes_.resize(view_.topology.nodes.size());
    silent_epoch_counts_.resize(view_.groups.size());
  }
  // Precondition: `sender` is a data node, and `report` belongs to the view's generation.
  void record_report(Member sender, EpochReport report);
  void record_confirmation(const WatermarkConfirmation& confirmation) {
    arbitrator_watermark_ = confirmation.watermark;
  }
  // Returns the announcement that follows `previous`, the newest state known to this node.
  EpochAnnouncement make_announcement(const EpochAnnouncement& previous, TimePoint now);
  // Returns the groups whose closed epochs keep the durable one near max_durable_lag. They may only
  // wait for the decisions of another group. A group stays listed while it is offline, but at most
  // for twice max_durable_lag.
  [[nodiscard]] std::vector<GroupId> list_lagging_groups() const;

 private:
  struct NodeProgress {
    Incarnation incarnation;  // Of the report; 0 without one.
    EpochReport report;
    // A peer had synced `lag_target` at `lag_start_time`. Since then this node has not synced it,
    // or has stayed far behind.
    std::optional<Epoch> lag_target;
    TimePoint lag_start_time;
    std::optional<Epoch> unhealthy_since;  // The first announcement that lists the disk.
    // A disk that fails again soon after `fault_end_time` stays listed for a growing `backoff`.
    std::optional<TimePoint> fault_end_time;
    Duration backoff{};
  };

  struct GroupLag {
    TimePoint start_time;
    bool is_listed = true;
  };

  // Returns an empty report if `member` has sent none.
  [[nodiscard]] const EpochReport& get_report(Member member) const;
  [[nodiscard]] bool are_live_replicas_fenced() const;

  // Returns true if the disk of `node` has been behind a peer's for too long.
  bool detect_disk_lag(NodeId node, Epoch announced, TimePoint now);
  void update_disk_health(NodeId node, const EpochAnnouncement& previous, Epoch announced,
                          TimePoint now);
  // Returns true if the live replica `member` counts for P2 at `watermark`.
  [[nodiscard]] bool is_durable_replica(Member member, Epoch watermark) const;
  [[nodiscard]] bool can_skip_disk(Member member, Epoch watermark) const;
  [[nodiscard]] std::optional<Epoch> find_watermark(Epoch announced, Epoch watermark) const;
  [[nodiscard]] Epoch find_durable_epoch(Epoch watermark) const;
  [[nodiscard]] bool is_covered(GroupId group_id, const EpochAnnouncement& previous) const;
  void update_silent_groups(const EpochAnnouncement& previous, EpochAnnouncement& next);
  void update_lagging_groups(const EpochAnnouncement& announcement, TimePoint now);
  void list_slow_groups(EpochAnnouncement& announcement) const;
  void list_exceptional_nodes(EpochAnnouncement& announcement) const;
  void advance_stop_phase(EpochAnnouncement& announcement);

  const View& view_;
  const DurabilitySettings& settings_;
  std::vector<NodeProgress> nodes_;  // Indexed by NodeId. Element 0 stays empty.
  // Indexed by GroupId: the announcements since a replica with the group's whole log reported.
  // Empty until this leader has received such a report or made an announcement.
  std::vector<std::optional<int>> silent_epoch_counts_;
  std::map<GroupId, GroupLag> group_lags_;
  Epoch arbitrator_watermark_;
  // The stop phase `stop_epoch_phase_` ends when `stop_epoch_` is durable.
  std::optional<Epoch> stop_epoch_;
  StopPhase stop_epoch_phase_ = StopPhase::kRunning;
};

}  // namespace tessdb
