#include "engine/transaction/request_batch.h"

#include "common/errors.h"
#include "engine/transaction/coordinator/transaction_plan.h"

namespace tessdb {
namespace {

// Many small requests must not add up to a long batch either. The threshold is about 20 ms.
RequestClass choose_first_class(const WorkAmount& batch_work) {
  constexpr std::uint32_t kMaxBatchStepCount = 4 << 20;
  return batch_work.estimate_total_steps() < kMaxBatchStepCount ? RequestClass::kSmall
                                                                : RequestClass::kMinimal;
}

// Under an overload, the attempts with budgets that are too small would take the time of those that
// can finish. A wrong prediction only delays a client that has such a backlog.
RequestClass predict_class(const WorkerEnvironment& environment, const QueuedRequest& queued) {
  RequestClassPredictor& predictor = queued.program->class_predictor;
  const auto is_predicted = [&](RequestClass request_class, const LargeRequestQueue& queue) {
    return predictor.predicts_class(request_class) && queue.has_waiter(queued.requester.endpoint);
  };
  const RequestClass request_class =
      is_predicted(RequestClass::kLarge, environment.large_requests)     ? RequestClass::kLarge
      : is_predicted(RequestClass::kMedium, environment.medium_requests) ? RequestClass::kMedium
                                                                         : RequestClass::kMinimal;
  return queued.request.flags.is_bounded || predictor.should_sample_request()
             ? RequestClass::kMinimal
             : request_class;
}

bool are_all_routes_known(const BoundProgram& program) {
  return std::ranges::all_of(program.get_routes(), [](const OperationRoute& route) {
    return route.is_known || route.is_reference;
  });
}

}  // namespace

void RequestBatch::add_request(const QueuedRequest& queued) {
  const std::size_t queued_count = queues_[0].size() + queues_[1].size();
  if (!is_below_limit(queued_count, primary_.environment.settings.max_batch_requests,
                      queued.request)) [[unlikely]] {
    primary_.environment.refuse_request(
        queued.requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} has {} queued requests; max_batch_requests is {}", primary_.id,
                   queued_count, primary_.environment.settings.max_batch_requests));
    return;
  }
  queues_[(queued.request.flags & kLowPriorityFlag) != 0 ? 1 : 0].push_back(queued);
}

void RequestBatch::refuse_all(RefusalReason reason, const Status& status) {
  for (std::vector<QueuedRequest>& queue : queues_) {
    for (const QueuedRequest& queued : queue) {
      primary_.environment.refuse_request(queued.requester, reason, status);
    }
    queue.clear();
  }
}

void RequestBatch::bind_request(BoundRequest& bound, RowPrefetcher& prefetcher) {
  const BoundProgram& program = bound.program;
  bound.kind = TransactionKind::kUnknown;
  bound.is_local = false;
  if (bind_simple_request(*bound.queued, bound.program)) {
    bound.kind =
        can_plan(program, primary_.id) ? TransactionKind::kPlannable : TransactionKind::kDependent;
    bound.is_local = program.get_partitions().size() == 1 &&
                     program.get_partitions()[0] == primary_.id &&
                     !program.get_program().can_change_unique_keys &&
                     (!program.is_dependent() || are_all_routes_known(program));
    primary_.environment.key_sampler.record_request(program);
    prefetcher.add_program(primary_.state.get_store(), program, primary_.id);
  }
}

void RequestBatch::execute_request(const BoundRequest& bound) {
  const QueuedRequest& queued = *bound.queued;
  RequestClass request_class = choose_first_class(primary_.environment.evaluator.get_total_work());
  if (queued.payload.size() > kMaxSmallMessageSize) [[unlikely]] {
    const bool is_write = queued.request.identity.has_value();
    if (is_write && queued.payload.size() > kMediumBudgetBytes) {
      request_class = RequestClass::kLarge;
    } else if (!primary_.can_start_large_request(is_write)) {
      request_class = RequestClass::kMedium;
    }
  }
  if (queued.program->class_predictor.has_prediction()) [[unlikely]] {
    request_class = std::max(request_class, predict_class(primary_.environment, queued));
  }
  const bool must_wait = request_class >= RequestClass::kMedium;
  if (check_backlog(queued) && !(bound.is_local && !must_wait &&
                                 execute_local_request(queued, bound.program, request_class))) {
    const BoundProgram* binding =
        bound.kind != TransactionKind::kUnknown ? &bound.program : nullptr;
    coordinator_.start_transaction(&queued.requester,
                                   {queued.payload, queued.request, *queued.program, binding},
                                   bound.kind, request_class);
  }
}

bool RequestBatch::bind_simple_request(const QueuedRequest& queued, BoundProgram& program) {
  const ExecuteRequest& request = queued.request;
  const Catalog& catalog = primary_.state.get_catalog();
  const bool is_simple = request.read_set.empty() && request.flags.lease.mode == LeaseMode::kNone &&
                         request.flags.slice_owner == 0 && request.header.timeout_milliseconds > 0;
  return is_simple && request.schema_version == catalog.get_version() &&
         !primary_.state.get_prepare_table().is_catalog_locked() &&
         primary_.environment.programs.compile(*queued.program, catalog).is_ok() &&
         bind_execute_request(request, *queued.program->compiled, primary_.environment.topology,
                              program)
             .is_ok();
}

bool RequestBatch::check_backlog(const QueuedRequest& queued) {
  std::size_t reply_bytes = primary_.replies.get_backlog_bytes();
  if (queued.program->transfer_size.get_traffic_class() == TrafficClass::kNormal) [[likely]] {
    reply_bytes = std::min(reply_bytes, primary_.replies.get_normal_backlog_bytes());
  }
  const bool is_admitted =
      is_below_limit(reply_bytes, primary_.environment.settings.pending_reply_bytes,
                     queued.request) &&
      !(queued.request.identity && primary_.log.is_congested());
  if (!is_admitted) [[unlikely]] {
    primary_.environment.refuse_request(
        queued.requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} waits for its replicas with {} bytes of replies; "
                   "pending_reply_bytes is {} and uncommitted_log_bytes is {}",
                   primary_.id, reply_bytes, primary_.environment.settings.pending_reply_bytes,
                   primary_.environment.context.config.replication.uncommitted_log_bytes));
  }
  return is_admitted && check_replication_window(queued);
}

// As for an overloaded disk, the client retries until its timeout, so a failover fails no write.
bool RequestBatch::check_replication_window(const QueuedRequest& queued) {
  if (!queued.request.identity || primary_.replies.admit_write()) [[likely]] {
    return true;
  }
  primary_.environment.refuse_request(
      queued.requester, RefusalReason::kNotServing,
      make_error(ErrorCode::kOverloaded,
                 "partition {} is offered more writes than its replicas and witnesses receive",
                 primary_.id));
  return false;
}

bool RequestBatch::execute_local_request(const QueuedRequest& queued, const BoundProgram& program,
                                         RequestClass& request_class) {
  const std::optional<WriteIdentity>& identity = queued.request.identity;
  const Requesters requesters(&queued.requester, 1);
  if (identity && !outcomes_.admit_write(requesters, *identity, queued.request.last_seen_epoch)) {
    return true;
  }
  WorkEvaluator& evaluator = primary_.environment.evaluator;
  const LocalWork work{.partition = primary_.id,
                       .program = &program,
                       .budget = compute_budget(request_class, queued.payload.size()),
                       .is_migration = program.get_program().is_migration};
  const bool is_blocked =
      program.is_dependent()
          ? evaluator
                .evaluate_dependent(primary_.state, primary_.environment.topology, work,
                                    identity.has_value())
                .has_value()
          : evaluator.evaluate_unless_blocked(primary_.state, work, identity.has_value())
                .has_value();
  const ExecutionOutput& output = evaluator.get_output();
  if (is_blocked || output.has_stale_hint || !output.missing_accesses.empty()) [[unlikely]] {
    return false;
  }
  // The request is younger than every lease.
  if (identity && !primary_.leases.empty() &&
      primary_.leases.check_writes({queued.request.flags.lease, {INT64_MAX}},
                                   output.write_set.get_view())) [[unlikely]] {
    return false;
  }
  if (output.exceeds_budget || (identity && !primary_.can_log_write(output.used_work.byte_count)))
      [[unlikely]] {
    if (std::exchange(request_class, RequestClass::kMedium) == RequestClass::kSmall) {
      queued.program->class_predictor.record_escalation(request_class);
    }
    return false;
  }
  queued.program->class_predictor.record_completion(request_class);
  primary_.environment.traffic.last_completion_time = primary_.environment.now;
  queued.program->transfer_size.record_size(output.results.size());
  Buffer& read_set = primary_.scratch.read_set;
  read_set.clear();
  if ((queued.request.flags & kReturnReadSetFlag) != 0) {
    program.is_dependent() ? evaluator.write_dependent_read_set(read_set)
                           : evaluator.write_read_set(primary_.id, read_set);
  }
  const ReplyContent result{evaluator.get_failure(), read_set.get_view(),
                            output.results.get_view()};
  if (identity) {
    outcomes_.finish_write(requesters, *identity, result, {output.write_set.get_view()});
  } else if (!queued.request.read_ticket || program.is_dependent() ||
             !outcomes_.finish_unconfirmed_read(queued.requester, *queued.request.read_ticket,
                                                result, output.read_version)) {
    outcomes_.finish_read(requesters, result, primary_.state.get_epoch(),
                          primary_.log.request_barrier());
  }
  return true;
}

void RequestPrefetchBatch::execute_batches(std::span<RequestBatch* const> batches) {
  for (const std::size_t priority : {0, 1}) {
    for (RequestBatch* batch : batches) {
      for (const QueuedRequest& queued : batch->queues_[priority]) {
        // Compiling a program for another schema version would free the one that is bound.
        if (request_count_ == kCapacity ||
            (request_count_ > 0 &&
             queued.request.schema_version != requests_[0].queued->request.schema_version)) {
          execute_requests();
        }
        RequestBatch::BoundRequest& bound = requests_[request_count_++];
        bound.batch = batch;
        bound.queued = &queued;
        batch->bind_request(bound, prefetcher_);
      }
    }
  }
  if (request_count_ == 0) {
    return;
  }
  execute_requests();
  for (RequestBatch* batch : batches) {
    for (std::vector<QueuedRequest>& queue : batch->queues_) {
      queue.clear();
    }
  }
}

void RequestPrefetchBatch::execute_requests() {
  prefetcher_.prefetch_all();
  for (const auto& bound : std::span(requests_).first(std::exchange(request_count_, 0))) {
    bound.batch->execute_request(bound);
  }
}

}  // namespace tessdb
