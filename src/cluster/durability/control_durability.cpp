#include "cluster/durability/control_durability.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/log_rate_meter.h"
#include "cluster/replication/messages.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {
namespace {

constexpr const char* kStopReason = "the cluster is stopping";
// Each epoch message supersedes the earlier ones, so a peer that does not read is sent no more.
constexpr std::size_t kMaxQueuedBytes = 16 * kKiB;

// An epoch is durable this many announcements after its own, if no report is late.
constexpr std::uint64_t kPipelineDepth = 3;
constexpr int kIdleIntervalFactor = 2;

bool contains_node(const std::vector<NodeId>& nodes, NodeId node) {
  return std::find(nodes.begin(), nodes.end(), node) != nodes.end();
}

}  // namespace

ControlDurability::ControlDurability(const ActorContext& context)
    : context_(context),
      settings_(context.config.durability),
      witnessed_epochs_(context.get_worker_count()),
      lag_meter_(context.metrics),
      disk_unhealthy_(context.metrics.get_gauge("disk_unhealthy",
                                                "1 while the node's disk fails, stalls or lags")) {}

template <typename M>
void ControlDurability::send_to_workers(const M& message) {
  for (std::uint32_t worker = 0; worker < context_.get_worker_count(); ++worker) {
    context_.transport.send(get_worker_endpoint(context_.self.node, worker), message);
  }
}

template <typename M>
void ControlDurability::send_to_peer(NodeId node, const M& message) {
  const Endpoint peer = get_control_endpoint(node);
  if (context_.transport.get_queued_bytes(peer) < kMaxQueuedBytes) {
    context_.transport.send(peer, message);
  }
}

void ControlDurability::handle_message(const Message& message, TimePoint now) {
  const auto is_current = [&](Epoch announced) {
    return has_view() && announced.generation == view_.get_generation();
  };
  dispatch_message<DiskReport>(message, [&](DiskReport& report) {
    disk_ = std::move(report);
    advance_announced_epoch(disk_.closed_epoch);
  });
  dispatch_message<WitnessedEpochUpdate>(message, [&](const WitnessedEpochUpdate& update) {
    witnessed_epochs_.at(message.sender.actor_index - kFirstWorkerActor) = update.epoch;
  });
  dispatch_message<StopFence>(message, [&](const StopFence& echo) { handle_fence_echo(echo); });
  dispatch_message<EpochAnnouncement>(message, [&](EpochAnnouncement& announcement) {
    if (is_current(announcement.announced)) {
      handle_announcement(std::move(announcement), now);
    }
  });
  dispatch_message<LogAllowance>(message, [&](const LogAllowance& allowance) {
    if (is_current(allowance.announced)) {
      log_allowances_[{message.sender.node, message.incarnation}] = allowance;
    }
  });
  dispatch_message<WatermarkConfirmation>(message, [&](const WatermarkConfirmation& confirmation) {
    if (leader_) {
      leader_->record_confirmation(confirmation);
    }
  });
  dispatch_message<EpochReport>(message, [&](EpochReport& report) {
    if (is_current(report.announced) && view_.topology.is_member(message.sender.node)) {
      handle_report({message.sender.node, message.incarnation}, std::move(report), now);
    }
  });
}

TimePoint ControlDurability::poll(TimePoint now) {
  if (!has_view()) {
    return kNever;
  }
  cancel_obsolete_stop();
  if (leader_ && now >= get_next_announcement_time()) {
    announce_epoch(*leader_, now);
  }
  sync_watermark(now);
  send_report(now);
  update_log_limit();
  update_workers(now);
  lag_meter_.record_epochs(known_.announced, known_.durable, now);
  is_exiting_ = now >= exit_time_;
  return std::min({leader_ ? get_next_announcement_time() : kNever,
                   is_exiting_ ? kNever : exit_time_,
                   now < announcement_deadline_ ? announcement_deadline_ : kNever});
}

void ControlDurability::install_view(const View& view, TimePoint now) {
  const bool is_new_generation = !has_view() || view.get_generation() != view_.get_generation();
  if (has_view() && view_.get_group(context_.self.node).list_witness_sets().empty()) {
    unwitnessed_epoch_ = disk_.closed_epoch;
  }
  if (const Member* leader = find_member(view, view.leader);
      !has_view() || !view_.topology.is_member(view.leader) || leader == nullptr ||
      !contains_member(view_.get_group(view.leader).get_replicas(), *leader)) {
    min_stop_view_ = std::max(min_stop_view_, view.number);
  }
  view_ = view;
  set_placement(view);
  if (is_new_generation) {
    start_generation();
    extend_announcement_deadline(now);
  }
  for (const GroupView& group : view_.groups) {
    advance_announced_epoch(group.seal ? group.seal->epoch : Epoch{});
  }
  if (const std::optional<Epoch>& last = view_.last_kept_epoch) {
    advance_announced_epoch({last->generation, last->number + 1});
  }
  if (view_.leader != context_.self.node) {
    leader_.reset();
  } else if (leader_) {
    leader_->handle_view_change();
  } else {
    leader_.emplace(view_, settings_);
    announcement_time_ = now - kIdleIntervalFactor * settings_.epoch_interval;
  }
}

// A change of either group's term ends the counting of a copy, and with it the wait for that copy.
void ControlDurability::set_placement(const View& view) {
  const NodeId self = context_.self.node;
  SetStoredPartitions stored{stored_.number + 1};
  std::vector<Term> terms;
  for (const PartitionId partition : view.topology.list_stored_partitions(self)) {
    const bool is_owned = view.topology.get_group(partition) == view.topology.get_group(self);
    (is_owned ? stored.owned : stored.incoming).push_back(partition);
    if (!is_owned) {
      terms.insert(terms.end(), {view.get_group(partition).term, view.get_group(self).term});
    }
  }
  if (stored_.number > 0 && stored.owned == stored_.owned && stored.incoming == stored_.incoming &&
      terms == copy_terms_) {
    return;
  }
  if (stored_.number == 0 || !std::ranges::includes(stored_.owned, stored.owned)) {
    min_stored_number_ = stored.number;
  }
  stored_ = std::move(stored);
  copy_terms_ = std::move(terms);
  last_copy_progress_time_ = kNever;
  context_.transport.send({self, kLogActor}, stored_);
}

void ControlDurability::report_copies(const View& view, PlacementReport& report, TimePoint now) {
  if (view.number != view_.number || disk_.stored_partitions_number != stored_.number ||
      disk_.counted_copies.empty()) {
    return;
  }
  report.term = view.get_group(context_.self.node).term;
  for (const PartitionId partition : disk_.counted_copies) {
    report.durable_copies.emplace_back(partition, view.get_group(partition).term);
  }
  // Other replicas may still be copying, so only a copy that delays the epochs is a problem. Short
  // pauses of its source and of other nodes can keep it a few epochs behind at all times.
  if (last_copy_progress_time_ == kNever ||
      awaited_copy_epoch_.number <= disk_.closed_epoch.number + kPipelineDepth) {
    last_copy_progress_time_ = now;
    awaited_copy_epoch_ = known_.announced;
  }
  report.has_stalled_copy = now - last_copy_progress_time_ > settings_.disk_timeout / 2;
}

void ControlDurability::start_generation() {
  const Epoch restart_epoch = get_last_restart_epoch(view_);
  known_ = {
      .announced = get_first_epoch(view_), .watermark = restart_epoch, .durable = restart_epoch};
  advance_announced_epoch(inherited_announced_epoch_);
  if (inherited_durable_epoch_.generation == view_.get_generation()) {
    known_.watermark = known_.durable = inherited_durable_epoch_;
  }
  leader_.reset();
  is_frozen_ = false;
  pending_fence_count_ = 0;
  exit_time_ = kNever;
}

void ControlDurability::request_cluster_stop() {
  known_.stop_phase = std::max(known_.stop_phase, StopPhase::kRefusingWrites);
  known_.stop_view = std::max(known_.stop_view, view_.number);
}

bool ControlDurability::is_durable_replica(NodeId node) const {
  return has_view() && find_member(view_.get_group(node).live, node) != nullptr &&
         known_.view_number >= view_.live_since[node.value] &&
         !contains_node(known_.non_durable_replicas, node);
}

// One sync that takes longer than an epoch gets a disk listed.
std::size_t ControlDurability::count_slow_groups() const {
  const std::uint64_t min_lag_count = settings_.max_durable_lag / 5 / settings_.epoch_interval;
  return std::ranges::count_if(known_.slow_groups, [&](const SlowGroup& group) {
    return group.closed.number + min_lag_count < known_.announced.number;
  });
}

bool ControlDurability::has_unhealthy_disk(NodeId node) const {
  return contains_node(known_.unhealthy_disks, node);
}

void ControlDurability::handle_announcement(EpochAnnouncement announcement, TimePoint now) {
  if (announcement.view_number >= known_.view_number) {
    known_.view_number = announcement.view_number;
    known_.non_durable_replicas = std::move(announcement.non_durable_replicas);
    known_.unhealthy_disks = std::move(announcement.unhealthy_disks);
    known_.silent_group = announcement.silent_group;
    known_.interval_nanoseconds = announcement.interval_nanoseconds;
    known_.covered_groups = std::move(announcement.covered_groups);
    known_.slow_groups = std::move(announcement.slow_groups);
    disk_unhealthy_.set(has_unhealthy_disk(context_.self.node) ? 1 : 0);
  }
  known_.announced = std::max(known_.announced, announcement.announced);
  known_.watermark = std::max(known_.watermark, announcement.watermark);
  known_.durable = std::max(known_.durable, announcement.durable);
  subscriptions_.merge(announcement.subscriptions);
  if (announcement.stop_phase == StopPhase::kRunning) {
    // This node may have skipped the view that has cancelled its stop.
    min_stop_view_ = std::max(min_stop_view_, announcement.stop_view);
  }
  enter_stop_phase(announcement.stop_phase, announcement.stop_view, now);
  extend_announcement_deadline(now);
  needs_watermark_sync_ = true;
  closed_at_announcement_ = disk_.closed_epoch;
  ++unanswered_announcement_count_;
  send_log_allowance();
}

// After a promotion, the logs can have epochs whose announcements no running node has received.
// Their commits would not become durable until the leader had counted up to them.
void ControlDurability::advance_announced_epoch(Epoch logged_epoch) {
  if (logged_epoch.generation == known_.announced.generation) {
    known_.announced = std::max(known_.announced, logged_epoch);
  }
}

void ControlDurability::extend_announcement_deadline(TimePoint now) {
  announcement_deadline_ = now + kMaxSilentEpochCount * settings_.epoch_interval;
}

void ControlDurability::handle_report(Member sender, EpochReport report, TimePoint now) {
  known_.announced = std::max(known_.announced, report.announced);
  last_write_epoch_ = std::max(last_write_epoch_, report.last_write_epoch);
  subscriptions_.merge(report.subscriptions);
  enter_stop_phase(report.stop_phase, report.stop_view, now);
  if (leader_) {
    leader_->record_report(sender, std::move(report));
  }
}

void ControlDurability::handle_fence_echo(const StopFence& echo) {
  if (echo.generation == view_.get_generation()) {
    // A partition can be ahead of its node's announcements, and the stop must include its epoch.
    known_.announced = std::max(known_.announced, echo.partition_epoch);
    --pending_fence_count_;
  }
}

void ControlDurability::enter_stop_phase(StopPhase phase, ViewNumber stop_view, TimePoint now) {
  if (phase == StopPhase::kRunning || stop_view < min_stop_view_) {
    return;
  }
  known_.stop_view = std::max(known_.stop_view, stop_view);
  const auto is_entering = [&](StopPhase next) {
    return known_.stop_phase < next && next <= phase;
  };
  if (is_entering(StopPhase::kRefusingRequests)) {
    send_to_workers(ServingUpdate{false, kStopReason});
    send_to_workers(StopFence{view_.get_generation()});
    pending_fence_count_ += context_.get_worker_count();
  }
  if (is_entering(StopPhase::kStopped)) {
    spdlog::info("clean stop: every acknowledged commit is durable");
    exit_time_ = now + settings_.stop_linger;
  }
  known_.stop_phase = std::clamp(phase, known_.stop_phase, StopPhase::kStopped);
}

// The membership service has been polled since the last phase began, so it resumes the workers.
void ControlDurability::cancel_obsolete_stop() {
  if (known_.stop_phase != StopPhase::kRunning && !is_exiting_ &&
      known_.stop_view < min_stop_view_) {
    spdlog::warn(
        "cancelled the cluster stop of view {}, because view {} has a new process as its leader",
        known_.stop_view, min_stop_view_);
    known_.stop_phase = StopPhase::kRunning;
    exit_time_ = kNever;
  }
}

// Epochs are most of the CPU cost of an idle cluster, so they are longer while nothing awaits them.
TimePoint ControlDurability::get_next_announcement_time() const {
  const bool is_idle =
      known_.stop_phase == StopPhase::kRunning && last_write_epoch_ <= known_.durable &&
      known_.announced <= Epoch{known_.durable.generation, known_.durable.number + kPipelineDepth};
  return announcement_time_ + (is_idle ? kIdleIntervalFactor : 1) * settings_.epoch_interval;
}

void ControlDurability::announce_epoch(EpochLeader& leader, TimePoint now) {
  announcement_time_ = now;
  EpochAnnouncement announcement = leader.make_announcement(known_, now);
  // Until a view has the bounds of the fork, a recovery must not keep an epoch after it.
  if (view_.is_discarding_epochs && !view_.last_kept_epoch) {
    announcement.watermark = known_.watermark;
    announcement.durable = known_.durable;
  }
  announcement.stop_view =
      announcement.stop_phase == StopPhase::kRunning ? min_stop_view_ : view_.number;
  announcement.subscriptions = subscriptions_;
  announcement.interval_nanoseconds = settings_.epoch_interval / 1ns;
  for (const NodeId node : view_.topology.list_members()) {
    if (node != context_.self.node) {
      send_to_peer(node, announcement);
    }
  }
  if (has_single_counted_disk(view_)) {
    send_to_peer(kArbitratorId, announcement);
  }
  handle_announcement(std::move(announcement), now);
}

bool ControlDurability::is_syncing_watermark() const {
  return disk_.synced_request_number < watermark_request_number_;
}

void ControlDurability::sync_watermark(TimePoint now) {
  if (!needs_watermark_sync_ || is_syncing_watermark()) {
    return;
  }
  needs_watermark_sync_ = false;
  watermark_request_time_ = now;
  // An epoch that became durable without this node's group makes none of its files obsolete.
  const bool may_be_left_out =
      view_.get_group(context_.self.node).seal || known_.view_number > view_.number;
  context_.transport.send(
      {context_.self.node, kLogActor},
      SyncWatermark{++watermark_request_number_,
                    view_.cluster_id,
                    known_.watermark,
                    may_be_left_out ? Epoch{} : known_.durable,
                    view_.restart_epochs,
                    {known_.announced.generation, known_.announced.number - 1},
                    is_counted_disk({context_.self.node, context_.incarnation})});
}

bool ControlDurability::has_witnesses() const {
  const GroupView& group = view_.get_group(context_.self.node);
  return !group.witnesses.empty() && find_member(group.live, context_.self.node) != nullptr;
}

std::optional<Epoch> ControlDurability::find_witnessed_epoch() const {
  return has_witnesses()
             ? std::optional(std::max(unwitnessed_epoch_, std::ranges::min(witnessed_epochs_)))
             : std::nullopt;
}

// An announcement causes a watermark sync, a log sync and a sync of any witnesses, and one report
// follows them. If they take longer than an epoch, the next announcement is answered at once too.
void ControlDurability::send_report(TimePoint now) {
  const std::optional<Epoch> witnessed = find_witnessed_epoch();
  const bool has_synced_all = !is_syncing_watermark() &&
                              std::min(disk_.closed_epoch, witnessed.value_or(disk_.closed_epoch)) >
                                  closed_at_announcement_;
  const std::uint32_t remaining_count = has_synced_all ? 0 : 1;
  if (is_frozen_ || unanswered_announcement_count_ <= remaining_count) {
    return;
  }
  const bool is_stalled = is_watermark_sync_overdue(now);
  if (!is_disk_report_current() && !is_stalled && !disk_.has_error) {
    return;
  }
  unanswered_announcement_count_ = remaining_count;
  EpochReport report{
      .term = view_.get_group(context_.self.node).term,
      .announced = known_.announced,
      .closed = is_disk_report_current() ? disk_.closed_epoch : Epoch{},
      .witnessed = witnessed,
      .last_write_epoch = disk_.last_write_epoch,
      .disk = get_disk_summary().value_or(DiskSummary{}),
      .has_disk_failure = disk_.has_error || is_stalled,
      .stop_phase = known_.stop_phase,
      .is_fenced = known_.stop_phase >= StopPhase::kRefusingRequests && pending_fence_count_ == 0,
      .backlog_limit = get_backlog_limit(now),
      .stop_view = known_.stop_view,
      .subscriptions = subscriptions_};
  if (leader_) {
    handle_report({context_.self.node, context_.incarnation}, std::move(report), now);
  } else {
    send_to_peer(view_.leader, report);
  }
}

// The log actor reports nothing during its first slow batch, but the watermark waits behind it.
std::uint64_t ControlDurability::get_backlog_limit(TimePoint now) const {
  const Duration duration = now - watermark_request_time_;
  if (disk_.backlog_limit > 0 || !is_syncing_watermark() ||
      duration < settings_.epoch_interval / 2) {
    return disk_.backlog_limit;
  }
  return LogRateMeter::estimate_stall_limit(settings_, context_.get_worker_count(),
                                            disk_.peak_backlog_limit, duration);
}

bool ControlDurability::is_counted_disk(Member member) const {
  return contains_member(view_.get_group(context_.self.node).list_counted_disks(), member);
}

void ControlDurability::send_log_allowance() {
  const Member self{context_.self.node, context_.incarnation};
  if (!disk_.log_allowance && !log_allowances_.contains(self)) {
    return;
  }
  const LogAllowance allowance{known_.announced, disk_.log_allowance};
  for (const NodeId peer : view_.topology.list_peers(self.node)) {
    send_to_peer(peer, allowance);
  }
  log_allowances_[self] = allowance;
}

void ControlDurability::update_log_limit() {
  SetLogLimit limit;
  for (const SlowGroup& slow : known_.slow_groups) {
    if (slow.group == view_.topology.get_group(context_.self.node)) {
      limit = {slow.closed, slow.backlog_limit / context_.get_worker_count()};
    }
  }
  std::erase_if(log_allowances_, [&](const auto& entry) {
    const auto& [member, allowance] = entry;
    const Epoch expiry{allowance.announced.generation,
                       allowance.announced.number + kMaxSilentEpochCount};
    return expiry < known_.announced || !is_counted_disk(member) || !allowance.byte_count;
  });
  for (const auto& [member, allowance] : log_allowances_) {
    const std::uint64_t share = allowance.byte_count.value() / context_.get_worker_count();
    limit.epoch_bytes = std::min(limit.epoch_bytes.value_or(share), share);
  }
  if (std::exchange(log_limit_, limit) != limit) {
    send_to_workers(limit);
  }
}

void ControlDurability::update_workers(TimePoint now) {
  const Epoch durable =
      std::max(known_.durable, Epoch{view_.get_generation(), get_first_epoch(view_).number - 1});
  const Duration lag = settings_.epoch_interval *
                       static_cast<std::int64_t>(known_.announced.number - durable.number);

  EpochUpdate update{known_.announced, known_.watermark, known_.durable};
  update.may_need_recovery = known_.silent_group || now >= announcement_deadline_;
  update.interval_nanoseconds = known_.interval_nanoseconds;
  if (known_.stop_phase != StopPhase::kRunning) {
    update.write_refusal = Status(ErrorCode::kUnavailable, kStopReason);
  } else if (lag > settings_.max_durable_lag) {
    update.write_refusal = make_error(
        ErrorCode::kUnavailable,
        "the durable epoch {} is {} ms old; expected at most durability.max_durable_lag ({} ms)",
        known_.durable, lag / 1ms, settings_.max_durable_lag / 1ms);
  } else if (update.may_need_recovery) {
    update.write_refusal = make_error(
        ErrorCode::kUnavailable, "{} is silent, and a cluster recovery would discard new writes",
        known_.silent_group ? fmt::format("group {}", *known_.silent_group) : "the leader");
  }
  const bool is_refusal_changed =
      update.write_refusal.is_ok() != worker_update_.write_refusal.is_ok();
  const bool is_live = contains_member(view_.get_group(context_.self.node).live,
                                       {context_.self.node, context_.incarnation});
  if (is_refusal_changed && !update.write_refusal.is_ok() && is_live) {
    spdlog::warn("refusing writes: {}", update.write_refusal.get_message());
    context_.metrics
        .get_counter("write_refusal_periods_total",
                     "Write refusals for a stop, a lagging disk or a silent group")
        .add();
  }
  if (is_refusal_changed || update.may_need_recovery != worker_update_.may_need_recovery ||
      std::tie(update.announced, update.watermark, update.durable) !=
          std::tie(worker_update_.announced, worker_update_.watermark, worker_update_.durable)) {
    worker_update_ = std::move(update);
    send_to_workers(worker_update_);
  }
}

}  // namespace tessdb
