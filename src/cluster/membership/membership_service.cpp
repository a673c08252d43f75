#include "cluster/membership/membership_service.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/succession.h"
#include "cluster/membership/takeover_status.h"
#include "cluster/membership/view_delta.h"
#include "cluster/membership/view_metrics.h"

namespace tessdb {
namespace {

// In a cluster of one group, a slow link delays no other, and may lead to a remote replica.
bool has_better_link(const View& view, const NodeReport& peer, const NodeReport& self) {
  return !peer.has_lossy_link &&
         (self.has_lossy_link ||
          (self.has_slow_link && !peer.has_slow_link && !has_one_unsealed_group(view)));
}

bool has_bad_arbitrator_disk(const NodeReport& report) {
  return report.has_bad_disk || report.cannot_sync_votes || report.replication.has_bad_witness_disk;
}

}  // namespace

MembershipService::MembershipService(const ActorContext& context, ControlDurability* durability)
    : context_(context),
      acceptor_(context),
      peers_(context.config, {context.self.node, context.incarnation}),
      heartbeats_(context, peers_),
      view_changer_(context, acceptor_, peers_, heartbeats_),
      serving_gauge_(context.metrics.get_gauge("serving", "1 if the process accepts requests")),
      arbitrator_gauge_(context.metrics.get_gauge(
          "arbitrator_reachable", "0 if the arbitrator does not answer this process")) {
  if (durability != nullptr) {
    replica_.emplace(context, *durability);
  } else {
    witness_workers_.emplace(context);
  }
}

void MembershipService::handle_message(const Message& message, TimePoint now) {
  // The sender may be a node that this process does not know yet.
  if (is_ready_) {
    dispatch_message<ChosenView>(
        message, [&](ChosenView& chosen) { handle_chosen_view(std::move(chosen.proposal), now); });
  }
  if (message.sender.node != context_.self.node && !is_peer(message.sender)) {
    return;
  }
  acceptor_.handle_message(message, now);
  if (replica_) {
    replica_->handle_message(message);
  } else {
    witness_workers_->handle_message(message);
  }
  dispatch_message<ViewVote>(message, [&](ViewVote& vote) {
    view_changer_.handle_vote({message.sender.node, message.incarnation}, std::move(vote));
  });
  dispatch_message<ProvisionalView>(message, [&](ProvisionalView& provisional) {
    handle_provisional_view(std::move(provisional.view));
  });
  if (is_ready_ && is_peer(message.sender)) {
    dispatch_message<Heartbeat>(message, [&](Heartbeat& heartbeat) {
      // The sender's progress query may still be waiting for a connection. The reply to this
      // heartbeat must already report a stall.
      if (heartbeat.report.has_congested_link &&
          has_suspicion(heartbeat.report, context_.self.node, Fault::kSilent)) {
        for (std::uint32_t index = 0; index < context_.get_worker_count(); ++index) {
          const ActorIndex worker = get_worker_endpoint(context_.self.node, index).actor_index;
          stall_detector_.record_progress(worker, context_.process.get_thread_progress(worker),
                                          now);
        }
        if (stall_detector_.detect_stall(now)) {
          update_report(now);
        }
      }
      handle_heartbeat({message.sender.node, message.incarnation}, heartbeat, now);
    });
  } else if (!acceptor_.is_ready() && acceptor_.is_save_overdue(now) && is_peer(message.sender)) {
    answer_probe_without_disk(message);
  }
}

// The reply proves that the earlier process has ended, which a cluster recovery may wait for.
void MembershipService::answer_probe_without_disk(const Message& message) {
  dispatch_message<Heartbeat>(message, [&](const Heartbeat& probe) {
    if (!probe.answered_probe) {
      context_.transport.send(
          message.sender,
          Heartbeat{.sequence = 1,
                    .answered_probe = HeartbeatStamp{message.incarnation, probe.time},
                    .report = {.cannot_sync_votes = true}});
    }
  });
}

void MembershipService::handle_link_failure(Endpoint peer, LinkFailure failure,
                                            std::string_view reason, TimePoint now) {
  if (is_ready_ && is_peer(peer)) {
    heartbeats_.handle_link_failure(peer.node, failure, reason, now);
  }
}

TimePoint MembershipService::poll(TimePoint now) {
  start_if_ready(now);
  TimePoint deadline = kNever;
  if (is_ready_) {
    update_report(now);
    deadline = heartbeats_.poll(now);
    if (get_view() && get_stop_phase() < StopPhase::kStopped && !has_history_conflict(now)) {
      while (std::optional<Proposal> chosen = view_changer_.poll(now)) {
        count_view_changes(context_.metrics, *get_view(), chosen->view);
        publish_view(std::move(*chosen), now);
      }
      deadline = std::min(deadline, view_changer_.get_deadline());
    }
    update_replica(now);
    deadline = std::min(deadline, update_report(now));
    exit_if_retired();
    exit_if_rejected(now);
    if (replica_ && get_view()) {
      ack_set_contact_.update_contact(*get_view(), {context_.self.node, context_.incarnation},
                                      peers_.get_self().report, now);
    }
  }
  update_serving(now);
  arbitrator_gauge_.set(peers_.get_fault(kArbitratorId) == Fault::kNone);
  return std::min({deadline, acceptor_.poll(now),
                   has_quorum(now) ? heartbeats_.get_quorum_deadline() : kNever});
}

void MembershipService::publish_view(Proposal chosen, TimePoint now) {
  TESSDB_CHECK(is_ready_);
  ChosenView message{std::move(chosen)};
  const Topology& topology = message.proposal.view.topology;
  context_.learn_addresses(topology);
  const View& base = get_view() ? *get_view() : message.proposal.view;
  ViewBroadcast broadcast(base, message);
  for (NodeId node; node.value < topology.nodes.size(); ++node.value) {
    if (node != context_.self.node &&
        (topology.has_process(node) || get_topology().has_process(node))) {
      broadcast.send_to(context_.transport, node,
                        node.value < peers_.get_peers().size() &&
                            peers_.get_peer(node).report.view == base.number);
    }
  }
  handle_chosen_view(std::move(message.proposal), now);
}

NodeState MembershipService::get_state() const {
  return get_view() ? get_node_state(*get_view(), {context_.self.node, context_.incarnation})
                    : NodeState::kJoining;
}

NodeStatus MembershipService::get_status(TimePoint now) const {
  const NodeReport& report = peers_.get_self().report;
  // Without evidence of a quorum, a later view may have committed without this node.
  NodeStatus status{.process = {context_.self.node, context_.incarnation},
                    .pid = context_.process.get_pid(),
                    .state = get_state(),
                    .view = get_view(),
                    .is_serving = serving_.is_serving,
                    .reason = serving_.reason,
                    .has_complete_memory = report.has_complete_memory && has_quorum(now),
                    .has_complete_disk = report.has_complete_disk && has_quorum(now),
                    .is_draining = admin_requests_.is_draining};
  fill_takeover_status(report.replication, status);
  if (replica_) {
    replica_->fill_status(status, now);
  } else if (report.replication.has_bad_witness_disk && get_view() &&
             is_arbitrator_witness(*get_view())) {
    status.is_blocked = true;
    status.reason =
        "the arbitrator's disk is full, fails or stalls, and the groups with absent nodes stop "
        "once their logs have filled its memory";
  }
  if (replica_ && report.has_slow_link && status.state != NodeState::kLive) {
    status.reason = "the node's link is slow";
  }
  if (report.yields_to_peer && report.has_cpu_shortage && status.state != NodeState::kLive) {
    status.reason = "the node's host withholds CPU time";
  }
  if (replica_ && status.state == NodeState::kLive && !report.has_complete_memory) {
    // After a cluster recovery, a durable epoch shows that every primary serves.
    const View& view = *get_view();
    if (view.live_since[context_.self.node.value] == Term{} && view.get_generation() > 1 &&
        status.durable_epoch.generation == view.get_generation()) {
      status.reason = "the node is restoring its backup partitions";
    } else {
      status.state = NodeState::kJoining;
      status.is_serving = false;
      status.reason = "the group is restoring its partitions";
    }
  }
  if (replica_ && get_view() && get_view()->get_group(context_.self.node).is_sealed()) {
    status.reason = describe_return(*get_view(), context_.self.node, report);
  }
  if (!acceptor_.get_disk_status().is_ok()) {
    status.reason = fmt::format("the voter state is inaccessible: {}", acceptor_.get_disk_status());
  } else if (const Blocker* blocker = find_blocker(now)) {
    status.is_blocked = true;
    status.reason = blocker->reason;
    status.awaited_nodes = blocker->awaited_nodes;
    status.allows_declaration = blocker->allows_declaration;
  }
  return status;
}

bool MembershipService::is_peer(Endpoint endpoint) const {
  return endpoint.actor_index == kControlActor && endpoint.node != context_.self.node &&
         endpoint.node.value < peers_.get_peers().size();
}

void MembershipService::handle_heartbeat(Member sender, Heartbeat& heartbeat, TimePoint now) {
  const std::optional<View>& view = get_view();
  const bool is_foreign =
      view && heartbeat.cluster_id != ClusterId{} && heartbeat.cluster_id != view->cluster_id;
  if (is_foreign) {
    return;
  }
  if (view && have_histories_diverged(view->declaration_views, heartbeat.declaration_views)) {
    handle_diverged_peer(sender.node, heartbeat.quorum_age.has_value(), now);
    return;
  }
  remove_unknown_ids(heartbeat.report, get_topology());
  const bool is_outdated = view && heartbeat.report.view < view->number;
  if (get_topology().has_process(sender.node)) {
    heartbeats_.handle_heartbeat(sender, heartbeat, now);
  }
  if (is_outdated) {
    context_.transport.send(get_control_endpoint(sender.node), ChosenView{*acceptor_.get_chosen()});
  }
}

void MembershipService::handle_diverged_peer(NodeId peer, bool has_peer_quorum, TimePoint now) {
  const std::string cause =
      fmt::format("`cluster declare-stopped` has given {} and {} different histories",
                  get_process_name(context_.self.node), get_process_name(peer));
  history_conflict_.reason =
      cause + "; stop the processes of one of them and erase their data directories";
  if (now >= history_conflict_deadline_) {
    spdlog::error("{}", history_conflict_.reason);
  }
  history_conflict_deadline_ =
      now + context_.config.membership.get_quorum_timeout() +
      std::ssize(peers_.get_peers()) * kControlHeartbeatInterval;  // One rotation of its probes.
  if (has_peer_quorum && has_history_conflict(now)) {
    context_.process.request_exit(make_error(
        ErrorCode::kFailedPrecondition,
        "{}, and the other one is in service; erase this data directory to rejoin", cause));
  }
}

bool MembershipService::has_history_conflict(TimePoint now) const {
  return now < history_conflict_deadline_ && get_state() != NodeState::kLive;
}

void MembershipService::handle_chosen_view(Proposal chosen, TimePoint now) {
  const std::optional<View>& current = get_view();
  const View& view = chosen.view;
  // A new node waits for the view that adds it.
  if (!is_well_formed(view) || context_.self.node.value >= view.topology.nodes.size() ||
      (current && (view.cluster_id != current->cluster_id || view.number <= current->number ||
                   have_histories_diverged(view.declaration_views, current->declaration_views)))) {
    return;
  }
  if (Status status = check_compatibility(view, context_.self.node); !status.is_ok()) {
    context_.process.request_exit(std::move(status));
    return;
  }
  spdlog::info("view {}: {} [{}]", view.number, chosen.cause, format_groups(view));
  if (!current && !has_data_files_ && view.is_discarding_epochs) {
    joined_discarding_generation_ = view.get_generation();
  }
  acceptor_.record_chosen(std::move(chosen));
  install_view(acceptor_.get_chosen()->view, now);
}

void MembershipService::handle_provisional_view(View view) {
  const std::optional<View>& current = get_view();
  if (current && replica_ && is_well_formed(view) && view.cluster_id == current->cluster_id &&
      view.topology.nodes == current->topology.nodes && replica_->install_provisional_view(view)) {
    provisional_view_ = std::move(view);
  }
}

void MembershipService::install_view(const View& view, TimePoint now) {
  provisional_view_.reset();
  if (!get_view()) {
    context_.process.set_cluster_id(view.cluster_id);
  }
  if (replica_ && acceptor_.has_saved_view()) {
    replica_->record_view(get_view(), view, now);
  } else if (witness_workers_) {
    witness_workers_->install_view(view);
  }
  record_own_state(view, now);
  view_changer_.start_instance();
  peers_.install_view(view, now);
  heartbeats_.handle_view_change();
  context_.learn_addresses(view.topology);
  set_view_gauges(context_.metrics, view, {context_.self.node, context_.incarnation});
  update_report(now);
}

void MembershipService::record_own_state(const View& next, TimePoint now) {
  const bool is_suspended =
      get_node_state(next, {context_.self.node, context_.incarnation}) == NodeState::kSuspended;
  if (is_suspended == (get_state() == NodeState::kSuspended)) {
    return;
  }
  is_suspension_repeated_ =
      is_suspended && resumption_time_ > now - 3 * context_.config.membership.max_readmission_delay;
  if (!is_suspended) {
    resumption_time_ = now;
  }
}

// A process without a view also waits for its disk summary, which tells whether it is empty.
void MembershipService::start_if_ready(TimePoint now) {
  if (is_ready_ || has_retired_ || !acceptor_.is_ready()) {
    return;
  }
  if (const std::optional<Proposal>& chosen = acceptor_.get_chosen()) {
    spdlog::info("the disk holds view {} of cluster {:016x}", chosen->view.number,
                 chosen->view.cluster_id);
    pass_exit_record_to_workers();
    install_view(chosen->view, now);
  } else if (replica_) {
    const std::optional<DiskSummary> summary = replica_->get_durability().get_disk_summary();
    if (!summary) {
      return;
    }
    has_data_files_ = summary->watermark_state != WatermarkState::kAbsent;
  }
  is_ready_ = true;
  next_rejection_check_ = now + context_.config.membership.get_quorum_timeout();
}

void MembershipService::pass_exit_record_to_workers() {
  if (replica_) {
    replica_->inherit_logs(get_exit_record());
  } else {
    witness_workers_->inherit_logs(get_exit_record());
  }
}

void MembershipService::update_predecessors(NodeReport& report) {
  const ExitRecord& record = get_exit_record();
  if (!record.incarnations.empty() && !record.covers(context_.incarnation) &&
      (get_state() != NodeState::kJoining || report.replication.lacks_inherited_log)) {
    acceptor_.discard_exit_record();
    pass_exit_record_to_workers();
  }
  report.predecessors = record.incarnations;
  std::erase(report.predecessors, context_.incarnation);
}

void MembershipService::exit_if_retired() {
  if (!get_topology().has_process(context_.self.node) && std::exchange(is_ready_, false)) {
    spdlog::info("exiting: node {} is retired, and its data directory can be deleted",
                 context_.self.node);
    has_retired_ = true;
    context_.process.request_exit({});
  }
}

// One rejection may come from a misconfigured peer. Two, without any answer, show that this process
// is the misconfigured one.
void MembershipService::exit_if_rejected(TimePoint now) {
  if (now < next_rejection_check_) {
    return;
  }
  next_rejection_check_ = now + context_.config.membership.get_quorum_timeout();
  std::vector<std::string_view> rejections;
  for (const PeerTable::Peer& peer : peers_.get_peers()) {
    if (peer.report_sequence > 0) {
      next_rejection_check_ = kNever;
      return;
    }
    if (!peer.rejection.empty()) {
      rejections.push_back(peer.rejection);
    }
  }
  if (rejections.size() >= 2) {
    context_.process.request_exit(make_error(ErrorCode::kFailedPrecondition,
                                             "cannot join the cluster: {}", rejections.front()));
  }
}

bool MembershipService::is_fence_requested() const {
  return std::ranges::any_of(peers_.get_peers(), [&](const PeerTable::Peer& peer) {
    return peer.report.requests_fence && peer.report.view == get_view()->number;
  });
}

// The cluster ID reaches the disk before any data does, so `cluster init` never overwrites data.
void MembershipService::update_replica(TimePoint now) {
  if (!replica_ || !acceptor_.has_saved_view()) {
    return;
  }
  const View& view = *get_view();
  if (is_fence_requested()) {
    replica_->start_fence(view);
    if (std::ranges::any_of(peers_.get_peers(), [&](const PeerTable::Peer& peer) {
          return peer.report.blocker.needs_witness_logs && peer.report.view == view.number;
        })) {
      replica_->start_fenced_fetch(view);
    }
  }
  const bool has_log_source =
      !view.get_group(context_.self.node).has_ack_set() ||
      std::ranges::any_of(view.get_group(context_.self.node).get_ack_set(), [&](Member member) {
        return peers_.get_peer(member.node).incarnation == member.incarnation;
      });
  // If only the arbitrator's log is left, a quorum may need the operator. The node restores first.
  const bool has_arbitrator_log =
      view.get_group(context_.self.node).is_witnessed_by_arbitrator() &&
      peers_.get_peer(kArbitratorId).incarnation == view.arbitrator.incarnation;
  // With only a recovery quorum, the next view may need the promotion of this node.
  const bool has_proposer =
      std::ranges::any_of(peers_.get_peers(), [&](const PeerTable::Peer& peer) {
        return peer.report.is_proposer && peer.report.view == view.number;
      });
  replica_->install_view(view,
                         has_log_source &&
                             (has_quorum(now) || has_arbitrator_log || has_proposer) &&
                             !replica_->is_fencing(),
                         now);
  if (is_successor(view, context_.self.node, peers_.get_self().report)) {
    replica_->start_inherited_restore(view);
  }
}

TimePoint MembershipService::update_report(TimePoint now) {
  NodeReport report{.is_voter = acceptor_.is_voter(),
                    .is_empty = !get_view() && !has_data_files_,
                    .has_bad_disk = !acceptor_.get_disk_status().is_ok(),
                    .is_draining = admin_requests_.is_draining,
                    .has_lossy_link = heartbeats_.has_lossy_link(),
                    .declared_stopped = admin_requests_.declared_stopped,
                    .min_restart_epoch = admin_requests_.min_restart_epoch,
                    .requested_version = admin_requests_.requested_version};
  report.site_change = admin_requests_.site_change;
  report.subscription_term = admin_requests_.subscription_term;
  report.has_slow_link = heartbeats_.has_slow_link();
  report.has_cpu_shortage = admin_requests_.has_cpu_shortage;
  report.has_congested_link = heartbeats_.get_congestion().is_often_congested();
  report.has_stalled_worker = stall_detector_.detect_stall(now);
  report.has_stopped_voter = acceptor_.has_stopped_voter();
  report.has_replaced_disk = acceptor_.has_replaced_disk();
  report.cannot_sync_votes = acceptor_.is_save_overdue(now);
  report.description = context_.config.topology.get_description(context_.self.node);
  TimePoint deadline = kNever;
  if (get_view()) {
    report.view = get_view()->number;
    report.suspicions = peers_.list_suspicions();
    report.has_only_kept_history = joined_discarding_generation_ == get_view()->get_generation();
    view_changer_.fill_report(report);
    report.placement.desired_nodes = admin_requests_.desired_nodes;
    if (admin_requests_.placement_view == report.view) {
      report.placement.changes = admin_requests_.placement_changes;
    }
    report.placement.has_synced_view =
        acceptor_.has_synced_latest_view() &&
        (is_single_node_cluster(*get_view()) ||
         std::ranges::count(get_topology().nodes, NodeStage::kRemoved, &NodePlacement::stage) > 0);
  }
  if (get_view() && replica_) {
    report.yields_to_peer =
        std::ranges::any_of(get_view()->get_group(context_.self.node).live, [&](Member member) {
          const NodeReport& peer = peers_.get_peer(member.node).report;
          // A host that withholds CPU time also pauses, and each suspension stalls the group.
          const bool has_better_host = is_suspension_repeated_ && report.has_cpu_shortage &&
                                       !is_degraded(peer) && !peer.is_draining &&
                                       !peer.has_bad_disk;
          return member.node != context_.self.node &&
                 (has_better_link(*get_view(), peer, report) || has_better_host);
        });
    deadline = replica_->update_report(*get_view(), report, now);
  } else if (get_view()) {
    witness_workers_->fill_report(*get_view(), report);
    context_.metrics.get_gauge("disk_unhealthy", "1 while the node's disk fails, stalls or lags")
        .set(has_bad_arbitrator_disk(report) ? 1 : 0);
    if (is_fence_requested()) {
      report.fenced_disk = {.watermark = acceptor_.get_watermark()};
    }
  }
  update_predecessors(report);
  qualify_suspicions(report, now);
  if (peers_.set_own_report(std::move(report), acceptor_.has_undecided_vote())) {
    heartbeats_.publish_report(now);
  }
  return deadline;
}

// Each change of the report is published, so a brief congestion appears only with a suspicion.
void MembershipService::qualify_suspicions(NodeReport& report, TimePoint now) {
  report.has_congested_link |=
      !report.suspicions.empty() && heartbeats_.get_congestion().is_congested();
  std::erase_if(suspicion_start_times_, [&](const auto& entry) {
    return !has_suspicion(report, entry.first, Fault::kUnreachable);
  });
  for (const auto& [suspect, fault] : report.suspicions) {
    if (fault == Fault::kUnreachable &&
        now - suspicion_start_times_.try_emplace(suspect.node, now).first->second >=
            2 * context_.config.membership.get_quorum_timeout()) {
      report.confirmed_suspects.push_back(suspect.node);
    }
  }
}

void MembershipService::update_serving(TimePoint now) {
  const std::string_view reason = find_refusal_reason(now);
  if (reason == serving_.reason && reason.empty() == serving_.is_serving) {
    return;
  }
  if (reason.empty()) {
    spdlog::info("serving in view {}", get_view()->number);
  } else if (serving_.is_serving) {
    spdlog::warn("refusing requests: {}", reason);
    context_.metrics
        .get_counter("service_interruptions_total", "Times that the process stopped serving")
        .add();
  }
  serving_ = {reason.empty(), std::string(reason)};
  serving_gauge_.set(serving_.is_serving);
  if (replica_) {
    replica_->set_serving(serving_);
  }
}

// Returns an empty text if the process may serve.
std::string_view MembershipService::find_refusal_reason(TimePoint now) const {
  if (!is_ready_) {
    return "the process is reading its data directory";
  }
  if (!get_view()) {
    return "the process belongs to no cluster yet; a new cluster needs `tessdb cluster init`, and "
           "a new node `tessdb cluster reconfigure`";
  }
  if (admin_requests_.is_terminating) {
    return "the process is stopping";
  }
  if (get_stop_phase() >= StopPhase::kRefusingRequests) {
    return "the cluster is stopping";
  }
  if (replica_ && replica_->is_fencing()) {
    return "cluster recovery is in progress";
  }
  if (is_successor(*get_view(), context_.self.node, peers_.get_self().report)) {
    return "the process restores the logs of its last exit, or waits for the other processes";
  }
  if (get_state() != NodeState::kLive) {
    return "the view does not list the process as live";
  }
  if (!has_quorum(now)) {
    return "the process has no evidence of a quorum";
  }
  if (get_view()->is_discarding_epochs) {
    return "the declaration takes effect once every group has synced its memory or is offline";
  }
  return replica_ && ack_set_contact_.get_contact_time() <
                         now - context_.config.membership.get_quorum_timeout()
             ? "a replica or witness of the node's group is unreachable and cannot be replaced"
             : "";
}

// Only supervising nodes diagnose the cluster; the others repeat what one of them has reported.
const Blocker* MembershipService::find_blocker(TimePoint now) const {
  if (has_history_conflict(now)) {
    return &history_conflict_;
  }
  const NodeReport& own = peers_.get_self().report;
  if (!own.blocker.reason.empty()) {
    return &own.blocker;
  }
  for (const PeerTable::Peer& peer : peers_.get_peers()) {
    if (!serving_.is_serving && has_current_blocker(peer, now)) {
      return &peer.report.blocker;
    }
  }
  return nullptr;
}

bool MembershipService::has_current_blocker(const PeerTable::Peer& peer, TimePoint now) const {
  const PeerTable::Peer& self = peers_.get_self();
  return !peer.report.blocker.reason.empty() && peer.report.view == self.report.view &&
         (&peer == &self || peer.reported_at >= now - context_.config.membership.control_timeout);
}

bool MembershipService::is_awaited(NodeId node, TimePoint now) const {
  return std::ranges::any_of(peers_.get_peers(), [&](const PeerTable::Peer& peer) {
    return has_current_blocker(peer, now) &&
           std::ranges::count(peer.report.blocker.awaited_nodes, node) > 0;
  });
}

StopPhase MembershipService::get_stop_phase() const {
  return replica_ ? replica_->get_durability().get_stop_phase() : StopPhase::kRunning;
}

}  // namespace tessdb
