#include "cluster/node/controller.h"

#include <spdlog/spdlog.h>

#include "cluster/guard/guard_messages.h"
#include "cluster/membership/view_delta.h"

namespace tessdb {
namespace {

constexpr std::size_t kMaxRunningCommandCount = 64;

}  // namespace

Controller::Controller(const ActorContext& context, std::optional<std::uint64_t> process_start_time,
                       StandbyFiles standby_files)
    : context_(context),
      process_start_time_(process_start_time),
      malformed_messages_(context.metrics),
      durability_(context.self.node == kArbitratorId
                      ? nullptr
                      : std::make_unique<ControlDurability>(context)),
      membership_(context, durability_.get()),
      site_(context, membership_, durability_.get(), std::move(standby_files)) {}

void Controller::handle_view_delta(Message message, const ViewDelta& delta, TimePoint now) {
  const std::optional<View>& view = membership_.get_view();
  if (view && !message.sender.is_client()) {
    if (const std::optional<std::string> payload = expand_view_delta(*view, delta)) {
      message.type = delta.type;
      message.payload = *payload;
      handle_message(message, now);
    }
  }
}

void Controller::handle_message(const Message& message, TimePoint now) {
  const MessageFamily family = get_family(message.type);
  if (dispatch_message<ViewDelta>(
          message, [&](const ViewDelta& delta) { handle_view_delta(message, delta, now); }) ||
      site_.handle_message(message, now)) {
    return;
  }
  if (family == MessageFamily::kAdmin) {
    handle_admin_message(message, now);
  } else if (message.sender.is_client() || answer_guard_probe(context_.transport, message) ||
             exit_.handle_message(message)) {
    return;
  } else if (family == MessageFamily::kDurability && durability_) {
    durability_->handle_message(message, now);
  } else if (message.type == ClockReport::kType) {
    dispatch_message<ClockReport>(message, [&](const ClockReport& report) {
      const NodeId peer = message.sender.node;
      if (const Topology& topology = membership_.get_topology(); topology.has_process(peer)) {
        clock_.handle_report(peer, topology.get_description(peer).host, report, now);
      }
    });
  } else if (message.type == LoadReport::kType) {
    dispatch_message<LoadReport>(message, [&](LoadReport& report) {
      load_monitor_.handle_report(membership_.get_view(), message.sender, std::move(report), now);
    });
  } else if (message.type == CpuReport::kType) {
    dispatch_message<CpuReport>(message, [&](const CpuReport& report) {
      load_monitor_.handle_cpu_report(message.sender.node, report);
    });
  } else if (message.type == CpuWaitReport::kType) {
    dispatch_message<CpuWaitReport>(message, [&](const CpuWaitReport& report) {
      load_monitor_.handle_wait_report(message.sender.node, report, now);
    });
  } else if (message.type == WorkerProgressQuery::kType) {
    dispatch_message<WorkerProgressQuery>(message, [&](const WorkerProgressQuery& query) {
      const auto progress = context_.process.get_thread_progress(query.actor_index);
      membership_.get_stall_detector().record_progress(query.actor_index, progress, now);
      if (progress) {
        context_.transport.send(message.sender, WorkerProgressReply{query.actor_index, *progress});
      }
    });
  } else if (!dispatch_message<ClusterStopped>(message, [&](const ClusterStopped& stopped) {
               handle_cluster_stopped({message.sender.node, message.incarnation}, stopped, now);
             })) {
    membership_.handle_message(message, now);
    request_view_of_unknown_node(message);
    if (message.sender.node != context_.self.node) {
      clock_.record_contact(message.sender.node, now);
    }
  }
  malformed_messages_.record_if_malformed(message, now);
}

void Controller::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                     TimePoint now) {
  if (peer.is_client()) {
    subscriptions_.remove_subscriber(peer);
    cancel_commands(peer);
  } else if (!site_.handle_link_failure(peer, failure, reason)) {
    membership_.handle_link_failure(peer, failure, reason, now);
  }
}

TimePoint Controller::poll(TimePoint now) {
  last_poll_time_ = now;
  if (!is_intent_final_) {
    clear_command_requests(membership_.get_admin_requests());
  }
  for (auto command = commands_.begin(); command != commands_.end();) {
    command = poll_command(*command, now) ? commands_.erase(command) : std::next(command);
  }
  finish_cluster_stop(now);
  clock_.poll(now);
  TimePoint deadline = membership_.poll(now);
  if (const std::optional<View>& view = membership_.get_view()) {
    PendingAdminRequests& admin_requests = membership_.get_admin_requests();
    std::vector<PlacementChange> changes = load_monitor_.plan_changes(*view, now);
    deadline = changes != admin_requests.placement_changes ? now : deadline;
    admin_requests.placement_changes = std::move(changes);
    admin_requests.placement_view = view->number;
    admin_requests.has_cpu_shortage = load_monitor_.get_shortage() != CpuShortage::kNone;
  }
  deadline = std::min(deadline, site_.poll(now));
  EpochNotification epochs;
  if (durability_) {
    const StopPhase stop_phase = durability_->get_stop_phase();
    deadline = std::min(deadline, durability_->poll(now));
    if (durability_->get_stop_phase() != stop_phase) {
      deadline = now;
    }
    epochs = {site_.is_serving(), durability_->get_epochs().announced,
              durability_->get_epochs().durable};
    epochs.protected_epoch = site_.get_protected_epoch();
  } else {
    epochs.lacks_quorum = membership_.get_view() && !membership_.has_quorum(now);
  }
  deadline = std::min(deadline, site_.poll_log_reads(now));
  subscriptions_.publish_state(membership_.get_routing_view(), epochs, now);
  return std::min(deadline, exit_.poll(now));
}

void Controller::handle_admin_message(const Message& message, TimePoint now) {
  bool is_known = dispatch_message<StatusRequest>(message, [&](const StatusRequest& request) {
    NodeStatus status = membership_.get_status(now);
    site_.fill_status(status);
    status.request_id = request.request_id;
    status.process_start_time = process_start_time_;
    status.load = load_monitor_.get_load();
    if (request.includes_metrics) {
      status.metrics = context_.process.collect_metrics();
    }
    context_.transport.send(message.sender, status);
  });
  is_known |= dispatch_message<SubscribeRequest>(message, [&](const SubscribeRequest& request) {
    subscriptions_.add_subscriber(message.sender, request, now);
  });
  is_known |= dispatch_message<AdminRequest>(
      message, [&](const AdminRequest& request) { start_command(message, request, now); });
  if (!is_known && message.sender.is_client()) {
    refuse_unknown_request(message);
  }
}

// A node that was added after this process's view answers an outdated report with its own view.
void Controller::request_view_of_unknown_node(const Message& message) {
  if (!membership_.is_ready() || membership_.get_topology().has_process(message.sender.node)) {
    return;
  }
  dispatch_message<Heartbeat>(message, [&](const Heartbeat& heartbeat) {
    const NodeReport& report = membership_.get_peers().get_self().report;
    if (!heartbeat.answered_probe && heartbeat.report.view > report.view) {
      context_.transport.send(message.sender, Heartbeat{.report = report});
    }
  });
}

// In every version, the first field of a request that has a reply is its ID.
void Controller::refuse_unknown_request(const Message& message) {
  struct AnyRequest {
    std::uint32_t size;
    std::uint64_t request_id;
  };
  message.is_malformed = true;
  context_.transport.send(
      message.sender,
      AdminReply{
          Decoder(message.payload).read<AnyRequest>().request_id,
          make_error(ErrorCode::kInvalidArgument,
                     "{} does not know the request of type {:#06x} and {} bytes; it supports "
                     "protocol versions up to {}",
                     get_process_name(context_.self.node), static_cast<unsigned>(message.type),
                     message.payload.size(), get_supported_versions().max)});
}

void Controller::start_command(const Message& message, const AdminRequest& request, TimePoint now) {
  Status refusal;
  if (message.role < Role::kAdmin) {
    refusal = make_error(ErrorCode::kPermissionDenied, "user \"{}\" does not have the admin role",
                         message.user);
  } else if (message.sender.is_client() && commands_.size() >= kMaxRunningCommandCount) {
    refusal = make_error(ErrorCode::kOverloaded, "{} administrative commands are already running",
                         commands_.size());
  }
  if (!refusal.is_ok()) {
    spdlog::warn("refused an administrative command: {}", refusal);
    context_.transport.send(message.sender, AdminReply{request.request_id, refusal});
    return;
  }
  commands_.push_back(
      {message.sender, request.request_id,
       create_admin_operation({context_, membership_, durability_.get(), site_}, request, now)});
  spdlog::info("{} requested by {}", commands_.back().operation->get_description(),
               message.sender.is_client() ? fmt::format("user \"{}\"", message.user) : "a signal");
  context_.metrics.get_counter("admin_commands_total", "Administrative commands started").add();
}

void Controller::cancel_commands(Endpoint client) {
  commands_.remove_if([&](const RunningCommand& command) {
    if (command.client != client || command.operation->outlives_client()) {
      return false;
    }
    spdlog::warn("{} was abandoned by its client", command.operation->get_description());
    return true;
  });
}

bool Controller::poll_command(RunningCommand& command, TimePoint now) {
  const AdminOperation::Progress result = command.operation->poll(now);
  if (!result) {
    return false;
  }
  const AdminReply reply{command.request_id, result->get_status(), result->is_ok() ? **result : "",
                         command.operation->get_estimate()};
  if (result->is_ok()) {
    spdlog::info("{} completed: {}", command.operation->get_description(), reply.text);
  } else {
    spdlog::warn("{} failed: {}", command.operation->get_description(), reply.status);
  }
  context_.transport.send(command.client, reply);
  if (command.operation->ends_process(reply.status)) {
    is_intent_final_ = true;
    exit_.start_exit(durability_ && durability_->get_stop_phase() >= StopPhase::kStopped, now);
  }
  return true;
}

// A node that was absent may learn of a stop after the cluster has started again.
void Controller::handle_cluster_stopped(Member sender, const ClusterStopped& stopped,
                                        TimePoint now) {
  const std::optional<View>& view = membership_.get_view();
  const bool is_outdated =
      view && view->number > stopped.view && !contains_member(list_live_nodes(*view), sender);
  if (stopped.arbitrator == context_.incarnation && !exit_.is_started() && !is_outdated) {
    spdlog::info("exiting after a clean stop of the cluster");
    exit_.start_exit(/*is_cluster_stop=*/true, now);
  }
}

void Controller::finish_cluster_stop(TimePoint now) {
  const StopPhase phase = durability_ ? durability_->get_stop_phase() : StopPhase::kRunning;
  const bool is_stopped = phase >= StopPhase::kStopped;
  if (!std::exchange(has_stopped_arbitrator_, is_stopped) && is_stopped) {
    spdlog::info("exiting after a clean stop at epoch {}", durability_->get_epochs().durable);
    context_.transport.send(get_control_endpoint(kArbitratorId),
                            ClusterStopped{membership_.get_view()->arbitrator.incarnation,
                                           membership_.get_view()->number});
  }
  if (phase == StopPhase::kExiting) {
    exit_.start_exit(/*is_cluster_stop=*/true, now);
  }
}

}  // namespace tessdb
