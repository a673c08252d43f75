#include "cluster/standby/procedure_steps.h"

#include "common/errors.h"

namespace tessdb {

Status retry_site_step(const SiteProcedure& procedure, Duration timeout,
                       const std::function<Status()>& attempt) {
  constexpr Duration kReportInterval = 3s;
  SiteClient& clock = procedure.primary;
  const TimePoint start_time = clock.get_time();
  for (TimePoint report_time = start_time + kReportInterval;;) {
    Status status = attempt();
    const TimePoint now = clock.get_time();
    if (status.get_code() != ErrorCode::kUnavailable || now - start_time >= timeout) {
      return status;
    }
    if (now >= report_time) {
      procedure.report_wait(status.get_message());
      report_time = now + kReportInterval;
    }
    clock.sleep_for(std::clamp<Duration>((now - start_time) / 16, 5ms, 200ms));
  }
}

Status change_site_view(const SiteProcedure& procedure,
                        const std::function<Status(SiteView&)>& edit) {
  return retry_site_step(procedure, kSiteStepTimeout, [&]() -> Status {
    const SiteReplies replies = procedure.primary.query_processes();
    const View* view = replies.find_view();
    if (view == nullptr) {
      TESSDB_RETURN_IF_ERROR(replies.check_all_answered());
      return {ErrorCode::kFailedPrecondition, "the cluster is not a primary"};
    }
    if (std::ranges::any_of(replies.list_answers(), &SiteReply::is_fenced)) {
      return {ErrorCode::kFailedPrecondition, "the site is fenced: its standby was promoted"};
    }
    SiteChange change{view->site, view->site};
    TESSDB_RETURN_IF_ERROR(edit(change.next));
    if (change.next == change.previous) {
      return {};
    }
    procedure.primary.send_command(replies.list_answering_nodes(), ChangeSite{change},
                                   kSiteCommandTimeout);
    return {ErrorCode::kUnavailable, "the primary chooses no view; see `tessdb status`"};
  });
}

Result<Epoch> wait_for_protection(const SiteProcedure& procedure, Epoch epoch, Duration timeout) {
  Epoch protected_epoch;
  TESSDB_RETURN_IF_ERROR(retry_site_step(procedure, timeout, [&]() -> Status {
    protected_epoch = procedure.primary.query_processes().get_protected_epoch();
    if (protected_epoch >= epoch && protected_epoch != Epoch{}) {
      return {};
    }
    const std::string problem = procedure.standby.query_processes().describe_problem();
    return make_error(ErrorCode::kUnavailable, "epoch {} is not protected yet{}{}", epoch,
                      problem.empty() ? "" : "; ", problem);
  }));
  return protected_epoch;
}

Result<SiteReplies> require_all_answers(SiteReplies replies, std::string_view role) {
  if (const Status status = replies.check_all_answered(); !status.is_ok()) {
    return make_error(status.get_code(), "every process of the {} must answer: {}", role,
                      status.get_message());
  }
  return replies;
}

Result<SiteReplies> query_all_processes(const SiteProcedure& procedure, SiteClient& site) {
  return retry_site_query<SiteReplies>(procedure, get_answer_timeout(procedure), [&] {
    return require_all_answers(site.query_processes(),
                               &site == &procedure.primary ? "primary" : "standby");
  });
}

}  // namespace tessdb
