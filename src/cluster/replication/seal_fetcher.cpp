#include "cluster/replication/seal_fetcher.h"

namespace tessdb {

bool precedes_return(const View& view, PartitionId partition, const ReplicaLog& log) {
  // A worker has no view before its first restore.
  const PartitionSeal* seal = log.is_complete() ? find_complete_seal(view, partition) : nullptr;
  return seal != nullptr && log.get_tail().term < seal->log.seal_term;
}

void truncate_to_seal(const View& view, PartitionId partition, ReplicaLog& log) {
  const LogPosition end = find_complete_seal(view, partition)->end;
  LogPosition last = log.summarize().commit;
  for (const LogPosition term_end : log.summarize().term_ends) {
    if (term_end.term <= end.term) {
      last = log.get_buffer().get_position(std::min(term_end.lsn, end.lsn));
    }
  }
  log.truncate_after(last.lsn);
  // One primary writes each term, so a log with a record of that term equals the seal up to it.
  if (last.term == end.term) {
    log.advance_commit(last.lsn);
  }
}

bool SealFetcher::can_fetch() const {
  if (!precedes_return(context_.view, partition_, log_)) {
    return false;
  }
  const PartitionSeal& seal = *find_complete_seal(context_.view, partition_);
  return log_.get_commit_lsn() < seal.end.lsn && !context_.view.get_group(seal.holder).is_offline();
}

bool SealFetcher::has_source() const {
  return can_fetch() &&
         (was_answered_ ||
          log_.get_commit_lsn() >= find_complete_seal(context_.view, partition_)->base.lsn);
}

bool SealFetcher::handle_response(const SealedLogResponse& response, TimePoint now) {
  if (!can_fetch()) {
    return false;
  }
  const PartitionSeal& seal = *find_complete_seal(context_.view, partition_);
  if (response.log != seal.log ||
      !log_.merge_piece({response.base, std::string(response.records.bytes)}, seal.end.lsn)) {
    return false;
  }
  context_.count_event("replication_sealed_fetches_total",
                       "Log pieces that a replica fetched from the holder of its seal");
  request_time_ = TimePoint::min();
  response_delay_ = now - std::exchange(first_request_time_, {}).value_or(now);
  was_answered_ = true;
  return true;
}

TimePoint SealFetcher::poll(TimePoint now) {
  if (!can_fetch() || log_.is_backlogged()) {
    return kNever;
  }
  const PartitionSeal& seal = *find_complete_seal(context_.view, partition_);
  const std::pair source(seal.log, context_.view.get_primary(seal.holder));
  if (std::exchange(source_, source) != source) {
    request_time_ = std::min(request_time_, now);
    first_request_time_.reset();
    response_delay_ = {};
  }
  if (now >= request_time_) {
    constexpr int kMaxIntervalCount = 40;
    was_answered_ &= request_time_ == TimePoint::min();
    context_.send_unless_backlogged(
        source.second, SealedLogRequest{seal.holder, seal.log, log_.summarize().commit});
    first_request_time_ = first_request_time_.value_or(now);
    // A repetition on a slow link would add another copy of the piece to its queue.
    const Duration interval = context_.settings.retransmit_interval;
    request_time_ =
        now + std::min(interval + std::max(2 * response_delay_, now - *first_request_time_),
                       kMaxIntervalCount * interval);
  }
  return request_time_;
}

}  // namespace tessdb
