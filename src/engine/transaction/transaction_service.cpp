#include "engine/transaction/transaction_service.h"

#include "common/errors.h"
#include "engine/transaction/index_build_scheduler.h"
#include "engine/transaction/message_prefetch_batch.h"
#include "engine/transaction/request_router.h"
#include "engine/transaction/worker_reporter.h"
#include "protocol/clock_messages.h"
#include "protocol/session_owner.h"
#include "protocol/user_messages.h"

namespace tessdb {
namespace {

bool is_notification(MessageType type) {
  return get_family(type) == MessageFamily::kTransaction || type == AcknowledgeResults::kType ||
         type == CloseScan::kType || type == ExtendScan::kType || type == ReleaseLeases::kType ||
         type == RenewSlices::kType;
}

}  // namespace

// Later members refer to earlier ones.
struct TransactionService::Components {
  explicit Components(const ActorContext& context) : environment(context) {}

  void visit_servers(auto&& visit) const {
    for (PartitionServer* server : registry.get_servers()) {
      visit(*server);
    }
  }

  WorkerEnvironment environment;
  RequestForwarder forwarder{environment};
  RequestPrefetchBatch request_prefetch_batch;
  MessagePrefetchBatch message_prefetch_batch;  // It is emptied before any other event that its
                                                // messages must precede.
  ReplicaRegistry registry{environment};
  RequestRouter router{environment, registry, forwarder};
  WorkerMemoryManager memory{environment, registry};
  IndexBuildScheduler index_builds{registry, memory};
  WorkerReporter reporter{environment, registry, memory};
  // It applies from the next poll on, after which the host closes the connections of removed users.
  bool has_new_users_confirmation = false;
};

TransactionService::TransactionService(const ActorContext& context)
    : components_(std::make_unique<Components>(context)) {}

TransactionService::~TransactionService() = default;

ReplicatedState& TransactionService::get_state(PartitionId partition) {
  return components_->registry.find_or_add_replica(partition).state;
}

bool TransactionService::has_done_long_work() const {
  return components_->environment.evaluator.has_done_long_work();
}

void TransactionService::set_backlog_refusal(Status status) {
  components_->environment.write_admission.set_backlog_refusal(std::move(status));
}

void TransactionService::set_log_checks(std::function<bool()> has_log_backlog,
                                        std::function<bool()> is_log_full) {
  components_->environment.write_admission.set_log_checks(std::move(has_log_backlog),
                                                          std::move(is_log_full));
}

void TransactionService::set_release_condition(ReleaseCondition& condition) {
  components_->environment.release_condition = &condition;
}

void TransactionService::set_view_dependencies(std::shared_ptr<ViewDependencies> dependencies) {
  components_->environment.view_dependencies = std::move(dependencies);
}

void TransactionService::handle_message(const Message& message, TimePoint now) {
  components_->environment.now = now;
  if (message.type == ExecuteRequest::kType) [[likely]] {
    components_->router.handle_execute_request(message);
  } else if (is_notification(message.type)) {
    handle_notification(message);
  } else if (get_family(message.type) == MessageFamily::kLocal) {
    handle_local_message(message);
  } else {
    components_->router.handle_message(message);
  }
}

void TransactionService::handle_link_failure(Endpoint peer, LinkFailure /*failure*/,
                                             std::string_view /*reason*/, TimePoint now) {
  components_->environment.now = now;
  components_->message_prefetch_batch.handle_messages();
  if (peer.is_client()) {
    components_->environment.programs.remove_client(peer);
    components_->router.remove_client(peer);
  } else {
    components_->forwarder.handle_link_failure(peer);
  }
  components_->visit_servers([&](PartitionServer& server) { server.handle_link_failure(peer); });
}

TimePoint TransactionService::poll(TimePoint now) {
  Components& components = *components_;
  WorkerEnvironment& environment = components.environment;
  environment.now = now;
  environment.admission.update_utilization(now);
  if (std::exchange(components.has_new_users_confirmation, false)) [[unlikely]] {
    components.router.set_users_confirmed(true);
  }
  components.message_prefetch_batch.handle_messages();
  TimePoint wake_time = components.memory.poll() ? now : kNever;
  wake_time = std::min(wake_time, components.forwarder.poll());
  environment.admission.resume_waiters(now, [&](const AdmissionWaiter& waiter, bool is_admitted) {
    components.registry.get_server(waiter.home)
        .handle_admission(waiter.transaction_number, is_admitted);
  });
  environment.evaluator.reset_total_work();
  environment.slices.has_run_slice = false;
  components.request_prefetch_batch.execute_batches(components.registry.get_batches());
  components.visit_servers(
      [&](PartitionServer& server) { wake_time = std::min(wake_time, server.poll()); });
  if (!environment.conflicts.is_empty()) [[unlikely]] {
    wake_time = std::min(wake_time, resume_contended_writes());
  }
  for (const auto& replica : components.registry.get_replicas()) {
    wake_time = std::min(wake_time, replica->scans.poll());
  }
  const bool accepts_requests = environment.admission.accepts_requests(now);
  if (!accepts_requests) [[unlikely]] {
    components.router.send_keepalives();
  }
  if (!accepts_requests || environment.admission.may_have_waiters()) [[unlikely]] {
    environment.traffic.last_backlog_time = now;
  }
  if (!environment.medium_requests.is_idle() || !environment.large_requests.is_idle())
      [[unlikely]] {
    wake_time = std::min(wake_time, start_large_requests());
  }
  environment.programs.release_programs();
  environment.context.transport.set_client_input_paused(!accepts_requests);
  return std::min({wake_time, components.index_builds.poll(now), components.reporter.poll()});
}

TimePoint TransactionService::resume_contended_writes() {
  WorkerEnvironment& environment = components_->environment;
  bool has_resumed = false;
  const TimePoint wake_time =
      environment.conflicts.poll(environment.now, [&](PartitionId home, std::uint64_t number) {
        components_->registry.get_server(home).handle_admission(number, true);
        has_resumed = true;
      });
  return has_resumed ? environment.now : wake_time;  // An attempt may have set a timer.
}

TimePoint TransactionService::start_large_requests() {
  WorkerEnvironment& environment = components_->environment;
  const ReplicaRegistry& registry = components_->registry;
  const bool had_large_request = !environment.large_requests.is_idle();
  bool has_started = false;
  const auto start_request = [&](LargeRequestQueue::Request request) {
    registry.get_server(request.home).handle_admission(request.transaction_number, true);
    has_started = true;
  };
  const auto can_start = [&](const LargeRequestQueue::Request& request) {
    // A write that will be refused need not wait for that.
    return registry.get_server(request.home)
        .can_start_large_request(request.is_write &&
                                 environment.write_admission.get_refusal().is_ok());
  };
  TimePoint wake_time = kNever;
  for (LargeRequestQueue* queue : {&environment.medium_requests, &environment.large_requests}) {
    wake_time = std::min(
        wake_time, queue->poll(environment.now, environment.traffic, start_request, can_start));
  }
  if (had_large_request && environment.large_requests.is_idle()) {
    environment.evaluator.release_memory();
    environment.scratch.access_batch = {};
  }
  return has_started ? environment.now : wake_time;  // An attempt may have set a timer.
}

void TransactionService::start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) {
  WorkerEnvironment& environment = components_->environment;
  environment.now = now;
  TESSDB_CHECK(environment.has_view());
  environment.programs.invalidate_compilations();
  components_->registry.add_server(partition, log);
}

void TransactionService::stop_primary(PartitionId partition, TimePoint now) {
  WorkerEnvironment& environment = components_->environment;
  environment.now = now;
  if (const auto server = components_->registry.remove_server(partition)) {
    components_->message_prefetch_batch.remove_server(*server, environment);
    environment.prepare_budget.remove_partition(partition);
    server->refuse_all(
        RefusalReason::kNotPrimary,
        make_error(ErrorCode::kUnavailable, "node {} is no longer the primary of partition {}",
                   environment.context.self.node, partition));
  }
  environment.programs.invalidate_compilations();
}

void TransactionService::handle_notification(const Message& message) {
  WorkerEnvironment& environment = components_->environment;
  ReplicaRegistry::Replica* replica =
      components_->registry.find_replica(Decoder(message.payload).read<PartitionId>());
  if (replica == nullptr) {
    decline_message(environment, message);
    return;
  }
  if (replica->server && components_->message_prefetch_batch.add_message(*replica->server, message))
      [[likely]] {
    replica->request_count +=
        message.type == ParticipantRequest::kType || message.type == Handoff::kType ? 1 : 0;
    return;
  }
  if (message.type != CommitAcknowledgement::kType) {
    components_->message_prefetch_batch.handle_messages();
  }
  dispatch_message<ReplicaDigestRequest>(message, [&](const ReplicaDigestRequest& request) {
    if (const std::optional<StateDigest> digest = replica->state.get_digest(request.lsn)) {
      environment.context.transport.send(
          message.sender, ReplicaDigestReply{request.partition, request.lsn, *digest});
    }
  });
  if ((message.type == AcknowledgeResults::kType || message.type == ReleaseLeases::kType) &&
      message.role < Role::kWrite && !components_->router.is_from_writer(message)) {
    return;
  }
  dispatch_message<AcknowledgeResults>(message, [&](const AcknowledgeResults& results) {
    if (check_session_owner(results.session, message.role, message.user).is_ok()) {
      replica->state.free_acknowledged_replies(results.session, results.acknowledged_below);
    }
  });
  if (replica->server) {
    replica->server->handle_notification(message);
  } else {
    decline_message(environment, message);
  }
}

void TransactionService::handle_local_message(const Message& message) {
  WorkerEnvironment& environment = components_->environment;
  components_->message_prefetch_batch.handle_messages();
  components_->memory.handle_message(message);
  dispatch_message<InstallView>(message,
                                [&](const InstallView& install) { install_view(install.view); });
  dispatch_message<EpochUpdate>(message, [&](const EpochUpdate& update) {
    environment.epochs = update;
    environment.scratch.release_memory();
    components_->visit_servers(std::mem_fn(&PartitionServer::handle_epoch_update));
  });
  dispatch_message<ClusterTimeUpdate>(message, [&](const ClusterTimeUpdate& update) {
    environment.cluster_time_offset = std::chrono::microseconds(update.offset_microseconds);
    environment.age_clock_offset_microseconds = update.age_clock_offset_microseconds;
  });
  dispatch_message<UsersConfirmation>(message, [&](const UsersConfirmation& confirmation) {
    components_->router.set_users_confirmed(false);
    components_->has_new_users_confirmation = confirmation.is_confirmed;
  });
  dispatch_message<ServingUpdate>(message, [&](const ServingUpdate& update) {
    Status& status = environment.serving_status;
    status = Status();
    if (!update.is_serving) {
      status = make_error(ErrorCode::kUnavailable, "node {} is not serving: {}",
                          environment.context.self.node, update.reason);
      components_->forwarder.interrupt_all(status);
      components_->visit_servers(
          [&](PartitionServer& server) { server.refuse_all(RefusalReason::kNotServing, status); });
    }
  });
}

void TransactionService::install_view(const View& view) {
  WorkerEnvironment& environment = components_->environment;
  environment.view = view;
  environment.view_time = environment.now;
  environment.view_dependencies->install_view(view);
  components_->memory.handle_view_change();
  environment.admission.install_view(view);
  components_->forwarder.handle_view_change();
  components_->visit_servers(std::mem_fn(&PartitionServer::handle_view_change));
}

}  // namespace tessdb
