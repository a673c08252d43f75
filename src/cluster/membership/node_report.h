#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/durability/disk_summary.h"
#include "protocol/local_messages.h"
#include "protocol/placement_messages.h"

namespace tessdb {

// In ascending order of severity.
enum class Fault : std::uint8_t {
  kNone,
  kSilent,       // For the adaptive timeout. It justifies a suspension, but no promotion.
  kSlow,         // The node answers, but it has delayed its peers for slow_node_timeout.
  kUnreachable,  // Silent for exclusion_timeout or control_timeout.
  kStopped,      // The port refuses connections, or the node has lost its memory.
};

// Returns "healthy", "silent", "slow", "unreachable" or "stopped".
std::string_view to_string(Fault fault);

struct Suspicion {
  Member suspect;
  Fault fault = Fault::kNone;

  friend bool operator==(const Suspicion&, const Suspicion&) = default;
};

// Why the cluster, or one group, cannot serve. `reason` is empty if nothing is blocked.
struct Blocker {
  std::string reason;
  std::vector<NodeId> awaited_nodes;
  bool allows_declaration = false;  // `cluster declare-stopped` can end the wait.
  // A cluster recovery lacks a disk, and the witnesses' files may extend an outdated one.
  bool needs_witness_logs = false;

  friend bool operator==(const Blocker&, const Blocker&) = default;
};

// Whether a disk restores View::last_kept_epoch: not yet, now, or only later epochs.
enum class KeptEpochState : std::uint8_t { kPending, kRestorable, kPassed };

// Everything that a proposer needs to know about one process.
struct NodeReport {
  static constexpr bool kIsExtensible = true;
  ViewNumber view;        // The latest view that the process knows; 0 if it has none.
  bool is_voter = false;  // It has the voter state of the incarnation that `view` lists.
  bool is_empty = false;  // Its disk belongs to no cluster.
  std::vector<Suspicion> suspicions;
  WorkerReport replication;  // Of all workers together, without the copy progress.
  bool has_complete_memory = false;
  bool has_complete_disk = false;
  bool has_bad_disk = false;
  bool is_draining = false;
  bool has_lossy_link = false;  // By its own LossDetector.
  bool yields_to_peer = false;  // It has a lossy or slow link, and a live peer a better one.
  // Present once the node has stopped serving and acknowledging in `view`, for a cluster recovery.
  // The arbitrator sets only the watermark.
  std::optional<DiskSummary> fenced_disk;
  std::vector<Member> declared_stopped;  // By a running command of the operator.
  Epoch min_restart_epoch;  // That command permits no cluster recovery to an earlier epoch.
  VersionRange supported_versions = get_supported_versions();
  ProtocolVersion requested_version;  // By a running `cluster finalize`.
  // The copies that this node has completed as a holder, for groups that are being sealed.
  std::vector<PartitionSeal> sealed_logs;
  bool is_return_durable = false;  // The resume epoch of this node's group is durable.
  NodeDescription description;
  PlacementReport placement;
  // The remaining fields are set only by nodes that probe every process.
  bool is_proposer = false;  // It reaches a quorum.
  bool requests_fence = false;
  Blocker blocker;
  // Processes that a worker suspected when they stopped sharing an ack set, and has not heard
  // since.
  std::vector<NodeId> unconfirmed_links;
  bool cannot_sync_votes = false;    // The voter state has been unsaved for disk_timeout.
  bool has_stalled_restore = false;  // So has that or the watermark, while the node reads its disk.
  // Its disk is bad, and the durable epoch is so old that all groups will soon refuse writes.
  bool blocks_durable_epoch = false;
  bool has_replaced_disk = false;  // The node's last live process has not used its voter state.
  bool has_stopped_voter = false;  // The listed voter saved this state after its last vote.
  // Some group has earlier seals, and the epoch of each such group's current seal is durable.
  bool are_earlier_seals_obsolete = false;
  KeptEpochState kept_epoch_state = KeptEpochState::kPending;
  // The process had an empty disk when it received its first view, during the current declaration.
  bool has_only_kept_history = false;
  Epoch
      watermark;  // Set only from the start of a declaration until View::last_kept_epoch is known.
  // The earlier processes whose logs this one has, or is restoring. See ExitRecord.
  std::vector<Incarnation> predecessors;
  std::optional<SiteChange> site_change;
  WitnessSpace witness_space;
  bool has_slow_link = false;  // By its own SlowLinkDetector.
  // All subscriptions have read the log up to the start of this view. It advances only while a
  // node retires, and only at the leader. Before kVersion6, it also advances at a retiring node,
  // and is present only with subscriptions.
  std::optional<Term> subscription_term;
  bool has_cpu_shortage = false;    // By its own CpuShortageDetector.
  bool has_congested_link = false;  // By its own LinkCongestionDetector.
  // The suspects that have been unreachable for longer than a congested link explains.
  std::vector<NodeId> confirmed_suspects;
  std::vector<GroupId> lagging_groups;  // Only at the leader. See EpochLeader::list_lagging_groups.
  bool has_stalled_worker = false;      // By its own WorkerStallDetector.

  friend bool operator==(const NodeReport&, const NodeReport&) = default;
};

// Keeps one suspicion for each suspect: the most severe.
void add_suspicion(NodeReport& report, Suspicion suspicion);
// Returns true if `report` suspects any incarnation of `node` of exactly `fault`.
bool has_suspicion(const NodeReport& report, NodeId node, Fault fault);

// Returns true if the process finds that its own machine or link delays or loses messages.
bool is_degraded(const NodeReport& report);

// Drops what concerns IDs outside `topology`. The sender may have a later view with more nodes.
void remove_unknown_ids(NodeReport& report, const Topology& topology);

}  // namespace tessdb
