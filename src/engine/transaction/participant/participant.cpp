#include "engine/transaction/participant/participant.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/errors.h"
#include "engine/transaction/coordinator/schema_change.h"
#include "engine/transaction/maintenance/seal_holder.h"
#include "engine/transaction/participant/range_conflicts.h"

namespace tessdb {
namespace {

// Returns false if `encoded` is malformed. `elements` points into `storage`.
template <typename T>
bool decode_sequence(ByteView encoded, std::vector<T>& storage, std::span<const T>& elements) {
  storage.clear();
  Decoder decoder(encoded);
  while (!decoder.get_remainder().empty()) {
    decoder.read_into(storage.emplace_back());
  }
  elements = storage;
  return decoder.is_ok();
}

// Adds the ranges and the rows that the last evaluation of broadcast operations has found.
void add_broadcast_conflict_keys(WorkEvaluator& evaluator, PartitionId partition,
                                 bool allows_exclusive, PrepareRecord& record) {
  record.ranges = evaluator.list_dependent_ranges(partition);
  std::ranges::copy(evaluator.list_dependent_locks(partition, false),
                    std::back_inserter(record.locks));
  // The ranges suffice to keep writers from rows that are only read.
  if (allows_exclusive && !evaluator.get_failure().is_set()) {
    for (const std::uint64_t key_hash : evaluator.get_output().written_key_hashes) {
      record.locks.push_back({key_hash, true});
    }
  }
  merge_locks(record.locks);
}

// Returns the worker's share of its partitions in a whole group, which is at least 1.
std::size_t count_preferred_primaries(const WorkerEnvironment& environment) {
  const Topology& topology = environment.topology;
  const std::size_t member_count =
      topology.list_members(topology.get_group(environment.context.self.node)).size();
  return std::max<std::size_t>(
      environment.stored_partition_count / std::max<std::size_t>(member_count, 1), 1);
}

}  // namespace

void merge_locks(LockList& locks) {
  std::sort(locks.begin(), locks.end(), std::greater<>());
  locks.erase(std::unique(locks.begin(), locks.end(),
                          [](Lock left, Lock right) { return left.key_hash == right.key_hash; }),
              locks.end());
}

LockList collect_locks(const LocalWork& work, bool allows_exclusive) {
  LockList locks;
  work.visit_locks([&](Lock lock) {
    locks.push_back({lock.key_hash, lock.is_exclusive && allows_exclusive});
  });
  merge_locks(locks);
  return locks;
}

std::optional<Lock> find_blocked_lock(const PrimaryPartition& primary,
                                      const PrepareRecord& record) {
  const PrepareTable& prepares = primary.state.get_prepare_table();
  if (prepares.empty()) {
    return std::nullopt;
  }
  for (const Lock lock : record.locks) {
    // A shared lock does not overtake the waiters of its key.
    const bool is_exclusive = lock.is_exclusive || primary.waiters.has_waiters(lock.key_hash);
    if (is_lock_blocked(prepares, {lock.key_hash, is_exclusive}, record.id.attempt)) {
      return lock;
    }
  }
  RangeConflictFinder finder(primary.state, record.id.attempt);
  visit_encoded<RowRead>(record.ranges, [&](const RowRead& read) { finder.check_read(read); });
  finder.check_writes({}, record.open_writes);
  const std::optional<std::uint64_t> blocked_key = finder.find_blocked_key();
  return blocked_key ? std::optional(Lock{*blocked_key}) : std::nullopt;
}

void decline_step(WorkerEnvironment& environment, const ParticipantRequest& step, VoteKind kind) {
  environment.send_message(step.coordinator, Vote{step.id, step.kind, kind});
}

static bool admit_prepare(WorkerEnvironment& environment, const ParticipantRequest& step) {
  return (!step.catalog_change.empty() &&
          environment.write_admission.admit_catalog_change(step.age, step.catalog_change.size())) ||
         environment.admit_remote_write(step.age);
}

void Participant::handle_step(const ParticipantRequest& step) {
  LocalWork work{.partition = primary_.id, .read_set = step.read_set, .budget = step.budget};
  work.is_migration = step.is_migration;
  work.slice_owner = step.slice_owner.value_or(0);
  work.takes_leases = step.lease && step.lease->mode != LeaseMode::kNone;
  primary_.environment.evaluator.clear_output();
  if (primary_.state.get_prepare_table().find_prepare(step.id) != nullptr) {
    primary_.environment.count_event("duplicate_prepares_total",
                                     "Ignored requests for a prepare that exists");
    return;
  }
  if (primary_.environment.is_offline(step.id.attempt.decider)) {
    return decline_step(primary_.environment, step);
  }
  if (step.kind == StepKind::kProbe) {
    primary_.replies.queue_message(step.coordinator, Vote{step.id, step.kind});
  } else if (step.kind == StepKind::kPrepare && !admit_prepare(primary_.environment, step)) {
    const Status& refusal = primary_.environment.write_admission.get_refusal();
    primary_.environment.send_message(step.coordinator, Vote{.id = step.id,
                                                             .step_kind = step.kind,
                                                             .kind = VoteKind::kNotServing,
                                                             .failure = {refusal}});
  } else if (const bool is_too_early =
                 !step.catalog_change.empty() &&
                 (primary_.environment.schema_change_delay.is_active(primary_.environment.now) ||
                  slices_.has_final_prepare(step.slice_owner.value_or(0)));
             !is_too_early && must_wait_for_catalog(step)) {
    wait_for_key(step, kCatalogKey, takes_locks(step.kind));
  } else if (step.kind == StepKind::kPrepareSlices) [[unlikely]] {
    slices_.handle_final_prepare(step);
  } else if (is_too_early || could_fill_queues(step) || !bind_step(step, work)) {
    decline_step(primary_.environment, step);
  } else if (takes_locks(step.kind)) {
    run_prepare(step, work);
  } else {
    run_read(step, work);
  }
  partial_program_.reset();
}

void Participant::handle_resolution(const Resolution& resolution) {
  primary_.waiters.remove_waiter(resolution.attempt);
  primary_.environment.prepare_budget.remove_attempt(primary_.id, resolution.attempt);
  const PrepareTable& table = primary_.state.get_prepare_table();
  const Prepare* next = table.find_first_prepare(resolution.attempt);
  const bool applies_slices = !slices_.empty() && next != nullptr && resolution.decision &&
                              slices_.start_applying(*next, *resolution.decision);
  for (next = applies_slices ? next->next.get() : next; next != nullptr;) {
    resolve_prepare(*std::exchange(next, next->next.get()), resolution.decision,
                    applies_slices ? 1 : 0);
  }
  if (resolution.decision && !applies_slices) {
    acknowledge_decision(resolution.attempt);
  }
}

// Until its return is durable, a recovery can take this group back to its seal, where the prepare
// needs the decision again. The home keeps asking.
void Participant::acknowledge_decision(const AttemptId& attempt) {
  if (!primary_.environment.is_offline(attempt.decider) &&
      !primary_.environment.view.get_group(primary_.id).seal) {
    primary_.replies.queue_message(primary_.environment.get_primary_endpoint(attempt.decider),
                                   CommitAcknowledgement{attempt, primary_.id}, Urgency::kDeferred);
  }
}

// An attempt of a later term began after a return of which this worker does not know yet.
bool Participant::resolve_from_seals(absl::FunctionRef<void(const Resolution&)> resolve) {
  const View& view = primary_.environment.view;
  std::map<PartitionId, std::set<AttemptId>> attempts_by_home;
  primary_.state.get_prepare_table().visit_prepares([&](const Prepare& prepare) {
    const AttemptId& attempt = prepare.id.attempt;
    const GroupView& group = view.get_group(attempt.decider);
    if (group.is_sealed() && attempt.term < group.seal.value().term) {
      attempts_by_home[attempt.decider].insert(attempt);
    }
  });
  bool is_complete = true;
  for (const auto& [home, attempts] : attempts_by_home) {
    const PartitionSeal& seal = view.get_seal(home);
    const DecisionMap decisions = decode<DecisionMap>(seal.decisions).value();
    std::set<AttemptId> omitted_attempts;
    visit_encoded<AttemptId>(seal.omitted_attempts,
                             [&](const AttemptId& attempt) { omitted_attempts.insert(attempt); });
    for (const AttemptId& attempt : attempts) {
      if (omitted_attempts.contains(attempt)) {
        is_complete = false;
        if (!primary_.environment.is_offline(seal.holder)) {
          primary_.environment.context.transport.send(
              primary_.environment.get_primary_endpoint(seal.holder),
              SealedDecisionRequest{seal.holder, seal.log, seal.base, attempt, primary_.id});
        }
        continue;
      }
      const auto decision = decisions.find(attempt);
      const bool is_committed = decision != decisions.end();
      primary_.environment.count_event(
          is_committed ? "sealed_commits_total" : "sealed_aborts_total",
          "Prepares that the seal of their offline home resolved");
      resolve(
          {primary_.id, attempt, is_committed ? std::optional(decision->second) : std::nullopt});
    }
  }
  return is_complete;
}

bool Participant::bind_step(const ParticipantRequest& step, LocalWork& work) {
  WorkerEnvironment& environment = primary_.environment;
  const Catalog& catalog = primary_.state.get_catalog();
  if (step.schema_version != catalog.get_version() ||
      (step.kind == StepKind::kPrepare && primary_.log.is_congested())) {
    return false;
  }
  if (!step.program.empty()) {
    const CompiledProgram* compiled = compile_step(step, work);
    BoundProgram& program = primary_.scratch.step_program;
    if (compiled == nullptr ||
        !program.bind(*compiled, step.parameters, step.hints, environment.topology).is_ok() ||
        (program.is_dependent() &&
         !program.route_broadcast_operations(primary_.id, environment.topology))) {
      return false;
    }
    work.program = &program;
  }
  return decode_sequence(step.index_changes, primary_.scratch.index_changes, work.index_changes) &&
         decode_sequence(step.accesses, primary_.scratch.accesses, work.accesses);
}

inline const CompiledProgram* Participant::compile_step(const ParticipantRequest& step,
                                                        LocalWork& work) {
  const Catalog& catalog = primary_.state.get_catalog();
  if (step.program_part.empty()) [[likely]] {
    ProgramRegistry& programs = primary_.environment.programs;
    InternedProgram& program = programs.intern_program(step.program);
    return programs.compile(program, catalog).is_ok() ? program.compiled.get() : nullptr;
  }
  // A part depends on the keys of its request, so it would only evict other programs of the cache.
  const auto compiled = compile_program(step.program, catalog);
  part_ = decode<ProgramPart>(step.program_part);
  if (!compiled.is_ok() || !part_ ||
      (*compiled)->operations.size() != part_->operation_indexes.size()) {
    return nullptr;
  }
  partial_program_ = *compiled;
  work.part = &*part_;
  return partial_program_.get();
}

// The large requests of several workers can all have their rows in this partition.
bool Participant::could_fill_queues(const ParticipantRequest& step) const {
  constexpr std::size_t kMaxSmallVoteSize = kMiB;
  return step.budget.byte_count > kMaxSmallVoteSize && step.kind != StepKind::kValidate &&
         (primary_.replies.get_queued_bytes() >
              primary_.environment.settings.pending_reply_bytes / 4 ||
          (step.kind == StepKind::kPrepare && primary_.log.has_backlog()));
}

bool Participant::must_wait_for_catalog(const ParticipantRequest& step) const {
  const PrepareTable& prepares = primary_.state.get_prepare_table();
  // New prepares queue behind a waiting catalog change, which would otherwise starve.
  return !prepares.empty() &&
         (prepares.is_catalog_locked() || !step.catalog_change.empty() ||
          (takes_locks(step.kind) && primary_.waiters.has_waiters(kCatalogKey)));
}

void Participant::run_read(const ParticipantRequest& step, const LocalWork& work) {
  WorkEvaluator& evaluator = primary_.environment.evaluator;
  if (const auto key = evaluator.evaluate_unless_blocked(primary_.state, work, false)) {
    wait_for_key(step, *key, false, evaluator.list_ranges(work), collect_locks(work, false));
    return;
  }
  if (step.lease && step.lease->mode != LeaseMode::kNone) [[unlikely]] {
    if (const auto conflict = primary_.leases.acquire_leases(
            primary_.make_lease_requester(*step.lease, step.age, step.has_queue_slot),
            evaluator.get_output().reads, primary_.environment.now)) {
      return wait_for_lease(step, *conflict);
    }
  }
  Vote vote = build_vote(step);
  vote.fingerprint = evaluator.compute_fingerprint(primary_.log.get_term());
  if (step.kind == StepKind::kRead) {
    if (vote.kind != VoteKind::kEvaluated || !step.committed_version ||
        evaluator.get_output().read_version > *step.committed_version) {
      primary_.environment.send_message(step.coordinator, vote);
      if (step.confirms_read) {
        primary_.replies.queue_message(step.coordinator,
                                       Vote{.id = step.id,
                                            .step_kind = StepKind::kConfirm,
                                            .position = primary_.state.get_last_position(),
                                            .fingerprint = vote.fingerprint});
      }
      return;
    }
    vote.kind = VoteKind::kUnchanged;
  }
  vote.position = primary_.state.get_last_position();
  primary_.replies.queue_message(step.coordinator, vote);
}

void Participant::run_prepare(const ParticipantRequest& step, const LocalWork& work) {
  PrepareRecord record{step.id, step.age, collect_locks(work, step.kind == StepKind::kPrepare)};
  primary_.environment.evaluator.describe_conflict_keys(work, step.kind == StepKind::kPrepare,
                                                        record);
  const bool is_broadcast =
      work.program != nullptr && !work.program->get_program().broadcast_operations.empty();
  if (is_broadcast) [[unlikely]] {
    primary_.environment.evaluator.evaluate(primary_.state, work);
    add_broadcast_conflict_keys(primary_.environment.evaluator, primary_.id,
                                step.kind == StepKind::kPrepare, record);
  }
  if (const std::optional<Lock> lock = find_blocked_lock(primary_, record)) {
    wait_for_key(step, lock->key_hash, lock->is_exclusive, record.ranges, record.locks);
    return;
  }
  if (!is_broadcast) [[likely]] {
    primary_.environment.evaluator.evaluate(primary_.state, work);
  }
  if (const std::optional<std::uint64_t> key = primary_.environment.evaluator.find_slice_conflict(
          primary_.state, work, step.kind == StepKind::kPrepare, record.open_writes)) {
    return wait_for_key(step, *key, false);
  }
  Vote vote = build_vote(step);
  if (!step.catalog_change.empty() && !vote.failure.is_set()) {
    vote.failure.status = check_change_rows(step.catalog_change, primary_.state.get_store());
  }
  PrepareBudget& budget = primary_.environment.prepare_budget;
  const std::size_t byte_count =
      primary_.environment.evaluator.get_output().write_set.size() + step.catalog_change.size();
  std::optional<PrepareBudget::Entry> large_prepare;
  if ((byte_count > kMaxSmallMessageSize || step.reserved_log_bytes || is_broadcast) &&
      step.kind == StepKind::kPrepare && !vote.failure.is_set()) [[unlikely]] {
    large_prepare = {.partition = primary_.id,
                     .attempt = step.id.attempt,
                     .age = step.age,
                     .byte_count = byte_count > kMaxSmallMessageSize ? byte_count : 0,
                     .reserved_log_bytes = step.reserved_log_bytes.value_or(0)};
    if (is_broadcast) {
      large_prepare->broadcast_row_count =
          primary_.environment.evaluator.get_output().written_key_hashes.size();
    }
    vote.failure.status =
        budget.check_attempt(*large_prepare, count_preferred_primaries(primary_.environment));
    if (!vote.failure.is_set() &&
        !(budget.has_capacity(*large_prepare) &&
          primary_.can_log_write(byte_count + large_prepare->reserved_log_bytes))) {
      return decline_step(primary_.environment, step);
    }
  }
  // A step with a failure holds its locks too, so the abort is serialized like any other outcome.
  if (vote.kind == VoteKind::kEvaluated) {
    const ExecutionOutput& output = primary_.environment.evaluator.get_output();
    if (step.kind == StepKind::kPrepare && !vote.failure.is_set()) {
      record.reserved_bytes = std::max<std::int64_t>(output.memory_growth, 0);
      record.effects = {output.write_set.get_view(), step.catalog_change};
    }
    RangeConflictFinder finder(primary_.state, step.id.attempt);
    finder.check_writes(record.effects.write_set);
    if (const std::optional<std::uint64_t> blocked_key = finder.find_blocked_key()) {
      return wait_for_key(step, *blocked_key, false, {}, record.locks);
    }
    if (const auto conflict =
            primary_.leases.empty()
                ? std::nullopt
                : primary_.leases.check_writes(
                      primary_.make_lease_requester(step.lease.value_or(LeaseClaim()), step.age,
                                                    step.holds_locks || step.has_queue_slot),
                      record.effects.write_set, record.open_writes)) {
      return wait_for_lease(step, *conflict);
    }
    if (finder.overtakes_waiter(record, primary_.waiters)) {
      return decline_step(primary_.environment, step);
    }
    vote.position = primary_.append_record(record);
    if (large_prepare && !vote.failure.is_set()) {
      budget.add_entry(*large_prepare);
    }
  }
  primary_.replies.queue_message(step.coordinator, vote);
}

Vote Participant::build_vote(const ParticipantRequest& step) {
  const WorkEvaluator& evaluator = primary_.environment.evaluator;
  Vote vote{step.id, step.kind,
            evaluator.has_stale_hint() ? VoteKind::kStaleHint : VoteKind::kEvaluated,
            primary_.state.get_epoch()};
  vote.failure = evaluator.get_failure();
  vote.exceeds_budget = evaluator.exceeds_budget();
  vote.used_work = evaluator.get_output().used_work;
  vote.has_idle_time = primary_.environment.admission.has_idle_time();
  // A small attempt that exceeds its budget starts again in a higher class, without these rows.
  if (step.kind == StepKind::kValidate || (vote.exceeds_budget && !step.has_queue_slot)) {
    return vote;
  }
  ScratchSpace& scratch = primary_.scratch;
  if (step.returns_read_set) {
    scratch.read_set.clear();
    evaluator.write_read_set(primary_.id, scratch.read_set);
    vote.read_set = scratch.read_set.get_view();
  }
  if (!vote.failure.is_set()) {
    scratch.encoded_index_changes.clear();
    for (const IndexChange& change : evaluator.get_output().index_changes) {
      encode(scratch.encoded_index_changes, change);
    }
    vote.index_changes = scratch.encoded_index_changes.get_view();
  }
  // The home needs the results before a failed operation to find an earlier failure of its own.
  if (!vote.failure.is_set() || vote.failure.operation_index != kNoOperationIndex) {
    vote.results = evaluator.get_output().results.get_view();
  }
  return vote;
}

void Participant::wait_for_key(const ParticipantRequest& step, std::uint64_t key_hash,
                               bool excludes_others, ByteView ranges, const LockList& locks) {
  const WaitResult result = primary_.waiters.add_waiter(
      key_hash, {step.id.attempt, step.age, step.holds_locks, !step.catalog_change.empty(),
                 excludes_others, encode_to_string(step), std::string(ranges), locks});
  if (result == WaitResult::kWaiting) {
    primary_.environment.metrics.lock_waits.add();
  } else {
    decline_step(primary_.environment, step,
                 result == WaitResult::kMustDie ? VoteKind::kRetry : VoteKind::kOverloaded);
  }
}

void Participant::wait_for_lease(const ParticipantRequest& step,
                                 const LeaseTable::Conflict& conflict) {
  conflict.wait_key ? wait_for_key(step, *conflict.wait_key, false)
                    : decline_step(primary_.environment, step);
}

void Participant::resolve_prepare(const Prepare& prepare, const std::optional<Decision>& decision,
                                  std::size_t first_index) {
  ResolveRecord record{prepare.position.lsn};
  const std::optional<std::size_t> index =
      decision ? find_prepare_index(*decision, {primary_.id, prepare.position}) : std::nullopt;
  if (decision && index) {
    primary_.advance_epoch(decision->commit_epoch);
    record.commit_epoch = decision->commit_epoch;
    // This prepare is resolved first, so all of the attempt's locks are still held.
    if (index == first_index) {
      record.write_set =
          select_remote_writes(*decision, primary_.id, primary_.scratch.remote_writes);
      if (prepare.id.attempt.initiator == primary_.id) {
        record.outcome = find_initiator_outcome(*decision);
        TESSDB_CHECK(record.outcome.has_value(), "the decision of a handoff has no outcome");
      }
    }
  }
  primary_.append_record(record);
  primary_.waiters.release_locks(prepare);
}

}  // namespace tessdb
