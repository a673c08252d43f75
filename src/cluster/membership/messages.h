#pragma once

// The messages of family kMembership.

#include "cluster/membership/node_report.h"
#include "cluster/replication/exit_record.h"
#include "common/time.h"
#include "protocol/actor.h"

namespace tessdb {

constexpr MessageType make_membership_type(std::uint8_t number) {
  return make_message_type(MessageFamily::kMembership, number);
}

// Between control threads.

// Identifies a heartbeat. Only its sender interprets `time`.
struct HeartbeatStamp {
  Incarnation incarnation;
  Duration time{};
};

// A probe, or the reply to one.
struct Heartbeat {
  static constexpr MessageType kType = make_membership_type(0);
  ClusterId cluster_id;
  std::uint64_t sequence = 0;  // Orders the reports of one sender.
  Duration time{};             // Since the sender's start.
  std::optional<HeartbeatStamp> answered_probe;
  // The time since the sender sent probes that a quorum answered.
  std::optional<Duration> quorum_age;
  // The sender gets no replies. They use a separate connection, which the receiver must reset.
  bool is_receiver_unreachable = false;
  bool has_undecided_vote = false;  // The sender has accepted a successor of its view.
  bool was_stalled = false;  // A delay of this reply may be the sender's, and not the network's.
  std::uint32_t lost_packet_count =
      0;  // Of a reply: Transport::count_lost_packets for its receiver.
  std::optional<Duration> link_delay;        // See SlowLinkDetector.
  std::uint32_t loss_parts_per_million = 0;  // See LossRateMeter.
  NodeReport report;
  std::vector<ViewNumber> declaration_views;  // Of the sender's view.
};

struct Proposal {
  static constexpr bool kIsExtensible = true;
  View view;
  std::string cause;
};

struct ChosenView {
  static constexpr MessageType kType = make_membership_type(1);
  Proposal proposal;
};

// A successor of the receiver's view that a quorum of data nodes has accepted in memory. Either it
// or the first view of a new generation will be chosen, so workers and clients may use it already.
struct ProvisionalView {
  static constexpr MessageType kType = make_membership_type(5);
  View view;
};

// The Paxos instance that chooses the successor of `view`.
struct Instance {
  ClusterId cluster_id;
  ViewNumber view;

  friend bool operator==(const Instance&, const Instance&) = default;
};

inline Instance get_instance(const View& view) { return {view.cluster_id, view.number}; }

struct Ballot {
  // Only a recovery ballot counts restarted voters, and it outranks all others. So the promises to
  // the others need not survive a restart.
  bool is_recovery = false;
  std::uint64_t round = 0;
  Member proposer;

  friend constexpr auto operator<=>(const Ballot&, const Ballot&) = default;
};

struct AcceptedProposal {
  Ballot ballot;
  Proposal proposal;
};

// Phase 1 without a proposal, phase 2 with one.
struct VoteRequest {
  static constexpr MessageType kType = make_membership_type(2);
  Instance instance;
  Ballot ballot;
  std::optional<Proposal> proposal;
};

// A voter answers phase 2 twice: at once, and after it has synced the proposal. If it has accepted
// a proposal, it answers phase 1 of a recovery round twice too.
enum class ViewVoteKind : std::uint8_t {
  kPromised,
  kAcceptedInMemory,
  kAccepted,
  kRejected,
  kPromisedInMemory,
};

struct ViewVote {
  static constexpr MessageType kType = make_membership_type(3);
  Instance instance;
  Ballot ballot;
  ViewVoteKind kind = ViewVoteKind::kRejected;
  Ballot promised;
  std::optional<AcceptedProposal> accepted;  // Only with kPromised and kPromisedInMemory.
  bool is_contested = false;  // The voter has promised ballots of more than one proposer.
};

// To the arbitrator, after a clean stop. Only the named incarnation exits.
struct ClusterStopped {
  static constexpr MessageType kType = make_membership_type(4);
  Incarnation arbitrator;
  ViewNumber view;  // The sender's.
};

// Between workers that watch each other.

struct WorkerHeartbeat {
  static constexpr MessageType kType = make_membership_type(16);
  Duration scheduling_delay{};  // How late the timer of this heartbeat fired.
  bool needs_reply = false;     // The receiver may not be watching the sender.
};

// Between the workers of two groups. Its size exceeds every MTU, so it tests full packets.
struct WorkerLinkProbe {
  static constexpr MessageType kType = make_membership_type(24);
  bool is_reply = false;
  ByteView padding;
};

// From a worker to the control thread of a silent peer, about that node's worker at `actor_index`.
struct WorkerProgressQuery {
  static constexpr MessageType kType = make_membership_type(17);
  ActorIndex actor_index = 0;
};

// Not sent if that worker is stopped.
struct WorkerProgressReply {
  static constexpr MessageType kType = make_membership_type(18);
  ActorIndex actor_index = 0;
  ThreadProgress progress;
};

// Between the control thread and the workers of one process.

// Replaces the worker's earlier suspicions.
struct WorkerSuspicions {
  static constexpr MessageType kType = make_membership_type(32);
  std::vector<Suspicion> suspicions;
  std::vector<NodeId> unconfirmed_links;  // See NodeReport.

  friend bool operator==(const WorkerSuspicions&, const WorkerSuspicions&) = default;
};

// The worker stops acknowledging until it installs a view after `view`, and returns the message.
struct WorkerFence {
  static constexpr MessageType kType = make_membership_type(33);
  ViewNumber view;
};

// Between the control thread and the voter store.

struct VoterState {
  static constexpr bool kIsExtensible = true;
  // The processes that have used this state, oldest first.
  std::vector<Incarnation> incarnations;
  std::optional<Proposal> chosen;  // The latest known view.
  // The acceptor's state in the instance of that view.
  Ballot promised;
  std::optional<AcceptedProposal> accepted;
  Epoch watermark;                  // Only on the arbitrator: see WatermarkConfirmation.
  Incarnation stopped_incarnation;  // The last process that a cluster stop ended. It votes no more.
  ExitRecord exit_record;           // Of the last orderly exit, until a view lists a later process.
  // Only on the arbitrator: the processes of `incarnations` whose mirrors had all of their votes.
  std::vector<Incarnation> mirrored_incarnations;
};

struct LoadVoterState {
  static constexpr MessageType kType = make_membership_type(48);
};

struct VoterStateLoaded {
  static constexpr MessageType kType = make_membership_type(49);
  Status status;
  VoterState state;
};

struct SaveVoterState {
  static constexpr MessageType kType = make_membership_type(50);
  VoterState state;
};

struct VoterStateSaved {
  static constexpr MessageType kType = make_membership_type(51);
  Status status;
};

}  // namespace tessdb
