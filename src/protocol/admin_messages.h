#pragma once

// Messages between clients and control threads. Every request is idempotent, so a client resends it
// after a link failure. A reply repeats the `request_id` that the client chose.

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "common/time.h"
#include "protocol/frame.h"
#include "protocol/placement_messages.h"
#include "protocol/subscription_summary.h"

namespace tessdb {

enum class NodeState : std::uint8_t {
  kDown,
  kJoining,  // The process runs, but the view does not list its incarnation, or there is no view.
  kSuspended,
  kLive,
};

// Returns "down", "joining", "suspended" or "live".
std::string_view to_string(NodeState state);

// Returns the state in `view` of the running data node or arbitrator `process`; never kDown.
NodeState get_node_state(const View& view, Member process);

// Any data node and the arbitrator answer at once with a NodeStatus, also without a quorum.
struct StatusRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 0);
  std::uint64_t request_id = 0;
  bool includes_metrics = false;
};

// What one process knows. Of several replies, the one with the highest view number is current.
struct NodeStatus {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 1);
  std::uint64_t request_id = 0;
  Member process;
  std::int32_t pid = 0;
  NodeState state = NodeState::kJoining;
  std::optional<View> view;  // Absent until the process has joined a cluster.
  bool is_serving = false;   // For the arbitrator: it votes and has evidence of a quorum.
  std::string reason;        // Why the process does not serve, or why a view change is blocked.
  std::vector<NodeId> awaited_nodes;  // The processes whose return would end the wait.
  bool allows_declaration = false;    // `cluster declare-stopped` can end the wait.
  // P1: the node is live and holds every acknowledged commit of its group in memory.
  bool has_complete_memory = false;
  // P2: the node's own disk can restore it.
  bool has_complete_disk = false;
  bool is_draining = false;
  // Progress of a rejoin by copy. The total and the remaining time are estimates.
  std::uint64_t copied_bytes = 0;
  std::uint64_t copy_total_bytes = 0;
  std::chrono::nanoseconds copy_time_remaining{};
  Epoch announced_epoch;
  Epoch durable_epoch;
  std::map<std::string, std::int64_t> metrics;  // Summed over the threads of the process.
  VersionRange supported_versions = get_supported_versions();
  LoadReport load;  // Of the last load_interval.
  // As read_process_start_time returns it. It tells whether `pid` is valid on the reader's host.
  std::optional<std::uint64_t> process_start_time;
  bool is_blocked = false;  // `reason` says why the cluster waits, even if it awaits no process.
  // Whether the log of an absent node can reach the last commit; absent until it has restored it.
  std::optional<bool> is_log_usable;
  // For the groups that it witnesses: whether its log continues the disk of every replica. A group
  // has no entry if that is unknown.
  std::map<GroupId, bool> witness_log_completeness;
  Epoch protected_epoch;  // By the standby, as far as the process knows.
  SubscriptionSummary subscriptions;
  std::string failover_obstacle;  // Why no automatic failover is possible. The leader's counts.
};

// To a data node. It answers with a ViewNotification, if its view is newer than `known_view`, and
// then with an EpochNotification. It sends each later view until the connection closes. Another
// request on the connection replaces this one.
struct SubscribeRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 2);
  ViewNumber known_view;
  // Requests an EpochNotification for each new epoch, not only when `is_serving` changes.
  bool includes_epochs = false;
  Duration send_time{};      // On the client's monotonic clock.
  bool knows_forks = false;  // The client reads View::forks. That of 0.4.0 does not.
};

// Always followed by an EpochNotification.
struct ViewNotification {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 3);
  View view;
};

// By the last view, an epoch is unknown if is_epoch_forked, else lost if is_epoch_lost, else
// durable if it is at most `durable`, and else pending.
struct EpochNotification {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 4);
  bool is_serving = false;  // If false, the sender may be outdated: subscribe to another node.
  Epoch announced;
  Epoch durable;
  // The cluster's time since 1970, if the sender knows it, and the `send_time` of an earlier
  // request.
  std::optional<std::int64_t> cluster_microseconds{};
  Duration request_send_time{};
  Epoch protected_epoch{};    // By the standby of the last view.
  bool lacks_quorum = false;  // Set only by an arbitrator, which never serves.
};

// To the arbitrator. Creates the cluster ID and the first view. Fails with kUnavailable, which is
// worth a retry, if a configured process does not answer, and with kAlreadyExists if one of them
// belongs to a cluster.
struct InitCommand {};

// To the data node that is to stop. It hands its primaries over, leaves the view, replies and
// exits. Fails with kFailedPrecondition if no other replica has complete memory and disk, or if no
// other witness takes over a log that the process holds.
struct DrainCommand {
  // For SIGTERM, also on the arbitrator: the process exits even if it cannot leave the view. A
  // group's last replica first waits, for a bounded time, until its commits are durable.
  bool is_forced = false;
};

// To a serving data node. The reply follows when every acknowledged commit is durable, and then all
// processes exit.
struct StopClusterCommand {};

// To a data node that has a view. Declares that the incarnations of `nodes` that the view lists are
// permanently stopped. AdminReply::text says what may be lost.
struct DeclareStoppedCommand {
  std::vector<NodeId> nodes;
  bool is_dry_run = false;
};

// To a serving data node. Raises the active version to the highest one that every configured
// process supports. Fails with kUnavailable if one does not answer, and with kFailedPrecondition if
// they support different versions.
struct FinalizeCommand {};

// To a serving data node. Starts the change to `desired_nodes`, which is indexed by NodeId, and
// replies once a view has it. The cluster then completes the change by itself.
struct ReconfigureCommand {
  std::vector<NodePlacement> desired_nodes;
};

using AdminCommand = std::variant<InitCommand, DrainCommand, StopClusterCommand,
                                  DeclareStoppedCommand, FinalizeCommand, ReconfigureCommand>;

// What a DeclareStoppedCommand would do.
struct DeclarationEstimate {
  static constexpr bool kIsExtensible = true;
  std::vector<Member> declared;
  std::string consequences;  // As far as the view shows them.
  // The earliest epoch of a cluster recovery. If absent, it is the last one that a disk knows to be
  // durable.
  std::optional<Epoch> min_restart_epoch;
  std::vector<Member> reachable_processes;  // Those that answer the receiver of the command.
};

// Requires Role::kAdmin. The AdminReply is sent when the command has completed or failed. Closing
// the connection cancels the command, unless it is a forced drain.
struct AdminRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 5);
  std::uint64_t request_id = 0;
  AdminCommand command;
  std::optional<Duration> timeout{};  // It applies if it is shorter than command_timeout.
  // A declaration fails with kConflict instead of losing more than this result of its dry run says.
  std::optional<DeclarationEstimate> confirmed_estimate{};
};

struct AdminReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 6);
  std::uint64_t request_id = 0;
  Status status;
  std::string text;                               // For the operator.
  std::optional<DeclarationEstimate> estimate{};  // From the dry run of a declaration.
};

}  // namespace tessdb
