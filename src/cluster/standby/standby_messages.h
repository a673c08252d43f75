#pragma once

// Messages inside a standby, between the two sites, and inside a primary. Each periodic one carries
// its sender's whole state, so any of them may be lost.

#include "protocol/actor.h"
#include "protocol/site_messages.h"
#include "protocol/version.h"

namespace tessdb {

// A process of a primary with a standby serves only under a lease of this length.
inline constexpr Duration kSiteLeaseDuration = 2s;
inline constexpr Duration kSiteHeartbeatInterval = 100ms;

// A standby of release 0.5.0 does not name its version.
inline constexpr ProtocolVersion kLastUnreportedVersion{5};

// Returns the endpoint under which a standby reaches the control thread of the primary's `node`.
constexpr Endpoint get_remote_endpoint(NodeId node) {
  return get_control_endpoint({static_cast<std::uint16_t>(kFirstSeedNodeId.value + node.value)});
}

// Each periodic message supersedes the earlier ones, so a process that does not read is sent no
// more.
template <typename M>
void send_unless_queued(Transport& transport, Endpoint receiver, const M& message) {
  constexpr std::size_t kMaxQueuedSiteBytes = 16 * kKiB;
  if (transport.get_queued_bytes(receiver) < kMaxQueuedSiteBytes) {
    transport.send(receiver, message);
  }
}

// A reading of one process's clock. An echo of it proves that the echo is later.
struct ProcessTime {
  Incarnation incarnation;
  Duration time{};
};

// Supervisor to every process of the standby.
struct StandbyAnnouncement {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 200);
  PairingId pairing;
  ProcessTime send_time;
  Epoch watermark;
  Epoch protected_epoch;
  Epoch primary_durable_epoch;
  bool can_protect = false;  // A majority votes, and a node of every group reports.
  // The receiver, which has no vote, may vote from `watermark` on.
  std::optional<Incarnation> admitted_process;
  std::optional<StandbyDescription> description;  // If the receiver's is older.
  FailoverTerm released_term;                     // A voter that is not frozen adopts it.
};

// Process to each supervisor.
struct StandbyReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 201);
  PairingId pairing;  // 0 if it has no description.
  ProcessTime announcement_time;
  ViewNumber primary_view;
  bool is_voter = false;
  bool is_frozen = false;
  Epoch watermark;  // It is synced.
  RestorableEpochs restorable;
  FailoverTerm released_term;  // It is synced.
  ProtocolVersion max_version = kLastUnreportedVersion;
};

// Supervisor to every process of the primary, as a client with Role::kAdmin.
struct StandbyPing {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 50);
  std::uint64_t request_id = 0;  // Unused.
  PairingId pairing;
  bool is_promoted = false;  // Then no other field is set, and the receiver is fenced.
  ViewNumber known_view;
  Epoch protected_epoch;
  Epoch retained_epoch;  // Every node has closed it.
  // A majority of the standby had not started a promotion at this time of the receiver.
  ProcessTime lease_start;
  FailoverTerm released_term;  // By a majority.
  // The highest version that every process of the standby supports, or 0 until all have reported.
  ProtocolVersion max_version = kLastUnreportedVersion;
};

struct StandbyPingReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 51);
  std::uint64_t request_id = 0;
  ProcessTime send_time;
  Epoch durable_epoch;
  std::optional<View> view;  // If it is newer than `known_view`.
  bool needs_fence = false;  // Its view has the pairing, and is not fenced.
  FailoverTerm release_request;
};

// Between the processes of a primary. One without a lease gets the remainder of a peer's.
struct LeaseRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 202);
  ProcessTime send_time;
};

struct LeaseGrant {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 203);
  ProcessTime request_time;
  Duration duration{};
  Duration failover_duration{};  // Of the lease that a failover term requires.
};

// The leader to the other processes of a primary, which pass it on to the observer and the standby.
struct ReleaseRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 204);
  FailoverTerm term;
};

// Control to workers. They refuse requests from `deadline` on, even if the control thread has not
// run since, as after a pause of the whole site.
struct ServiceLease {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 200);
  Duration deadline{};  // On the process's clock.
  std::string reason;
};

// Control to the workers of a standby, for each synced description.
struct FollowPrimary {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 201);
  StandbyDescription description;
};

// Control to those workers, whenever a field changes.
struct ProtectionUpdate {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 202);
  Epoch protected_epoch;
  bool is_paused = true;  // No epoch can be protected, so more log would only fill the disk.

  friend bool operator==(const ProtectionUpdate&, const ProtectionUpdate&) = default;
};

// Worker to control, whenever a field changes.
struct FollowerReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 203);
  bool is_complete = false;  // No partition is being restored or copied.
  std::string error;         // Why some partition gets no records.

  friend bool operator==(const FollowerReport&, const FollowerReport&) = default;
};

}  // namespace tessdb
