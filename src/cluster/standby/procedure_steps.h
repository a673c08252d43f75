#pragma once

// What the procedures of site_procedures.h share.

#include "cluster/standby/site_procedures.h"

namespace tessdb {

inline constexpr Duration kSiteCommandTimeout = 2s;
// For a step that needs no copy and no restore.
inline constexpr Duration kSiteStepTimeout = 10s;

// Returns the time for which a procedure waits for processes that are starting or stalled.
inline Duration get_answer_timeout(const SiteProcedure& procedure) {
  return std::min<Duration>(procedure.timeout, 30s);
}

// Calls `attempt` until it returns another code than kUnavailable or `timeout` passes, and returns
// its last result. Reports the reason for a long wait.
Status retry_site_step(const SiteProcedure& procedure, Duration timeout,
                       const std::function<Status()>& attempt);

// The same for an attempt that has a value.
template <typename T>
Result<T> retry_site_query(const SiteProcedure& procedure, Duration timeout,
                           const std::function<Result<T>()>& attempt) {
  std::optional<Result<T>> result;
  std::ignore =
      retry_site_step(procedure, timeout, [&] { return result.emplace(attempt()).get_status(); });
  return std::move(result).value();
}

// Returns once the primary's view has the SiteView that `edit` makes of the current one.
Status change_site_view(const SiteProcedure& procedure,
                        const std::function<Status(SiteView&)>& edit);

// Returns once the standby has protected `epoch` or a later one, and the primary knows that.
Result<Epoch> wait_for_protection(const SiteProcedure& procedure, Epoch epoch, Duration timeout);

// Returns `replies`, or the first error among them. `role` names their site.
Result<SiteReplies> require_all_answers(SiteReplies replies, std::string_view role);

// Returns the replies of `site`, which is a client of `procedure`, once all its processes answer.
Result<SiteReplies> query_all_processes(const SiteProcedure& procedure, SiteClient& site);

}  // namespace tessdb
