#include "cluster/standby/promotion_rounds.h"

#include <fmt/ranges.h>

#include "cluster/standby/procedure_steps.h"
#include "cluster/standby/standby_view.h"
#include "common/errors.h"

namespace tessdb {
namespace {

std::vector<const SiteReply*> list_voters(const SiteReplies& replies, PairingId pairing) {
  std::vector<const SiteReply*> voters = replies.list_answers();
  std::erase_if(voters, [&](const SiteReply* answer) {
    return !answer->vote || answer->vote->pairing != pairing;
  });
  return voters;
}

Result<Epoch> choose_promotion_epoch(const StandbyDescription& standby, Epoch watermark,
                                     const DiskEpochs& disks, PromotionKind kind) {
  const bool has_watermark = watermark != Epoch{};
  const std::vector<GroupId> groups = list_groups_without_epoch(standby.topology, disks, watermark);
  if (has_watermark && groups.empty()) {
    return watermark;
  }
  const Epoch last = find_last_common_epoch(standby, disks);
  if ((has_watermark && last > watermark) ||
      (last != Epoch{} && kind == PromotionKind::kLossyFailover)) {
    return last;
  }
  const std::string remedy =
      last == Epoch{} ? ""
                      : fmt::format(", or give up the epochs after {} with --accept-loss", last);
  if (!has_watermark) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the standby has not protected an epoch yet; start the primary{}", remedy);
  }
  // The caller repeats the attempt while a node may still be starting.
  const bool has_absent_node = std::ranges::any_of(groups, [&](GroupId group) {
    return std::ranges::any_of(standby.topology.list_members(group),
                               [&](NodeId node) { return !disks.contains(node); });
  });
  return make_error(
      has_absent_node ? ErrorCode::kUnavailable : ErrorCode::kFailedPrecondition,
      "no running node of the standby's group {} restores epoch {}; start its other nodes{}",
      fmt::join(groups, ", "), watermark, remedy);
}

// Returns the promises that have all held at one time. A process could otherwise lose its promise
// with its disk before the next one is made, and help to protect a later epoch.
SiteReplies collect_promises(SiteClient& standby, const std::vector<NodeId>& nodes,
                             const PreparePromotion& command) {
  const SiteReplies first = standby.send_command(nodes, command, kSiteCommandTimeout);
  SiteReplies::ReplyMap promises = first.get_all();
  const SiteReplies second =
      standby.send_command(first.list_answering_nodes(), command, kSiteCommandTimeout);
  for (const auto& [node, reply] : second.get_all()) {
    const bool has_restarted = reply.is_ok() && reply->process != promises.at(node)->process;
    promises.at(node) = has_restarted ? make_error(ErrorCode::kUnavailable, "{} has restarted",
                                                   get_process_name(node))
                                      : reply;
  }
  return SiteReplies(std::move(promises));
}

// Returns the view that `replies` require or allow.
Result<View> plan_promotion(const SiteReplies& replies, PromotionKind kind) {
  const StandbyDescription* standby = replies.find_standby();
  const std::vector<const SiteReply*> voters =
      standby != nullptr ? list_voters(replies, standby->pairing) : std::vector<const SiteReply*>();
  if (standby == nullptr || voters.size() < standby->get_majority()) {
    return make_error(ErrorCode::kUnavailable,
                      "{} processes of the standby vote; expected a majority: {}", voters.size(),
                      replies.describe_problem());
  }
  const StandbyVote* latest = &voters.front()->vote.value();
  Epoch watermark;
  DiskEpochs disks;
  for (const SiteReply* voter : voters) {
    const StandbyVote& vote = voter->vote.value();
    latest = vote.accepted_ballot > latest->accepted_ballot ? &vote : latest;
    watermark = std::max(
        watermark, find_surviving_epoch(standby->primary_view.restart_epochs, vote.watermark));
    if (voter->process.node != kArbitratorId) {
      disks[voter->process.node] = voter->restorable;
    }
  }
  if (latest->accepted_view) {
    return *latest->accepted_view;
  }
  TESSDB_ASSIGN_OR_RETURN(epoch, choose_promotion_epoch(*standby, watermark, disks, kind));
  TESSDB_RETURN_IF_ERROR(check_common_history(standby->primary_view, epoch));
  // A view admits the next process of an arbitrator that is not running.
  std::vector<Member> processes{{kArbitratorId, {1}}};
  StandbyDescription description = *standby;
  for (const SiteReply* voter : voters) {
    const NodeId node = voter->process.node;
    if (node == kArbitratorId) {
      processes.front() = voter->process;
    } else if (voter->restorable.contains(epoch)) {
      processes.push_back(voter->process);
      // Only a node's own description has the worker count of its last start.
      description.topology.nodes[node.value].description.worker_count =
          voter->standby.value().topology.get_worker_count(node);
    }
  }
  View view = make_promoted_view(description, epoch, processes, kind == PromotionKind::kSwitchover);
  if (is_arbitrator_witness(view) && voters.front()->process.node != kArbitratorId) {
    return make_error(ErrorCode::kUnavailable,
                      "each group of the standby has a node that does not restore epoch {}, so "
                      "commits need its arbitrator; start it, with an empty disk if necessary",
                      epoch);
  }
  return view;
}

}  // namespace

// A late reply can have a watermark that the disks have reached only after their own replies.
Status check_promotion(SiteClient& standby, const SiteReplies& replies, PromotionKind kind) {
  if (Status status = plan_promotion(replies, kind).get_status();
      status.get_code() != ErrorCode::kFailedPrecondition) {
    return status;
  }
  SiteReplies::ReplyMap updated = replies.get_all();
  const SiteReplies later =
      standby.send_command(replies.list_answering_nodes(), QuerySite{}, kSiteCommandTimeout);
  TESSDB_RETURN_IF_ERROR(later.check_all_answered());
  for (const SiteReply* answer : later.list_answers()) {
    updated.at(answer->process.node)->restorable = answer->restorable;
  }
  return plan_promotion(SiteReplies(std::move(updated)), kind).get_status();
}

Result<View> choose_promotion(const SiteProcedure& procedure, const SiteReplies& replies,
                              const PromotionRequest& request) {
  if (const View* chosen = replies.find_view()) {
    return *chosen;
  }
  TESSDB_RETURN_IF_ERROR(check_promotion(procedure.standby, replies, request.kind));
  const StandbyDescription& standby = *replies.find_standby();
  std::uint64_t ballot = 0;
  std::vector<NodeId> nodes;
  for (const SiteReply* voter : list_voters(replies, standby.pairing)) {
    TESSDB_RETURN_IF_ERROR(check_term_not_released(voter->vote.value(), request.term));
    ballot = std::max(ballot, voter->vote.value().promised_ballot);
    nodes.push_back(voter->process.node);
  }
  ballot = ((ballot >> 32) + 1) << 32 | (procedure.standby.generate_random() >> 32);
  const SiteReplies promises =
      collect_promises(procedure.standby, nodes, {standby.pairing, ballot, request.term});
  if (const View* chosen = promises.find_view()) {
    return *chosen;
  }
  TESSDB_ASSIGN_OR_RETURN(view, plan_promotion(promises, request.kind));
  TESSDB_RETURN_IF_ERROR(request.stop_primary());
  const SiteReplies votes = procedure.standby.send_command(
      promises.list_answering_nodes(), AcceptPromotion{standby.pairing, ballot, view},
      kSiteCommandTimeout);
  if (const View* chosen = votes.find_view()) {
    return *chosen;
  }
  if (list_voters(votes, standby.pairing).size() < standby.get_majority()) {
    return make_error(ErrorCode::kUnavailable, "no majority has accepted the promotion: {}",
                      votes.check_all_answered().get_message());
  }
  return view;
}

Result<Epoch> install_promotion(const SiteProcedure& procedure, const View& view,
                                const std::vector<NodeId>& nodes) {
  const Epoch epoch = view.site.promotion_epoch;
  TESSDB_RETURN_IF_ERROR(retry_site_step(procedure, procedure.timeout, [&]() -> Status {
    const SiteReplies replies =
        procedure.standby.send_command(nodes, InstallPromotion{view}, kSiteCommandTimeout);
    return replies.has_serving_node() && replies.get_durable_epoch() > epoch
               ? Status()
               : make_error(ErrorCode::kUnavailable,
                            "the standby is promoted at epoch {}, and does not serve yet", epoch);
  }));
  return epoch;
}

Result<std::optional<View>> find_promoted_view(const SiteReplies& replies) {
  const View* view = replies.find_view();
  if (view == nullptr && replies.find_standby() != nullptr) {
    return std::optional<View>();
  }
  if (view != nullptr && view->site.promoted_pairing != PairingId{} &&
      view->site.role == SiteRole::kPrimary) {
    return std::optional(*view);
  }
  if (replies.list_answers().empty()) {
    return replies.check_all_answered();
  }
  return Status(ErrorCode::kFailedPrecondition, "the cluster is not a standby");
}

}  // namespace tessdb
