// The members of SliceService that answer SliceRequests.

#include "common/errors.h"
#include "engine/program/program_errors.h"
#include "engine/storage/write_set_builder.h"
#include "engine/transaction/slices/slice_service.h"

namespace tessdb {
namespace {

// The client then sends the request again. It outlasts a lease.
constexpr Duration kMaxWait = 1200ms;
// The transaction for which a new one is delayed may be waiting for it elsewhere.
constexpr Duration kMaxStartDelay = 1s;
constexpr std::size_t kMaxOwnerCount = 256;
constexpr std::size_t kBytesPerLock = 80;
// Locked keys and results may take this many times the limit of the writes.
constexpr std::size_t kTotalBytesFactor = 4;

}  // namespace

void SliceService::handle_request(const Requester& requester, const SliceRequest& request,
                                  ByteView payload) {
  if (request.owner == 0 || request.owner > INT64_MAX || request.kind > SliceKind::kEnd) {
    return environment_.refuse_request(
        requester, RefusalReason::kInvalid,
        make_error(ErrorCode::kInvalidArgument, "a slice has the owner {} and the kind {}",
                   request.owner, static_cast<int>(request.kind)));
  }
  if (!sessions_.contains(request.owner)) {
    if (request.kind == SliceKind::kEnd || request.index > 0) {
      const Status status = request.kind == SliceKind::kEnd
                                ? Status()
                                : make_error(ErrorCode::kConflict,
                                             "partition {} has discarded the slices of a large "
                                             "statement",
                                             primary_.id);
      return primary_.replies.queue_reply(requester, SliceReply{requester.request_id, status});
    }
    if (sessions_.size() >= kMaxOwnerCount) {
      return environment_.refuse_request(
          requester, RefusalReason::kOverloaded,
          make_error(ErrorCode::kOverloaded, "partition {} has {} large statements", primary_.id,
                     sessions_.size()));
    }
    add_state(request.owner, 0);
  }
  const SlicedState& state = table_.states.at(request.owner);
  Session& session = sessions_.at(request.owner);
  session.renewal_time = environment_.now;
  if (request.kind != SliceKind::kEnd && request.index != state.end_index) {
    const bool is_resend =
        request.index + 1 == state.end_index && request.index >= state.first_index;
    std::optional<SliceContents> last =
        is_resend ? std::optional(get_contents(state.owner, request.index)) : std::nullopt;
    SliceReply reply =
        last && last->previous_token == request.previous_token
            ? last->reply
            : SliceReply{.status = {ErrorCode::kConflict, "slices of a large statement were lost"}};
    reply.request_id = requester.request_id;
    return primary_.replies.queue_reply(requester, reply);
  }
  if (session.request) {
    environment_.refuse_request(session.request->requester, RefusalReason::kInterrupted,
                                {ErrorCode::kUnavailable, "the slice was sent again"});
  }
  session.request = {
      requester, std::string(payload),
      environment_.now +
          std::min<Duration>(request.header.timeout_milliseconds * 1ms / 2, kMaxWait),
      primary_.state.get_last_position().lsn};
}

bool SliceService::serve_request(SlicedState& state, Session& session) {
  const auto request = Decoder(session.request->payload).read<SliceRequest>();
  if (const Status& refusal = environment_.write_admission.get_refusal(); !refusal.is_ok()) {
    environment_.refuse_request(std::exchange(session.request, {})->requester,
                                RefusalReason::kNotServing, refusal);
    return false;
  }
  if (state.has_last_slice ||
      request.previous_token !=
          (request.index == 0 ? 0 : get_contents(state.owner, request.index - 1).reply.token)) {
    state.failure = {ErrorCode::kConflict, "slices of a large statement were lost"};
  }
  if (state.failure.is_ok() && request.kind == SliceKind::kSweep) {
    state.failure = start_sweep(state, request);
  }
  // A prepare from before the request may have committed.
  const bool ends_reads = request.kind == SliceKind::kValidation || request.flags.finishes_sweep;
  if (state.failure.is_ok() && (primary_.state.get_prepare_table().is_catalog_locked() ||
                                !primary_.can_start_large_request(true) ||
                                (ends_reads && (!is_drained(session.request->arrival_lsn) ||
                                                table_.has_pending_writes(state))))) {
    return false;
  }
  if (state.end_index == 0 && !state.reservation &&
      environment_.now < session.start_time + kMaxStartDelay && delays_new_transactions()) {
    return false;
  }
  if (!take_turn()) {
    return true;
  }
  SliceBuilder builder(primary_, table_, state, get_workspace(),
                       environment_.now - session.request->requester.arrival_time);
  if (state.failure.is_ok()) {
    state.failure = run_request(state, request, builder);
  }
  if (state.failure.is_ok() && builder.must_wait()) {
    environment_.slices.has_run_slice = false;
    return false;
  }
  SliceContents contents = builder.take_contents();
  if (state.failure.is_ok()) {
    state.failure = check_capacity(state.owner, contents, builder.get_memory_growth());
  }
  if (std::exchange(state.reservation, std::nullopt)) {
    primary_.waiters.wake_queue(state.get_phase_key());
  }
  if (!state.failure.is_ok()) {
    send_reply(session, {.status = state.failure, .item_count = contents.reply.item_count});
    return false;
  }
  contents.previous_token = request.previous_token;
  contents.reply.token = environment_.random();
  contents.flags.is_last = request.kind == SliceKind::kValidation && request.flags.is_last;
  if (request.kind == SliceKind::kSweep) {
    contents.flags = request.flags;
    contents.flags.is_last = false;
    contents.flags.finishes_sweep &= contents.reply.progress == SweepProgress::kCaughtUp;
    if (contents.flags.finishes_sweep) {
      state.sweeps.back()->set_finished(request.index);
      contents.reply.progress = SweepProgress::kFinished;
    }
    if (request.flags.starts_sweep) {
      contents.sweep_program = request.program;
      contents.sweep_parameters = request.items.bytes;
    }
  }
  log_slice(state, contents, compute_reservation(contents, builder));
  send_reply(session, contents.reply);
  return false;
}

// It is called again for a request that has waited.
Status SliceService::start_sweep(SlicedState& state, const SliceRequest& request) {
  const bool has_open_sweep = !state.sweeps.empty() && !state.sweeps.back()->is_finished();
  if (!has_open_sweep) {
    if (!request.flags.starts_sweep) {
      return {ErrorCode::kInvalidArgument, "a slice continues a sweep that has not started"};
    }
    if (state.sweeps.size() == kMaxSweepCount) {
      return make_limit_error("number of ranges in a transaction with a large statement",
                              kMaxSweepCount + 1, kMaxSweepCount);
    }
    TESSDB_ASSIGN_OR_RETURN(sweep, Sweep::create(request.program, request.items.bytes,
                                                 primary_.state.get_catalog(), request.index));
    const Table& table = primary_.state.get_store().find_table(sweep->get_table_id())->get_table();
    state.locks.add_tables(
        {.flags = {.starts_sweep = true}, .tables = {{table.id, request.table_hash}}});
    state.sweeps.push_back(std::move(sweep));
  }
  state.locks.get_table(state.sweeps.back()->get_table_id()).is_frozen |=
      request.flags.freezes_table;
  return {};
}

Status SliceService::run_request(SlicedState& state, const SliceRequest& request,
                                 SliceBuilder& builder) {
  TESSDB_RETURN_IF_ERROR(check_tables(state));
  if (request.kind == SliceKind::kSweep) {
    return builder.run_sweep(*state.sweeps.back(), request);
  }
  if (request.kind == SliceKind::kIndexChanges) {
    return builder.run_index_changes(request.items.bytes);
  }
  if (!state.sweeps.empty() && !state.sweeps.back()->is_finished()) {
    return {ErrorCode::kInvalidArgument, "a slice interrupts a sweep"};
  }
  return request.kind == SliceKind::kOperations ? builder.run_operations(request) : Status();
}

// A slice that frees memory must work at the memory limit, so it reserves none. The first slices of
// a worker use the memory that the node keeps for a large request.
std::size_t SliceService::compute_reservation(const SliceContents& contents,
                                              const SliceBuilder& builder) const {
  std::size_t total_bytes = 0;
  for (const SlicedState* state : environment_.slices.states) {
    total_bytes += state->total_bytes;
  }
  const std::size_t own_bytes =
      count_slice_bytes(contents) + kBytesPerLock * builder.get_lock_count();
  return builder.get_memory_growth() <= 0
             ? 0
             : builder.get_memory_growth() + (total_bytes > kMaxWriteSetSize ? own_bytes : 0);
}

bool SliceService::delays_new_transactions() const {
  return environment_.now < pause_end_time_ ||
         std::ranges::any_of(table_.states, [](const auto& entry) {
           return entry.second.has_blocked && entry.second.end_index > 0;
         });
}

// The writes are logged again in one epoch, so they stay in memory until all are applied.
Status SliceService::check_capacity(SliceOwner owner, const SliceContents& contents,
                                    std::int64_t memory_growth) const {
  std::size_t written_bytes = count_written_bytes(contents);
  std::size_t total_bytes = count_slice_bytes(contents);
  for (const SlicedState* state : environment_.slices.states) {
    written_bytes += state->owner == owner ? state->written_bytes : 0;
    total_bytes += state->phase != Phase::kDiscarding ? state->total_bytes : 0;
  }
  if (written_bytes > get_write_limit()) {
    return make_limit_error(
        "size of the rows and unique keys that a transaction writes in one worker", written_bytes,
        get_write_limit());
  }
  if (total_bytes > kTotalBytesFactor * get_write_limit()) {
    return make_limit_error("size of the slices of all large statements in one worker", total_bytes,
                            kTotalBytesFactor * get_write_limit());
  }
  const RowStore& store = primary_.state.get_store();
  return check_memory_limit(
      store, memory_growth,
      store.get_used_bytes() +
          std::max<std::int64_t>(store.get_memory().get_remaining_growth(), 0));
}

void SliceService::log_slice(SlicedState& state, const SliceContents& contents,
                             std::size_t reserved_bytes) {
  const std::uint32_t index = state.end_index;
  primary_.append_record(SliceRecord{state.owner,
                                     index,
                                     static_cast<std::uint32_t>(reserved_bytes),
                                     {encode_to_string(contents)}});
  const SliceContents stored = get_contents(state.owner, index);
  state.locks.add_tables(stored);
  state.locks.add_rows(stored, index);
  state.locked_end_index = state.end_index = index + 1;
  state.has_last_slice = stored.flags.is_last;
  count_bytes(state, stored);
}

void SliceService::send_reply(Session& session, SliceReply reply) {
  const Requester requester = session.request.value().requester;
  reply.request_id = requester.request_id;
  primary_.replies.queue_reply(requester, reply);
  session.request.reset();
}

}  // namespace tessdb
