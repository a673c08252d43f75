#include "cluster/membership/site_planner.h"

#include <fmt/format.h>

namespace tessdb {

std::optional<Proposal> plan_site_change(const PeerReportSet& peer_reports) {
  const SiteView& site = peer_reports.get_view().site;
  const SiteView* next = nullptr;
  for (const Member process : peer_reports.get_processes()) {
    const std::optional<SiteChange>& change = peer_reports.find_report(process)->site_change;
    if (change && change->previous == site && change->next != site &&
        (next == nullptr || change->next.role == SiteRole::kFenced)) {
      next = &change->next;
    }
  }
  if (next == nullptr || site.role == SiteRole::kFenced) {
    return std::nullopt;
  }
  Proposal proposal{peer_reports.get_view(),
                    fmt::format("the site has the role {} and {} standby{}", to_string(next->role),
                                next->has_standby() ? "a" : "no",
                                next->is_armed() ? ", and is armed for a failover" : "")};
  ++proposal.view.number.value;
  proposal.view.site = *next;
  return proposal;
}

}  // namespace tessdb
