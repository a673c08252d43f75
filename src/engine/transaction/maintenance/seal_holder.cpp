#include "engine/transaction/maintenance/seal_holder.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "engine/partition/record_dispatch.h"

namespace tessdb {
namespace {

// After this many requests without an answer, the copy starts again from any witness.
constexpr int kMaxUnansweredCount = 4;

// What the records from a close record on tell about the partition at their end.
struct LogEnd {
  void apply_record(const EpochCloseRecord& record, Lsn /*lsn*/) {
    auto details = decode<EpochCloseDetails>(record.details.bytes).value();
    first_closed_epoch = first_closed_epoch.value_or(record.closed_epoch);
    epoch = details.partition_epoch;
    if (details.undelivered_decisions) {
      decisions = std::move(*details.undelivered_decisions);
      has_all_decisions = true;
      for (Decoder lsns(details.decision_lsns.bytes); const auto& [attempt, decision] : decisions) {
        attempts_by_lsn[lsns.read<Lsn>()] = attempt;
      }
    }
  }
  void apply_record(const EpochAdvanceRecord& record, Lsn /*lsn*/) { epoch = record.epoch; }
  void apply_record(const DecisionRecord& record, Lsn lsn) {
    decisions.emplace(record.attempt, Decision{epoch, record.prepares, record.remote_effects});
    attempts_by_lsn[lsn] = record.attempt;
  }
  void apply_record(const ForgetDecisionsRecord& record, Lsn /*lsn*/) {
    for (const Lsn lsn : record.decision_lsns) {
      if (const auto entry = attempts_by_lsn.extract(lsn)) {
        decisions.erase(entry.mapped());
      }
    }
  }
  void apply_record(const ForgetAttemptsRecord& record, Lsn /*lsn*/) {
    for (const AttemptId attempt : record.attempts) {
      decisions.erase(attempt);
    }
  }
  void apply_record(const auto& /*record*/, Lsn /*lsn*/) {}

  std::optional<Epoch> first_closed_epoch;
  Epoch epoch;
  DecisionMap decisions;
  std::map<Lsn, AttemptId> attempts_by_lsn;
  bool has_all_decisions = false;
};

LogEnd read_log_end(std::span<const SealedPieceRecord> pieces) {
  LogEnd end;
  for (const SealedPieceRecord& piece : pieces) {
    ByteView records = piece.records.bytes;
    while (const std::optional<LogRecord> record = consume_log_record(records)) {
      const bool is_valid = dispatch_record(*record, [&](const auto& payload) {
        end.apply_record(payload, record->position.lsn);
        return true;
      });
      TESSDB_CHECK(is_valid, "a sealed log has an invalid record at LSN {}", record->position.lsn);
    }
  }
  return end;
}

}  // namespace

void SealHolder::handle_view_change() {
  std::map<PartitionId, Copy> previous_copies = std::exchange(copies_, {});
  for (const GroupView& group : primary_.environment.view.groups) {
    if (!group.seal || group.seal->state != SealState::kSealing) {
      continue;
    }
    for (const PartitionSeal& assignment : group.seal->partitions) {
      if (assignment.holder != primary_.id) {
        continue;
      }
      const auto previous = previous_copies.find(assignment.log.partition);
      const bool can_continue = previous != previous_copies.end() &&
                                previous->second.seal.log.seal_term == group.seal->term;
      copies_.emplace(assignment.log.partition,
                      can_continue ? previous->second : make_copy(assignment));
    }
  }
  for (const SealedLogId& log : primary_.state.get_sealed_logs().list_logs()) {
    if (!is_needed(log)) {
      primary_.append_record(DropSealedLogRecord{log});
    }
  }
}

// Any complete copy may have been reported, so all of them stay until a view has chosen one.
bool SealHolder::is_needed(const SealedLogId& log) const {
  const View& view = primary_.environment.view;
  const std::optional<Seal>& seal = view.get_group(log.partition).seal;
  return log.seal_term > view.number ||
         (seal && seal->term == log.seal_term &&
          (seal->state == SealState::kSealing || view.get_seal(log.partition).log == log));
}

SealHolder::Copy SealHolder::make_copy(const PartitionSeal& assignment) const {
  return {
      {.log = {assignment.log.partition, assignment.log.seal_term, primary_.environment.random()},
       .holder = primary_.id}};
}

void SealHolder::handle_message(const Message& message) {
  dispatch_message<WitnessTailResponse>(message, [&](const WitnessTailResponse& response) {
    handle_piece({message.sender.node, message.incarnation}, response);
  });
  dispatch_message<SealedLogRequest>(
      message, [&](const SealedLogRequest& request) { answer_replica(message.sender, request); });
}

TimePoint SealHolder::poll() {
  TimePoint deadline = kNever;
  for (auto& [partition, copy] : copies_) {
    if (!copy.is_complete && primary_.environment.now >= copy.request_time) {
      try_to_complete(copy);  // The watermark may have advanced.
      request_piece(copy);
    }
    deadline = std::min(deadline, copy.is_complete ? kNever : copy.request_time);
  }
  return deadline;
}

void SealHolder::request_piece(Copy& copy) {
  const WorkerEnvironment& environment = primary_.environment;
  if (copy.is_complete) {
    return;
  }
  if (copy.source && ++copy.unanswered_count > kMaxUnansweredCount) {
    primary_.append_record(DropSealedLogRecord{copy.seal.log});
    copy = make_copy(copy.seal);
  }
  copy.request_time = environment.now + environment.context.config.replication.retransmit_interval;
  if (primary_.log.is_congested()) {
    return;
  }
  const SealedLogId& log = copy.seal.log;
  const WitnessTailRequest request{log, primary_.id,
                                   copy.source ? std::optional(copy.seal.base.lsn) : std::nullopt};
  for (const Member witness : environment.view.get_group(log.partition).witnesses) {
    if (copy.source.value_or(witness) == witness) {
      environment.context.transport.send(
          get_partition_endpoint(environment.topology, log.partition, witness.node), request,
          Urgency::kImmediate);
    }
  }
}

void SealHolder::handle_piece(Member sender, const WitnessTailResponse& response) {
  const auto entry = copies_.find(response.log.partition);
  if (entry == copies_.end()) {
    return;
  }
  Copy& copy = entry->second;
  if (copy.is_complete || response.log != copy.seal.log || response.records.bytes.empty() ||
      (copy.source && (sender != copy.source || response.last != copy.seal.base))) {
    return;
  }
  primary_.append_record(SealedPieceRecord{copy.seal.log, response.base, response.records});
  if (!std::exchange(copy.source, sender)) {
    copy.seal.end = response.last;
  }
  copy.seal.base = response.base;
  copy.unanswered_count = 0;
  try_to_complete(copy);
  request_piece(copy);
}

void SealHolder::try_to_complete(Copy& copy) {
  WorkerEnvironment& environment = primary_.environment;
  const std::vector<SealedPieceRecord> pieces =
      primary_.state.get_sealed_logs().list_pieces(copy.seal.log);
  if (pieces.empty()) {
    return;
  }
  const LogEnd first_piece = read_log_end({pieces.data(), 1});
  copy.first_closed_epoch =
      first_piece.first_closed_epoch ? first_piece.first_closed_epoch : copy.first_closed_epoch;
  copy.has_all_decisions |= first_piece.has_all_decisions;
  if (!copy.has_all_decisions || copy.first_closed_epoch > environment.epochs.watermark) {
    return;
  }
  const LogEnd end = read_log_end(pieces);
  primary_.advance_epoch(end.epoch);
  copy.seal.epoch = primary_.state.get_epoch();
  copy.seal.decisions = encode_to_string(end.decisions);
  copy.is_complete = true;
  spdlog::info("partition {}: holding the log of partition {} from LSN {} to {}, with {} decisions",
               primary_.id, copy.seal.log.partition, copy.seal.base.lsn + 1, copy.seal.end.lsn,
               end.decisions.size());
  environment.count_event("sealed_logs_total", "Logs that this node copied for an offline group");
  primary_.replies.queue_message(get_control_endpoint(environment.context.self.node),
                                 SealedLogReport{copy.seal}, Urgency::kImmediate);
}

void SealHolder::answer_replica(Endpoint replica, const SealedLogRequest& request) const {
  if (const std::optional<SealedPieceRecord> piece =
          primary_.state.get_sealed_logs().find_piece(request.log, request.position)) {
    primary_.environment.context.transport.send(
        replica, SealedLogResponse{piece->log, piece->base, piece->records}, Urgency::kImmediate);
  }
}

}  // namespace tessdb
