#include "cluster/standby/standby_process.h"

#include <spdlog/spdlog.h>

namespace tessdb {
namespace {

// Following continues for this long after the standby has lost its majority or a whole group.
constexpr Duration kFollowerPauseDelay = 10s;
// The log actor removes obsolete files and probes its disk when it writes a watermark.
constexpr Duration kStandbyWatermarkInterval = 500ms;
constexpr Duration kPeerQueryInterval = 250ms;

}  // namespace

StandbyProcess::StandbyProcess(const ActorContext& context, ControlDurability* durability,
                               StandbyFiles files)
    : context_(context),
      durability_(durability),
      state_(std::move(files)),
      saved_vote_(state_.vote.value_or(StandbyVote{})),
      follower_reports_(durability != nullptr ? context.get_worker_count() : 0) {
  adopt_own_worker_count();
  unapplied_description_ = state_.description;
}

// No other process of a standby addresses this node's workers, and a promotion asks each node.
void StandbyProcess::adopt_own_worker_count() {
  if (durability_ != nullptr && state_.description &&
      state_.description->topology.has_process(context_.self.node)) {
    state_.description->topology.nodes[context_.self.node.value].description.worker_count =
        context_.get_worker_count();
  }
}

template <typename M>
void StandbyProcess::send_to_workers(const M& message) {
  for (std::uint32_t worker = 0; worker < follower_reports_.size(); ++worker) {
    context_.transport.send(get_worker_endpoint(context_.self.node, worker), message);
  }
}

bool StandbyProcess::handle_message(const Message& message, TimePoint now) {
  const auto handle_report = [&](const StandbyReport& report) {
    if (supervisor_ && state_.description->topology.has_process(message.sender.node)) {
      supervisor_->handle_report({message.sender.node, message.incarnation}, report, now);
    }
  };
  const auto handle_ping_reply = [&](StandbyPingReply& reply) {
    if (supervisor_ && message.sender.is_seed()) {
      link_error_.clear();
      supervisor_->handle_ping_reply(message.sender, reply, now);
      if (reply.view) {
        adopt_primary_view(*std::move(reply.view));
      }
    }
  };
  const auto handle_follower_report = [&](FollowerReport& report) {
    follower_reports_.at(message.sender.actor_index - kFirstWorkerActor) = std::move(report);
  };
  return dispatch_message<StandbyAnnouncement>(message,
                                               [&](StandbyAnnouncement& announcement) {
                                                 handle_announcement(message.sender.node,
                                                                     announcement, now);
                                               }) ||
         dispatch_message<StandbyReport>(message, handle_report) ||
         dispatch_message<StandbyPingReply>(message, handle_ping_reply) ||
         (!message.sender.is_client() &&
          dispatch_message<NodeStatus>(
              message, [&](const NodeStatus& status) { handle_peer_status(status); })) ||
         dispatch_message<FollowerReport>(message, handle_follower_report) ||
         dispatch_message<StandbyFilesSaved>(
             message, [&](const StandbyFilesSaved& saved) { handle_saved(saved.status, now); });
}

void StandbyProcess::handle_link_failure(Endpoint /*peer*/, std::string_view reason) {
  link_error_ = reason;
}

void StandbyProcess::handle_announcement(NodeId sender, StandbyAnnouncement& announcement,
                                         TimePoint now) {
  if (is_resetting_ ||
      (state_.description && state_.description->pairing != announcement.pairing)) {
    return;
  }
  announcement_times_[sender] = {announcement.send_time, false};
  std::optional<StandbyDescription>& description = announcement.description;
  if (description && state_.description) {
    adopt_primary_view(std::move(description->primary_view));
  } else if (description && is_well_formed(*description) &&
             description->topology.has_process(context_.self.node)) {
    spdlog::info("joining the standby of cluster {:016x}", description->primary_view.cluster_id);
    state_.description = std::move(description);
    adopt_own_worker_count();
    is_description_changed_ = true;
  }
  if (!state_.description) {
    return;
  }
  protected_epoch_ = std::max(protected_epoch_, announcement.protected_epoch);
  primary_durable_epoch_ = std::max(primary_durable_epoch_, announcement.primary_durable_epoch);
  if (announcement.can_protect) {
    pause_time_ = now + kFollowerPauseDelay;
  }
  // A promotion needs the restart epochs up to the watermark from the same voter.
  if (announcement.watermark.generation > state_.description->primary_view.get_generation()) {
    return;
  }
  if (!state_.vote && announcement.admitted_process == context_.incarnation) {
    state_.vote = {announcement.pairing};
    is_vote_changed_ = true;
  }
  if (state_.vote && !state_.vote->is_frozen()) {
    StandbyVote& vote = *state_.vote;
    is_vote_changed_ |=
        announcement.watermark > vote.watermark || announcement.released_term > vote.released_term;
    vote.watermark = std::max(vote.watermark, announcement.watermark);
    vote.released_term = std::max(vote.released_term, announcement.released_term);
  }
}

bool StandbyProcess::may_hold_protected_rows() const {
  const Topology& topology = state_.description.value().topology;
  return durability_ != nullptr && state_.vote && state_.vote->watermark != Epoch{} &&
         !topology.list_partitions(topology.get_group(context_.self.node)).empty();
}

void StandbyProcess::query_peers(TimePoint now) {
  if (now >= peer_query_.time + kPeerQueryInterval) {
    peer_query_ = {peer_query_.request_id + 1, now, protected_epoch_};
    for (const NodeId peer : state_.description.value().topology.list_peers(context_.self.node)) {
      context_.transport.send(get_control_endpoint(peer), StatusRequest{peer_query_.request_id});
    }
  }
}

void StandbyProcess::handle_peer_status(const NodeStatus& status) {
  if (status.request_id == peer_query_.request_id && status.view &&
      status.view->site.role == SiteRole::kStandby && status.state == NodeState::kLive &&
      status.has_complete_disk && !status.is_draining &&
      status.protected_epoch >= peer_query_.protected_epoch) {
    complete_peer_time_ = peer_query_.time;
  }
}

// A promotion takes the active version of this view, so the process must support that.
void StandbyProcess::adopt_primary_view(View view) {
  View& current = state_.description.value().primary_view;
  if (!is_resetting_ && is_well_formed(view) && view.cluster_id == current.cluster_id &&
      view.active_version <= get_supported_versions().max && view.number > current.number &&
      view.get_generation() >= current.get_generation() &&
      view.topology.get_partition_count() == current.topology.get_partition_count()) {
    current = std::move(view);
    is_description_changed_ = true;
  }
}

Status StandbyProcess::check_vote(PairingId pairing) const {
  return state_.vote && state_.vote->pairing == pairing && !is_resetting_
             ? Status()
             : make_error(ErrorCode::kFailedPrecondition, "{} has no vote in this standby",
                          get_process_name(context_.self.node));
}

Status StandbyProcess::prepare_promotion(const PreparePromotion& request) {
  TESSDB_RETURN_IF_ERROR(check_vote(request.pairing));
  StandbyVote& vote = state_.vote.value();
  TESSDB_RETURN_IF_ERROR(check_term_not_released(vote, request.term));
  if (request.ballot < vote.promised_ballot || request.ballot == 0) {
    return {ErrorCode::kConflict, "another promotion has started"};
  }
  if (!vote.is_frozen()) {
    spdlog::warn("a promotion has started at watermark {}", vote.watermark);
    vote.promised_term = FailoverTerm{};
  }
  vote.promised_term = vote.promised_term && request.term
                           ? std::max(vote.promised_term, request.term)
                           : std::nullopt;
  vote.promised_ballot = request.ballot;
  is_vote_changed_ = true;
  return {};
}

// The observer of a released term proposes no view, so no promotion depends on a promise to it.
void StandbyProcess::withdraw_obsolete_promise() {
  if (!state_.vote || !state_.vote->promised_term || state_.vote->accepted_view) {
    return;
  }
  StandbyVote& vote = *state_.vote;
  const StandbyDescription& description = state_.description.value();
  const FailoverTerm released_term = description.primary_view.site.released_term;
  if (description.is_paired() && released_term >= vote.promised_term) {
    spdlog::warn("the failover in term {} was given up; following the primary again",
                 released_term);
    vote.promised_ballot = 0;
    vote.promised_term.reset();
    vote.released_term = std::max(vote.released_term, released_term);
    is_vote_changed_ = true;
  }
}

// A process whose disk was replaced since its promise has not made that promise.
Status StandbyProcess::accept_promotion(const AcceptPromotion& request) {
  TESSDB_RETURN_IF_ERROR(check_vote(request.pairing));
  StandbyVote& vote = state_.vote.value();
  if (!vote.is_frozen() || request.ballot != vote.promised_ballot) {
    return {ErrorCode::kConflict, "another promotion has started"};
  }
  vote.accepted_ballot = request.ballot;
  vote.accepted_view = request.view;
  is_vote_changed_ = true;
  return {};
}

void StandbyProcess::start_reset(const BecomeStandby& request) {
  is_resetting_ = true;
  reset_ = {{request.description},
            request.keeps_data ? PendingReset::kMembership : PendingReset::kAllData};
}

void StandbyProcess::save_changes(TimePoint now) {
  if (is_saving_ || !has_unsaved_changes() || now < save_retry_time_) {
    return;
  }
  saving_ = {std::exchange(is_description_changed_, false) ? state_.description : std::nullopt,
             std::exchange(is_vote_changed_, false) ? state_.vote : std::nullopt};
  is_saving_ = true;
  const bool is_reset = !saving_.description && !saving_.vote;
  context_.transport.send({context_.self.node, kVoterStoreActor},
                          is_reset ? reset_.value() : SaveStandbyFiles{saving_});
}

void StandbyProcess::handle_saved(const Status& status, TimePoint now) {
  is_saving_ = false;
  if (std::exchange(disk_status_, status).is_ok() && !status.is_ok()) {
    spdlog::error("cannot save the state of the standby: {}", status);
  }
  if (!status.is_ok()) {
    is_description_changed_ |= saving_.description.has_value();
    is_vote_changed_ |= saving_.vote.has_value();
    save_retry_time_ = now + context_.config.durability.disk_retry_interval;
    return;
  }
  if (!saving_.description && !saving_.vote) {
    reset_.reset();
  }
  if (saving_.vote) {
    saved_vote_ = *saving_.vote;
  }
  if (saving_.description) {
    unapplied_description_ = std::move(saving_.description);
  }
}

void StandbyProcess::apply_description() {
  const StandbyDescription description = *std::exchange(unapplied_description_, {});
  const NodeId self = context_.self.node;
  context_.learn_addresses(description.topology);
  if (std::ranges::count(list_supervisors(description.topology), self) > 0) {
    connect_to_primary(context_.transport, description);
    if (!supervisor_) {
      supervisor_.emplace(context_, state_.description.value());
    }
  }
  if (durability_ != nullptr) {
    durability_->set_placement(make_standby_view(description, {self, context_.incarnation}));
    send_to_workers(FollowPrimary{description});
    applied_restart_epochs_ = description.primary_view.restart_epochs;
    next_watermark_time_ = TimePoint::min();
  }
}

// A frozen process removes no file, because the promotion may have to choose an earlier epoch.
void StandbyProcess::update_replica(TimePoint now) {
  const StandbyDescription& description = state_.description.value();
  const ProtectionUpdate update{protected_epoch_, now >= pause_time_ || !description.is_paired()};
  if (std::exchange(worker_update_, update) != update) {
    send_to_workers(update);
  }
  if (now >= next_watermark_time_) {
    next_watermark_time_ = now + kStandbyWatermarkInterval;
    const Epoch epoch = state_.vote && state_.vote->is_frozen() ? Epoch{} : protected_epoch_;
    context_.transport.send(
        {context_.self.node, kLogActor},
        SyncWatermark{0, description.primary_view.cluster_id, epoch,
                      epoch.generation <= applied_restart_epochs_.size() + 1 ? epoch : Epoch{},
                      applied_restart_epochs_});
  }
}

RestorableEpochs StandbyProcess::get_restorable_epochs() const {
  RestorableEpochs restorable;
  if (durability_ != nullptr && next_watermark_time_ != kNever) {
    const DiskSummary disk = durability_->get_disk_summary().value_or(DiskSummary{});
    for (const EpochRange& range : disk.restorable) {
      restorable.ranges.emplace_back(range.first, range.last);
    }
  }
  return restorable;
}

void StandbyProcess::send_reports() {
  StandbyReport report{.is_voter = state_.vote.has_value(),
                       .is_frozen = state_.vote && state_.vote->is_frozen(),
                       .watermark = saved_vote_.watermark,
                       .restorable = get_restorable_epochs(),
                       .released_term = saved_vote_.released_term,
                       .max_version = get_supported_versions().max};
  if (state_.description) {
    report.pairing = state_.description->pairing;
    report.primary_view = state_.description->primary_view.number;
  }
  const bool has_changed =
      report.watermark != last_report_.watermark || report.restorable != last_report_.restorable;
  for (auto& [supervisor, announcement] : announcement_times_) {
    const Endpoint receiver = get_control_endpoint(supervisor);
    if (!std::exchange(announcement.second, true) ||
        (has_changed && context_.transport.get_queued_bytes(receiver) < 16 * kKiB)) {
      report.announcement_time = announcement.first;
      context_.transport.send(receiver, report);
    }
  }
  last_report_ = std::move(report);
}

TimePoint StandbyProcess::poll(TimePoint now) {
  if (!is_resetting_) {
    withdraw_obsolete_promise();
  }
  save_changes(now);
  TimePoint deadline = has_unsaved_changes() && !is_saving_ ? save_retry_time_ : kNever;
  if (is_resetting_) {
    return deadline;
  }
  if (unapplied_description_) {
    apply_description();
  }
  if (next_watermark_time_ != kNever) {
    update_replica(now);
  }
  send_reports();
  return std::min({deadline, next_watermark_time_, supervisor_ ? supervisor_->poll(now) : kNever});
}

std::string StandbyProcess::describe_condition() const {
  if (!disk_status_.is_ok()) {
    return fmt::format("the disk fails: {}", disk_status_);
  }
  if (state_.vote && state_.vote->is_frozen()) {
    return "a promotion has started; run `tessdb standby promote` to complete it, or `tessdb "
           "standby create` if the primary serves";
  }
  if (!state_.description.value().is_paired()) {
    return link_error_.empty()
               ? "the primary does not list this standby; run `tessdb standby create`"
               : "the primary is unreachable: " + link_error_;
  }
  if (!state_.vote) {
    return "the process waits for a majority of the standby";
  }
  if (durability_ != nullptr && worker_update_.is_paused) {
    return "no epoch can be protected without a majority of the standby and a node of each group";
  }
  for (const FollowerReport& report : follower_reports_) {
    if (!report.error.empty()) {
      return report.error;
    }
  }
  return std::ranges::all_of(follower_reports_, &FollowerReport::is_complete)
             ? ""
             : "the node is restoring or copying its partitions";
}

void StandbyProcess::fill_reply(SiteReply& reply) const {
  reply.protected_epoch = protected_epoch_;
  reply.durable_epoch = primary_durable_epoch_;
  reply.reason = describe_condition();
  if (!is_resetting_) {
    reply.standby = state_.description;
    reply.standby.value().primary_key.clear();
    reply.vote = state_.vote;
    reply.restorable = get_restorable_epochs();
  }
}

ObserverPingReply StandbyProcess::answer_observer(const ObserverPing& ping) const {
  const StandbyDescription& description = state_.description.value();
  ObserverPingReply reply{.pairing = description.pairing,
                          .is_standby = true,
                          .primary_durable_epoch = primary_durable_epoch_};
  if (description.primary_view.number > ping.known_view) {
    reply.view = description.primary_view;
  }
  if (ping.reached_pairing != description.pairing) {
    reply.standby_topology = description.topology;
  }
  return reply;
}

bool StandbyProcess::has_complete_disk() const {
  return protected_epoch_ != Epoch{} && get_restorable_epochs().contains(protected_epoch_);
}

Readiness StandbyProcess::get_readiness() const {
  if (!disk_status_.is_ok() || (durability_ != nullptr && durability_->has_disk_error())) {
    return Readiness::kBadDisk;
  }
  if (!state_.vote || saved_vote_.watermark == Epoch{} || is_resetting_) {
    return Readiness::kNotLive;
  }
  if (!std::ranges::all_of(follower_reports_, &FollowerReport::is_complete)) {
    return Readiness::kLoadingRows;
  }
  return durability_ == nullptr || has_complete_disk() ? Readiness::kReady
                                                       : Readiness::kIncompleteDisk;
}

void StandbyProcess::fill_status(NodeStatus& status) const {
  const bool is_complete = std::ranges::all_of(follower_reports_, &FollowerReport::is_complete);
  status.view = make_standby_view(state_.description.value(), status.process);
  status.state = state_.vote && is_complete ? NodeState::kLive : NodeState::kJoining;
  status.reason = describe_condition();
  status.has_complete_memory = durability_ != nullptr && is_complete;
  status.has_complete_disk = has_complete_disk();
  status.durable_epoch = status.protected_epoch = protected_epoch_;
}

}  // namespace tessdb
