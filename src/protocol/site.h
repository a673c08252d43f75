#pragma once

// What a view records about the other site. docs/design/sites.md describes the protocol, and
// models/standby.pml checks it.

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace tessdb {

// Random. It names one standby from its creation until it is promoted or dropped.
using PairingId = StrongId<struct PairingIdTag, std::uint64_t>;

// A period in which one observer may promote the standby. It is the number of an earlier view.
using FailoverTerm = ViewNumber;

enum class SiteRole : std::uint8_t {
  kPrimary,
  kStandby,     // Only in a NodeStatus: a standby has no view of its own.
  kSwitchover,  // It refuses requests, so that its last epoch becomes protected.
  kFenced,      // Its standby was promoted, so it never serves again.
};

// Returns "primary", "standby", "switchover" or "fenced".
constexpr std::string_view to_string(SiteRole role) {
  constexpr std::string_view kNames[] = {"primary", "standby", "switchover", "fenced"};
  return role <= SiteRole::kFenced ? kNames[static_cast<int>(role)] : "unknown";
}

// Where a control thread listens.
struct SiteAddress {
  std::string host;
  std::uint16_t port = 0;

  friend bool operator==(const SiteAddress&, const SiteAddress&) = default;
};

inline constexpr std::size_t kMaxStandbyAddressCount = 8;

struct SiteView {
  static constexpr bool kIsExtensible = true;
  SiteRole role = SiteRole::kPrimary;
  PairingId pairing;                       // 0 without a standby.
  std::vector<SiteAddress> standby_nodes;  // Clients follow a promotion through them.
  PairingId promoted_pairing;              // Set if this site was a standby,
  Epoch promotion_epoch;                   // and the last epoch that it has from the other one.
  bool is_after_switchover = false;  // No client has seen a write of a later epoch of that site.
  // Off by default, because a failover gives up the commits that are not protected. Turn it on if
  // an outage costs more than those (journal/automatic_failover.md).
  bool has_automatic_failover = false;
  FailoverTerm failover_term;  // 0 while no failover is possible.
  Incarnation observer;        // Of that term.
  FailoverTerm released_term;  // The last one that has ended by a release, and not by force.

  friend bool operator==(const SiteView&, const SiteView&) = default;

  [[nodiscard]] bool has_standby() const { return pairing != PairingId{}; }
  [[nodiscard]] bool is_armed() const { return failover_term != FailoverTerm{}; }
};

// The next view gets `next` if the current one has `previous`.
struct SiteChange {
  SiteView previous;
  SiteView next;

  friend bool operator==(const SiteChange&, const SiteChange&) = default;
};

}  // namespace tessdb
