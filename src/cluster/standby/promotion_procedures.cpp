// Promotes a standby, after a failure or in a switchover.

#include "cluster/standby/procedure_steps.h"
#include "cluster/standby/promotion_rounds.h"
#include "cluster/standby/standby_messages.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// A primary renews its lease for up to the quorum timeout after it has lost its quorum.
constexpr Duration kLeaseExpiryWait = kSiteLeaseDuration + 1200ms;

// Returns once every process of the primary is fenced, has stopped, or has lost its lease unless
// it runs in a part of the network that this program does not reach. No frozen standby grants one.
void fence_primary(SiteClient& primary, PairingId pairing) {
  constexpr Duration kFenceTimeout = 400ms;
  const TimePoint deadline = primary.get_time() + kLeaseExpiryWait;
  const auto has_stopped = [](const auto& entry) {
    const Result<SiteReply>& reply = entry.second;
    return reply.is_ok() ? reply->is_fenced || !reply->view
                         : reply.get_code() == ErrorCode::kNotFound;
  };
  // A process that starts during the first round may get a lease from one that is fenced later.
  for (int complete_round_count = 0; complete_round_count < 2 && primary.get_time() < deadline;) {
    const SiteReplies replies = primary.send_command(primary.get_topology().list_processes(),
                                                     FencePrimary{pairing}, kFenceTimeout);
    if (std::ranges::all_of(replies.get_all(), has_stopped)) {
      ++complete_round_count;
    } else {
      complete_round_count = 0;
      primary.sleep_for(20ms);
    }
  }
}

PromotionRequest make_operator_request(const SiteProcedure& procedure, const SiteReplies& replies,
                                       PromotionKind kind) {
  return {kind, [&primary = procedure.primary, pairing = replies.find_standby()->pairing] {
            fence_primary(primary, pairing);
            return Status();
          }};
}

// Returns the replies of the primary, unless it is known to have dropped `standby`. It omits the
// processes of a site that has been initialized again.
Result<SiteReplies> query_primary(SiteClient& primary, const StandbyDescription& standby) {
  primary.set_topology(standby.primary_view.topology);
  SiteReplies::ReplyMap own_replies = primary.query_processes().get_all();
  if (std::erase_if(own_replies, [&](const auto& entry) {
        const Result<SiteReply>& reply = entry.second;
        return reply.is_ok() && reply->view &&
               reply->view->cluster_id != standby.primary_view.cluster_id;
      }) > 0) {
    primary.set_topology(standby.primary_view.topology);
  }
  SiteReplies replies(std::move(own_replies));
  const View* view = replies.find_view();
  const bool is_newer = view != nullptr && view->number > standby.primary_view.number;
  if ((is_newer ? *view : standby.primary_view).site.pairing != standby.pairing) {
    return Status(ErrorCode::kFailedPrecondition,
                  "the primary does not list this standby, which may lack any amount of its data");
  }
  for (const auto& [node, reply] : replies.get_all()) {
    if (reply.get_code() == ErrorCode::kUnauthenticated ||
        reply.get_code() == ErrorCode::kPermissionDenied) {
      return make_error(reply.get_code(), "the primary may be serving: {}",
                        reply.get_status().get_message());
    }
  }
  return replies;
}

// Returns the last epoch in which the primary has acknowledged a commit.
Result<Epoch> wait_for_last_commit(const SiteProcedure& procedure) {
  Epoch last_epoch;
  TESSDB_RETURN_IF_ERROR(retry_site_step(procedure, kSiteCommandTimeout, [&]() -> Status {
    const SiteReplies replies = procedure.primary.query_processes();
    const View* view = replies.find_view();
    if (view == nullptr) {
      return {ErrorCode::kUnavailable, "the primary does not answer"};
    }
    for (const Member member : list_live_nodes(*view)) {
      const Result<SiteReply>& reply = replies.get_all().at(member.node);
      if (!reply.is_ok() || reply->process != member || !reply->last_commit_epoch) {
        return make_error(ErrorCode::kUnavailable, "node {} of the primary has not stopped serving",
                          member.node);
      }
      last_epoch = std::max(last_epoch, *reply->last_commit_epoch);
    }
    return {};
  }));
  return last_epoch;
}

// The primary serves again if this fails.
Status protect_last_commit(const SiteProcedure& procedure) {
  const auto set_role = [&](SiteRole role) {
    return change_site_view(procedure, [role](SiteView& site) {
      site.role = role;
      return Status();
    });
  };
  Status status = [&]() -> Status {
    TESSDB_RETURN_IF_ERROR(set_role(SiteRole::kSwitchover));
    TESSDB_ASSIGN_OR_RETURN(epoch, wait_for_last_commit(procedure));
    return wait_for_protection(procedure, epoch, kSiteStepTimeout / 2).get_status();
  }();
  if (status.is_ok()) {
    return {};
  }
  return make_error(status.get_code(), "{}; {}", status.get_message(),
                    set_role(SiteRole::kPrimary).is_ok()
                        ? "the primary serves again"
                        : "repeat the command, or run `tessdb standby drop` at the primary");
}

Status check_can_become_standby(const SiteReplies& primary, const StandbyDescription& standby) {
  const View* view = primary.find_view();
  if (view == nullptr || view->cluster_id != standby.primary_view.cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the primary's processes do not belong to cluster {:016x}, which the standby "
                      "follows; if that is lost, run `tessdb standby promote`",
                      standby.primary_view.cluster_id);
  }
  for (const NodeId node : view->topology.list_processes()) {
    if (view->topology.nodes[node.value].stage != NodeStage::kActive) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "node {} of the primary is retiring; complete or cancel that resize first",
                        node);
    }
  }
  return {};
}

Result<View> hand_over_to_standby(const SiteProcedure& procedure, const SiteReplies& replies) {
  TESSDB_RETURN_IF_ERROR(query_primary(procedure.primary, *replies.find_standby()).get_status());
  TESSDB_ASSIGN_OR_RETURN(primary, query_all_processes(procedure, procedure.primary));
  TESSDB_RETURN_IF_ERROR(check_can_become_standby(primary, *replies.find_standby()));
  TESSDB_RETURN_IF_ERROR(check_promotion(procedure.standby, replies, PromotionKind::kSwitchover));
  if (std::ranges::any_of(replies.list_answers(), [](const SiteReply* answer) {
        return answer->vote && answer->vote->is_frozen();
      })) {
    return Status(ErrorCode::kFailedPrecondition,
                  "a promotion was interrupted; complete it with `tessdb standby promote`");
  }
  // The second wait starts from a recent epoch, so that the pause is short.
  for (int round = 0; round < 2; ++round) {
    const Epoch durable = procedure.primary.query_processes().get_durable_epoch();
    TESSDB_RETURN_IF_ERROR(wait_for_protection(procedure, durable, procedure.timeout).get_status());
  }
  TESSDB_RETURN_IF_ERROR(protect_last_commit(procedure));
  return retry_site_query<View>(procedure, get_answer_timeout(procedure), [&]() -> Result<View> {
    return choose_promotion(procedure, procedure.standby.query_processes(),
                            make_operator_request(procedure, replies, PromotionKind::kSwitchover));
  });
}

// `replies` are the standby's. Silence may be the fault of this program's host or network, so the
// standby must not have heard of a later epoch either.
Status check_primary_stopped(const SiteProcedure& procedure, const SiteReplies& replies) {
  TESSDB_ASSIGN_OR_RETURN(primary, query_primary(procedure.primary, *replies.find_standby()));
  if (primary.has_serving_node()) {
    return {ErrorCode::kFailedPrecondition,
            "the primary is serving; `tessdb standby switchover` exchanges the roles"};
  }
  if (std::ranges::count(primary.list_answering_nodes(), kArbitratorId) ==
          std::ssize(primary.list_answers()) &&
      procedure.standby
              .send_command(replies.list_answering_nodes(), QuerySite{}, kSiteCommandTimeout)
              .get_durable_epoch() > replies.get_durable_epoch()) {
    return {ErrorCode::kUnavailable,
            "the primary is serving the standby, although it does not answer this command"};
  }
  return {};
}

}  // namespace

Result<Epoch> promote_standby(const SiteProcedure& procedure, bool accepts_loss) {
  std::vector<NodeId> nodes;
  const auto choose_view = [&]() -> Result<View> {
    const SiteReplies replies = procedure.standby.query_processes();
    nodes = replies.list_answering_nodes();
    TESSDB_ASSIGN_OR_RETURN(promoted, find_promoted_view(replies));
    if (promoted) {
      return *promoted;
    }
    TESSDB_RETURN_IF_ERROR(check_primary_stopped(procedure, replies));
    return choose_promotion(procedure, replies,
                            make_operator_request(procedure, replies,
                                                  accepts_loss ? PromotionKind::kLossyFailover
                                                               : PromotionKind::kFailover));
  };
  TESSDB_ASSIGN_OR_RETURN(
      view, retry_site_query<View>(procedure, get_answer_timeout(procedure), choose_view));
  return install_promotion(procedure, view, nodes);
}

// Every lease of the primary has started before the standby was frozen. Nothing shortens the wait,
// because a firewall can also refuse connections.
Result<Epoch> promote_automatically(SiteClient& standby, const AutomaticFailover& failover) {
  constexpr Duration kInstallTimeout = 1min;
  const SiteProcedure procedure{standby, standby, kInstallTimeout};
  standby.set_topology(failover.standby_topology);
  const SiteReplies replies = standby.query_processes();
  TESSDB_ASSIGN_OR_RETURN(promoted, find_promoted_view(replies));
  if ((promoted ? promoted->site.promoted_pairing : replies.find_standby()->pairing) !=
      failover.pairing) {
    return Status(ErrorCode::kFailedPrecondition, "the standby has been created again");
  }
  const auto wait_for_leases = [&]() -> Status {
    TESSDB_ASSIGN_OR_RETURN(decision_time, failover.decide());
    const TimePoint end_time = decision_time + kSiteLeaseDuration * 11 / 10;  // For clock drift.
    standby.sleep_for(std::max(end_time - standby.get_time(), Duration{}));
    return {};
  };
  TESSDB_ASSIGN_OR_RETURN(
      view, choose_promotion(procedure, replies,
                             {PromotionKind::kFailover, wait_for_leases, failover.term}));
  return install_promotion(procedure, view, replies.list_answering_nodes());
}

Result<Epoch> switch_sites(const SiteProcedure& procedure, const std::string& standby_key) {
  TESSDB_ASSIGN_OR_RETURN(replies, query_all_processes(procedure, procedure.standby));
  TESSDB_ASSIGN_OR_RETURN(promoted, find_promoted_view(replies));
  if (promoted) {
    return Status(ErrorCode::kFailedPrecondition,
                  promoted->site.has_standby()
                      ? "the cluster is not a standby"
                      : "the standby is already promoted; `tessdb standby create` makes the former "
                        "primary its standby");
  }
  TESSDB_ASSIGN_OR_RETURN(view, hand_over_to_standby(procedure, replies));
  TESSDB_ASSIGN_OR_RETURN(epoch,
                          install_promotion(procedure, view, replies.list_answering_nodes()));
  const Result<Epoch> reversal = create_standby(
      {procedure.primary, procedure.standby, procedure.timeout, procedure.report_wait}, standby_key,
      [] { return Status(ErrorCode::kFailedPrecondition, "it belongs to another cluster"); });
  if (!reversal.is_ok()) {
    return make_error(reversal.get_code(),
                      "the standby is promoted, but `tessdb standby create` must still make the "
                      "former primary its standby: {}",
                      reversal.get_status().get_message());
  }
  return epoch;
}

}  // namespace tessdb
