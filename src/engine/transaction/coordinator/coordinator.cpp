#include "engine/transaction/coordinator/coordinator.h"

#include <algorithm>

#include "common/errors.h"
#include "common/prefetch.h"
#include "engine/transaction/coordinator/delegated_write.h"
#include "engine/transaction/coordinator/dependent_read.h"
#include "engine/transaction/coordinator/dependent_write.h"
#include "engine/transaction/coordinator/planned_transaction.h"
#include "engine/transaction/coordinator/schema_change.h"

namespace tessdb {
namespace {

// Most transactions finish long before their wake time, so they get a timer only when it is near.
constexpr Duration kSweepInterval = 20ms;
constexpr std::uint64_t kMaxEntryCount = 1 << 22;

// A request that cannot be bound yet is dependent, because that protocol runs every program.
TransactionKind classify_request(PrimaryPartition& primary, const TransactionRequest& request) {
  WorkerEnvironment& environment = primary.environment;
  InternedProgram& program = request.get_program();
  const Catalog& catalog = primary.state.get_catalog();
  const bool is_plannable =
      program.encoded.empty() ||
      (request.get_fields().schema_version == catalog.get_version() &&
       environment.programs.compile(program, catalog).is_ok() &&
       bind_execute_request(request.get_fields(), *program.compiled, environment.topology,
                            environment.scratch.bound_program)
           .is_ok() &&
       can_plan(environment.scratch.bound_program, primary.id));
  return is_plannable ? TransactionKind::kPlannable : TransactionKind::kDependent;
}

// Returns true if a plannable request starts as a planned transaction. A dependent one would copy
// the rows of a write to the home and log their changes twice, and would execute all of a large
// write twice on one worker.
bool prefers_plan(const TransactionRequest& request, PartitionId home) {
  constexpr std::size_t kMaxDependentWriteSize = 4 * kKiB;
  if (!request.get_fields().identity) {
    return request.get_fields().mode == ExecuteMode::kDryRun &&
           request.get_payload().size() > kMaxSmallMessageSize;
  }
  const BoundProgram* binding = request.get_binding();
  return binding == nullptr || binding->get_partitions().size() > 1 ||
         binding->get_home() != home || request.get_payload().size() > kMaxDependentWriteSize;
}

std::unique_ptr<RunningTransaction> create_transaction(const HomeServices& home,
                                                       std::uint64_t number,
                                                       TransactionRequest&& request,
                                                       TransactionKind kind) {
  if (request.changes_catalog()) {
    return std::make_unique<SchemaChange>(home, number, std::move(request));
  }
  const bool is_write = request.get_fields().identity.has_value();
  if (kind == TransactionKind::kPlannable && !(is_write && request.get_fields().decider) &&
      prefers_plan(request, home.primary.id)) {
    request.retain_payload();  // The plan keeps views of it.
    return std::make_unique<PlannedTransaction>(home, number, std::move(request));
  }
  if (is_write) {
    return std::make_unique<DependentWrite>(home, number, std::move(request));
  }
  return std::make_unique<DependentRead>(home, number, std::move(request));
}

// Replaces `transaction` while it asks for the other protocol.
void start_successors(const HomeServices& home, std::unique_ptr<RunningTransaction>& transaction) {
  while (transaction->get_successor_kind() != TransactionKind::kUnknown)
    [[unlikely]] {
      transaction->retain_request();
      if (transaction->get_successor_kind() == TransactionKind::kPlannable) {
        transaction = std::make_unique<PlannedTransaction>(home, *transaction);
      } else if (transaction->get_request().get_fields().identity) {
        transaction = std::make_unique<DependentWrite>(home, *transaction);
      } else {
        transaction = std::make_unique<DependentRead>(home, *transaction);
      }
      transaction->handle_timer();
    }
}

}  // namespace

Coordinator::Coordinator(const HomeServices& home)
    : home_(home), next_serial_number_(home.primary.environment.random()) {}

std::uint64_t Coordinator::create_number() {
  if (free_indexes_.empty()) {
    free_indexes_.push_back(entries_.size());
    entries_.emplace_back();
  }
  return next_serial_number_++ * kMaxEntryCount + free_indexes_.back();
}

template <typename Update>
void Coordinator::update_transaction(std::uint64_t number, Update&& update) {
  Entry& entry = entries_[number % kMaxEntryCount];
  TESSDB_CHECK(entry.transaction && entry.transaction->get_number() == number);
  update(*entry.transaction);
  start_successors(home_, entry.transaction);
  const RunningTransaction& transaction = *entry.transaction;
  if (!transaction.is_finished()) {
    return record_times(entry);
  }
  if (entry.timer_time != kNever) {
    timers_.erase({entry.timer_time, number});
  }
  if (const auto& identity = transaction.get_request().get_fields().identity) {
    numbers_by_id_.erase(get_id(*identity));
  }
  --get_load(transaction.get_request()).transaction_count;
  get_byte_counter(transaction.get_request()) -= transaction.get_request().get_payload().size();
  entry = {};
  free_indexes_.push_back(number % kMaxEntryCount);
}

void Coordinator::record_times(Entry& entry) {
  entry.wake_time = entry.transaction->get_wake_time();
  entry.step_send_time = entry.transaction->get_step_send_time();
  schedule_timer(entry);
}

void Coordinator::schedule_timer(Entry& entry) {
  if (entry.wake_time <
      std::min(entry.timer_time, home_.primary.environment.now + 2 * kSweepInterval)) {
    const std::uint64_t number = entry.transaction->get_number();
    timers_.erase({entry.timer_time, number});
    entry.timer_time = entry.wake_time;
    timers_.emplace(entry.wake_time, number);
  }
}

// Low indexes are used first, so that the array shrinks after a burst.
void Coordinator::sweep_entries() {
  while (!entries_.empty() && !entries_.back().transaction) {
    entries_.pop_back();
  }
  free_indexes_.clear();
  for (std::size_t index = entries_.size(); index-- > 0;) {
    if (entries_[index].transaction) {
      schedule_timer(entries_[index]);
    } else {
      free_indexes_.push_back(index);
    }
  }
}

template <typename Update>
void Coordinator::update_all_transactions(Update&& update) {
  for (const Entry& entry : entries_) {
    if (entry.transaction) {
      update_transaction(entry.transaction->get_number(), update);
    }
  }
}

void Coordinator::visit_pending_steps(TimePoint send_time, PendingStepVisitor visit) const {
  for (const Entry& entry : entries_) {
    if (entry.step_send_time <= send_time) {
      entry.transaction->visit_pending_steps(visit);
    }
  }
}

void Coordinator::start_transaction(const Requester* requester, TransactionRequest&& stored_request,
                                    TransactionKind kind, RequestClass request_class) {
  const ExecuteRequest& request = stored_request.get_fields();
  if (requester != nullptr && request.identity && is_running(*request.identity)) {
    home_.primary.environment.count_event("joined_resends_total",
                                          "Resent writes that joined their running transaction");
    update_transaction(numbers_by_id_.at(get_id(*request.identity)),
                       [&](RunningTransaction& joined) {
                         if (joined.add_requester(*requester)) {
                           joined.extend_deadline(request.header.timeout_milliseconds);
                         } else {
                           refuse_as_overloaded(requester);
                         }
                       });
    return;
  }
  if (!has_capacity(request, own_load_)) {
    refuse_as_overloaded(requester);
    return;
  }
  if (kind == TransactionKind::kUnknown && !stored_request.changes_catalog()) {
    kind = classify_request(home_.primary, stored_request);
  }
  const std::uint64_t number = create_number();
  std::unique_ptr<RunningTransaction> transaction =
      create_transaction(home_, number, std::move(stored_request), kind);
  if (requester != nullptr) {
    transaction->add_requester(*requester);
  }
  transaction->set_classification(kind, request_class);
  transaction->handle_timer();
  start_successors(home_, transaction);
  // The waiters for a stalled worker leave capacity for the transactions that do not need it, and
  // bulk ones for the normal waiters.
  if (transaction->is_waiting_for_admission()) [[unlikely]] {
    const TransactionSettings& settings = home_.primary.environment.settings;
    const std::size_t divisor = transaction->get_waiting_class() == TrafficClass::kBulk ? 2 : 4;
    const auto is_full = [&](std::size_t size, std::size_t limit) {
      return size >= limit - limit / divisor;
    };
    if (is_full(own_load_.transaction_count, settings.max_running_transactions) ||
        is_full(own_load_.request_bytes, settings.running_transaction_bytes)) {
      transaction->handle_admission(false);
    }
  }
  add_transaction(number, std::move(transaction));
}

void Coordinator::add_transaction(std::uint64_t number,
                                  std::unique_ptr<RunningTransaction> transaction) {
  if (transaction->is_finished()) {
    return;
  }
  transaction->retain_request();
  const TransactionRequest& request = transaction->get_request();
  if (const auto& identity = request.get_fields().identity) {
    numbers_by_id_.emplace(get_id(*identity), number);
  }
  ++get_load(request).transaction_count;
  get_byte_counter(request) += request.get_payload().size();
  TESSDB_CHECK(free_indexes_.back() == number % kMaxEntryCount);
  Entry& entry = entries_[free_indexes_.back()];
  free_indexes_.pop_back();
  entry.transaction = std::move(transaction);
  record_times(entry);
}

void Coordinator::handle_handoff(const Handoff& handoff) {
  WorkerEnvironment& environment = home_.primary.environment;
  const AttemptId& attempt = handoff.attempt;
  const std::optional<PartitionId> initiator = attempt.initiator;
  const std::optional<ExecuteRequest> request = decode<ExecuteRequest>(handoff.request);
  bool are_steps_valid = !handoff.steps.empty() && (*handoff.steps.begin()).partition == initiator;
  for (const SentStep step : handoff.steps) {
    are_steps_valid &= step.partition.value < environment.topology.get_partition_count();
  }
  if (!are_steps_valid || !request || !request->identity) {
    return;  // The initiator will ask.
  }
  InternedProgram* program = home_.handoffs.find_program(handoff, *request);
  const bool is_admitted = program != nullptr && home_.handoffs.is_open(attempt) &&
                           has_capacity(*request, delegated_load_) &&
                           environment.serving_status.is_ok();
  home_.handoffs.close_attempt(attempt);
  if (!is_admitted) {
    for (const SentStep step : handoff.steps) {
      handle_overdue_prepare({attempt}, step.partition);
    }
    return;
  }
  TransactionRequest stored_request(handoff.request, *request, *program);
  stored_request.delegate_identity();
  const std::uint64_t number = create_number();
  auto transaction =
      std::make_unique<DelegatedWrite>(home_, number, handoff, std::move(stored_request));
  const auto handle_vote = [&](const Vote& vote) {
    if (transaction->is_running(attempt)) {
      transaction->handle_vote(vote);
    }
  };
  handle_vote({.id = {attempt},
               .step_kind = StepKind::kPrepare,
               .epoch = handoff.vote_epoch,
               .position = handoff.prepare_position,
               .results = handoff.fetched_rows});
  if (handoff.steps.size() > 1) {
    visit_encoded<Vote>(home_.handoffs.take_early_votes(attempt).get_view(), handle_vote);
    transaction->handle_route_change(std::nullopt);  // The initiator may have another view.
  }
  if (!transaction->is_finished()) {
    home_.handoffs.add_attempt(attempt, number);
    add_transaction(number, std::move(transaction));
  }
}

void Coordinator::handle_resolution(const Resolution& resolution) {
  if (resolution.attempt.initiator != home_.primary.id) {
    return;
  }
  if (const std::optional<std::uint64_t> number = home_.handoffs.find_number(resolution.attempt)) {
    update_transaction(*number, [&](RunningTransaction& transaction) {
      transaction.handle_resolution(resolution);
    });
  }
}

void Coordinator::handle_vote(const Vote& vote) {
  // A late vote needs no answer: an abort follows its step, or the participant will ask.
  const AttemptId& attempt = vote.id.attempt;
  if (const std::optional<std::uint64_t> number = find_running(attempt)) {
    update_transaction(*number,
                       [&](RunningTransaction& transaction) { transaction.handle_vote(vote); });
  } else if (attempt.initiator && home_.handoffs.is_open(attempt)) {
    home_.handoffs.add_early_vote(vote);
  }
}

void Coordinator::handle_unknown_step(const PendingStep& step) {
  if (const std::optional<std::uint64_t> number = find_running(step.id.attempt)) {
    update_transaction(
        *number, [&](RunningTransaction& transaction) { transaction.handle_unknown_step(step); });
  }
}

void Coordinator::handle_resolution_request(const ResolutionRequest& request) {
  const AttemptId& attempt = request.attempt;
  home_.decisions.handle_contention();
  // The request can overtake the Handoff.
  if (!find_running(attempt) && !(attempt.initiator && home_.handoffs.is_open(attempt))) {
    home_.decisions.answer_participant(attempt, request.participant);
  }
}

void Coordinator::handle_overdue_prepare(const OverduePrepare& prepare, PartitionId participant) {
  const AttemptId& attempt = prepare.attempt;
  if (const std::optional<std::uint64_t> number = find_running(attempt)) {
    if (prepare.is_blocking) {
      update_transaction(*number, std::mem_fn(&RunningTransaction::handle_blocking_report));
    }
    return;
  }
  if (const std::optional<PartitionId> initiator = attempt.initiator;
      initiator && home_.handoffs.is_open(attempt)) {
    // An initiator that still has its prepare asks by itself, behind its Handoff.
    const WorkerEnvironment& environment = home_.primary.environment;
    const bool may_arrive =
        participant != *initiator && !environment.is_offline(*initiator) &&
        attempt.transaction_number >= make_row_version({environment.get_term(*initiator), 0});
    if ((may_arrive && !prepare.is_blocking) || attempt.term > home_.primary.log.get_term()) {
      return;
    }
    home_.handoffs.close_attempt(attempt);
  }
  home_.decisions.answer_participant(attempt, participant);
}

void Coordinator::release_permits(const AttemptId& attempt, PartitionId partition) {
  if (const std::optional<std::uint64_t> number =
          attempt.initiator ? home_.handoffs.find_number(attempt) : find_running(attempt)) {
    update_transaction(
        *number, [&](RunningTransaction& transaction) { transaction.release_permits(partition); });
  }
}

void Coordinator::handle_admission(std::uint64_t number, bool is_admitted) {
  update_transaction(
      number, [&](RunningTransaction& transaction) { transaction.handle_admission(is_admitted); });
}

void Coordinator::handle_lock_release(const AttemptId& attempt) {
  if (const std::optional<std::uint64_t> number = find_running(attempt)) {
    update_transaction(*number, std::mem_fn(&RunningTransaction::handle_lock_release));
  }
}

void Coordinator::handle_route_change(std::optional<Endpoint> failed_peer) {
  update_all_transactions(
      [&](RunningTransaction& transaction) { transaction.handle_route_change(failed_peer); });
}

void Coordinator::refuse_all(RefusalReason reason, const Status& status) {
  update_all_transactions(
      [&](RunningTransaction& transaction) { transaction.refuse(reason, status); });
}

TimePoint Coordinator::poll() {
  const TimePoint now = home_.primary.environment.now;
  home_.primary.environment.schema_change_delay.observe_version(
      home_.primary.state.get_catalog().get_version(), now);
  if (now >= next_sweep_time_) {
    next_sweep_time_ = now + kSweepInterval;
    sweep_entries();
  }
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const std::uint64_t number = timers_.extract(timers_.begin()).value().second;
    entries_[number % kMaxEntryCount].timer_time = kNever;
    update_transaction(number, [&](RunningTransaction& transaction) {
      if (transaction.get_wake_time() <= now) {
        transaction.handle_timer();
      }
    });
  }
  return std::min(get_transaction_count() == 0 ? kNever : next_sweep_time_,
                  timers_.empty() ? kNever : timers_.begin()->first);
}

const RunningTransaction* Coordinator::find_transaction(const AttemptId& attempt) const {
  const std::optional<std::uint64_t> number =
      attempt.initiator ? home_.handoffs.find_number(attempt) : attempt.transaction_number;
  return number && *number % kMaxEntryCount < entries_.size()
             ? entries_[*number % kMaxEntryCount].transaction.get()
             : nullptr;
}

std::optional<std::uint64_t> Coordinator::find_running(const AttemptId& attempt) const {
  const RunningTransaction* transaction = find_transaction(attempt);
  return transaction != nullptr && transaction->is_running(attempt)
             ? std::optional(transaction->get_number())
             : std::nullopt;
}

void Coordinator::prefetch_transaction(const AttemptId& attempt) const {
  if (const RunningTransaction* transaction = find_transaction(attempt)) {
    prefetch_memory(transaction, sizeof(DependentWrite));
  }
}

bool Coordinator::has_capacity(const ExecuteRequest& request, const Load& load) const {
  const TransactionSettings& settings = home_.primary.environment.settings;
  return get_transaction_count() < kMaxEntryCount &&
         is_below_limit(load.transaction_count, settings.max_running_transactions, request) &&
         is_below_limit(load.request_bytes, settings.running_transaction_bytes, request);
}

void Coordinator::refuse_as_overloaded(const Requester* requester) {
  const TransactionSettings& settings = home_.primary.environment.settings;
  if (requester != nullptr) {
    home_.primary.environment.refuse_request(
        *requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} has {} transactions of {} bytes that wait for locks or votes; "
                   "max_running_transactions is {} and running_transaction_bytes is {}",
                   home_.primary.id, own_load_.transaction_count, own_load_.request_bytes,
                   settings.max_running_transactions, settings.running_transaction_bytes));
  }
}

}  // namespace tessdb
