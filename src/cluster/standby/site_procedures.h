#pragma once

// The operator's procedures. Each can be interrupted at any point and then repeated.

#include <functional>

#include "cluster/standby/site_client.h"

namespace tessdb {

struct SiteProcedure {
  SiteClient& standby;
  SiteClient& primary;  // Except for create_standby, it gets its topology from the standby.
  Duration timeout;     // For the copy, or for the promoted cluster to serve.
  std::function<void(const std::string&)> report_wait = [](const std::string&) {};
};

// Makes the standby's processes follow the primary, and returns the first protected epoch. They
// must be a former primary or standby of that cluster, have no view, or pass `check_empty`.
// `prepare_users` runs after all checks and before any change.
Result<Epoch> create_standby(
    const SiteProcedure& procedure, const std::string& primary_key,
    const std::function<Status()>& check_empty,
    const std::function<Status()>& prepare_users = [] { return Status(); });

// Makes the standby the primary and returns the last epoch that it has. Fails while the primary
// serves. With `accepts_loss`, that epoch may be below the protected one if no disk restores it.
Result<Epoch> promote_standby(const SiteProcedure& procedure, bool accepts_loss);

// Promotes the standby with every commit, and makes the former primary its standby. `standby_key`
// is the standby's cluster key. Returns the former primary's last epoch.
Result<Epoch> switch_sites(const SiteProcedure& procedure, const std::string& standby_key);

// A node may renew its own lease for this long after the others have a view with a failover term.
inline constexpr Duration kMinFailoverDelay = 1s;

struct AutomaticFailover {
  PairingId pairing;
  FailoverTerm term;
  Topology standby_topology;
  // Called once the standby is frozen. Fails if the observer has released `term`. Otherwise it
  // never will, and the result is the time of the first such call.
  std::function<Result<TimePoint>()> decide{};
};

// The observer's promotion. It makes one attempt, and returns the last epoch that the standby has.
Result<Epoch> promote_automatically(SiteClient& standby, const AutomaticFailover& failover);

Status enable_automatic_failover(SiteClient& primary);
// Returns once the observer or the standby has released the term. `is_forced` does not wait for
// that, so both must be stopped.
Status disable_automatic_failover(SiteClient& primary, bool is_forced);

// Makes the primary forget its standby, and serve without its confirmation. It first disables
// automatic failover.
Status drop_standby(SiteClient& primary, bool is_forced = false);

}  // namespace tessdb
