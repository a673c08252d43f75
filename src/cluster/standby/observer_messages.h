#pragma once

// Messages between the observer and the control threads of both sites. models/failover.pml checks
// the protocol.

#include "cluster/standby/standby_messages.h"

namespace tessdb {

// A term ends if the observer is silent for this long, or does not reach the standby.
inline constexpr Duration kObserverTimeout = 2s;

// As a client with Role::kAdmin, once in each kSiteHeartbeatInterval.
struct ObserverPing {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 56);
  std::uint64_t request_id = 0;  // Unused.
  Incarnation observer;
  ViewNumber known_view;
  PairingId reached_pairing;    // Of the standby, if it answers the observer.
  FailoverTerm confirmed_term;  // The observer would fail over in it.
  FailoverTerm released_term;   // It never fails over in this term or an earlier one.
};

struct ObserverPingReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 57);
  std::uint64_t request_id = 0;
  PairingId pairing;
  std::optional<View> view;  // The primary's, if it is newer than `known_view`.
  bool is_standby = false;

  // These describe a process of the standby.
  std::optional<Topology> standby_topology;  // Unless `reached_pairing` is `pairing`.
  Epoch primary_durable_epoch;

  // These describe a process of the primary.
  bool is_running = false;  // It is a data node that serves, or would with a lease.
  FailoverTerm fresh_term;  // Its view's, if the standby is not stale.
  FailoverTerm release_request;
};

}  // namespace tessdb
