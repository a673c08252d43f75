#pragma once

#include <optional>

#include "cluster/durability/disk_messages.h"
#include "cluster/durability/durable_lag_meter.h"
#include "cluster/durability/epoch_leader.h"
#include "protocol/actor.h"
#include "protocol/local_messages.h"
#include "protocol/placement_messages.h"

namespace tessdb {

// The durability part of a data node's control thread: the epoch protocol, EpochUpdate messages to
// the workers, and the clean stop. The controller passes it the messages of family kDurability, and
// polls it after every call that is not const.
class ControlDurability final : public Actor {
 public:
  explicit ControlDurability(const ActorContext& context);

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Call for each InstallView that is sent to the workers, whether or not the node is a member.
  void install_view(const View& view, TimePoint now);
  // Tells the log actor which partitions the node stores. Call for every view, before install_view.
  void set_placement(const View& view);
  // Adds the incoming partitions that the disk counts in `view`.
  void report_copies(const View& view, PlacementReport& report, TimePoint now);
  // While frozen, the node helps no further epoch to become durable. Freeze it before its disk
  // summary is used in a vote for cluster recovery. A view of a new generation unfreezes it.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Starts a clean stop of the whole cluster. Any node may call it.
  void request_cluster_stop();
  // Continues from the epochs that the process's predecessor knew. Call it before install_view.
  void inherit_epochs(Epoch announced, Epoch durable) {
    inherited_announced_epoch_ = announced;
    inherited_durable_epoch_ = durable;
  }

  // Passes `summary` on with the epoch messages. Returns the newest one that any node has passed.
  const SubscriptionSummary& merge_subscriptions(const SubscriptionSummary& summary) {
    subscriptions_.merge(summary);
    return subscriptions_;
  }

  // Returns std::nullopt until the data directory has been read for all of the node's partitions.
  [[nodiscard]] std::optional<DiskSummary> get_disk_summary() const {
    return is_disk_report_current() ? disk_.summary : std::nullopt;
  }
  [[nodiscard]] bool lacks_watermark() const {
    return disk_.summary && disk_.summary->watermark_state != WatermarkState::kValid;
  }
  [[nodiscard]] bool has_disk_error() const { return disk_.has_error; }
  [[nodiscard]] bool is_watermark_sync_overdue(TimePoint now) const {
    return get_watermark_sync_age(now) > settings_.disk_timeout;
  }
  // Returns zero unless a sync is running.
  [[nodiscard]] Duration get_watermark_sync_age(TimePoint now) const {
    return is_syncing_watermark() ? now - watermark_request_time_ : Duration{};
  }
  // Returns the number of groups whose disks are all slow enough to delay the durable epoch by a
  // large part of max_durable_lag, by the leader's last announcement.
  [[nodiscard]] std::size_t count_slow_groups() const;
  // Returns none unless this node is the leader.
  [[nodiscard]] std::vector<GroupId> list_lagging_groups() const {
    return leader_ ? leader_->list_lagging_groups() : std::vector<GroupId>();
  }
  // Returns the last update sent to the workers. `durable` is at least the last restart epoch.
  [[nodiscard]] const EpochUpdate& get_epochs() const { return worker_update_; }
  [[nodiscard]] StopPhase get_stop_phase() const {
    return is_exiting_ ? StopPhase::kExiting : known_.stop_phase;
  }

  // Both answer for any data node, from the leader's last announcement.
  // Returns true if `node` is live and its healthy disk restores its group: it counts for P2.
  [[nodiscard]] bool is_durable_replica(NodeId node) const;
  // Returns true if the disk of `node` fails, stalls or lags. Such a node is not admitted, and is
  // failed if its group has a durable replica with a healthy disk. The condition clears by itself.
  [[nodiscard]] bool has_unhealthy_disk(NodeId node) const;

 private:
  [[nodiscard]] bool has_view() const { return view_.number != ViewNumber{}; }
  [[nodiscard]] bool is_disk_report_current() const {
    return disk_.stored_partitions_number >= min_stored_number_;
  }
  void start_generation();
  void handle_announcement(EpochAnnouncement announcement, TimePoint now);
  void advance_announced_epoch(Epoch logged_epoch);
  void extend_announcement_deadline(TimePoint now);
  void handle_report(Member sender, EpochReport report, TimePoint now);
  void handle_fence_echo(const StopFence& echo);
  void enter_stop_phase(StopPhase phase, ViewNumber stop_view, TimePoint now);
  void cancel_obsolete_stop();

  [[nodiscard]] TimePoint get_next_announcement_time() const;
  void announce_epoch(EpochLeader& leader, TimePoint now);
  [[nodiscard]] bool is_syncing_watermark() const;
  void sync_watermark(TimePoint now);
  [[nodiscard]] bool has_witnesses() const;
  // See EpochReport::witnessed.
  [[nodiscard]] std::optional<Epoch> find_witnessed_epoch() const;
  void send_report(TimePoint now);
  [[nodiscard]] std::uint64_t get_backlog_limit(TimePoint now) const;
  [[nodiscard]] bool is_counted_disk(Member member) const;
  void send_log_allowance();
  void update_log_limit();
  void update_workers(TimePoint now);
  template <typename M>
  void send_to_workers(const M& message);
  template <typename M>
  void send_to_peer(NodeId node, const M& message);

  ActorContext context_;
  const DurabilitySettings& settings_;
  View view_;
  std::optional<EpochLeader> leader_;  // Set while this node is the leader.
  TimePoint announcement_time_;
  Epoch last_write_epoch_;  // The highest one reported to this node.

  EpochAnnouncement known_;                   // The newest of everything that this node has heard.
  TimePoint announcement_deadline_ = kNever;  // The leader counts as silent from this time on.
  EpochUpdate worker_update_;
  SubscriptionSummary subscriptions_;
  SetLogLimit log_limit_;
  std::map<Member, LogAllowance> log_allowances_;  // Of the group's nodes.
  Epoch inherited_announced_epoch_;
  Epoch inherited_durable_epoch_;

  SetStoredPartitions stored_;
  std::uint64_t min_stored_number_ = 0;  // Earlier reports lack a partition that the node owns.
  std::vector<Term> copy_terms_;
  TimePoint last_copy_progress_time_ = kNever;
  Epoch awaited_copy_epoch_;  // The announced one at that time.
  DiskReport disk_;
  std::vector<Epoch> witnessed_epochs_;  // Of each worker.
  // The last epoch that was closed before the group had witnesses. Only their backfill has it.
  Epoch unwitnessed_epoch_;
  bool needs_watermark_sync_ = false;
  std::uint64_t watermark_request_number_ = 0;
  TimePoint watermark_request_time_;

  bool is_frozen_ = false;
  std::uint32_t unanswered_announcement_count_ = 0;
  Epoch closed_at_announcement_;

  ViewNumber min_stop_view_;  // The last one whose leader was a new process.
  std::uint32_t pending_fence_count_ = 0;
  TimePoint exit_time_ = kNever;
  bool is_exiting_ = false;

  DurableLagMeter lag_meter_;
  Metric& disk_unhealthy_;
};

}  // namespace tessdb
