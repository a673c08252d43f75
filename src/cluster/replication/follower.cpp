#include "cluster/replication/follower.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {

Follower::Follower(ReplicationContext& context, PartitionId partition, ReplicaLog& log)
    : context_(context), log_(log), primary_(context.get_primary(partition)), header_{partition} {
  open_stream();
}

bool Follower::can_continue() const {
  const GroupView& group = context_.view.get_group(header_.partition);
  const bool is_ahead_of_view = log_.get_tail().term > group.term;
  return is_ahead_of_view ||
         (primary_ == context_.get_primary(header_.partition) && !group.is_promoting);
}

void Follower::open_stream() {
  set_defers_commits(false);
  header_.stream = ++context_.last_stream;
  header_.sequence = 0;
  request_term_ = context_.view.get_group(header_.partition).term;
  needs_ack_ = false;
  copy_.reset();
  log_.discard_pending_pieces();
  retransmit_time_ = TimePoint::min();
}

void Follower::set_accepts_copy(bool accepts_copy) {
  if (std::exchange(accepts_copy_, accepts_copy) != accepts_copy && !has_stream()) {
    open_stream();
  }
}

// A view arrives twice if it was provisional. A second stream would send the backlog again.
void Follower::start_term() {
  if (header_.sequence == 0 && request_term_ != context_.view.get_group(header_.partition).term) {
    open_stream();
  }
}

bool Follower::accept_header(const StreamHeader& header, std::uint64_t distance, TimePoint now) {
  const std::uint64_t expected_sequence = header_.sequence + distance;
  if (header.stream != header_.stream || header.sequence < expected_sequence) {
    return false;
  }
  if (header.sequence > expected_sequence) {
    context_.count_event("replication_stream_gaps_total",
                         "Replication streams reopened after a lost message");
    open_stream();
    return false;
  }
  header_.sequence = expected_sequence;
  needs_ack_ |= distance > 0;
  // Epoch records keep a working stream busier than this, so the timer rarely expires.
  retransmit_time_ = now + 4 * context_.settings.retransmit_interval;
  return true;
}

void Follower::handle_message(Member sender, const Message& message, TimePoint now) {
  if (sender != primary_) {
    return;
  }
  dispatch_message<LogBatch>(message, [&](const LogBatch& batch) {
    if (accept_header(batch.header, 1, now)) {
      context_.view_dependencies->record_view(batch.last_view);
      log_.append_encoded(batch.records.bytes);
      visit_encoded<RelayedFrame>(batch.relayed_frames, [&](const RelayedFrame& relayed) {
        context_.actor.transport.get_send_buffer(relayed.receiver, Urgency::kPaced)
            .append(relayed.frame);
      });
      handle_commit_lsn(batch.commit_lsn);
    }
  });
  dispatch_message<CopyPiece>(message, [&](const CopyPiece& piece) {
    if (accept_header(piece.header, 1, now)) {
      log_.advance_commit(piece.commit_lsn);
      log_.add_copy_piece(piece.piece.bytes);
      copied_bytes_ += piece.piece.bytes.size();
    }
  });
  dispatch_message<StreamStart>(message, [&](const StreamStart& start) {
    if (accept_header(start.header, 1, now)) {
      handle_start(start);
    } else if (!has_stream() && !start.copy_bytes) {
      constexpr int kMaxStartIntervalCount = 20;
      start_deadline_ = now + kMaxStartIntervalCount * context_.settings.retransmit_interval;
    }
  });
  dispatch_message<StreamProbe>(message,
                                [&](const StreamProbe& probe) { handle_probe(probe, now); });
}

void Follower::start_receiving_pieces() {
  copied_bytes_ = log_.get_copy_progress().byte_count;
  copy_total_bytes_ = log_.get_copy_progress().total_bytes;
  copy_.emplace(context_.copy_pacer,
                context_.get_copy_kind(header_.partition, context_.actor.self.node));
}

void Follower::handle_start(const StreamStart& start) {
  initial_tail_ = start.tail;
  if (start.copy_bytes) {
    spdlog::info("partition {}: copying about {} bytes from node {}", header_.partition,
                 *start.copy_bytes, primary_.node);
    context_.count_event("replication_copies_total",
                         "Partition copies that this node started to receive");
    log_.start_copy(context_.view, start.start, {header_.stream, *start.copy_bytes, primary_});
    start_receiving_pieces();
  } else if (has_partial_copy()) {
    spdlog::info("partition {}: resuming the copy from node {} after {} bytes", header_.partition,
                 primary_.node, log_.get_copy_progress().byte_count);
    context_.count_event("replication_resumed_copies_total",
                         "Partition copies that this node continued in a new stream");
    log_.truncate_after(start.start.lsn);
    start_receiving_pieces();
  } else if (!log_.has_tail() && log_.can_follow_during_restore()) {
    context_.count_event("replication_deferred_restores_total",
                         "Partitions that this node followed before it had restored them");
    log_.continue_during_restore(start.start);
  } else if (!log_.has_tail() || !log_.get_buffer().contains(start.start)) {
    TESSDB_CHECK(log_.is_witness());
    context_.count_event("replication_witness_logs_total",
                         "Partition logs that this node started to witness");
    log_.start_witness_log(start.start);
  } else if (start.start.lsn < log_.get_tail().lsn) {
    context_.count_event("replication_truncations_total",
                         "Log suffixes discarded because a later term lacks them");
    log_.truncate_after(start.start.lsn);
  }
}

void Follower::handle_probe(const StreamProbe& probe, TimePoint now) {
  if (probe.header.stream == 0 && header_.sequence == 0) {
    retransmit_time_ = TimePoint::min();
  } else if (accept_header(probe.header, 0, now)) {
    needs_ack_ |= probe.needs_ack;
    handle_commit_lsn(probe.commit_lsn);
  }
}

void Follower::set_defers_commits(bool defers_commits) {
  defers_commits_ = defers_commits;
  if (!defers_commits) {
    apply_deferred_commit();
  }
}

void Follower::handle_commit_lsn(Lsn commit_lsn) {
  if (!defers_commits_ || commit_lsn > log_.get_tail().lsn) {
    log_.advance_commit(commit_lsn);
    deferred_commit_lsn_ = 0;
  } else if (commit_lsn > log_.get_commit_lsn()) {
    deferred_commit_lsn_ = std::max(deferred_commit_lsn_, commit_lsn);
  }
}

void Follower::apply_deferred_commit() {
  if (deferred_commit_lsn_ != 0) {
    log_.advance_commit(std::exchange(deferred_commit_lsn_, 0));
  }
}

TimePoint Follower::poll_deferred_commit(TimePoint now) {
  constexpr Lsn kMaxDeferredRecordCount = 48;
  constexpr std::uint64_t kMaxDeferredBytes = 32 * kKiB;
  if (deferred_commit_lsn_ == 0) {
    return kNever;
  }
  const Lsn commit_lsn = log_.get_commit_lsn();
  if (now < next_commit_time_ && deferred_commit_lsn_ - commit_lsn < kMaxDeferredRecordCount &&
      log_.get_buffer().count_bytes_after(commit_lsn) < kMaxDeferredBytes) {
    return next_commit_time_;
  }
  next_commit_time_ = now + kCommitInterval;
  apply_deferred_commit();
  return kNever;
}

// Another primary would start the copy again, and the move cannot end before that return anyway.
bool Follower::awaits_copy_source(TimePoint now) const {
  const View& view = context_.view;
  const Member source = log_.get_copy_progress().source;
  return context_.is_incoming(header_.partition) && source != primary_ &&
         view.topology.get_preferred_primary(header_.partition) == source.node &&
         contains_member(view.get_group(header_.partition).get_replicas(), source) &&
         now - first_request_time_ < context_.actor.config.membership.max_readmission_delay;
}

void Follower::send_stream_request(TimePoint now) {
  first_request_time_ = std::min(first_request_time_, now);
  StreamRequest request{header_.partition, header_.stream,
                        context_.view.get_group(header_.partition).term};
  if (has_partial_copy() && context_.view.active_version >= kVersion6) {
    if (awaits_copy_source(now)) {
      return;
    }
    const ReplicaLog::CopyProgress& progress = log_.get_copy_progress();
    context_.send_unless_backlogged(
        primary_.node,
        CopyResumeRequest{request, log_.summarize(), progress.id, progress.piece_count});
    return;
  }
  if (log_.has_tail()) {
    request.log = log_.summarize();
    request.accepts_copy = accepts_copy_;
  } else if (log_.can_follow_during_restore()) {
    request.is_at_restart_epoch = true;
    request.accepts_copy = false;
  }
  context_.send_unless_backlogged(primary_.node, request);
}

TimePoint Follower::poll(TimePoint now) {
  if (now >= retransmit_time_) {
    retransmit_time_ = now + context_.settings.retransmit_interval;
    if (header_.sequence == 0) {
      send_stream_request(now);
    } else {
      needs_ack_ = true;  // A primary that has dropped the stream answers with a gap.
    }
  }
  const bool is_admissible =
      (context_.is_admissible || context_.is_incoming(header_.partition)) && is_current();
  needs_ack_ |= !std::exchange(was_admissible_, is_admissible) && is_admissible;
  // Withheld acknowledgements close the primary's window until the disk catches up.
  const bool is_learner =
      !log_.is_witness() &&
      !contains_member(context_.view.get_group(header_.partition).live, context_.get_self());
  const bool is_backlogged =
      (is_learner && log_.is_backlogged()) ||
      (log_.is_ahead_of_restore() &&
       log_.get_buffer().count_bytes_after(log_.get_buffer().get_base().lsn) >
           context_.get_max_log_memory_bytes());
  if (log_.is_complete()) {
    copy_.reset();
  }
  const std::uint64_t copy_bytes_per_second = copy_ ? copy_->get_bytes_per_second(now) : 0;
  // A paused copy has no piece to acknowledge.
  needs_ack_ |= has_paused_copy_ && copy_bytes_per_second > 0;
  if (needs_ack_ && !is_backlogged) {
    needs_ack_ = false;
    has_paused_copy_ = copy_ && copy_bytes_per_second == 0;
    context_.send(primary_.node,
                  StreamAck{header_, is_admissible, copy_bytes_per_second,
                            is_learner ? log_.get_synced_lsn() : synced_lsn_,
                            is_learner ? log_.get_buffer().get_base().lsn : backfill_lsn_});
  }
  return std::min(retransmit_time_, poll_deferred_commit(now));
}

void Follower::add_to_report(WorkerReport& report) const {
  report.copied_bytes += copied_bytes_;
  report.copy_total_bytes +=
      log_.is_complete() ? copied_bytes_ : std::max(copied_bytes_, copy_total_bytes_);
}

}  // namespace tessdb
