#include "engine/transaction/maintenance/seal_copier.h"

#include "protocol/commit_proof.h"

namespace tessdb {

SealCopier::SealCopier(PrimaryPartition& primary, const SealedLogId& log)
    : primary_(primary), seal_{.log = log, .holder = primary.id} {}

const GroupView& SealCopier::get_group() const {
  return primary_.environment.view.get_group(seal_.log.partition);
}

void SealCopier::send_request(Member witness, const auto& request) const {
  const WorkerEnvironment& environment = primary_.environment;
  environment.context.transport.send(
      get_partition_endpoint(environment.topology, seal_.log.partition, witness.node), request,
      Urgency::kImmediate);
}

bool SealCopier::has_all_commits(LogPosition end) const {
  const auto find_log_end = [this](Member member) {
    const auto source = sources_.find(member);
    return source != sources_.end() ? std::optional(source->second.end) : std::nullopt;
  };
  return tessdb::has_all_commits(
      primary_.environment.view, seal_.log.partition,
      {.end = end, .replica_sets = {get_group().live}, .find_log_end = find_log_end});
}

bool SealCopier::includes_earlier_seal() const {
  const PartitionSeal* earlier = find_complete_seal(primary_.environment.view, seal_.log.partition);
  return earlier != nullptr && last_source_ && seal_.base <= earlier->base;
}

bool SealCopier::can_supply_piece(const Source& source) const {
  return !source.lacks_piece && source.end >= seal_.base;
}

void SealCopier::handle_end(Member sender, const WitnessEndResponse& response) {
  Source& source = sources_[sender];
  source.end = response.end;
  source.answered_number = std::max(source.answered_number, response.request_number);
}

bool SealCopier::handle_piece(Member sender, const WitnessTailResponse& response) {
  const auto entry = sources_.find(sender);
  if (!last_source_ || entry == sources_.end() || response.last.lsn != seal_.base.lsn) {
    return false;
  }
  const bool is_next_piece = !response.records.bytes.empty() && response.last == seal_.base;
  entry->second.awaited_number = 0;
  entry->second.lacks_piece = !is_next_piece;
  piece_request_time_ = TimePoint::min();
  if (is_next_piece) {
    primary_.append_record(SealedPieceRecord{seal_.log, response.base, response.records});
    seal_.base = response.base;
    last_source_ = sender;
    retry_count_ = 0;
    for (auto& [witness, source] : sources_) {
      source.lacks_piece = false;
    }
  }
  return is_next_piece;
}

TimePoint SealCopier::poll() {
  const WorkerEnvironment& environment = primary_.environment;
  if (environment.now >= end_request_time_) {
    end_request_time_ =
        environment.now + environment.context.config.replication.retransmit_interval;
    ++request_number_;
    // The replicas are the last resort, because they have fewer old records.
    constexpr std::uint64_t kWitnessOnlyRoundCount = 2;
    std::vector<Member> members = get_group().list_log_holders();
    if (request_number_ > kWitnessOnlyRoundCount) {
      std::ranges::copy(get_group().live, std::back_inserter(members));
    }
    for (const Member witness : members) {
      send_request(witness, WitnessEndRequest{seal_.log, primary_.id, request_number_});
    }
  }
  if (!copy_from_earlier_seal() && environment.now >= piece_request_time_ &&
      !primary_.log.is_congested()) {
    request_piece();
  }
  return end_request_time_;
}

void SealCopier::start_copy(LogPosition end, Member source) {
  if (seal_.base != seal_.end) {
    primary_.append_record(DropSealedLogRecord{seal_.log});
  }
  seal_.log.copy_number = primary_.environment.random();
  seal_.base = seal_.end = end;
  last_source_ = source;
}

bool SealCopier::copy_from_earlier_seal() {
  const PartitionSeal* earlier = find_complete_seal(primary_.environment.view, seal_.log.partition);
  if (earlier == nullptr || earlier->holder != primary_.id) {
    return false;
  }
  if (!last_source_ && has_all_commits(earlier->end)) {
    start_copy(earlier->end, {});
  }
  if (!last_source_ || seal_.base > earlier->end) {
    return false;
  }
  while (seal_.base > earlier->base && !primary_.log.is_congested()) {
    const SealedPieceRecord piece =
        primary_.state.get_sealed_logs()
            .find_piece(earlier->log, {seal_.base.term, seal_.base.lsn - 1})
            .value();
    ByteView remainder = piece.records.bytes;
    for (Lsn lsn = piece.base.lsn; lsn < seal_.base.lsn; ++lsn) {
      std::ignore = consume_log_record(remainder);
    }
    primary_.append_record(SealedPieceRecord{
        seal_.log, piece.base, {ByteView(piece.records.bytes.data(), remainder.data())}});
    seal_.base = piece.base;
  }
  return true;
}

void SealCopier::request_piece() {
  constexpr int kMinDelayExponent = 2;
  constexpr int kMaxDelayExponent = 6;
  std::vector<Member> idle_witnesses;
  for (const auto& [witness, source] : sources_) {
    if (source.answered_number >= source.awaited_number) {
      idle_witnesses.push_back(witness);
    }
  }
  if (idle_witnesses.empty()) {
    return;
  }
  Member witness = std::ranges::min(idle_witnesses, {}, [&](Member candidate) {
    const Source& source = sources_.at(candidate);
    return std::tuple(!can_supply_piece(source), source.awaited_number, candidate != last_source_);
  });
  const WorkerEnvironment& environment = primary_.environment;
  const Duration interval = environment.context.config.replication.retransmit_interval;
  if (!last_source_ || !can_supply_piece(sources_.at(witness))) {
    // Records that only a silent witness has are not committed if another log proves that.
    const auto other = std::ranges::find_if(idle_witnesses, [&](Member candidate) {
      const LogPosition end = sources_.at(candidate).end;
      return end != seal_.end && has_all_commits(end);
    });
    if (other == idle_witnesses.end() ||
        (last_source_ && contains_member(idle_witnesses, *last_source_))) {
      for (auto& [member, source] : sources_) {
        source.lacks_piece = false;  // A read of its disk may have failed.
      }
      piece_request_time_ = last_source_ ? environment.now + interval : TimePoint::min();
      return;
    }
    witness = *other;
    start_copy(sources_.at(witness).end, witness);
    sources_.at(witness).lacks_piece = false;
  }
  sources_.at(witness).awaited_number = request_number_ + 1;
  send_request(witness, WitnessTailRequest{seal_.log, primary_.id, seal_.base.lsn});
  piece_request_time_ =
      environment.now +
      interval * (1 << std::min(kMinDelayExponent + retry_count_++, kMaxDelayExponent));
}

}  // namespace tessdb
