#include "cluster/node/admin_operations.h"

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/readiness.h"
#include "cluster/membership/recovery_planner.h"
#include "cluster/node/recovery_estimate.h"
#include "cluster/placement/reconfiguration.h"
#include "cluster/standby/site_service.h"
#include "protocol/log_version.h"

namespace tessdb {
namespace {

template <typename Command>
class OperationBase : public AdminOperation {
 public:
  OperationBase(const AdminEnvironment& environment, const AdminRequest& request, TimePoint now)
      : context_(environment.context),
        settings_(environment.context.config.membership),
        membership_(environment.membership),
        durability_(environment.durability),
        site_(environment.site),
        command_(std::get<Command>(request.command)),
        timeout_(std::clamp(request.timeout.value_or(settings_.command_timeout), Duration{},
                            settings_.command_timeout)),
        start_time_(now) {}

 protected:
  [[nodiscard]] bool has_timed_out(TimePoint now) const { return now >= start_time_ + timeout_; }

  [[nodiscard]] std::string describe_timeout() const {
    return fmt::format("{} ({} ms)",
                       timeout_ < settings_.command_timeout ? "--timeout" : "command_timeout",
                       timeout_ / 1ms);
  }

  // Precondition: the process has a view.
  [[nodiscard]] PeerReportSet collect_peer_reports(TimePoint now) const {
    return membership_.get_peers().collect_peer_reports(now - settings_.control_timeout);
  }

  void probe_periodically(TimePoint now) {
    if (membership_.is_ready() && now >= next_probe_time_) {
      next_probe_time_ = now + kControlHeartbeatInterval / 2;
      membership_.probe_all(now);
    }
  }

  [[nodiscard]] Status make_not_serving_error() const {
    return make_error(ErrorCode::kUnavailable, "{} does not serve; expected a serving data node",
                      describe_processes({context_.self.node}));
  }

  // Returns whether every configured process has answered since the start of the command, or
  // kUnavailable after the quorum timeout.
  Result<bool> probe_all_processes(TimePoint now) {
    std::vector<NodeId> silent_nodes;
    for (const NodeId node : membership_.get_topology().list_processes()) {
      if (!membership_.is_ready() ||
          membership_.get_peers().get_peer(node).answered_at < start_time_) {
        silent_nodes.push_back(node);
      }
    }
    if (silent_nodes.empty()) {
      return true;
    }
    if (now >= start_time_ + settings_.get_quorum_timeout()) {
      return make_error(ErrorCode::kUnavailable, "no answer from {}",
                        describe_processes(silent_nodes));
    }
    probe_periodically(now);
    return false;
  }

  const ActorContext& context_;
  const MembershipSettings& settings_;
  MembershipService& membership_;
  ControlDurability* durability_;
  SiteService& site_;
  Command command_;
  Duration timeout_;
  TimePoint start_time_;
  TimePoint next_probe_time_ = TimePoint::min();
};

template <typename Command>
class Operation;

// Only the arbitrator initializes, so two concurrent commands cannot create two clusters.
template <>
class Operation<InitCommand> final : public OperationBase<InitCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override { return "cluster init"; }

  Progress poll(TimePoint now) override {
    if (context_.self.node != kArbitratorId) {
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} received the init command; expected the arbitrator",
                        context_.self.node);
    }
    if (!is_published_) {
      return collect_processes(now);
    }
    if (membership_.has_saved_view()) {
      return fmt::format("initialized cluster {:016x}", membership_.get_view()->cluster_id);
    }
    return std::nullopt;
  }

 private:
  Progress collect_processes(TimePoint now) {
    std::vector<Member> processes;
    for (const NodeId node : membership_.get_topology().list_processes()) {
      const PeerTable::Peer& peer = membership_.get_peers().get_peer(node);
      if (membership_.is_ready() && peer.answered_at >= start_time_ && !peer.report.is_empty) {
        return make_error(ErrorCode::kAlreadyExists,
                          "the data directory of {} belongs to a cluster; expected it to be empty",
                          describe_processes({node}));
      }
      processes.push_back({node, peer.incarnation});
    }
    TESSDB_ASSIGN_OR_RETURN(have_all_answered, probe_all_processes(now));
    if (have_all_answered) {
      publish_first_view(processes, now);
    }
    return std::nullopt;
  }

  void publish_first_view(const std::vector<Member>& processes, TimePoint now) {
    // An incarnation is random and nonzero, and initializes at most one cluster.
    const ClusterId cluster_id{context_.incarnation.value};
    membership_.publish_view(
        {make_first_view(cluster_id, context_.config.topology, processes), "cluster init"}, now);
    is_published_ = true;
  }

  bool is_published_ = false;
};

template <>
class Operation<DrainCommand> final : public OperationBase<DrainCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override {
    return command_.is_forced ? "forced drain" : "drain";
  }

  [[nodiscard]] bool ends_process(const Status& result) const override {
    return command_.is_forced || result.is_ok();
  }

  [[nodiscard]] bool outlives_client() const override { return command_.is_forced; }

  Progress poll(TimePoint now) override {
    end_wait_if_stalled(now);
    end_wait_if_disks_are_bad(now);
    if (durability_ == nullptr || membership_.get_state() != NodeState::kLive) {
      return wait_until_dispensable(now);
    }
    if (last_epoch_) {
      return wait_until_durable(now);
    }
    Status refusal = check_can_leave(now);
    if (refusal.is_ok() && !command_.is_forced && needs_arbitrator() &&
        !has_heard_from_arbitrator(now)) {
      return std::nullopt;
    }
    if (refusal.is_ok()) {
      membership_.get_admin_requests().is_draining = true;
      last_live_epoch_ = get_last_possible_epoch();
      last_live_time_ = now;
      return std::nullopt;
    }
    // A node that is promoted after it has left the view does not serve yet.
    if (!command_.is_forced || (!membership_.is_serving() && !holds_volatile_commits(now))) {
      return refusal;
    }
    last_epoch_ = get_last_possible_epoch();
    start_time_ = now;
    membership_.get_admin_requests().is_terminating = true;
    return std::nullopt;
  }

 private:
  // Nothing is handed over while the cluster commits nothing, and the exit loses nothing anyway.
  void end_wait_if_stalled(TimePoint now) {
    if (!command_.is_forced || durability_ == nullptr) {
      return;
    }
    if (const Epoch durable = durability_->get_epochs().durable;
        std::exchange(durable_epoch_, durable) != durable) {
      durable_epoch_time_ = now;
    } else if (now - durable_epoch_time_ >
               2 * (settings_.get_quorum_timeout() + context_.config.durability.epoch_interval)) {
      timeout_ = {};
      is_stalled_ = true;
    }
  }

  // No view hands a replica or a witness log over to bad disks, however long this process waits.
  void end_wait_if_disks_are_bad(TimePoint now) {
    if (!command_.is_forced || !membership_.get_view()) {
      return;
    }
    probe_periodically(now);
    if (now < start_time_ + kControlHeartbeatInterval) {
      return;
    }
    const View& view = *membership_.get_view();
    const NodeId self = context_.self.node;
    const auto has_bad_disk = [&](Member member) {
      const NodeReport& report = membership_.get_peers().get_peer(member.node).report;
      return report.has_bad_disk || report.cannot_sync_votes ||
             report.replication.has_bad_witness_disk;
    };
    const auto is_receiver_bad = [&](Member member) {
      return member.node != self && has_bad_disk(member);
    };
    const auto cannot_copy_log = [&](GroupId group) {
      return std::ranges::any_of(view.groups[group.value].witnesses, is_receiver_bad);
    };
    const auto cannot_take_over = [&](Member member) {
      return member.node == self || has_bad_disk(member);
    };
    const std::vector<GroupId> groups = list_witnessed_groups();
    const bool is_live_replica =
        durability_ != nullptr && membership_.get_state() == NodeState::kLive;
    if (is_live_replica ? std::ranges::all_of(view.get_group(self).live, cannot_take_over)
                        : !groups.empty() && std::ranges::all_of(groups, cannot_copy_log)) {
      timeout_ = {};
    }
  }

  // A commit may be in an epoch that the leader has announced to other nodes only.
  [[nodiscard]] Epoch get_last_possible_epoch() const {
    const Epoch announced = durability_->get_epochs().announced;
    return {announced.generation, announced.number + 1};
  }

  // The new witnesses of this node's group may lack the commits from before its departure, so the
  // peer's memory would be their only copy.
  [[nodiscard]] bool holds_volatile_commits(TimePoint now) const {
    return last_live_epoch_ && durability_->get_epochs().durable < *last_live_epoch_ &&
           (!command_.is_forced || now < last_live_time_ + settings_.get_quorum_timeout());
  }

  // For a process that holds no live replica.
  Progress wait_until_dispensable(TimePoint now) {
    const std::string name = get_process_name(context_.self.node);
    if (!command_.is_forced) {
      TESSDB_ASSIGN_OR_RETURN(is_replaced, confirm_complete_peer(now));
      if (!is_replaced) {
        membership_.get_admin_requests().is_draining |= last_live_epoch_.has_value();
        return std::nullopt;
      }
    }
    const std::vector<GroupId> groups = list_witnessed_groups();
    if (!command_.is_forced && !groups.empty() && has_timed_out(now)) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "{} holds the witness log of group {}, and no other witness has copied it within {}",
          name, fmt::join(groups, ", "), describe_timeout());
    }
    if (!command_.is_forced && holds_volatile_commits(now) && has_timed_out(now)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the last commits of {} were not durable within {}", name,
                        describe_timeout());
    }
    membership_.get_admin_requests().is_draining = true;
    // The arbitrator's vote may be needed to replace it.
    const bool is_needed =
        !groups.empty() || holds_volatile_commits(now) ||
        (durability_ == nullptr && membership_.get_peers().get_self().has_undecided_vote);
    if (is_needed && !has_timed_out(now) && (!command_.is_forced || can_hand_over(now))) {
      return std::nullopt;
    }
    return groups.empty()
               ? fmt::format("{} holds no live replica and exits", name)
               : fmt::format("{} exits before another witness has copied the log of group {}", name,
                             fmt::join(groups, ", "));
  }

  // Returns the groups whose absent replicas or new witnesses may need the log on this process.
  [[nodiscard]] std::vector<GroupId> list_witnessed_groups() const {
    const std::optional<View>& view = membership_.get_view();
    std::vector<GroupId> groups = view ? view->topology.list_groups() : std::vector<GroupId>();
    std::erase_if(groups, [&](GroupId id) {
      const GroupView& group = view->groups[id.value];
      return group.is_sealed() ||
             find_member(group.list_log_holders(), context_.self.node) == nullptr;
    });
    return groups;
  }

  // Returns false if no view can release this process from its duties.
  [[nodiscard]] bool can_hand_over(TimePoint now) const {
    const PeerTable::Peer& self = membership_.get_peers().get_self();
    if (!membership_.has_quorum(now) || self.report.fenced_disk) {
      return false;
    }
    // An irreplaceable arbitrator waits only for the view that lets the nodes admit its successor.
    const View& view = *membership_.get_view();
    return durability_ != nullptr || !is_arbitrator_irreplaceable(view) ||
           !view.absent_voters.empty() || self.has_undecided_vote;
  }

  // Returns whether the group of this process, if it has one, is known not to depend on it. A node
  // that restores its disk may be the only one that can bring its group back.
  Result<bool> confirm_complete_peer(TimePoint now) {
    const std::optional<View>& view = membership_.get_view();
    const NodeId node = context_.self.node;
    if (StandbyProcess* standby = site_.find_standby_process()) {
      return confirm_standby_peer(*standby, now);
    }
    if (membership_.is_ready()) {
      if (!view || !view->topology.is_member(node) || view->get_group(node).is_vacant()) {
        return true;
      }
      std::vector<Member> peers = view->get_group(node).live;
      std::erase_if(peers, [&](Member member) { return member.node == node; });
      if (peers.empty()) {
        return make_last_replica_error();
      }
      const PeerReportSet peer_reports = membership_.get_peers().collect_peer_reports(
          std::max(start_time_, now - settings_.control_timeout));
      if (std::ranges::any_of(peers, [&](Member peer) {
            const NodeReport* report = peer_reports.find_report(peer);
            return report != nullptr && check_replica(*view, peer, *report) == Readiness::kReady;
          })) {
        return true;
      }
    }
    probe_periodically(now);
    return has_timed_out(now) ? Result<bool>(make_timeout_error()) : false;
  }

  // A peer that drains at the same time confirms nothing, so at most one of them exits.
  Result<bool> confirm_standby_peer(StandbyProcess& standby, TimePoint now) {
    if (!standby.may_hold_protected_rows()) {
      return true;
    }
    membership_.get_admin_requests().is_draining = true;
    if (standby.has_complete_peer_since(start_time_)) {
      return true;
    }
    if (has_timed_out(now)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "node {} may be the last replica of its group: no peer restored the "
                        "protected epoch within {}",
                        context_.self.node, describe_timeout());
    }
    standby.query_peers(now);
    return false;
  }

  // Returns true if the arbitrator must be a witness once this node has left.
  [[nodiscard]] bool needs_arbitrator() const {
    return needs_arbitrator_without(*membership_.get_view(),
                                    {context_.self.node, context_.incarnation});
  }

  // An arbitrator that is not suspected yet may have stopped. If it never acts as a witness, its
  // successor cannot prove that this node has every commit.
  bool has_heard_from_arbitrator(TimePoint now) {
    probe_periodically(now);
    return membership_.get_peers().get_peer(kArbitratorId).answered_at >=
           std::max(start_time_, now - settings_.control_timeout / 2);
  }

  [[nodiscard]] Status check_can_leave(TimePoint now) const {
    const NodeId node = context_.self.node;
    if (membership_.get_view()->get_group(node).live.size() == 1) {
      return make_last_replica_error();
    }
    if (!membership_.is_serving()) {
      return make_error(ErrorCode::kUnavailable, "node {} cannot leave the view: {}", node,
                        membership_.get_status(now).reason);
    }
    if (!command_.is_forced && membership_.get_peers().get_fault(kArbitratorId) != Fault::kNone &&
        needs_arbitrator()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "without node {}, commits would wait for the unreachable arbitrator; start "
                        "the arbitrator first",
                        node);
    }
    return has_timed_out(now) ? make_timeout_error() : Status();
  }

  [[nodiscard]] Status make_last_replica_error() const {
    const NodeId node = context_.self.node;
    return make_error(ErrorCode::kFailedPrecondition, "node {} is the last replica of group {}",
                      node, membership_.get_topology().get_group(node));
  }

  [[nodiscard]] Status make_timeout_error() const {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no peer of node {} had complete memory and a complete disk within {}, or a "
                      "scan such as a backup is still open",
                      context_.self.node, describe_timeout());
  }

  // Once the last commits are durable, they do not depend on the return of this node.
  Progress wait_until_durable(TimePoint now) {
    const bool is_durable = durability_->get_epochs().durable >= *last_epoch_;
    if (!is_durable && !is_stalled_ && now < start_time_ + settings_.get_quorum_timeout()) {
      return std::nullopt;
    }
    return fmt::format("node {} exits without leaving the view; epoch {} is {}", context_.self.node,
                       *last_epoch_, is_durable ? "durable" : "not durable yet");
  }

  Epoch durable_epoch_;
  TimePoint durable_epoch_time_ = start_time_;  // When it last changed.
  bool is_stalled_ = false;
  std::optional<Epoch> last_live_epoch_;
  TimePoint last_live_time_;
  std::optional<Epoch> last_epoch_;
};

template <>
class Operation<StopClusterCommand> final : public OperationBase<StopClusterCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override { return "cluster stop"; }

  Progress poll(TimePoint now) override {
    if (durability_ == nullptr) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the arbitrator received the stop command; expected a data node");
    }
    if (durability_->get_stop_phase() >= StopPhase::kStopped) {
      return fmt::format("stopped at durable epoch {}", durability_->get_epochs().durable);
    }
    if (!std::exchange(is_requested_, true) &&
        durability_->get_stop_phase() == StopPhase::kRunning) {
      if (!membership_.is_serving()) {
        return make_error(ErrorCode::kUnavailable, "node {} cannot stop the cluster: {}",
                          context_.self.node, membership_.get_status(now).reason);
      }
      durability_->request_cluster_stop();
    }
    if (durability_->get_stop_phase() == StopPhase::kRunning) {
      return Status(ErrorCode::kUnavailable,
                    "the stop was cancelled, because a restarted process has become the leader; "
                    "repeat the command");
    }
    if (has_timed_out(now)) {
      return make_error(
          ErrorCode::kUnavailable,
          "the last epoch was not durable within {}; the cluster stops as soon as it is",
          describe_timeout());
    }
    return std::nullopt;
  }

 private:
  bool is_requested_ = false;
};

// The request is part of this node's report, and holds only while the command runs.
template <>
class Operation<FinalizeCommand> final : public OperationBase<FinalizeCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override { return "cluster finalize"; }

  Progress poll(TimePoint now) override {
    if (durability_ == nullptr || !membership_.is_serving()) {
      return make_not_serving_error();
    }
    TESSDB_ASSIGN_OR_RETURN(have_all_answered, probe_all_processes(now));
    if (!have_all_answered) {
      return std::nullopt;
    }
    TESSDB_ASSIGN_OR_RETURN(version, find_common_version());
    if (membership_.get_view()->active_version >= version) {
      return fmt::format("the active version is {}", membership_.get_view()->active_version);
    }
    // A standby that lacks the version would stop following.
    if (const ProtocolVersion standby_version = site_.find_standby_version(now);
        membership_.get_view()->site.has_standby() && standby_version < version) {
      return has_timed_out(now) || now >= start_time_ + kSiteLeaseDuration
                 ? Progress(make_standby_error(standby_version, version))
                 : std::nullopt;
    }
    if (has_timed_out(now)) {
      return make_error(ErrorCode::kUnavailable, "no view activated version {} within {}", version,
                        describe_timeout());
    }
    TESSDB_ASSIGN_OR_RETURN(are_consumers_ready, check_consumers(version, now));
    if (are_consumers_ready) {
      membership_.get_admin_requests().requested_version = version;
    }
    return std::nullopt;
  }

 private:
  // A consumer that has just been stopped counts for a while, so the error comes only after that.
  Result<bool> check_consumers(ProtocolVersion version, TimePoint now) {
    const ProtocolVersion min_version = get_min_consumer_version(version);
    const std::optional<ProtocolVersion> lowest = site_.get_consumer_versions().poll_lowest_version(
        membership_.get_topology().list_members(), start_time_, now);
    if (lowest && *lowest < min_version &&
        now >= start_time_ + ConsumerVersionTracker::kConsumerLifetime + 500ms) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the highest version of a running archive or consumer of a subscription "
                        "is {}; expected at least {}; upgrade or stop it",
                        *lowest, min_version);
    }
    return lowest && *lowest >= min_version;
  }

  static Status make_standby_error(ProtocolVersion standby_version, ProtocolVersion version) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "{}; expected version {} on each; upgrade and start them, or run `tessdb "
        "standby drop`",
        standby_version == ProtocolVersion{}
            ? "a process of the standby does not answer"
            : fmt::format("the highest version of a process of the standby is {}", standby_version),
        version);
  }

  [[nodiscard]] Result<ProtocolVersion> find_common_version() const {
    std::map<ProtocolVersion, std::vector<NodeId>> nodes_by_version;
    for (const NodeId node : membership_.get_topology().list_processes()) {
      nodes_by_version[membership_.get_peers().get_peer(node).report.supported_versions.max]
          .push_back(node);
    }
    const auto& [version, nodes] = *nodes_by_version.begin();
    if (nodes_by_version.size() > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the highest version of {} is {}; expected {}, as on the other processes",
                        describe_processes(nodes), version, nodes_by_version.rbegin()->first);
    }
    return version;
  }
};

// The desired nodes are part of this node's report, and hold only while the command runs.
template <>
class Operation<ReconfigureCommand> final : public OperationBase<ReconfigureCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override { return "cluster reconfigure"; }

  Progress poll(TimePoint now) override {
    if (durability_ == nullptr || !membership_.is_serving()) {
      return make_not_serving_error();
    }
    const Topology& current = membership_.get_topology();
    TESSDB_ASSIGN_OR_RETURN(next, apply_desired_nodes(current, command_.desired_nodes));
    if (next == current) {
      return std::string();
    }
    if (has_timed_out(now)) {
      return make_error(ErrorCode::kUnavailable, "no view changed the nodes within {}",
                        describe_timeout());
    }
    membership_.get_admin_requests().desired_nodes = command_.desired_nodes;
    return std::nullopt;
  }
};

// The declaration is part of this node's report, and holds only while the command runs.
template <>
class Operation<DeclareStoppedCommand> final : public OperationBase<DeclareStoppedCommand> {
 public:
  Operation(const AdminEnvironment& environment, const AdminRequest& request, TimePoint now)
      : OperationBase(environment, request, now), estimate_(request.confirmed_estimate) {}

  [[nodiscard]] std::string get_description() const override {
    return fmt::format("declare-stopped {}{}", fmt::join(command_.nodes, ","),
                       command_.is_dry_run ? " (dry run)" : "");
  }

  [[nodiscard]] std::optional<DeclarationEstimate> get_estimate() const override {
    return estimate_;
  }

  Progress poll(TimePoint now) override {
    // Without a command, only the supervising nodes hear from every process.
    probe_periodically(now);
    if (now < start_time_ + kControlHeartbeatInterval) {
      return std::nullopt;
    }
    if (declared_.empty()) {
      TESSDB_RETURN_IF_ERROR(resolve_incarnations(now));
      TESSDB_ASSIGN_OR_RETURN(text, estimate_declaration(now));
      if (command_.is_dry_run) {
        return text;
      }
    }
    if (has_taken_effect(now) && (!may_need_recovery() || has_timed_out(now))) {
      const View& view = *membership_.get_view();
      return view.get_generation() == generation_
                 ? estimate_.value().consequences
                 : fmt::format("{}\nThe cluster has recovered epoch {}.",
                               estimate_.value().consequences, get_last_restart_epoch(view));
    }
    if (has_timed_out(now)) {
      return make_no_effect_error(fmt::format("the declaration {} within {}",
                                              membership_.get_view()->is_discarding_epochs
                                                  ? "has stopped the service, but was not completed"
                                                  : "had no effect",
                                              describe_timeout()),
                                  now);
    }
    TESSDB_RETURN_IF_ERROR(publish_declaration(now));
    return std::nullopt;
  }

 private:
  // Returns the text for the operator. A client that has confirmed no estimate accepts this one.
  Result<std::string> estimate_declaration(TimePoint now) {
    const PeerReportSet peer_reports = collect_peer_reports(now);
    const RecoveryEstimate recovery = estimate_recovery(peer_reports, declared_);
    DeclarationEstimate current{declared_, describe_declaration(peer_reports.get_view(), declared_),
                                recovery.restart_epoch, peer_reports.get_processes()};
    // Only a client without a dry run cannot be asked again once the epoch is known.
    if (!recovery.restart_epoch && !command_.is_dry_run &&
        may_lose_durable_commits(peer_reports.get_view(), declared_)) {
      current.min_restart_epoch = Epoch{};
    }
    if (!estimate_) {
      estimate_ = current;
    } else if (estimate_->declared != declared_ ||
               estimate_->consequences != current.consequences) {
      return Status(ErrorCode::kConflict, "the view has changed since the confirmation");
    }
    return current.consequences + describe_recovery(recovery);
  }

  // The disks may be unknown until the declaration has made the nodes stop serving. No proposer may
  // start a recovery before this node has compared its epoch with the confirmed one.
  Status publish_declaration(TimePoint now) {
    constexpr Epoch kNoRecovery{UINT32_MAX, UINT64_MAX};
    for (Member& member : declared_) {
      if (find_member(*membership_.get_view(), member.node) == nullptr) {
        member.incarnation = {};
      }
    }
    const RecoveryEstimate recovery = estimate_recovery(collect_peer_reports(now), declared_);
    const Epoch expected = estimate_.value().min_restart_epoch.value_or(recovery.durable_epoch);
    Epoch restart_epoch = recovery.restart_epoch.value_or(kNoRecovery);
    // The nodes report their disks anew in each view, and the planner waits for them as well.
    if (restart_epoch >= expected) {
      disk_report_deadline_ = kNever;
    } else if (!recovery.are_disks_known && now < disk_report_deadline_) {
      disk_report_deadline_ = std::min(disk_report_deadline_, now + settings_.recovery_delay);
      restart_epoch = kNoRecovery;
    } else {
      return make_error(
          ErrorCode::kConflict,
          "the remaining disks restore only epoch {}; expected {}, so this loss needs "
          "another confirmation",
          restart_epoch, expected);
    }
    PendingAdminRequests& admin_requests = membership_.get_admin_requests();
    admin_requests.declared_stopped.insert(admin_requests.declared_stopped.end(), declared_.begin(),
                                           declared_.end());
    admin_requests.min_restart_epoch = std::max(admin_requests.min_restart_epoch, restart_epoch);
    return {};
  }

  // Nodes that are neither live nor suspended are skipped, unless the cluster waits for their votes
  // or disks, or may do so in the next step of a recovery; they are then declared with incarnation
  // 0.
  Status resolve_incarnations(TimePoint now) {
    const std::optional<View>& view = membership_.get_view();
    if (!view) {
      return make_error(ErrorCode::kUnavailable, "node {} has no view", context_.self.node);
    }
    first_view_ = view->number;
    generation_ = view->get_generation();
    const NodeStatus status = membership_.get_status(now);
    const auto is_awaited = [&](NodeId node) { return membership_.is_awaited(node, now); };
    const bool is_waiting = (!status.is_serving && !status.awaited_nodes.empty()) ||
                            std::ranges::any_of(command_.nodes, is_awaited);
    bool has_relevant_node = false;
    for (const NodeId node : command_.nodes) {
      if (!view->topology.has_process(node)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "node is {}; expected 0 (the arbitrator) to {}, and no retired node",
                          node, view->topology.get_node_count());
      }
      const Member* listed = find_member(*view, node);
      if (listed != nullptr && collect_peer_reports(now).find_report(*listed) != nullptr) {
        return make_error(ErrorCode::kFailedPrecondition, "{} still answers; stop it first",
                          describe_processes({node}));
      }
      const Member member = listed != nullptr ? *listed : Member{node};
      const bool is_relevant = listed != nullptr || is_awaited(node);
      has_relevant_node |= is_relevant;
      if ((is_relevant || is_waiting) && !contains_member(declared_, member)) {
        declared_.push_back(member);
      }
    }
    return is_waiting && !has_relevant_node
               ? make_no_effect_error("the cluster does not wait for these nodes", now)
               : Status();
  }

  // A promotion or a seal can fail. The recovery would then wait for the declared nodes again.
  [[nodiscard]] bool may_need_recovery() const {
    return !declared_.empty() &&
           std::ranges::any_of(membership_.get_view()->groups, [](const GroupView& group) {
             return group.is_promoting || (group.is_offline() && !group.is_sealed());
           });
  }

  // A view keeps listing a stopped arbitrator until another one runs.
  [[nodiscard]] bool has_taken_effect(TimePoint now) const {
    if (membership_.get_view()->is_discarding_epochs) {
      return false;
    }
    return std::ranges::all_of(declared_, [&](Member member) {
      if (member.incarnation == Incarnation{}) {
        return membership_.get_view()->number > first_view_ && membership_.has_quorum(now);
      }
      const View& view = *membership_.get_view();
      // A view can exclude the process before the recovery, which still needs the declaration.
      const bool is_unblocked = view.get_generation() != generation_ || membership_.has_quorum(now);
      return (get_node_state(view, member) == NodeState::kJoining && is_unblocked) ||
             (member.node == kArbitratorId && membership_.has_quorum(now) &&
              !is_arbitrator_witness(view));
    });
  }

  [[nodiscard]] Status make_no_effect_error(std::string_view summary, TimePoint now) const {
    const NodeStatus status = membership_.get_status(now);
    return make_error(ErrorCode::kFailedPrecondition, "{}: {}{}{}", summary,
                      status.reason.empty() ? "a declared process still answers" : status.reason,
                      status.awaited_nodes.empty() ? "" : "; waiting for ",
                      describe_processes(status.awaited_nodes));
  }

  std::vector<Member> declared_;
  // At the start of the command.
  ViewNumber first_view_;
  std::uint32_t generation_ = 0;
  std::optional<DeclarationEstimate> estimate_;
  // Until then, an estimate below the confirmed epoch waits for the missing disk reports.
  TimePoint disk_report_deadline_ = kNever;
};

}  // namespace

void clear_command_requests(PendingAdminRequests& admin_requests) {
  admin_requests.is_draining = false;
  admin_requests.declared_stopped.clear();
  admin_requests.min_restart_epoch = {};
  admin_requests.requested_version = {};
  admin_requests.desired_nodes.clear();
}

std::unique_ptr<AdminOperation> create_admin_operation(const AdminEnvironment& environment,
                                                       const AdminRequest& request, TimePoint now) {
  return std::visit(
      [&]<typename Command>(const Command& /*command*/) -> std::unique_ptr<AdminOperation> {
        return std::make_unique<Operation<Command>>(environment, request, now);
      },
      request.command);
}

}  // namespace tessdb
