#include "cluster/membership/site_planner.h"

#include <fmt/format.h>

namespace tessdb {

std::optional<Proposal> plan_site_change(const ClusterFacts& facts) {
  const SiteView& site = facts.get_view().site;
  const SiteView* next = nullptr;
  for (const Member process : facts.get_processes()) {
    const std::optional<SiteChange>& change = facts.find_report(process)->site_change;
    if (change && change->previous == site && change->next != site &&
        (next == nullptr || change->next.role == SiteRole::kFenced)) {
      next = &change->next;
    }
  }
  if (next == nullptr || site.role == SiteRole::kFenced) {
    return std::nullopt;
  }
  Proposal proposal{facts.get_view(),
                    fmt::format("the site has the role {} and {} standby{}", to_string(next->role),
                                next->has_standby() ? "a" : "no",
                                next->is_armed() ? ", and is armed for a failover" : "")};
  ++proposal.view.number.value;
  proposal.view.site = *next;
  return proposal;
}

}  // namespace tessdb
