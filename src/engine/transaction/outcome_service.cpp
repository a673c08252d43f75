#include "engine/transaction/outcome_service.h"

#include "common/errors.h"
#include "protocol/epoch_numbers.h"
#include "protocol/session_tag.h"

namespace tessdb {
namespace {

// The outcomes that writes and queries add may take these fractions of a partition's memory.
constexpr std::size_t kWriteOutcomeShareDivisor = 2;
constexpr std::size_t kQueryOutcomeShareDivisor = 4;

// An ExecuteReply whose fields from `status` on are already encoded.
struct EncodedExecuteReply {
  static constexpr MessageType kType = ExecuteReply::kType;
  RequestId request_id = 0;
  Epoch epoch;
  TrailingBytes body;
};

// An UnconfirmedReply whose ExecuteReply is not encoded yet.
struct NestedUnconfirmedReply {
  static constexpr MessageType kType = UnconfirmedReply::kType;
  ReadTicket ticket;
  ExecuteReply reply;
};

ByteView get_results(const ReplyContent& result) {
  return result.failure.is_set() ? ByteView() : result.results;
}

}  // namespace

std::uint64_t hash_identity(const WriteIdentity& identity) {
  const std::array<std::uint64_t, 3> fields = {
      identity.session.nonce, identity.session.opening_epoch.number, identity.sequence};
  return hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)});
}

bool OutcomeService::admit_write(Requesters requesters, const WriteIdentity& identity,
                                 Epoch last_seen_epoch, const TransactionAge* age) {
  WorkerEnvironment& environment = primary_.environment;
  const SequenceOutcomes* session = primary_.state.get_outcomes().find_session(identity.session);
  if (session != nullptr) [[likely]] {
    if (const std::optional<bool> is_committed = session->find_outcome(identity.sequence)) {
      repeat_reply(requesters, identity, *is_committed);
      return false;
    }
  }
  if (!admit_undelegated(requesters, identity)) [[unlikely]] {
    return false;
  }
  if (is_session_closed(identity.session, identity.sequence)) [[unlikely]] {
    environment.refuse_requests(
        requesters, RefusalReason::kSessionClosed,
        make_error(ErrorCode::kAborted, "transaction {} can no longer execute in epoch {}",
                   TransactionId{identity.session, primary_.id, identity.sequence},
                   primary_.state.get_epoch()));
    return false;
  }
  if (!environment.write_admission.get_refusal().is_ok() &&
      !(age != nullptr && environment.admit_remote_write(*age))) [[unlikely]] {
    environment.refuse_requests(requesters, RefusalReason::kNotServing,
                                environment.write_admission.get_refusal());
    return false;
  }
  if (last_seen_epoch > primary_.state.get_epoch()) [[unlikely]] {
    if (const Status status = check_epoch_announced(last_seen_epoch); !status.is_ok()) {
      environment.refuse_requests(requesters, RefusalReason::kNotServing, status);
      return false;
    }
    primary_.advance_epoch(last_seen_epoch);
  }
  return session != nullptr
             ? admit_gap(requesters, *session, identity.sequence, kWriteOutcomeShareDivisor)
             : admit_session(requesters, identity.session);
}

bool OutcomeService::admit_schema_version(Requesters requesters, SchemaVersion schema_version) {
  const SchemaVersion current_version = primary_.state.get_catalog().get_version();
  if (schema_version != current_version) [[unlikely]] {
    primary_.environment.refuse_requests(
        requesters, RefusalReason::kSchemaChanged,
        make_error(ErrorCode::kSchemaChanged, "schema_version is {}; partition {} has version {}",
                   schema_version, primary_.id, current_version));
  }
  return schema_version == current_version;
}

// The libraries before 0.4.0 have no tag, and send 0 instead of kKeepResultMarker. So do their
// first writes, whose large results would displace others.
inline OutcomeRecord OutcomeService::build_outcome(WriteIdentity identity,
                                                   const ReplyContent& result,
                                                   const Effects& effects) {
  constexpr std::size_t kMaxUnmarkedReplySize = 4 * kKiB;
  const ByteView body = encode_reply_body(result);
  if (identity.acknowledged_below == 0 && body.size() <= kMaxUnmarkedReplySize &&
      !has_cluster_tag(identity.session, primary_.environment.view.cluster_id)) [[unlikely]] {
    identity.acknowledged_below = kKeepResultMarker;
  }
  return {identity, !result.failure.is_set(), effects, {body}};
}

void OutcomeService::finish_write(Requesters requesters, const WriteIdentity& identity,
                                  const ReplyContent& result, const Effects& effects,
                                  const Commit& commit) {
  TransactionMetrics& metrics = primary_.environment.metrics;
  const bool is_committed = !result.failure.is_set();
  const OutcomeRecord record = build_outcome(identity, result, is_committed ? effects : Effects());
  if (commit.prepares.empty()) {
    primary_.append_record(record);
  } else {
    TESSDB_CHECK(is_committed);
    append_decision(commit, {}, record);
  }
  (is_committed ? metrics.commits : metrics.aborts).add();
  queue_write_replies(requesters, primary_.state.get_epoch(), record.reply.bytes);
}

void OutcomeService::finish_delegated_write(const WriteIdentity& identity,
                                            const ReplyContent& result, ByteView write_set,
                                            const Commit& commit) {
  const bool is_committed = !result.failure.is_set();
  append_decision(is_committed ? commit : Commit{commit.attempt, commit.prepares},
                  is_committed ? write_set : ByteView(), build_outcome(identity, result, {}));
  TransactionMetrics& metrics = primary_.environment.metrics;
  (is_committed ? metrics.commits : metrics.aborts).add();
}

void OutcomeService::append_decision(const Commit& commit, ByteView write_set,
                                     const OutcomeRecord& outcome) {
  DecisionRecord decision{
      .attempt = commit.attempt, .prepares = commit.prepares, .write_set = write_set};
  Buffer& remote_effects = primary_.scratch.remote_effects;
  remote_effects.clear();
  if (commit.attempt.initiator) {
    encode(remote_effects, RemoteEffects{commit.remote_writes}, outcome);
  } else {
    decision.outcome = outcome;
    if (!commit.remote_writes.empty()) {
      encode(remote_effects, RemoteEffects{commit.remote_writes});
    }
  }
  decision.remote_effects = remote_effects.get_view();
  decisions_.commit_attempt(decision);
  primary_.environment.metrics.multi_partition_commits.add(outcome.is_committed ? 1 : 0);
}

void OutcomeService::send_decided_reply(Requesters requesters, Epoch epoch, ByteView body) {
  constexpr Duration kMaxDecisionDelay = 100ms;
  const WorkerEnvironment& environment = primary_.environment;
  for (Requester requester : requesters) {
    // A lost decision can arrive long after writes have stopped because a recovery may discard
    // them.
    requester.waits_for_durability |= !environment.write_admission.get_refusal().is_ok() &&
                                      environment.now - requester.arrival_time > kMaxDecisionDelay;
    // The backups may have relayed the handoff and the decision on the losing side of a split,
    // which Requester::release_number excludes.
    queue_write_replies({&requester, 1}, epoch, body, primary_.log.get_confirmed_barrier());
  }
}

bool OutcomeService::admit_undelegated(Requesters requesters, const WriteIdentity& identity) {
  const PrepareTable& prepares = primary_.state.get_prepare_table();
  if (prepares.empty() || prepares.get_holders(hash_identity(identity)).empty()) [[likely]] {
    return true;
  }
  primary_.environment.refuse_requests(
      requesters, RefusalReason::kInterrupted,
      make_error(ErrorCode::kUnavailable,
                 "transaction {} waits for the decision of another partition",
                 TransactionId{identity.session, primary_.id, identity.sequence}));
  return false;
}

void OutcomeService::finish_read(Requesters requesters, const ReplyContent& result, Epoch epoch,
                                 Barrier barrier) {
  primary_.environment.metrics.reads.add();
  for (const Requester& requester : requesters) {
    primary_.replies.queue_result(requester,
                                  ExecuteReply{requester.request_id,
                                               epoch,
                                               result.failure.status,
                                               result.failure.operation_index,
                                               result.read_set,
                                               {get_results(result)}},
                                  epoch, barrier);
  }
}

bool OutcomeService::finish_unconfirmed_read(const Requester& requester, const ReadTicket& ticket,
                                             const ReplyContent& result, RowVersion read_version) {
  const std::optional<LogPosition> commit = primary_.log.find_confirmable_commit();
  if (!commit || commit->term != ticket.term || read_version > make_row_version(*commit) ||
      !requester.endpoint.is_client() ||
      primary_.replies.exceeds_epoch_limit(primary_.state.get_epoch())) {
    return false;
  }
  WorkerEnvironment& environment = primary_.environment;
  environment.metrics.reads.add();
  environment.metrics.unconfirmed_reads.add();
  environment.metrics.record_latency(environment.now - requester.arrival_time);
  environment.context.transport.send(requester.endpoint,
                                     NestedUnconfirmedReply{ticket,
                                                            {requester.request_id,
                                                             primary_.state.get_epoch(),
                                                             result.failure.status,
                                                             result.failure.operation_index,
                                                             result.read_set,
                                                             {get_results(result)}}});
  return true;
}

void OutcomeService::handle_outcome_request(const Requester& requester,
                                            const OutcomeRequest& request) {
  if (!admit_undelegated({&requester, 1}, {request.session, request.sequence})) {
    return;
  }
  const OutcomeTable& outcomes = primary_.state.get_outcomes();
  ErrorCode outcome = ErrorCode::kExpired;
  const SequenceOutcomes* session = outcomes.find_session(request.session);
  // A backup has the writes of its cluster, but not their outcomes.
  const bool may_be_in_backup = session == nullptr &&
                                primary_.state.get_catalog().has_restored_data() &&
                                !has_cluster_tag(request.session, primary_.environment.view);
  if (!outcomes.is_expired(request.session) && !may_be_in_backup) {
    const std::optional<bool> is_committed =
        session != nullptr ? session->find_outcome(request.sequence) : std::nullopt;
    outcome = is_committed.value_or(false) ? ErrorCode::kOk : ErrorCode::kAborted;
    if (!is_committed.has_value() && !is_session_closed(request.session, request.sequence)) {
      const SequenceOutcomes no_outcomes;
      if ((session == nullptr && !admit_session({&requester, 1}, request.session)) ||
          !admit_gap({&requester, 1}, session != nullptr ? *session : no_outcomes, request.sequence,
                     kQueryOutcomeShareDivisor)) {
        return;
      }
      const Failure fence{{ErrorCode::kAborted, "get_outcome aborted the transaction"}};
      finish_write({}, {request.session, request.sequence}, {fence}, {});
      primary_.environment.count_event("fenced_transactions_total",
                                       "IDs without an outcome that get_outcome aborted");
    }
  }
  const std::optional<RetainedReply> retained =
      outcome == ErrorCode::kExpired
          ? std::nullopt
          : find_reply({request.session, request.sequence}, outcome == ErrorCode::kOk);
  const std::string execute_reply =
      retained ? encode_to_string(
                     EncodedExecuteReply{requester.request_id, retained->epoch, {retained->reply}})
               : std::string();
  const Epoch epoch =
      find_commit_epoch({request.session, request.sequence}, outcome == ErrorCode::kOk && !retained)
          .value_or(primary_.state.get_epoch());
  primary_.replies.queue_durable_reply(
      requester, OutcomeReply{requester.request_id, outcome, epoch, {execute_reply}},
      primary_.state.get_epoch());
}

bool OutcomeService::is_session_closed(const SessionId& session, std::uint32_t sequence) const {
  return sequence > kMaxSequence || primary_.state.get_outcomes().is_expired(session) ||
         get_opening_epoch(session).generation < primary_.state.get_epoch().generation;
}

Status OutcomeService::check_epoch_announced(Epoch epoch) const {
  // A client may learn the next epoch before this worker does, which must not delay its commit.
  Epoch limit =
      std::max(primary_.environment.epochs.announced,
               get_first_epoch(primary_.environment.view, primary_.state.get_epoch().generation));
  ++limit.number;
  if (epoch <= primary_.state.get_epoch() ||
      (epoch <= limit && epoch.generation == primary_.state.get_epoch().generation)) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the request names epoch {}; partition {} is at {}",
                    epoch, primary_.id, primary_.state.get_epoch());
}

bool OutcomeService::admit_session(Requesters requesters, const SessionId& session) {
  WorkerEnvironment& environment = primary_.environment;
  // For a replica of an earlier release, an owner tag is part of the epoch.
  if (const Status status = check_epoch_announced(
          environment.view.active_version >= kOwnerTagVersion ? get_opening_epoch(session)
                                                              : session.opening_epoch);
      !status.is_ok()) {
    environment.refuse_requests(requesters, RefusalReason::kNotServing, status);
    return false;
  }
  const Status status = check_session_capacity();
  if (!status.is_ok()) {
    environment.refuse_requests(requesters, RefusalReason::kOverloaded, status);
  }
  return status.is_ok();
}

bool OutcomeService::admit_gap(Requesters requesters, const SequenceOutcomes& session,
                               std::uint32_t sequence, std::size_t share_divisor) {
  WorkerEnvironment& environment = primary_.environment;
  const std::size_t outcome_bytes = primary_.state.get_outcomes().get_archive_bytes();
  if (outcome_bytes * share_divisor * environment.stored_partition_count <
          environment.memory_limit_bytes ||
      session.count_gap_bytes(sequence) == 0) [[likely]] {
    return true;
  }
  environment.refuse_requests(
      requesters, RefusalReason::kOverloaded,
      make_error(ErrorCode::kOverloaded,
                 "sequence {} skips many unused IDs, and outcomes take {} bytes in partition {}, "
                 "1/{} of its share of transaction.memory_limit_bytes",
                 sequence, outcome_bytes, primary_.id, share_divisor));
  return false;
}

Status OutcomeService::check_session_capacity() const {
  const OutcomeTable& outcomes = primary_.state.get_outcomes();
  const WorkerEnvironment& environment = primary_.environment;
  if (outcomes.get_active_session_count() >= environment.settings.max_session_count) {
    return make_error(ErrorCode::kOverloaded,
                      "partition {} has transaction.max_session_count ({}) sessions with "
                      "unacknowledged results",
                      primary_.id, environment.settings.max_session_count);
  }
  if (outcomes.get_archive_bytes() >=
      environment.memory_limit_bytes /
          (kWriteOutcomeShareDivisor * environment.stored_partition_count)) {
    return make_error(
        ErrorCode::kOverloaded,
        "the outcomes of {} sessions take {} bytes in partition {}, half of its share "
        "of transaction.memory_limit_bytes",
        outcomes.get_session_count(), outcomes.get_archive_bytes(), primary_.id);
  }
  return {};
}

// A snapshot of release 0.5.0 can pair an outcome with the reply of an execution that was undone.
std::optional<RetainedReply> OutcomeService::find_reply(const WriteIdentity& identity,
                                                        bool is_committed) const {
  const std::optional<RetainedReply> retained =
      primary_.state.get_outcomes().find_reply(identity.session, identity.sequence);
  return retained && Decoder(retained->reply).read<Status>().is_ok() == is_committed ? retained
                                                                                     : std::nullopt;
}

std::optional<Epoch> OutcomeService::find_commit_epoch(const WriteIdentity& identity,
                                                       bool is_committed) const {
  return is_committed ? primary_.state.get_outcomes().get_recent_commits().find_epoch(
                            identity.session, identity.sequence)
                      : std::nullopt;
}

void OutcomeService::repeat_reply(Requesters requesters, const WriteIdentity& identity,
                                  bool is_committed) {
  primary_.environment.metrics.resent_writes.add();
  const std::optional<RetainedReply> retained = find_reply(identity, is_committed);
  const std::optional<Epoch> own_epoch =
      retained ? retained->epoch : find_commit_epoch(identity, is_committed);
  const auto queue_replies = [&](ByteView body) {
    for (Requester requester : requesters) {
      // A recovery may discard the commit, so its resend is held like a new write. A later epoch
      // than its own has the same status only once it is durable.
      requester.waits_for_durability |=
          is_committed && (!own_epoch || primary_.environment.epochs.may_need_recovery);
      queue_write_replies({&requester, 1}, own_epoch.value_or(primary_.state.get_epoch()), body);
    }
  };
  if (retained) {
    return queue_replies(retained->reply);
  }
  const Failure discarded{
      is_committed ? Status(ErrorCode::kResultsDiscarded,
                            "the transaction committed; its results were freed")
                   : Status(ErrorCode::kAborted, "the transaction aborted; its error was freed")};
  queue_replies(encode_reply_body({discarded}));
}

ByteView OutcomeService::encode_reply_body(const ReplyContent& result) {
  Buffer& body = primary_.scratch.reply_body;
  body.clear();
  encode(body, result.failure, result.read_set, TrailingBytes{get_results(result)});
  return body.get_view();
}

void OutcomeService::queue_write_replies(Requesters requesters, Epoch epoch, ByteView body,
                                         std::optional<Barrier> barrier) {
  for (const Requester& requester : requesters) {
    const EncodedExecuteReply reply{requester.request_id, epoch, {body}};
    if (requester.waits_for_durability || primary_.environment.awaits_witness_backfill())
        [[unlikely]] {
      primary_.replies.queue_durable_reply(requester, reply, epoch);
    } else {
      primary_.replies.queue_result(requester, reply, epoch,
                                    barrier ? *barrier : primary_.log.request_barrier());
    }
  }
}

}  // namespace tessdb
