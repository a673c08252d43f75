#include "engine/transaction/maintenance/seal_holder.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "engine/records/record_dispatch.h"

namespace tessdb {
namespace {

// For all partitions of a group. Every heartbeat of a holder and every view carries them.
constexpr std::size_t kMaxSealedDecisionBytes = 128 * kKiB;
constexpr std::size_t kMaxQueuedAnswerBytes = kMiB;

// What the records from a close record on tell about the partition at their end.
struct LogEnd {
  void apply_record(const EpochCloseRecord& record, Lsn /*lsn*/) {
    first_closed_epoch = first_closed_epoch.value_or(record.closed_epoch);
    if (record.details.bytes.empty()) {
      return;  // A recovered primary has read the record from its disk.
    }
    auto details = decode<EpochCloseDetails>(record.details.bytes).value();
    epoch = details.partition_epoch;
    if (details.undelivered_decisions) {
      decisions = std::move(*details.undelivered_decisions);
      decisions_generation = record.closed_epoch.generation;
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
  std::uint32_t decisions_generation = 0;  // Of the last record that lists all decisions.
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

void record_decisions(const DecisionMap& decisions, std::size_t max_bytes, PartitionSeal& seal) {
  DecisionMap included;
  for (const auto& [attempt, decision] : decisions) {
    const std::size_t size =
        encode_to_string(attempt, decision.prepares).size() + decision.remote_effects.size();
    if (size <= max_bytes) {
      max_bytes -= size;
      included.emplace(attempt, decision);
    } else {
      seal.omitted_attempts += encode_to_string(attempt);
    }
  }
  seal.decisions = encode_to_string(included);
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
      if (previous != previous_copies.end() && previous->second.log.seal_term == group.seal->term) {
        copies_.insert(previous_copies.extract(previous));
      } else {
        copies_.emplace(assignment.log.partition, Copy{{primary_, assignment.log}, assignment.log});
      }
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
  const auto names_log = [&](const Seal& earlier) {
    return std::ranges::count(earlier.partitions, log, &PartitionSeal::log) > 0;
  };
  return log.seal_term > view.number ||
         std::ranges::any_of(view.get_group(log.partition).earlier_seals, names_log) ||
         (seal && seal->term == log.seal_term &&
          (seal->state == SealState::kSealing || view.get_seal(log.partition).log == log));
}

SealHolder::Copy* SealHolder::find_copy(const SealedLogId& log) {
  const auto entry = copies_.find(log.partition);
  return entry != copies_.end() && entry->second.log.seal_term == log.seal_term &&
                 !entry->second.is_complete
             ? &entry->second
             : nullptr;
}

void SealHolder::handle_message(const Message& message) {
  const Member sender{message.sender.node, message.incarnation};
  dispatch_message<WitnessEndResponse>(message, [&](const WitnessEndResponse& response) {
    if (Copy* copy = find_copy(response.log)) {
      copy->copier.handle_end(sender, response);
    }
  });
  dispatch_message<WitnessTailResponse>(
      message, [&](const WitnessTailResponse& response) { handle_piece(sender, response); });
  dispatch_message<SealedLogRequest>(
      message, [&](const SealedLogRequest& request) { answer_replica(message.sender, request); });
  dispatch_message<SealedDecisionRequest>(message, [&](const SealedDecisionRequest& request) {
    answer_participant(message.sender, request);
  });
}

TimePoint SealHolder::poll() {
  TimePoint deadline = kNever;
  for (auto& [partition, copy] : copies_) {
    try_to_complete(copy);  // The watermark may have advanced.
    if (!copy.is_complete) {
      deadline = std::min(deadline, copy.copier.poll());
      deadline = copy.copier.includes_earlier_seal() ? primary_.environment.now : deadline;
    }
  }
  return deadline;
}

void SealHolder::handle_piece(Member sender, const WitnessTailResponse& response) {
  Copy* copy = find_copy(response.log);
  if (copy == nullptr || !copy->copier.handle_piece(sender, response)) {
    return;
  }
  if (const SealedLogId& log = copy->copier.get_seal().log; std::exchange(copy->log, log) != log) {
    copy->first_closed_epoch.reset();
    copy->has_all_decisions = false;
  }
  const SealedPieceRecord piece{copy->log, response.base, response.records};
  const LogEnd piece_end = read_log_end({&piece, 1});
  if (piece_end.first_closed_epoch) {
    copy->first_closed_epoch = piece_end.first_closed_epoch;
  }
  // A recovery may have discarded the decisions of an earlier generation.
  copy->has_all_decisions |=
      piece_end.decisions_generation == primary_.environment.view.get_generation();
  try_to_complete(*copy);
}

void SealHolder::try_to_complete(Copy& copy) {
  WorkerEnvironment& environment = primary_.environment;
  // The watermark has passed the epochs before a return without waiting for the group's disks.
  const Seal* earlier = environment.view.get_group(copy.log.partition).find_complete_seal();
  const Epoch resume_epoch = earlier != nullptr ? earlier->resume_epoch : Epoch{};
  const bool extends_disk = copy.log == copy.copier.get_seal().log && copy.has_all_decisions &&
                            copy.first_closed_epoch >= resume_epoch &&
                            copy.first_closed_epoch <= environment.epochs.watermark;
  if (copy.is_complete || !(extends_disk || copy.copier.includes_earlier_seal())) {
    return;
  }
  PartitionSeal seal = copy.copier.get_seal();
  const LogEnd end = read_log_end(primary_.state.get_sealed_logs().list_pieces(seal.log));
  primary_.advance_epoch(std::max(end.epoch, resume_epoch));
  seal.epoch = primary_.state.get_epoch();
  record_decisions(
      end.decisions,
      kMaxSealedDecisionBytes / environment.view.get_group(seal.log.partition).primaries.size(),
      seal);
  copy.is_complete = true;
  spdlog::info("partition {}: holding the log of partition {} from LSN {} to {}, with {} decisions",
               primary_.id, seal.log.partition, seal.base.lsn + 1, seal.end.lsn,
               end.decisions.size());
  environment.count_event("sealed_logs_total", "Logs that this node copied for an offline group");
  primary_.replies.queue_message(get_control_endpoint(environment.context.self.node),
                                 SealedLogReport{std::move(seal)}, Urgency::kImmediate);
}

bool SealHolder::is_link_backlogged(Endpoint receiver) const {
  return primary_.environment.context.transport.get_queued_bytes(receiver) > kMaxQueuedAnswerBytes;
}

void SealHolder::answer_replica(Endpoint replica, const SealedLogRequest& request) const {
  if (const std::optional<SealedPieceRecord> piece =
          primary_.state.get_sealed_logs().find_piece(request.log, request.position);
      piece && !is_link_backlogged(replica)) {
    primary_.environment.context.transport.send(
        replica, SealedLogResponse{piece->log, piece->base, piece->records}, Urgency::kImmediate);
  }
}

void SealHolder::answer_participant(Endpoint participant,
                                    const SealedDecisionRequest& request) const {
  if (is_link_backlogged(participant)) {
    return;
  }
  std::vector<SealedPieceRecord> pieces = primary_.state.get_sealed_logs().list_pieces(request.log);
  std::erase_if(pieces, [&](const SealedPieceRecord& piece) { return piece.base < request.base; });
  const DecisionMap decisions = read_log_end(pieces).decisions;
  if (const auto decision = decisions.find(request.attempt); decision != decisions.end()) {
    Buffer effects;
    primary_.environment.send_message(
        participant,
        Resolution{request.participant, request.attempt,
                   select_effects(decision->second, request.attempt, request.participant, effects)},
        Urgency::kImmediate);
  }
}

}  // namespace tessdb
