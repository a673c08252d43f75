#include "engine/transaction/slices/slice_service.h"

#include "common/errors.h"
#include "engine/transaction/participant/participant.h"
#include "engine/transaction/slices/net_writes.h"

namespace tessdb {
namespace {

// The waits of a slice for other transactions, for leases and for the log have no event.
constexpr Duration kRecheckInterval = 2ms;
// They outlast the backoff of the transactions that have met a lock.
constexpr Duration kMinSlicePause = 15ms;
constexpr Duration kMaxSlicePause = 300ms;
constexpr std::size_t kMaxRemovedBytes =
    32 * kKiB;  // Of slices, beyond their net writes, in one step.
// Of applied slices, for each worker. Every other write waits until a backup has applied them.
constexpr std::ptrdiff_t kMaxUnconfirmedRecordCount = 2;

std::uint64_t make_drain_key(SliceOwner owner) {
  return make_slice_wait_key(owner, kNoSliceIndex - 1);
}

bool are_sweeps_valid(const SlicedState& state) {
  return std::ranges::all_of(state.sweeps, [](const auto& sweep) {
    return sweep->get_progress() == SweepProgress::kCaughtUp;
  });
}

}  // namespace

SliceService::SliceService(PrimaryPartition& primary)
    : primary_(primary), environment_(primary.environment), table_(primary.state.get_store()) {
  for (const auto& [key, slice] : primary_.state.get_slices().get_slices()) {
    const auto [owner, index] = key;
    SlicedState& state =
        sessions_.contains(owner) ? table_.states.at(owner) : add_state(owner, index);
    const SliceContents contents = get_contents(owner, index);
    state.end_index = index + 1;
    state.has_last_slice = contents.flags.is_last;
    state.locks.add_tables(contents);
    count_bytes(state, contents);
  }
  primary_.state.get_prepare_table().visit_prepares([&](const Prepare& prepare) {
    // Its last slice may have been applied already.
    if (const SliceOwner owner = prepare.get_slice_owner(); owner != 0) {
      (sessions_.contains(owner) ? table_.states.at(owner) : add_state(owner, 0)).phase =
          Phase::kPrepared;
    }
  });
  for (auto& [owner, state] : table_.states) {
    environment_.count_event("takeover_sliced_transactions_total",
                             "Sliced transactions that a new primary found in its state");
    // A cluster recovery can keep the slices of an applied transaction, but never its prepare.
    if (state.phase == Phase::kStaging && state.first_index > 0) {
      state.phase = Phase::kDiscarding;
    }
  }
}

SliceService::~SliceService() {
  primary_.state.set_slice_locks(nullptr);
  for (const auto& [owner, state] : table_.states) {
    std::erase(environment_.slices.states, &state);
  }
}

SlicedState& SliceService::add_state(SliceOwner owner, std::uint32_t first_index) {
  primary_.state.set_slice_locks(&table_);
  sessions_.emplace(owner, Session{environment_.now});
  SlicedState& state = table_.states[owner];
  environment_.slices.states.push_back(&state);
  state.owner = owner;
  state.first_index = state.locked_end_index = state.end_index = first_index;
  return state;
}

bool SliceService::has_final_prepare(SliceOwner owner) const {
  return std::ranges::any_of(table_.states, [&](const auto& entry) {
    return entry.first != owner && entry.second.blocks_readers();
  });
}

void SliceService::renew_slices(SliceOwner owner) {
  if (const auto session = sessions_.find(owner); session != sessions_.end()) {
    session->second.renewal_time = environment_.now;
  }
}

void SliceService::handle_final_prepare(const ParticipantRequest& step) {
  const SliceOwner owner = step.slice_owner.value_or(0);
  const auto entry = table_.states.find(owner);
  Vote vote{step.id, step.kind, VoteKind::kEvaluated, primary_.state.get_epoch()};
  if (entry == table_.states.end() || entry->second.phase == Phase::kDiscarding ||
      (!entry->second.has_last_slice && find_final_prepare(owner) == nullptr)) {
    vote.failure.status =
        make_error(ErrorCode::kConflict,
                   "partition {} has discarded the slices of a large statement", primary_.id);
    return primary_.replies.queue_message(step.coordinator, vote);
  }
  SlicedState& state = entry->second;
  Session& session = sessions_.at(owner);
  const bool is_scanning = std::ranges::any_of(state.sweeps, [](const auto& sweep) {
    return sweep->get_progress() == SweepProgress::kScanning;
  });
  if (find_final_prepare(owner) != nullptr || !state.has_all_locks() ||
      (is_scanning && state.failure.is_ok()) || table_.has_pending_writes(state) ||
      table_.has_deciding_watcher(state) || !has_log_capacity(owner)) {
    return decline_step(environment_, step);
  }
  if (state.phase != Phase::kDraining) {
    session.drain_lsn = primary_.state.get_last_position().lsn;
    set_phase(state, Phase::kDraining);
  }
  vote.failure.status = state.failure.is_ok() ? check_tables(state) : state.failure;
  if (vote.failure.is_set()) {
    return primary_.replies.queue_message(step.coordinator, vote);
  }
  // This wait ends, because an attempt with locks never waits for a slice.
  if (!is_drained(session.drain_lsn) || !are_sweeps_valid(state)) {
    if (primary_.waiters.add_waiter(
            make_drain_key(owner),
            {.attempt = step.id.attempt, .age = step.age, .step = encode_to_string(step)}) !=
        WaitResult::kWaiting) {
      decline_step(environment_, step);
    }
    return;
  }
  vote.position =
      primary_.append_record(PrepareRecord{step.id, step.age, make_final_prepare_locks(owner)});
  set_phase(state, Phase::kPrepared);
  primary_.replies.queue_message(step.coordinator, vote);
}

bool SliceService::start_applying(const Prepare& prepare, const Decision& decision) {
  const SliceOwner owner = prepare.get_slice_owner();
  if (owner == 0 || !find_prepare_index(decision, {primary_.id, prepare.position})) {
    return false;
  }
  primary_.advance_epoch(decision.commit_epoch);
  sessions_.at(owner).commit_epoch = decision.commit_epoch;
  set_phase(table_.states.at(owner), Phase::kApplying);
  return true;
}

void SliceService::refuse_all(RefusalReason reason, const Status& status) {
  for (auto& [owner, session] : sessions_) {
    if (const std::optional<WaitingRequest> request = std::exchange(session.request, {})) {
      environment_.refuse_request(request->requester, reason, status);
    }
  }
}

TimePoint SliceService::poll_transactions() {
  TimePoint wake_time = environment_.now + kSliceRenewalInterval;
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [owner, session] = *next++;
    SlicedState& state = table_.states.at(owner);
    if (session.request && environment_.now >= session.request->deadline) {
      send_reply(session, {.is_waiting = true});
    }
    if (state.phase >= Phase::kApplying && state.first_index == state.end_index) {
      end_transaction(state, session);
    } else if (advance_transaction(state, session)) {
      wake_time = environment_.now;
    } else if (session.request || state.phase != Phase::kStaging) {
      wake_time = std::min(wake_time, environment_.now + kRecheckInterval);
    }
  }
  if (empty()) {
    primary_.state.set_slice_locks(nullptr);
    workspace_.reset();
  }
  return wake_time;
}

bool SliceService::advance_transaction(SlicedState& state, Session& session) {
  const std::uint64_t drain_key = make_drain_key(state.owner);
  if ((state.phase == Phase::kDraining && !primary_.waiters.has_waiters(drain_key)) ||
      (state.phase == Phase::kPrepared && find_final_prepare(state.owner) == nullptr)) {
    set_phase(state, Phase::kStaging);
    session.renewal_time = environment_.now;
  }
  const bool is_ending =
      session.request &&
      Decoder(session.request->payload).read<SliceRequest>().kind == SliceKind::kEnd;
  if (state.phase == Phase::kStaging &&
      (is_ending || environment_.now > session.renewal_time + kSliceExpiryTimeout)) {
    set_phase(state, Phase::kDiscarding);
    return true;
  }
  if (!state.has_all_locks() && state.phase != Phase::kDiscarding) {
    if (take_turn()) {
      lock_next_slice(state);
    }
    return true;
  }
  if (state.phase >= Phase::kApplying) {
    // The backups apply the slices too, so they set the pace.
    state.awaits_backups = session.barrier > primary_.log.get_confirmed_barrier();
    const bool may_continue =
        !state.awaits_backups &&
        std::ranges::count_if(environment_.slices.states, &SlicedState::awaits_backups) <
            kMaxUnconfirmedRecordCount;
    if (may_continue && take_turn()) {
      remove_first_slices(state, session);
    }
    return may_continue;
  }
  if (validate_sweeps(state)) {
    return true;
  }
  if (state.phase == Phase::kDraining &&
      (!state.failure.is_ok() || is_drained(session.drain_lsn))) {
    primary_.waiters.wake_queue(drain_key);
  }
  return session.request && !is_ending && serve_request(state, session);
}

void SliceService::lock_next_slice(SlicedState& state) {
  const SliceContents contents = get_contents(state.owner, state.locked_end_index);
  state.locks.add_rows(contents, state.locked_end_index);
  // After a final prepare, the stored rows may have the writes of the transaction.
  if (state.first_index == 0 && state.phase != Phase::kApplying && state.failure.is_ok()) {
    restore_sweep(state, contents);
    visit_encoded<SliceRead>(contents.reads, [&](const SliceRead& read) {
      const TableStore* rows = primary_.state.get_store().find_table(read.table);
      if (read.is_existence && rows != nullptr && rows->find_row(read.key) == nullptr) {
        state.failure = make_slice_conflict(rows->get_table());
      }
    });
  }
  if (++state.locked_end_index == state.end_index) {
    primary_.waiters.wake_queue(state.get_phase_key());
  }
}

void SliceService::restore_sweep(SlicedState& state, const SliceContents& contents) {
  if (contents.flags.starts_sweep) {
    auto sweep = Sweep::create(contents.sweep_program, contents.sweep_parameters,
                               primary_.state.get_catalog(), state.locked_end_index);
    if (!sweep.is_ok()) {
      state.failure = {ErrorCode::kConflict, std::string(sweep.get_status().get_message())};
      return;
    }
    state.sweeps.push_back(*std::move(sweep));
  }
  if (contents.flags.finishes_sweep && !state.sweeps.empty()) {
    state.sweeps.back()->set_finished(state.locked_end_index);
  }
}

bool SliceService::validate_sweeps(SlicedState& state) {
  for (const std::unique_ptr<Sweep>& sweep : state.sweeps) {
    if (!state.failure.is_ok() || !sweep->is_finished() ||
        sweep->get_progress() == SweepProgress::kCaughtUp) {
      continue;
    }
    // A steady stream of written rows must not take the turns of the requests.
    if (sweep->get_progress() == SweepProgress::kScanning && !take_turn()) {
      return true;
    }
    state.failure = check_tables(state);
    if (state.failure.is_ok()) {
      state.failure = SliceBuilder(primary_, table_, state, get_workspace()).validate_sweep(*sweep);
    }
    if (sweep->get_progress() != SweepProgress::kCaughtUp) {
      return true;
    }
  }
  return false;
}

// The final prepare keeps the commit epoch open, so all slices become durable together. A new
// primary may apply a slice again, whose rows have stayed locked. Only a large record leaves the
// capacity of the log to the small writes.
void SliceService::remove_first_slices(SlicedState& state, Session& session) {
  std::vector<SliceContents> slices;
  Buffer write_set;
  for (std::size_t byte_count = 0; state.first_index + slices.size() < state.end_index &&
                                   write_set.size() <= kMaxSmallMessageSize &&
                                   byte_count <= kMaxRemovedBytes;) {
    const SliceContents& contents =
        slices.emplace_back(get_contents(state.owner, state.first_index + slices.size()));
    const std::size_t previous_size = write_set.size();
    if (state.phase == Phase::kApplying) {
      append_net_writes(contents.write_set, state.locks, primary_.state.get_store(), write_set);
    }
    const std::size_t added_size = write_set.size() - previous_size;
    byte_count += added_size == 0
                      ? count_slice_bytes(contents)
                      : contents.write_set.size() - std::min(added_size, contents.write_set.size());
  }
  if (!write_set.empty()) {
    primary_.append_record(
        ResolveRecord{.commit_epoch = session.commit_epoch, .write_set = write_set.get_view()});
    session.barrier = primary_.log.request_barrier();
    state.awaits_backups = true;
  }
  for (const SliceContents& contents : slices) {
    const std::uint32_t index = state.first_index++;
    state.locks.remove_rows(contents, index);
    primary_.append_record(DropSliceRecord{state.owner, index});
    primary_.waiters.wake_queue(make_slice_wait_key(state.owner, index));
  }
}

void SliceService::end_transaction(SlicedState& state, Session& session) {
  const SliceOwner owner = state.owner;
  if (state.phase == Phase::kApplying) {
    const Prepare& prepare = *find_final_prepare(owner);
    primary_.append_record(ResolveRecord{prepare.position.lsn, session.commit_epoch});
    primary_.waiters.release_locks(prepare);
    environment_.count_event("sliced_commits_total",
                             "Sliced transactions that a primary has applied");
  }
  if (session.request) {
    const bool is_end =
        Decoder(session.request->payload).read<SliceRequest>().kind == SliceKind::kEnd;
    send_reply(session,
               {.status = is_end ? Status()
                                 : Status(ErrorCode::kConflict,
                                          "the slices of a large statement have expired")});
  }
  primary_.waiters.wake_queue(state.get_phase_key());
  if (state.has_blocked) {
    pause_end_time_ = std::max(pause_end_time_,
                               environment_.now + std::clamp(environment_.now - session.start_time,
                                                             kMinSlicePause, kMaxSlicePause));
  }
  std::erase(environment_.slices.states, &state);
  table_.states.erase(owner);
  sessions_.erase(owner);
}

void SliceService::set_phase(SlicedState& state, Phase phase) {
  if (std::exchange(state.phase, phase) == phase) {
    return;
  }
  if (phase == Phase::kDiscarding) {
    for (std::uint32_t index = state.first_index; index < state.end_index; ++index) {
      primary_.waiters.wake_queue(make_slice_wait_key(state.owner, index));
    }
  }
  if (!state.is_deciding()) {
    primary_.waiters.wake_queue(state.get_phase_key());
  }
}

SliceContents SliceService::get_contents(SliceOwner owner, std::uint32_t index) const {
  const std::optional<SliceContents> contents =
      decode<SliceContents>(primary_.state.get_slices().get_slices().at({owner, index}).contents);
  TESSDB_CHECK(contents.has_value(), "slice {} of owner {} is malformed", index, owner);
  return *contents;
}

const Prepare* SliceService::find_final_prepare(SliceOwner owner) const {
  for (const LockHolder& holder : primary_.state.get_prepare_table().get_holders(owner)) {
    if (holder.prepare->get_slice_owner() == owner) {
      return holder.prepare;
    }
  }
  return nullptr;
}

bool SliceService::is_drained(Lsn lsn) const {
  bool has_older_prepare = false;
  primary_.state.get_prepare_table().visit_prepares([&](const Prepare& prepare) {
    has_older_prepare |= prepare.position.lsn <= lsn && prepare.get_slice_owner() == 0;
  });
  return !has_older_prepare;
}

Status SliceService::check_tables(const SlicedState& state) const {
  for (const auto& [id, locks] : state.locks.get_tables()) {
    const TableStore* rows = primary_.state.get_store().find_table(id);
    if (rows == nullptr || rows->get_table().encoding_hash != locks.use.encoding_hash) {
      return {ErrorCode::kConflict, "a table of a large statement was changed or dropped"};
    }
  }
  return {};
}

void SliceService::count_bytes(SlicedState& state, const SliceContents& contents) {
  state.written_bytes += count_written_bytes(contents);
  state.total_bytes += count_slice_bytes(contents);
}

bool SliceService::has_log_capacity(SliceOwner owner) const {
  std::size_t own_bytes = 0;
  std::size_t other_bytes = 0;
  for (const SlicedState* state : environment_.slices.states) {
    own_bytes += state->owner == owner ? state->written_bytes : 0;
    other_bytes += state->owner != owner && state->blocks_readers() ? state->written_bytes : 0;
  }
  return other_bytes == 0 || own_bytes + other_bytes <= get_write_limit();
}

SliceWorkspace& SliceService::get_workspace() {
  if (workspace_ == nullptr) {
    workspace_ = std::make_unique<SliceWorkspace>();
  }
  return *workspace_;
}

}  // namespace tessdb
