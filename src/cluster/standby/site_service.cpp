#include "cluster/standby/site_service.h"

#include <spdlog/spdlog.h>

namespace tessdb {

SiteService::SiteService(const ActorContext& context, MembershipService& membership,
                         ControlDurability* durability, StandbyFiles files)
    : context_(context),
      membership_(membership),
      durability_(durability),
      standby_(context, durability, std::move(files)),
      standby_gauge_(context.metrics.get_gauge("standby", "1 if the process is part of a standby")),
      serving_gauge_(context.metrics.get_gauge("serving", "1 if the process accepts requests")),
      readiness_gauge_(context.metrics.get_gauge(
          "readiness", "1 if the process is ready; the body of /ready explains any other value")) {}

const StandbyDescription* SiteService::find_standby() const {
  const std::optional<StandbyDescription>& description = standby_.get_description();
  return description && membership_.is_ready() && !has_view() ? &*description : nullptr;
}

bool SiteService::handle_message(const Message& message, TimePoint now) {
  if (log_reads_.handle_message(message, now) || log_copier_.handle_message(message, now) ||
      subscriptions_.handle_message(message) ||
      dispatch_message<SiteRequest>(
          message, [&](const SiteRequest& request) { handle_request(message, request, now); }) ||
      dispatch_message<ObserverPing>(
          message, [&](const ObserverPing& ping) { answer_observer(message, ping, now); }) ||
      (has_view() && (primary_.handle_message(message, get_durable_epoch(), now) ||
                      refuse_cluster_stop(message)))) {
    return true;
  }
  if (fencer_) {
    dispatch_message<StandbyPingReply>(message, [&](const StandbyPingReply& reply) {
      fencer_->handle_ping_reply(message.sender, reply);
    });
  }
  // A process with data files of another history, and no description, must not join a standby.
  const bool may_be_standby =
      membership_.is_ready() && !has_view() &&
      (standby_.get_description() || membership_.get_peers().get_self().report.is_empty);
  if ((may_be_standby || message.type == StandbyFilesSaved::kType) &&
      standby_.handle_message(message, now)) {
    return true;
  }
  return message.type == StandbyPing::kType || message.sender.is_seed() ||
         (find_standby() != nullptr && intercept_as_standby(message));
}

void SiteService::answer_observer(const Message& message, const ObserverPing& ping, TimePoint now) {
  if (message.role < Role::kAdmin || is_restarting_) {
    return;
  }
  if (has_view()) {
    context_.transport.send(message.sender, primary_.answer_observer(ping, now));
  } else if (find_standby() != nullptr) {
    context_.transport.send(message.sender, standby_.answer_observer(ping));
  }
}

// A clean stop loses nothing, but the failover after it would lose the last commits.
bool SiteService::refuse_cluster_stop(const Message& message) {
  const SiteView& site = membership_.get_view()->site;
  bool is_refused = false;
  if (site.has_standby() && (site.has_automatic_failover || site.is_armed()) && !is_fenced()) {
    dispatch_message<AdminRequest>(message, [&](const AdminRequest& request) {
      is_refused = message.role >= Role::kAdmin &&
                   std::holds_alternative<StopClusterCommand>(request.command);
      if (is_refused) {
        context_.transport.send(
            message.sender,
            AdminReply{request.request_id,
                       {ErrorCode::kFailedPrecondition,
                        "the stop would cause a failover; first run `tessdb standby switchover` or "
                        "`tessdb standby auto-failover off`"}});
      }
    });
  }
  return is_refused;
}

// Processes that have yet to restart as standby processes still spread their old view.
bool SiteService::intercept_as_standby(const Message& message) {
  bool is_intercepted = false;
  dispatch_message<ChosenView>(message, [&](const ChosenView& chosen) {
    is_intercepted = chosen.proposal.view.site.promoted_pairing != find_standby()->pairing;
  });
  dispatch_message<AdminRequest>(message, [&](const AdminRequest& request) {
    is_intercepted =
        message.role >= Role::kAdmin && !std::holds_alternative<DrainCommand>(request.command);
    if (is_intercepted) {
      answer_admin_request(message, request);
    }
  });
  return is_intercepted;
}

void SiteService::answer_admin_request(const Message& message, const AdminRequest& request) {
  AdminReply reply{request.request_id};
  if (std::holds_alternative<StopClusterCommand>(request.command)) {
    spdlog::info("exiting at the request of user \"{}\"", message.user);
    context_.process.request_exit({});
  } else {
    reply.status = {std::holds_alternative<InitCommand>(request.command)
                        ? ErrorCode::kAlreadyExists
                        : ErrorCode::kFailedPrecondition,
                    "this cluster is a standby; the command needs a primary"};
  }
  context_.transport.send(message.sender, reply);
}

bool SiteService::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason) {
  if (!peer.is_seed()) {
    return false;
  }
  standby_.handle_link_failure(peer, reason);
  if (fencer_) {
    fencer_->handle_link_failure(peer, failure);
  }
  return true;
}

void SiteService::handle_request(const Message& message, const SiteRequest& request,
                                 TimePoint now) {
  constexpr std::size_t kMaxPendingReplyCount = 64;
  Status status;
  if (message.role < Role::kAdmin) {
    status = make_error(ErrorCode::kPermissionDenied, "user \"{}\" does not have the admin role",
                        message.user);
  } else if (!membership_.is_ready() || pending_replies_.size() >= kMaxPendingReplyCount) {
    status = make_error(ErrorCode::kUnavailable, "{} waits for its disk",
                        get_process_name(context_.self.node));
  } else {
    status = run_command(request.command, now);
  }
  if (status.is_ok()) {
    pending_replies_.push_back({message.sender, request.request_id});
  } else {
    context_.transport.send(message.sender, SiteReply{request.request_id, status});
  }
}

Status SiteService::run_command(const SiteCommand& command, TimePoint now) {
  if (const auto* become = std::get_if<BecomeStandby>(&command)) {
    return become_standby(*become);
  }
  if (const auto* install = std::get_if<InstallPromotion>(&command)) {
    return install_promotion(install->view, now);
  }
  if (has_view()) {
    if (const auto* change = std::get_if<ChangeSite>(&command)) {
      primary_.request_change(change->change, now);
    } else if (const auto* fence = std::get_if<FencePrimary>(&command)) {
      primary_.fence_site(fence->pairing);
    }
  } else if (const auto* prepare = std::get_if<PreparePromotion>(&command)) {
    return standby_.prepare_promotion(*prepare);
  } else if (const auto* accept = std::get_if<AcceptPromotion>(&command)) {
    return standby_.accept_promotion(*accept);
  }
  return {};
}

Status SiteService::become_standby(const BecomeStandby& command) {
  const StandbyDescription& description = command.description;
  const NodeId self = context_.self.node;
  if (!is_well_formed(description) || !description.topology.has_process(self)) {
    return make_error(ErrorCode::kInvalidArgument, "the standby's topology is invalid or lacks {}",
                      get_process_name(self));
  }
  if (const StandbyDescription* current = find_standby();
      is_restarting_ || (current != nullptr && current->pairing == description.pairing)) {
    return {};
  }
  spdlog::warn("restarting as a standby of cluster {:016x}, {} data files",
               description.primary_view.cluster_id, command.keeps_data ? "with the" : "without");
  is_restarting_ = true;
  standby_.start_reset(command);
  return {};
}

Status SiteService::install_promotion(const View& view, TimePoint now) {
  const StandbyDescription* standby = find_standby();
  if (standby == nullptr || is_restarting_) {
    return {};
  }
  if (!is_well_formed(view) || view.site.promoted_pairing != standby->pairing) {
    return {ErrorCode::kInvalidArgument, "the view is no promotion of this standby"};
  }
  membership_.publish_view(
      {view, fmt::format("promoted the standby at epoch {}", view.site.promotion_epoch)}, now);
  return {};
}

void SiteService::send_pending_replies() {
  SiteReply reply{.process = {context_.self.node, context_.incarnation},
                  .view = membership_.get_view()};
  if (reply.view) {
    reply.protected_epoch = primary_.get_protected_epoch();
    reply.reason = primary_.get_refusal();
    reply.is_serving = is_serving();
    reply.is_fenced = primary_.is_fenced();
    reply.durable_epoch = get_durable_epoch();
    reply.last_commit_epoch = primary_.get_last_commit_epoch();
  } else if (find_standby() != nullptr) {
    standby_.fill_reply(reply);
  }
  for (const PendingReply& pending : std::exchange(pending_replies_, {})) {
    reply.request_id = pending.request_id;
    context_.transport.send(pending.client, reply);
  }
}

Epoch SiteService::get_stable_epoch() const {
  if (!has_view() || !membership_.get_view()->site.has_standby()) {
    return get_durable_epoch();
  }
  return std::min(get_durable_epoch(), std::max(primary_.get_protected_epoch(),
                                                membership_.get_view()->site.promotion_epoch));
}

void SiteService::retain_log() {
  const View* view = has_view() ? &*membership_.get_view() : nullptr;
  const Epoch announced = durability_->get_epochs().announced;
  subscriptions_.merge_summary(durability_->merge_subscriptions({}));
  subscriptions_.poll(view, announced, get_durable_epoch(), get_stable_epoch());
  membership_.get_admin_requests().subscription_term = subscriptions_.get_released_term();
  RetainLog retention;
  if (view != nullptr) {
    durability_->merge_subscriptions(subscriptions_.get_summary());
    retention = primary_.get_retention(announced);
  } else if (const StandbyDescription* standby = find_standby()) {
    view = &standby->primary_view;
  }
  if (const SubscriptionSummary& summary = subscriptions_.get_summary();
      view != nullptr && summary.epoch.generation >= view->get_generation()) {
    retention.subscription_epoch = summary.retained_epoch;
    retention.knows_subscriptions = true;
  }
  log_reads_.retain_log(retention);
}

TimePoint SiteService::poll_primary(TimePoint now) {
  const View& view = membership_.get_view().value();
  const std::optional<StandbyDescription>& former = standby_.get_description();
  if (!fencer_ && former && former->pairing == view.site.promoted_pairing) {
    fencer_.emplace(context_, *former);
  }
  const TimePoint deadline =
      primary_.poll(durability_ != nullptr ? durability_->get_epochs().announced : Epoch{},
                    get_durable_epoch(), now);
  serving_gauge_.set(is_serving());
  return std::min(deadline, fencer_ ? fencer_->poll(now) : kNever);
}

Readiness SiteService::get_readiness() const {
  const std::optional<View>& view = membership_.get_view();
  if (!view) {
    return find_standby() != nullptr ? standby_.get_readiness() : Readiness::kNotLive;
  }
  const PeerTable& peers = membership_.get_peers();
  const Readiness readiness =
      check_readiness(*view, {context_.self.node, context_.incarnation}, peers.get_self().report,
                      {.is_serving = is_serving(),
                       .is_arbitrator_reachable = peers.get_fault(kArbitratorId) == Fault::kNone});
  return readiness == Readiness::kReady && log_copier_.is_pending() ? Readiness::kIncompleteDisk
                                                                    : readiness;
}

TimePoint SiteService::poll(TimePoint now) {
  TimePoint deadline = has_view() ? poll_primary(now) : kNever;
  if (durability_ != nullptr) {
    retain_log();
  }
  if (membership_.is_ready() && (!has_view() || is_restarting_)) {
    deadline = std::min(deadline, standby_.poll(now));
  }
  standby_gauge_.set(find_standby() != nullptr);
  readiness_gauge_.set(static_cast<std::int64_t>(get_readiness()));
  if (standby_.is_saved() || (has_view() && !is_restarting_)) {
    if (!pending_replies_.empty()) {
      send_pending_replies();
    }
    if (is_restarting_) {
      context_.process.request_restart();
    }
  }
  return deadline;
}

TimePoint SiteService::poll_log_reads(TimePoint now) {
  const bool is_source = durability_ != nullptr && membership_.is_serving();
  const View* view = is_source ? &*membership_.get_view() : nullptr;
  const SubscriptionSummary& subscriptions = subscriptions_.get_summary();
  return std::min(
      log_reads_.poll(view, get_durable_epoch(), get_stable_epoch(), subscriptions, now),
      log_copier_.poll(view, subscriptions, now));
}

void SiteService::fill_status(NodeStatus& status) const {
  status.subscriptions = subscriptions_.get_summary();
  if (find_standby() != nullptr) {
    standby_.fill_status(status);
  } else if (status.view) {
    status.has_complete_disk &= !log_copier_.is_pending();
    status.protected_epoch = primary_.get_protected_epoch();
    status.failover_obstacle = primary_.get_failover_obstacle();
    if (primary_.is_fenced()) {
      status.view->site.role = SiteRole::kFenced;
    }
    if (!primary_.get_refusal().empty() && (status.is_serving || primary_.is_fenced())) {
      status.is_serving = false;
      status.is_blocked = true;
      status.reason = primary_.get_refusal();
    }
  }
}

}  // namespace tessdb
