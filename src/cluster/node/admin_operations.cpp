#include "cluster/node/admin_operations.h"

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/recovery_planner.h"
#include "cluster/placement/reconfiguration.h"

namespace tessdb {
namespace {

template <typename Command>
class OperationBase : public AdminOperation {
 public:
  OperationBase(const AdminEnvironment& environment, Command command, TimePoint now)
      : context_(environment.context),
        settings_(environment.context.config.membership),
        membership_(environment.membership),
        durability_(environment.durability),
        command_(std::move(command)),
        start_time_(now) {}

 protected:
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
    if (membership_.is_ready() && now >= next_probe_time_) {
      next_probe_time_ = now + kControlHeartbeatInterval / 2;
      membership_.probe_all(now);
    }
    return false;
  }

  const ActorContext& context_;
  const MembershipSettings& settings_;
  MembershipService& membership_;
  ControlDurability* durability_;
  Command command_;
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

  Progress poll(TimePoint now) override {
    if (durability_ == nullptr && is_needed_as_witness(now)) {
      membership_.get_intent().is_draining = true;
      return std::nullopt;
    }
    if (durability_ == nullptr || membership_.get_state() != NodeState::kLive) {
      return fmt::format("{} holds no live replica and exits",
                         describe_processes({context_.self.node}));
    }
    if (last_epoch_) {
      return wait_until_durable(now);
    }
    Status refusal = check_can_leave(now);
    membership_.get_intent().is_draining = refusal.is_ok();
    if (refusal.is_ok()) {
      return std::nullopt;
    }
    if (!command_.is_forced || !membership_.is_serving()) {
      return refusal;
    }
    // A commit may be in an epoch that the leader has announced to other nodes only.
    last_epoch_ = durability_->get_epochs().announced;
    ++last_epoch_->number;
    start_time_ = now;
    membership_.get_intent().is_terminating = true;
    return std::nullopt;
  }

 private:
  // The arbitrator's vote may be needed to replace it, and its log for the new witnesses' backfill.
  [[nodiscard]] bool is_needed_as_witness(TimePoint now) const {
    const auto has_log_here = [](const GroupView& group) {
      return !group.is_sealed() && find_member(group.list_log_holders(), kArbitratorId) != nullptr;
    };
    return membership_.is_serving() && now < start_time_ + settings_.command_timeout &&
           (membership_.get_peers().get_self().has_undecided_vote ||
            std::ranges::any_of(membership_.get_view()->groups, has_log_here));
  }

  [[nodiscard]] Status check_can_leave(TimePoint now) const {
    const NodeId node = context_.self.node;
    if (membership_.get_view()->get_group(node).live.size() == 1) {
      return make_error(ErrorCode::kFailedPrecondition, "node {} is the last replica of group {}",
                        node, membership_.get_topology().get_group(node));
    }
    if (!membership_.is_serving()) {
      return make_error(ErrorCode::kUnavailable, "node {} cannot leave the view: {}", node,
                        membership_.get_status(now).reason);
    }
    if (now >= start_time_ + settings_.command_timeout) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "no peer of node {} had complete memory and a complete disk within "
                        "command_timeout ({} ms), or a scan such as a backup is still open",
                        node, settings_.command_timeout / 1ms);
    }
    return {};
  }

  Progress wait_until_durable(TimePoint now) {
    if (durability_->get_epochs().durable >= *last_epoch_) {
      return fmt::format("node {} exits without leaving the view; epoch {} is durable",
                         context_.self.node, *last_epoch_);
    }
    if (now >= start_time_ + settings_.get_quorum_timeout()) {
      return make_error(ErrorCode::kUnavailable,
                        "node {} exits without leaving the view; epoch {} is not durable",
                        context_.self.node, *last_epoch_);
    }
    return std::nullopt;
  }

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
    if (now >= start_time_ + settings_.command_timeout) {
      return make_error(ErrorCode::kUnavailable,
                        "the last epoch was not durable within command_timeout ({} ms); the "
                        "cluster stops as soon as it is",
                        settings_.command_timeout / 1ms);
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
    ProtocolVersion& requested_version = membership_.get_intent().requested_version;
    requested_version = {};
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
    if (now >= start_time_ + settings_.command_timeout) {
      return make_error(ErrorCode::kUnavailable,
                        "no view activated version {} within command_timeout ({} ms)", version,
                        settings_.command_timeout / 1ms);
    }
    requested_version = version;
    return std::nullopt;
  }

 private:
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
    std::vector<NodePlacement>& desired_nodes = membership_.get_intent().desired_nodes;
    desired_nodes.clear();
    if (durability_ == nullptr || !membership_.is_serving()) {
      return make_not_serving_error();
    }
    const Topology& current = membership_.get_topology();
    TESSDB_ASSIGN_OR_RETURN(next, apply_desired_nodes(current, command_.desired_nodes));
    if (next == current) {
      return std::string();
    }
    if (now >= start_time_ + settings_.command_timeout) {
      return make_error(ErrorCode::kUnavailable,
                        "no view changed the nodes within command_timeout ({} ms)",
                        settings_.command_timeout / 1ms);
    }
    desired_nodes = command_.desired_nodes;
    return std::nullopt;
  }
};

// The declaration is part of this node's report, and holds only while the command runs.
template <>
class Operation<DeclareStoppedCommand> final : public OperationBase<DeclareStoppedCommand> {
 public:
  using OperationBase::OperationBase;

  [[nodiscard]] std::string get_description() const override {
    return fmt::format("declare-stopped {}{}", fmt::join(command_.nodes, ","),
                       command_.is_dry_run ? " (dry run)" : "");
  }

  Progress poll(TimePoint now) override {
    if (declared_.empty()) {
      TESSDB_RETURN_IF_ERROR(resolve_incarnations(now));
      consequences_ = describe_declaration(*membership_.get_view(), declared_);
    }
    if (command_.is_dry_run) {
      return consequences_;
    }
    std::vector<Member>& published = membership_.get_intent().declared_stopped;
    std::erase_if(published, [&](Member member) { return contains_member(declared_, member); });
    if (has_taken_effect(now)) {
      const View& view = *membership_.get_view();
      return view.get_generation() == generation_
                 ? consequences_
                 : fmt::format("{}\nThe cluster has recovered epoch {}.", consequences_,
                               get_last_restart_epoch(view));
    }
    if (now >= start_time_ + settings_.command_timeout) {
      return make_timeout_error(now);
    }
    published.insert(published.end(), declared_.begin(), declared_.end());
    return std::nullopt;
  }

 private:
  // Nodes that are neither live nor suspended are skipped, unless the cluster waits for their votes
  // or disks; they are then declared with incarnation 0.
  Status resolve_incarnations(TimePoint now) {
    const std::optional<View>& view = membership_.get_view();
    if (!view) {
      return make_error(ErrorCode::kUnavailable, "node {} has no view", context_.self.node);
    }
    first_view_ = view->number;
    generation_ = view->get_generation();
    const std::vector<NodeId> awaited_nodes = membership_.get_status(now).awaited_nodes;
    for (const NodeId node : command_.nodes) {
      if (!view->topology.has_process(node)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "node is {}; expected 0 (the arbitrator) to {}, and no retired node",
                          node, view->topology.get_node_count());
      }
      const Member* listed = find_member(*view, node);
      if (listed != nullptr && is_running(*listed, now)) {
        return make_error(ErrorCode::kFailedPrecondition, "{} still answers; stop it first",
                          describe_processes({node}));
      }
      const Member member = listed != nullptr ? *listed : Member{node};
      if ((listed != nullptr || std::ranges::count(awaited_nodes, node) > 0) &&
          !contains_member(declared_, member)) {
        declared_.push_back(member);
      }
    }
    return {};
  }

  [[nodiscard]] bool is_running(Member member, TimePoint now) const {
    return membership_.get_peers()
               .collect_facts(now - settings_.control_timeout)
               .find_report(member) != nullptr;
  }

  // A view keeps listing a stopped arbitrator until another one runs.
  [[nodiscard]] bool has_taken_effect(TimePoint now) const {
    return std::ranges::all_of(declared_, [&](Member member) {
      if (member.incarnation == Incarnation{}) {
        return membership_.get_view()->number > first_view_ && membership_.has_quorum(now);
      }
      return get_node_state(*membership_.get_view(), member) == NodeState::kJoining ||
             (member.node == kArbitratorId && membership_.has_quorum(now));
    });
  }

  [[nodiscard]] Status make_timeout_error(TimePoint now) const {
    const NodeStatus status = membership_.get_status(now);
    return make_error(ErrorCode::kFailedPrecondition,
                      "the declaration had no effect within command_timeout ({} ms): {}{}{}",
                      settings_.command_timeout / 1ms,
                      status.reason.empty() ? "a declared process still answers" : status.reason,
                      status.awaited_nodes.empty() ? "" : "; waiting for ",
                      describe_processes(status.awaited_nodes));
  }

  std::vector<Member> declared_;
  // At the start of the command.
  ViewNumber first_view_;
  std::uint32_t generation_ = 0;
  std::string consequences_;
};

}  // namespace

std::unique_ptr<AdminOperation> create_admin_operation(const AdminEnvironment& environment,
                                                       const AdminCommand& command, TimePoint now) {
  return std::visit(
      [&]<typename Command>(const Command& alternative) -> std::unique_ptr<AdminOperation> {
        return std::make_unique<Operation<Command>>(environment, alternative, now);
      },
      command);
}

}  // namespace tessdb
