#include "cluster/membership/local_replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/membership/diagnostics.h"

namespace tessdb {
namespace {

bool are_earlier_seals_obsolete(const View& view, Epoch durable) {
  const auto needs_earlier_seals = [&](const GroupView& group) {
    return !group.earlier_seals.empty() && group.seal &&
           (group.seal->state == SealState::kSealing || durable < group.seal->epoch);
  };
  return !std::ranges::all_of(view.groups, std::ranges::empty, &GroupView::earlier_seals) &&
         std::ranges::none_of(view.groups, needs_earlier_seals);
}

KeptEpochState find_kept_epoch_state(const std::optional<DiskSummary>& disk, Epoch kept) {
  if (!disk) {
    return KeptEpochState::kPending;
  }
  if (disk->can_restore(kept)) {
    return KeptEpochState::kRestorable;
  }
  const auto is_later = [&](const EpochRange& range) {
    return range.first > kept && range.first.generation == kept.generation;
  };
  return std::ranges::any_of(disk->restorable, is_later) ? KeptEpochState::kPassed
                                                         : KeptEpochState::kPending;
}

void describe_disk_faults(const ControlDurability& durability, NodeStatus& status) {
  if (durability.has_unhealthy_disk(status.process.node)) {
    status.reason = "the disk is full, fails or lags";
  }
  // A stop ends by itself, and the view planner explains a silent group.
  const EpochUpdate& epochs = durability.get_epochs();
  if (epochs.write_refusal.is_ok() || epochs.may_need_recovery ||
      durability.get_stop_phase() != StopPhase::kRunning) {
    return;
  }
  status.is_blocked = true;
  status.reason = fmt::format("writes are refused, because {}", epochs.write_refusal.get_message());
  std::vector<NodeId> nodes = status.view->topology.list_members();
  std::erase_if(nodes, [&](NodeId node) { return !durability.has_unhealthy_disk(node); });
  if (!nodes.empty()) {
    status.reason +=
        fmt::format("; the disks of {} are full, fail or lag, and each group needs one that works",
                    describe_processes(nodes));
  }
}

}  // namespace

LocalReplica::LocalReplica(const ActorContext& context, ControlDurability& durability)
    : context_(context),
      self_{context.self.node, context.incarnation},
      durability_(durability),
      workers_(context),
      flap_damper_(context.config.membership) {}

void LocalReplica::record_view(const std::optional<View>& previous, const View& view,
                               TimePoint now) {
  const GroupView& group = view.get_group(self_.node);
  const bool is_same_generation = previous && previous->get_generation() == view.get_generation();
  has_complete_memory_ &= is_same_generation && contains_member(group.live, self_);
  for (const NodeId node : view.topology.list_peers(self_.node)) {
    const bool was_live =
        is_same_generation && find_member(previous->get_group(self_.node).live, node) != nullptr;
    const bool is_live = find_member(group.live, node) != nullptr;
    if (was_live && !is_live) {
      record_removal(node, now);
    } else if (is_live && !was_live) {
      flap_damper_.record_admission(node, now);
    }
  }
  install_view(view, false, now);
  if (std::exchange(is_fencing_, false)) {
    durability_.set_frozen(false);
  }
}

void LocalReplica::install_view(const View& view, bool is_in_service, TimePoint now) {
  if (view.number != placed_view_) {
    placed_view_ = view.number;
    group_peers_ = view.topology.list_peers(self_.node);
    durability_.set_placement(view);
  }
  // Other nodes address the workers by the view's count, so a restart with another one waits.
  if (view.topology.get_worker_count(self_.node) != context_.get_worker_count()) {
    return;
  }
  if (view.number == installed_view_ || (installed_view_ == ViewNumber{} && !is_in_service &&
                                         get_node_state(view, self_) == NodeState::kJoining)) {
    return;
  }
  TESSDB_CHECK(view.number > installed_view_, "view {} follows view {}", view.number,
               installed_view_);
  installed_view_ = view.number;
  workers_.install_view(view);
  durability_.install_view(view, now);
}

bool LocalReplica::install_provisional_view(const View& view) {
  if (is_fencing_ || view.number.value != installed_view_.value + 1) {
    return false;
  }
  spdlog::info("provisional view {} [{}]", view.number, format_groups(view));
  context_.metrics
      .get_counter("provisional_views_total", "Views that the node used before they were synced")
      .add();
  workers_.install_view(view);
  return true;
}

void LocalReplica::start_fenced_fetch(const View& view) {
  if (is_fencing_ && view.topology.get_worker_count(self_.node) == context_.get_worker_count()) {
    install_restore_view(view);
  }
}

void LocalReplica::inherit_logs(const ExitRecord& record) {
  workers_.inherit_logs(record);
  durability_.inherit_epochs(record.announced_epoch, record.durable_epoch);
}

// The workers contact no peer until a view lists this process, with its worker count.
void LocalReplica::start_inherited_restore(const View& view) {
  if (installed_view_ == ViewNumber{} && restore_view_ != view.number) {
    View local_view = view;
    local_view.topology.nodes[self_.node.value].description.worker_count =
        context_.get_worker_count();
    install_restore_view(local_view);
  }
}

void LocalReplica::install_restore_view(const View& view) {
  if (installed_view_ == ViewNumber{} && std::exchange(restore_view_, view.number) != view.number) {
    workers_.install_view(view);
  }
}

void LocalReplica::start_fence(const View& view) {
  if (std::exchange(is_fencing_, true)) {
    return;
  }
  spdlog::warn("ending the service of view {} for a cluster recovery", view.number);
  context_.metrics.get_counter("recovery_fences_total", "Stops of service for a cluster recovery")
      .add();
  durability_.set_frozen(true);
  workers_.set_serving({false, "cluster recovery is starting"});
  workers_.start_fence(view.number);
}

TimePoint LocalReplica::update_report(const View& view, NodeReport& report, TimePoint now) {
  const GroupView& group = view.get_group(self_.node);
  workers_.fill_report(view, report);
  record_replication(group, report.replication, now);
  report.replication.lacks_inherited_log |= should_end_succession(view, report.replication, now);
  limit_promotion_time(group, report, now);
  report.sealed_logs = workers_.collect_sealed_logs(view);
  report.is_return_durable = group.seal && !group.is_offline() &&
                             durability_.get_epochs().durable >= group.seal->resume_epoch;
  report.are_earlier_seals_obsolete =
      are_earlier_seals_obsolete(view, durability_.get_epochs().durable);
  report.has_complete_memory = has_complete_memory_;
  report.has_complete_disk = has_complete_memory_ && durability_.is_durable_replica(self_.node);
  report.has_bad_disk |= durability_.has_unhealthy_disk(self_.node);
  update_slow_disk(view, now);
  report.has_bad_disk |= is_disk_too_slow_;
  // A new leader lists no unhealthy disk at first, and the group would return at once.
  report.has_bad_disk |= group.is_offline() && (durability_.has_disk_error() ||
                                                durability_.is_watermark_sync_overdue(now));
  // Without a watermark, a node that became the last replica would block a cluster recovery.
  report.has_bad_disk |=
      get_node_state(view, self_) == NodeState::kJoining && durability_.lacks_watermark();
  report.has_stalled_restore = !has_complete_memory_ &&
                               report.replication.log_state == LogState::kRestoring &&
                               (disk_actors_.detect_stall(now) || report.cannot_sync_votes ||
                                durability_.is_watermark_sync_overdue(now));
  if (const Epoch durable = durability_.get_epochs().durable;
      std::exchange(durable_epoch_, durable) != durable || !has_complete_memory_) {
    durable_epoch_time_ = now;
  }
  report.blocks_durable_epoch =
      is_disk_too_slow_ ||
      (report.has_bad_disk &&
       now - durable_epoch_time_ > context_.config.durability.max_durable_lag * 4 / 5);
  report.lagging_groups = durability_.list_lagging_groups();
  if (view.last_kept_epoch) {
    report.kept_epoch_state =
        find_kept_epoch_state(durability_.get_disk_summary(), *view.last_kept_epoch);
  } else if (view.is_discarding_epochs) {
    report.watermark = std::max(durability_.get_epochs().watermark,
                                durability_.get_disk_summary().value_or(DiskSummary{}).watermark);
  }
  durability_.report_copies(view, report.placement, now);
  if (is_fencing_ && workers_.is_fenced(view.number)) {
    report.fenced_disk = durability_.get_disk_summary();
  }
  return hold_learners(view, report, now);
}

void LocalReplica::fill_status(NodeStatus& status, TimePoint now) const {
  status.copied_bytes = copy_.copied_bytes;
  status.copy_total_bytes = copy_.total_bytes;
  if (copy_.copied_bytes > 0 && copy_.total_bytes > copy_.copied_bytes) {
    const double remaining_ratio =
        static_cast<double>(copy_.total_bytes - copy_.copied_bytes) / copy_.copied_bytes;
    status.copy_time_remaining =
        std::chrono::duration_cast<Duration>((now - copy_.start_time) * remaining_ratio);
  }
  status.announced_epoch = durability_.get_epochs().announced;
  status.durable_epoch = durability_.get_epochs().durable;
  if (status.is_serving) {
    describe_disk_faults(durability_, status);
  }
}

// Such a node rejoins as after a loss of its memory, which the witnesses of its group cover.
bool LocalReplica::should_end_succession(const View& view, const WorkerReport& workers,
                                         TimePoint now) {
  const GroupView& group = view.get_group(self_.node);
  const Member* suspended = find_member(group.suspended, self_.node);
  const bool is_waiting_needlessly = workers.is_reading_witness_files &&
                                     workers.has_bad_witness_disk && suspended != nullptr &&
                                     *suspended != self_ && installed_view_ == view.number &&
                                     !group.is_offline() && !group.is_promoting;
  unread_files_time_ = is_waiting_needlessly ? std::min(unread_files_time_, now) : kNever;
  return unread_files_time_ < now - context_.config.durability.disk_timeout;
}

// No epoch becomes durable during a promotion, and over a congested link the workers may get no
// answer from which they could tell their rate. The group then goes offline instead.
void LocalReplica::limit_promotion_time(const GroupView& group, NodeReport& report, TimePoint now) {
  const bool is_promoting = group.is_promoting && contains_member(group.live, self_);
  promotion_start_time_ = is_promoting ? std::min(promotion_start_time_, now) : kNever;
  if (promotion_start_time_ < now - context_.config.durability.max_durable_lag / 4 &&
      report.has_congested_link && report.replication.log_state == LogState::kBehind) {
    report.replication.log_state = LogState::kFarBehind;
  }
}

// If many groups have slow disks, taking each offline would cost more than the refusal of writes.
void LocalReplica::update_slow_disk(const View& view, TimePoint now) {
  const DurabilitySettings& settings = context_.config.durability;
  const GroupView& group = view.get_group(self_.node);
  const bool had_slow_sync = slow_sync_time_ > now - settings.disk_timeout;
  if (durability_.get_watermark_sync_age(now) > settings.max_durable_lag / 8) {
    slow_sync_start_time_ = had_slow_sync ? slow_sync_start_time_ : now;
    slow_sync_time_ = now;
  }
  const EpochUpdate& epochs = durability_.get_epochs();
  const bool is_lag_near_limit =
      epochs.durable.generation == epochs.announced.generation &&
      settings.epoch_interval *
              static_cast<std::int64_t>(epochs.announced.number - epochs.durable.number) >
          settings.max_durable_lag * 9 / 10;
  // A stall that had ended before the last peer stopped says nothing about the disk.
  last_peer_time_ = group.live == std::vector{self_} ? last_peer_time_ : now;
  const bool is_only_cause =
      slow_sync_time_ > last_peer_time_ && has_complete_memory_ &&
      now - slow_sync_start_time_ > settings.max_durable_lag / 2 &&
      durability_.count_slow_groups() <= std::max<std::size_t>(1, view.groups.size() / 4);
  is_disk_too_slow_ = had_slow_sync && (is_disk_too_slow_ || (is_lag_near_limit && is_only_cause));
}

void LocalReplica::record_removal(NodeId node, TimePoint now) {
  if (const Duration delay = flap_damper_.record_removal(node, now); delay > Duration{}) {
    spdlog::warn("node {} flaps; delaying its readmission by {} ms", node, delay / 1ms);
    context_.metrics
        .get_counter("delayed_readmissions_total", "Readmissions delayed because a node flaps")
        .add();
  }
}

// Takes the copy progress out of `replication`, because each change of the report is published.
void LocalReplica::record_replication(const GroupView& group, WorkerReport& replication,
                                      TimePoint now) {
  has_complete_memory_ |= replication.is_started && contains_member(group.live, self_);
  if (copy_.copied_bytes == 0 || replication.copied_bytes < copy_.copied_bytes) {
    copy_.start_time = now;
  }
  copy_.copied_bytes = std::exchange(replication.copied_bytes, 0);
  copy_.total_bytes = std::exchange(replication.copy_total_bytes, 0);
  if (replication.needs_new_term &&
      std::exchange(stalled_learner_term_, group.term) != group.term) {
    for (const NodeId node : group_peers_) {
      if (find_member(group.live, node) == nullptr) {
        record_removal(node, now);
      }
    }
  }
}

TimePoint LocalReplica::hold_learners(const View& view, NodeReport& report, TimePoint now) {
  const GroupView& group = view.get_group(self_.node);
  std::vector<NodeId> held_nodes;
  TimePoint deadline = kNever;
  for (const NodeId node : group_peers_) {
    if (find_member(group.live, node) != nullptr) {
      continue;
    }
    // A degraded node is itself the likely cause of its peers' suspensions and stalls.
    const TimePoint readmission_time =
        is_degraded(report) ? now : flap_damper_.get_readmission_time(node);
    if (readmission_time > now) {
      deadline = std::min(deadline, readmission_time);
    }
    if (readmission_time > now || has_suspicion(report, node, Fault::kSlow)) {
      held_nodes.push_back(node);
    }
  }
  if (report.has_bad_disk || report.is_draining || report.yields_to_peer) {
    held_nodes.push_back(self_.node);
  }
  std::erase_if(report.replication.ready_learners, [&](const WorkerReport::ReadyLearner& ready) {
    return std::ranges::count(held_nodes, ready.learner.node) > 0;
  });
  workers_.hold_learners({std::move(held_nodes), is_degraded(report), report.is_draining});
  return deadline;
}

}  // namespace tessdb
