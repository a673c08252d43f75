#include "engine/transaction/transaction_service.h"

#include <cmath>

#include "common/errors.h"
#include "engine/program/import_log_table.h"
#include "engine/storage/row_memory.h"
#include "engine/transaction/partition_server.h"
#include "engine/transaction/request_forwarder.h"
#include "engine/transaction/step_window.h"
#include "engine/transaction/worker_memory.h"
#include "protocol/clock_messages.h"

namespace tessdb {
namespace {

// A step takes about 0.1 ms, so a build leaves a worker most of its time.
constexpr std::size_t kIndexedRowsPerStep = 64;
constexpr Duration kIndexStepInterval = 400us;
// A build that does not fit leaves this memory to other writes until its index is dropped.
constexpr std::uint64_t kBuildReserveDivisor = 32;
constexpr std::uint64_t kMaxBuildReserveBytes = 32 * kMiB;
constexpr Duration kGaugeInterval = 100ms;

// Returns std::nullopt unless `type` is a request, other than ExecuteRequest, that has a reply.
std::optional<Role> find_required_role(MessageType type) {
  if (type == DigestRequest::kType) {
    return Role::kAdmin;
  }
  if (type == SchemaChangeRequest::kType) {
    return Role::kGateway;
  }
  if (type == OutcomeRequest::kType) {
    return Role::kWrite;
  }
  const bool is_read = type == HintRequest::kType || type == CatalogRequest::kType ||
                       type == OpenScanRequest::kType || type == ScanPageRequest::kType;
  return is_read ? std::optional(Role::kRead) : std::nullopt;
}

// Refuses the request before it is copied and compiled, unless the worker has capacity for it.
bool admit_large_request(WorkerEnvironment& environment, const QueuedRequest& queued) {
  constexpr std::size_t kMinLimitBytes = 16 * kMiB;
  const std::size_t limit_bytes =
      std::max(environment.settings.running_transaction_bytes, kMinLimitBytes);
  const bool is_admitted =
      is_below_limit(environment.large_request_bytes, limit_bytes, queued.request);
  if (!is_admitted) {
    environment.refuse_request(
        queued.requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "the worker of partition {} has {} bytes of large requests; the limit is {} "
                   "(running_transaction_bytes)",
                   queued.request.header.partition, environment.large_request_bytes, limit_bytes));
  }
  return is_admitted;
}

}  // namespace

struct TransactionService::Replica {
  Replica(WorkerEnvironment& environment, PartitionId partition, std::shared_ptr<RowMemory> memory)
      : partition(partition),
        state(environment.random(), environment.settings.retained_result_bytes, std::move(memory)) {
  }

  PartitionId partition;
  PartitionState state;
  std::uint64_t request_count = 0;  // Since `count_start_time`.
  TimePoint count_start_time;
  std::unique_ptr<PartitionServer> server;  // Null unless this worker is the primary.
};

TransactionService::TransactionService(const ActorContext& context)
    : environment_(std::make_unique<WorkerEnvironment>(context)),
      forwarder_(std::make_unique<RequestForwarder>(*environment_)),
      window_(std::make_unique<RequestWindow>()),
      step_window_(std::make_unique<StepWindow>()),
      row_memory_(std::make_shared<RowMemory>()),
      memory_share_(context) {}

TransactionService::~TransactionService() = default;

template <typename Visitor>
void TransactionService::visit_servers(Visitor&& visit) {
  for (PartitionServer* server : servers_) {
    visit(*server);
  }
}

ReplicatedState& TransactionService::get_state(PartitionId partition) {
  if (find_replica(partition) == nullptr) {
    replica_by_partition_.resize(
        std::max<std::size_t>(replica_by_partition_.size(), partition.value + 1));
    replica_by_partition_[partition.value] =
        replicas_.emplace_back(std::make_unique<Replica>(*environment_, partition, row_memory_))
            .get();
  }
  return find_replica(partition)->state;
}

bool TransactionService::has_done_long_work() const {
  return environment_->evaluator.has_done_long_work();
}

void TransactionService::set_log_checks(std::function<bool()> has_log_backlog,
                                        std::function<bool()> is_log_full) {
  environment_->is_log_full = std::move(is_log_full);
  environment_->has_log_backlog = std::move(has_log_backlog);
}

void TransactionService::set_liveness_guard(LivenessGuard& guard) {
  environment_->liveness_guard = &guard;
}

void TransactionService::handle_message(const Message& message, TimePoint now) {
  environment_->now = now;
  const MessageType type = message.type;
  if (type == ExecuteRequest::kType) [[likely]] {
    environment_->traffic.last_request_time = now;
    handle_execute_request(message);
  } else if (get_family(type) == MessageFamily::kTransaction || type == AcknowledgeResults::kType ||
             type == CloseScan::kType || type == ExtendScan::kType) {
    handle_notification(message);
  } else if (const std::optional<Role> required_role = find_required_role(type)) {
    handle_other_request(message, *required_role);
  } else if (get_family(type) == MessageFamily::kLocal) {
    handle_local_message(message);
  } else if (type == TermConfirmationRequest::kType) {
    dispatch_message<TermConfirmationRequest>(message, [&](TermConfirmationRequest& request) {
      request.ticket.term = environment_->find_own_term();
      environment_->context.transport.send(message.sender, TermConfirmation{request.ticket});
    });
  } else if (type == Ping::kType) {
    environment_->context.transport.send(message.sender, Pong());
  } else if (!dispatch_message<RegisterProgram>(message, [&](const auto& registration) {
               environment_->programs.register_program(message.sender, registration);
             })) {
    if (message.sender.is_client()) {
      refuse_malformed_request(message,
                               {message.sender, Decoder(message.payload).read<RequestId>(), now});
    } else {
      forwarder_->relay_answer(message);
    }
  }
}

void TransactionService::handle_link_failure(Endpoint peer, LinkFailure /*failure*/,
                                             std::string_view /*reason*/, TimePoint now) {
  environment_->now = now;
  step_window_->handle_messages();
  if (peer.is_client()) {
    environment_->programs.remove_client(peer);
  } else {
    forwarder_->handle_link_failure(peer);
  }
  visit_servers([&](PartitionServer& server) { server.handle_link_failure(peer); });
}

TimePoint TransactionService::poll(TimePoint now) {
  environment_->now = now;
  step_window_->handle_messages();
  TimePoint wake_time = manage_memory() ? now : kNever;
  wake_time = std::min(wake_time, forwarder_->poll());
  environment_->admission.resume_waiters(now, [&](const AdmissionWaiter& waiter, bool is_admitted) {
    find_replica(waiter.home)->server->handle_admission(waiter.transaction_number, is_admitted);
  });
  environment_->evaluator.reset_total_work();
  window_->execute_batches(batches_);
  visit_servers([&](PartitionServer& server) { wake_time = std::min(wake_time, server.poll()); });
  const bool accepts_requests = environment_->admission.accepts_requests(now);
  if (!accepts_requests || environment_->admission.may_have_waiters()) [[unlikely]] {
    environment_->traffic.last_backlog_time = now;
  }
  if (!environment_->medium_requests.is_idle() || !environment_->large_requests.is_idle())
      [[unlikely]] {
    wake_time = std::min(wake_time, start_large_requests());
  }
  environment_->programs.release_programs();
  environment_->context.transport.set_client_input_paused(!accepts_requests);
  wake_time = std::min(wake_time, update_indexes());
  if (now >= next_gauge_time_) {
    next_gauge_time_ = now + kGaugeInterval;
    update_gauges();
    report_load();
  }
  return std::min(wake_time, next_gauge_time_);
}

TimePoint TransactionService::start_large_requests() {
  WorkerEnvironment& environment = *environment_;
  const bool had_large_request = !environment.large_requests.is_idle();
  bool has_started = false;
  const auto start_request = [&](LargeRequestQueue::Request request) {
    find_replica(request.home)->server->handle_admission(request.transaction_number, true);
    has_started = true;
  };
  const auto can_start = [&](const LargeRequestQueue::Request& request) {
    // A write that will be refused need not wait for that.
    return find_replica(request.home)
        ->server->can_start_large_request(request.is_write &&
                                          environment.epochs.write_refusal.is_ok());
  };
  TimePoint wake_time = kNever;
  for (LargeRequestQueue* queue : {&environment.medium_requests, &environment.large_requests}) {
    wake_time = std::min(
        wake_time, queue->poll(environment.now, environment.traffic, start_request, can_start));
  }
  if (had_large_request && environment.large_requests.is_idle()) {
    environment.evaluator.release_memory();
    environment.access_batch = {};
  }
  return has_started ? environment.now : wake_time;  // An attempt may have set a timer.
}

// The worker's partitions share its memory, so one may grow by what all of them leave.
bool TransactionService::manage_memory() {
  RowMemory::Contents contents;
  used_bytes_ = 0;
  std::uint64_t reply_bytes = 0;
  for (const std::unique_ptr<Replica>& replica : replicas_) {
    contents.logical_bytes += replica->state.get_store().get_used_bytes();
    contents.garbage_bytes += replica->state.get_store().get_garbage_bytes();
    used_bytes_ += replica->state.get_used_bytes();
    reply_bytes += replica->state.get_outcomes().get_reply_bytes();
  }
  used_bytes_ += row_memory_->count_excess_bytes(contents);
  if (reply_bytes / kMiB != retained_reply_bytes_ / kMiB || environment_->now >= next_gauge_time_)
      [[unlikely]] {
    retained_reply_bytes_ = reply_bytes;
    limit_retained_replies();
  }
  memory_share_.set_used_bytes(used_bytes_);
  const std::uint64_t limit_bytes = memory_share_.get_limit_bytes();
  // The primaries on the other replicas take from the same memory before their records arrive.
  row_memory_->set_growth_limit((limit_bytes - std::min(limit_bytes, used_bytes_)) /
                                replica_count_);
  bool has_work = row_memory_->compact_rows(contents, limit_bytes);
  for (const std::unique_ptr<Replica>& replica : replicas_) {
    has_work |= replica->state.run_background_step(environment_->settings.scan_page_bytes);
  }
  return has_work;
}

// Each partition may use what all of them leave. Large replies leave a quarter to the small ones.
void TransactionService::limit_retained_replies() {
  const std::uint64_t limit_bytes = compute_retained_result_limit(environment_->memory_limit_bytes);
  const auto subtract_total = [&](std::uint64_t bytes) {
    return bytes - std::min(bytes, retained_reply_bytes_);
  };
  for (const std::unique_ptr<Replica>& replica : replicas_) {
    replica->state.limit_reply_growth(subtract_total(limit_bytes),
                                      subtract_total(limit_bytes / 4 * 3));
  }
}

// The replicas take turns, so that no backup is far behind when the primaries finish.
TimePoint TransactionService::update_indexes() {
  if (environment_->now < next_index_time_) {
    return next_index_time_;
  }
  const std::uint64_t limit_bytes = memory_share_.get_limit_bytes();
  const bool has_memory =
      used_bytes_ + std::min(limit_bytes / kBuildReserveDivisor, kMaxBuildReserveBytes) <=
      limit_bytes;
  for (std::size_t count = 0; count < replicas_.size(); ++count) {
    index_turn_ = index_turn_ + 1 < replicas_.size() ? index_turn_ + 1 : 0;
    if (replicas_[index_turn_]->state.update_indexes(kIndexedRowsPerStep, has_memory)) {
      return next_index_time_ = environment_->now + kIndexStepInterval;
    }
  }
  return kNever;
}

void TransactionService::report_load() {
  const TimePoint now = environment_->now;
  const ActorContext& context = environment_->context;
  load_start_time_ = std::min(load_start_time_, now);
  if (now - load_start_time_ < context.config.placement.load_interval) {
    return;
  }
  const TimePoint start_time = std::exchange(load_start_time_, now);
  LoadReport report = environment_->key_sampler.take_report(now - start_time);
  for (const std::unique_ptr<Replica>& replica : replicas_) {
    const double seconds = (now - std::exchange(replica->count_start_time, now)) / 1.0s;
    const auto request_count = static_cast<double>(std::exchange(replica->request_count, 0));
    if (replica->server && seconds > 0) {
      report.partitions.push_back({replica->partition,
                                   {request_count / seconds, replica->state.get_used_bytes(),
                                    replica->server->get_scans().has_open_scan(start_time)}});
    }
  }
  context.transport.send(get_control_endpoint(context.self.node), report);
}

void TransactionService::start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) {
  environment_->now = now;
  TESSDB_CHECK(environment_->has_view());
  environment_->programs.invalidate_compilations();
  Replica& replica = *find_replica(partition);
  replica.state.set_cluster_id(environment_->view.cluster_id);
  replica.server = std::make_unique<PartitionServer>(*environment_, partition, replica.state, log);
  replica.request_count = 0;
  replica.count_start_time = now;
  servers_.push_back(replica.server.get());
  batches_.push_back(&replica.server->get_batch());
}

void TransactionService::stop_primary(PartitionId partition, TimePoint now) {
  environment_->now = now;
  if (const std::unique_ptr<PartitionServer> server = std::move(find_replica(partition)->server)) {
    step_window_->remove_server(*server, *environment_);
    environment_->prepare_budget.remove_partition(partition);
    std::erase(servers_, server.get());
    std::erase(batches_, &server->get_batch());
    server->refuse_all(
        RefusalReason::kNotPrimary,
        make_error(ErrorCode::kUnavailable, "node {} is no longer the primary of partition {}",
                   environment_->context.self.node, partition));
  }
  environment_->programs.invalidate_compilations();
}

TransactionService::Replica* TransactionService::find_replica(PartitionId partition) {
  return partition.value < replica_by_partition_.size() ? replica_by_partition_[partition.value]
                                                        : nullptr;
}

PartitionServer* TransactionService::find_server(PartitionId partition) {
  Replica* replica = find_replica(partition);
  if (replica == nullptr) {
    return nullptr;
  }
  ++replica->request_count;
  return replica->server.get();
}

void TransactionService::handle_execute_request(const Message& message) {
  QueuedRequest queued{.payload = message.payload};
  ExecuteRequest& request = queued.request;
  Decoder decoder(message.payload);
  decoder.read_into(request);
  const bool is_write = request.mode == ExecuteMode::kWrite;
  queued.requester = {message.sender, request.header.request_id, environment_->now,
                      (request.flags & kReplyWhenDurableFlag) != 0};
  if (!decoder.is_complete() || request.mode > ExecuteMode::kDryRun ||
      is_write != request.identity.has_value()) [[unlikely]] {
    refuse_malformed_request(message, queued.requester);
    return;
  }
  if (!admit_request(message, queued.requester, request.header,
                     is_write ? Role::kWrite : Role::kRead)) [[unlikely]] {
    return;
  }
  if (message.payload.size() > kMaxSmallMessageSize && !admit_large_request(*environment_, queued))
      [[unlikely]] {
    return;
  }
  queued.program = environment_->programs.find_program(message.sender, request);
  if (queued.program == nullptr) [[unlikely]] {
    environment_->refuse_request(
        queued.requester, RefusalReason::kUnknownProgram,
        make_error(ErrorCode::kNotFound, "program_id {} is not registered", request.program_id));
  } else if (queued.program->writes_leases &&
             !admit_request(message, queued.requester, request.header, Role::kGateway))
      [[unlikely]] {
    return;
  } else if (PartitionServer* server = find_server(request.header.partition)) [[likely]] {
    if (is_write && environment_->liveness_guard != nullptr) {
      queued.requester.liveness_round = environment_->liveness_guard->get_next_round();
    }
    server->get_batch().add_request(queued);
  } else {
    request.program_id = kInlineProgramId;
    request.inline_program = queued.program->encoded;
    forward_request(queued.requester, request.header, message.type, encode_to_string(request));
  }
}

void TransactionService::handle_other_request(const Message& message, Role required_role) {
  Decoder decoder(message.payload);
  const auto header = decoder.read<RequestHeader>();
  const Requester requester{message.sender, header.request_id, environment_->now};
  if (!decoder.is_ok()) {
    refuse_malformed_request(message, requester);
    return;
  }
  if (message.type == SchemaChangeRequest::kType && message.role == Role::kWrite) {
    decoder.read<WriteIdentity>();
    required_role = creates_import_log(decoder.get_remainder()) ? Role::kWrite : required_role;
  }
  if (!admit_request(message, requester, header, required_role)) {
    return;
  }
  if (PartitionServer* server = find_server(header.partition); server == nullptr) {
    forward_request(requester, header, message.type, message.payload);
  } else if (!server->handle_request(requester, message)) {
    refuse_malformed_request(message, requester);
  }
}

bool TransactionService::admit_request(const Message& message, const Requester& requester,
                                       const RequestHeader& header, Role required_role) {
  const std::uint32_t partition_count = environment_->topology.get_partition_count();
  if (message.role < required_role) [[unlikely]] {
    environment_->refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kPermissionDenied, "user {} needs the role {} for this request",
                   message.user, required_role == Role::kWrite ? "write" : "admin"));
  } else if (environment_->has_view() && header.partition.value >= partition_count) [[unlikely]] {
    environment_->refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kInvalidArgument, "partition is {}; expected less than {}",
                   header.partition, partition_count));
  } else if (!environment_->serving_status.is_ok()) [[unlikely]] {
    environment_->refuse_request(requester, RefusalReason::kNotServing,
                                 environment_->serving_status);
  } else {
    return true;
  }
  return false;
}

void TransactionService::forward_request(const Requester& requester, const RequestHeader& header,
                                         MessageType type, ByteView payload) {
  const Endpoint self = environment_->context.self;
  if (environment_->has_view() && environment_->is_offline(header.partition)) {
    environment_->refuse_request(requester, RefusalReason::kGroupOffline,
                                 make_offline_error(environment_->view, header.partition));
    return;
  }
  if (requester.endpoint.is_client() && environment_->has_view() &&
      environment_->get_primary_endpoint(header.partition) != self) {
    forwarder_->forward_request(requester, header, type, payload);
    return;
  }
  environment_->refuse_request(
      requester, RefusalReason::kNotPrimary,
      make_error(ErrorCode::kUnavailable, "node {} is not serving as the primary of partition {}",
                 self.node, header.partition));
}

void TransactionService::refuse_malformed_request(const Message& message,
                                                  const Requester& requester) {
  message.is_malformed = true;
  environment_->refuse_request(
      requester, RefusalReason::kInvalid,
      make_error(ErrorCode::kInvalidArgument,
                 "malformed or unknown request of type {:#06x} and {} bytes",
                 static_cast<unsigned>(message.type), message.payload.size()));
}

void TransactionService::handle_notification(const Message& message) {
  Replica* replica = find_replica(Decoder(message.payload).read<PartitionId>());
  if (replica == nullptr) {
    decline_message(*environment_, message);
    return;
  }
  if (replica->server && step_window_->add_message(*replica->server, message)) [[likely]] {
    replica->request_count +=
        message.type == StepRequest::kType || message.type == Handoff::kType ? 1 : 0;
    return;
  }
  if (message.type != CommitAcknowledgement::kType) {
    step_window_->handle_messages();
  }
  dispatch_message<ReplicaDigestRequest>(message, [&](const ReplicaDigestRequest& request) {
    if (const std::optional<StateDigest> digest = replica->state.get_digest(request.lsn)) {
      environment_->context.transport.send(
          message.sender, ReplicaDigestReply{request.partition, request.lsn, *digest});
    }
  });
  dispatch_message<AcknowledgeResults>(message, [&](const AcknowledgeResults& results) {
    if (message.role >= Role::kWrite) {
      replica->state.free_acknowledged_replies(results.session, results.acknowledged_below);
    }
  });
  if (replica->server) {
    replica->server->handle_notification(message);
  } else {
    decline_message(*environment_, message);
  }
}

void TransactionService::handle_local_message(const Message& message) {
  step_window_->handle_messages();
  memory_share_.handle_message(message);
  dispatch_message<InstallView>(message,
                                [&](const InstallView& install) { install_view(install.view); });
  dispatch_message<EpochUpdate>(message, [&](const EpochUpdate& update) {
    environment_->epochs = update;
    visit_servers(std::mem_fn(&PartitionServer::handle_epoch_update));
  });
  dispatch_message<ClusterTimeUpdate>(message, [&](const ClusterTimeUpdate& update) {
    environment_->cluster_time_offset = std::chrono::microseconds(update.offset_microseconds);
    environment_->age_clock_offset_microseconds = update.age_clock_offset_microseconds;
  });
  dispatch_message<ServingUpdate>(message, [&](const ServingUpdate& update) {
    Status& status = environment_->serving_status;
    status = Status();
    if (!update.is_serving) {
      status = make_error(ErrorCode::kUnavailable, "node {} is not serving: {}",
                          environment_->context.self.node, update.reason);
      forwarder_->interrupt_all(status);
      visit_servers(
          [&](PartitionServer& server) { server.refuse_all(RefusalReason::kNotServing, status); });
    }
  });
}

void TransactionService::install_view(const View& view) {
  environment_->view = view;
  environment_->view_time = environment_->now;
  // The server replaces a setting of 0; any other host of a worker has no limit.
  const std::size_t node_bytes = environment_->settings.memory_limit_bytes;
  const ActorContext& context = environment_->context;
  const std::vector<PartitionId> partitions =
      view.topology.list_stored_partitions(context.self.node);
  const auto own_count = std::ranges::count_if(partitions, [&](PartitionId partition) {
    return get_partition_endpoint(view.topology, partition, context.self.node) == context.self;
  });
  replica_count_ = std::max<std::size_t>(view.get_group(context.self.node).live.size(), 1);
  memory_share_.set_partition_counts(own_count, partitions.size());
  environment_->stored_partition_count = std::max<std::uint32_t>(own_count, 1);
  environment_->memory_limit_bytes = (node_bytes != 0 ? node_bytes : INT64_MAX / 2) /
                                     std::max<std::size_t>(partitions.size(), 1) * own_count;
  // The worker also logs for the primaries on the other replicas, and for small transactions.
  environment_->prepare_budget.set_limit(context.config.replication.catch_up_log_bytes / 4 * 3 /
                                         replica_count_);
  environment_->admission.install_view(view);
  forwarder_->handle_view_change();
  visit_servers(std::mem_fn(&PartitionServer::handle_view_change));
}

void TransactionService::update_gauges() {
  const auto set_gauge = [&](std::string_view name, std::string_view help, std::int64_t value) {
    environment_->context.metrics.get_gauge(name, help).set(value);
  };
  const auto sum_states = [&](auto&& get_value) {
    std::int64_t sum = 0;
    for (const std::unique_ptr<Replica>& replica : replicas_) {
      sum += get_value(replica->state);
    }
    return sum;
  };
  set_gauge("memory_used_bytes", "Rows, indexes and outcomes, as they count toward the limit",
            used_bytes_);
  // Rounding up shows a worker as full when a write of 1% of its limit no longer fits.
  const auto limit_bytes =
      static_cast<double>(std::max<std::uint64_t>(memory_share_.get_limit_bytes(), 1));
  set_gauge("worker_memory_percent", "Share of the worker's memory limit in use",
            std::ceil(100 * used_bytes_ / limit_bytes));
  set_gauge("memory_allocated_bytes", "Memory held for rows and indexes, with free blocks",
            row_memory_->get_allocated_bytes());
  set_gauge("memory_limit_bytes", "Value of memory_used_bytes above which growing writes abort",
            memory_share_.get_limit_bytes());
  set_gauge("rows", "Rows and unique-key entries",
            sum_states([](auto& state) { return state.get_store().get_row_count(); }));
  set_gauge("locked_keys", "Keys that prepared transactions have locked",
            sum_states([](auto& state) { return state.count_locked_keys(); }));
  set_gauge("prepared_transactions", "Unresolved prepares",
            sum_states([](auto& state) { return state.get_open_prepares().size(); }));
  set_gauge("decisions", "Commit decisions that wait for a participant's acknowledgement",
            sum_states([](auto& state) { return state.get_open_decisions().size(); }));
  set_gauge("sessions", "Client sessions whose outcomes are retained, counted for each partition",
            sum_states([](auto& state) { return state.get_outcomes().get_session_count(); }));
  set_gauge("archived_outcome_bytes", "Memory for the outcomes of idle and closed sessions",
            sum_states([](auto& state) { return state.get_outcomes().get_archive_bytes(); }));
  set_gauge("retained_result_bytes", "Results kept for resent transactions",
            sum_states([](auto& state) { return state.get_outcomes().get_reply_bytes(); }));

  Duration oldest_prepare_age{};
  std::size_t running_count = 0;
  visit_servers([&](const PartitionServer& server) {
    oldest_prepare_age = std::max(oldest_prepare_age, server.get_oldest_prepare_age());
    running_count += server.get_running_transaction_count();
  });
  set_gauge("oldest_prepare_age_milliseconds", "Age of the oldest unresolved prepare",
            oldest_prepare_age / 1ms);
  set_gauge("running_transactions", "Transactions that wait for locks or votes", running_count);
}

}  // namespace tessdb
