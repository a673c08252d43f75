#pragma once

// The epoch protocol. In each epoch the leader sends one announcement to every node, and every node
// sends one report. Both carry the sender's whole state, so any of them may be lost or reordered.

#include "cluster/durability/disk_summary.h"
#include "protocol/frame.h"
#include "protocol/subscription_summary.h"

namespace tessdb {

// The progress of a clean stop. It only advances, until a new generation resets it. A stop that is
// not complete also ends if the leader becomes a process that was not listed before, because that
// is how the cluster starts after a stop that has not reached every node.
enum class StopPhase : std::uint8_t {
  kRunning,
  kRefusingWrites,
  // ControlDurability has sent ServingUpdate{false}. The controller must not send `true` any more.
  kRefusingRequests,
  // Every acknowledged commit is durable. The controller answers the stop request, tells the
  // arbitrator to exit and proposes no more views.
  kStopped,
  kExiting,  // The other nodes had time to learn of the stop. The controller ends the process.
};

// Writes stop after this many epochs without a report of a group, or without an announcement. That
// bounds the commits that a cluster recovery discards.
inline constexpr int kMaxSilentEpochCount = 4;

// The progress of a group whose disks are all slow. Both values are the highest of its disks.
struct SlowGroup {
  GroupId group;
  Epoch closed;
  std::uint64_t backlog_limit = 0;  // See LogRateMeter.
};

// Leader to every data node, and to the arbitrator while only one data node is live.
struct EpochAnnouncement {
  static constexpr bool kIsExtensible = true;
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 0);
  ViewNumber view_number;
  Epoch announced;
  Epoch watermark;
  Epoch durable;
  StopPhase stop_phase = StopPhase::kRunning;
  // Both lists are normally empty, which keeps the message size independent of the node count.
  std::vector<NodeId> non_durable_replicas;  // Live nodes that do not count for P2.
  std::vector<NodeId> unhealthy_disks;
  // A group whose loss would discard the other groups' commits, and that no longer reports.
  std::optional<GroupId> silent_group;
  // The groups whose witnesses of the given term are known to hold their log. The next leader needs
  // this if such a group can no longer report.
  std::vector<std::pair<GroupId, Term>> covered_groups;
  std::vector<SlowGroup> slow_groups;
  std::int64_t interval_nanoseconds = 0;  // The leader's durability.epoch_interval.
  // The last view in which `stop_phase` is known to apply. With kRunning, the first view whose stop
  // the leader accepts.
  ViewNumber stop_view;
  SubscriptionSummary subscriptions;
};

// Data node to leader.
struct EpochReport {
  static constexpr bool kIsExtensible = true;
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 1);
  Term term;  // Of the sender's group, in the sender's view.
  Epoch announced;
  Epoch closed;  // Closed and synced in every partition of the sender.
  // While its group has witnesses: the lowest WitnessProgress::witnessed_epoch.
  std::optional<Epoch> witnessed;
  Epoch last_write_epoch;  // The first epoch that a partition closed after the last write.
  DiskSummary disk;
  bool has_disk_failure = false;
  StopPhase stop_phase = StopPhase::kRunning;
  bool is_fenced = false;           // No worker of the sender acknowledges any more commits.
  std::uint64_t backlog_limit = 0;  // See LogRateMeter.
  ViewNumber stop_view;
  SubscriptionSummary subscriptions;

  friend bool operator==(const EpochReport&, const EpochReport&) = default;
};

// Arbitrator to leader: the watermark that it has synced. Without a second record of each durable
// epoch, an old copy of the only live node's disk would pass for the current one.
struct WatermarkConfirmation {
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 7);
  Epoch watermark;
};

// Data node to its peers, in each epoch in which its checkpoints limit the log of the group.
struct LogAllowance {
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 10);
  Epoch announced;
  std::optional<std::uint64_t> byte_count;  // For each epoch. Without it, the limit ends.
};

// Control to worker, before an EpochUpdate.
struct SetLogLimit {
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 8);
  Epoch closed;
  // The bytes of records after `closed` above which the worker refuses writes, or 0 for no limit.
  std::uint64_t byte_count = 0;
  std::optional<std::uint64_t> epoch_bytes;  // The worker's share of the lowest LogAllowance.

  friend bool operator==(const SetLogLimit&, const SetLogLimit&) = default;
};

// Control to worker and back. The echo proves that the worker has seen the preceding ServingUpdate.
struct StopFence {
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 2);
  std::uint32_t generation = 0;
  Epoch partition_epoch;  // In the echo: the highest epoch of the worker's partitions.
};

}  // namespace tessdb
