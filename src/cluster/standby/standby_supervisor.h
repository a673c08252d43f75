#pragma once

#include <set>

#include "cluster/standby/protection_tracker.h"

namespace tessdb {

// Announces the protected epoch to the processes of both sites, and renews the primary's leases.
// It runs on the control thread of each process of list_supervisors.
class StandbySupervisor {
 public:
  // `description` outlives the supervisor, and only its `primary_view` changes.
  StandbySupervisor(const ActorContext& context, const StandbyDescription& description)
      : context_(context), description_(description), tracker_(description) {}

  void handle_report(Member sender, const StandbyReport& report, TimePoint now);
  void handle_ping_reply(Endpoint sender, const StandbyPingReply& reply, TimePoint now);
  TimePoint poll(TimePoint now);

 private:
  struct PrimaryProcess {
    // The oldest reading of its clock that no lease has used, and when that arrived.
    std::optional<std::pair<ProcessTime, TimePoint>> unconfirmed_time;
    ProcessTime lease_start;
    std::optional<Epoch> pairing_epoch;  // Its durable epoch when its view first had the pairing.
  };

  [[nodiscard]] std::optional<Epoch> find_min_protected_epoch() const;
  void announce_epochs(TimePoint now);
  void ping_primary(TimePoint now);

  ActorContext context_;
  const StandbyDescription& description_;
  ProtectionTracker tracker_;
  std::map<Endpoint, PrimaryProcess> primary_processes_;
  Epoch primary_durable_epoch_;
  bool has_new_report_ = false;
  TimePoint next_heartbeat_time_ = TimePoint::min();
};

// Tells the processes of the former primary that the standby was promoted, until each of them has
// a view that says so.
class PrimaryFencer {
 public:
  PrimaryFencer(const ActorContext& context, const StandbyDescription& description);

  void handle_ping_reply(Endpoint sender, const StandbyPingReply& reply);
  void handle_link_failure(Endpoint peer, LinkFailure failure);
  TimePoint poll(TimePoint now);

 private:
  Transport& transport_;
  PairingId pairing_;
  std::set<Endpoint> unfenced_processes_;
  TimePoint next_ping_time_ = TimePoint::min();
};

}  // namespace tessdb
