#include "cluster/replication/outbound_stream.h"

namespace tessdb {
namespace {

// A slow copy sends smaller pieces instead of fewer, because each one delays requests.
constexpr Duration kMaxPieceInterval = 2ms;
// Beyond max_batches_in_flight, a required follower gets this many batches in a round trip, but at
// most one in each interval. On a faster network, an acknowledgement comes sooner.
constexpr int kBatchesPerRoundTrip = 8;
constexpr Duration kMinBatchInterval = 250us;

}  // namespace

OutboundStream::OutboundStream(ReplicationContext& context, const ReplicaLog& log, Member follower,
                               const StreamRequest& request, Lsn start_lsn,
                               std::shared_ptr<CopyCursor> cursor, TimePoint now)
    : context_(context),
      log_(log),
      follower_(follower),
      header_{request.partition, request.stream},
      cursor_(std::move(cursor)),
      sent_{start_lsn},
      backlog_bytes_(count_unsent_bytes()) {
  StreamStart start{
      add_message(0, now), log.get_buffer().get_position(start_lsn), {}, log.get_tail()};
  if (cursor_) {
    context.copy_pacer.begin_slow_start();
    copy_.emplace(context.copy_pacer, context.get_copy_kind(request.partition, follower.node));
    const std::uint64_t copy_bytes = log.get_state().estimate_snapshot_bytes();
    expected_copy_bytes_ = copy_bytes + copy_bytes / 8 + kMiB;
    if (cursor_->get_id() == request.stream) {
      start.copy_bytes = copy_bytes;
    }
  }
  context_.send(follower_.node, start);
  if (start.copy_bytes) {
    // The first piece shows the state at `start_lsn`, so it precedes every record.
    // It is not paced, and all partitions send theirs at once.
    constexpr std::size_t kMaxFirstPieceBytes = 4 * kKiB;
    send_piece(std::min(context.settings.copy_piece_bytes, kMaxFirstPieceBytes), now);
  }
}

StreamHeader OutboundStream::add_message(std::size_t byte_count, TimePoint now) {
  if (in_flight_.empty()) {
    probe_time_ = now + context_.settings.retransmit_interval;
  }
  sent_.byte_count += byte_count;
  sent_.time = now;
  in_flight_.push_back(sent_);
  ++header_.sequence;
  return header_;
}

// A learner may have the uncommitted records in flight, like each member of the ack set. So it
// keeps pace with the commits whatever the size of the window, which only decides how fast it
// gains.
LearnerLink& OutboundStream::update_link() {
  LearnerLink& link =
      link_ ? *link_ : link_.emplace(context_.learner_links, follower_, context_.settings);
  const std::uint64_t sent_bytes = is_copying() ? 0 : get_bytes_in_flight();
  link.set_bytes_in_flight(sent_bytes - std::min(sent_bytes, count_uncommitted_bytes()));
  return link;
}

bool OutboundStream::send_learner_batch(Barrier barrier, TimePoint now) {
  LearnerLink& link = update_link();
  // A copy has no backlog, and follows the CopyPacer.
  if (is_copying() || !link.is_paced()) {
    send_batch(context_.settings.copy_piece_bytes, barrier, now);
    return true;
  }
  const std::uint64_t uncommitted_bytes = count_uncommitted_bytes();
  const std::uint64_t exempt_bytes =
      uncommitted_bytes - std::min(uncommitted_bytes, get_bytes_in_flight());
  const std::uint64_t max_bytes =
      std::min(exempt_bytes + link.get_allowance(now), context_.settings.copy_piece_bytes);
  if (max_bytes == 0) {
    return false;
  }
  const std::uint64_t previous_bytes = sent_.byte_count;
  send_batch(max_bytes, barrier, now);
  if (sent_.byte_count - previous_bytes > exempt_bytes) {
    link.record_message(sent_.byte_count - previous_bytes - exempt_bytes, now);
  }
  return true;
}

// The batches in flight span one round trip, so a stalled follower gets ever fewer.
TimePoint OutboundStream::get_next_batch_time() const {
  return sent_.time +
         std::max(kMinBatchInterval, (sent_.time - in_flight_.front().time) / kBatchesPerRoundTrip);
}

bool OutboundStream::can_send_batch(bool is_required, bool has_sent_batch, TimePoint now) const {
  const ReplicationSettings& settings = context_.settings;
  if (in_flight_.empty()) {
    return true;
  }
  // A learner that fetches from witnesses abandons its streams, whose backlog would fill the link.
  if (!is_required && !has_ack_) {
    return false;
  }
  // The uncommitted records are the writes of one round trip. A learner's window is in addition to
  // them, so that a high write rate does not use it up.
  const std::uint64_t window_bytes =
      is_required ? settings.uncommitted_log_bytes
                  : settings.learner_window_bytes + count_uncommitted_bytes();
  if (get_bytes_in_flight() >= window_bytes) {
    return false;
  }
  // Only a batch that reaches the tail carries the barrier and the relayed frames. If a rest always
  // waited for a full piece, a stream with many batches in flight would release no reply.
  return in_flight_.size() < settings.max_batches_in_flight || is_copying() ||
         (is_required && (has_sent_batch || now >= get_next_batch_time())) ||
         count_unsent_bytes() >= settings.copy_piece_bytes;
}

TimePoint OutboundStream::send_batches(Barrier barrier, bool is_required, TimePoint now) {
  bool has_reached_quota = false;
  bool has_sent_batch = false;
  const auto has_unsent_batch = [&] {
    return sent_.lsn < log_.get_tail().lsn || (is_required && sent_.barrier < barrier);
  };
  while (has_unsent_batch() && can_send_batch(is_required, has_sent_batch, now) &&
         !has_reached_quota) {
    if (is_required) [[likely]] {
      send_batch(context_.settings.copy_piece_bytes, barrier, now);
    } else if (!send_learner_batch(barrier, now)) {
      break;
    }
    has_sent_batch = true;
    has_reached_quota =
        !is_required && count_unsent_bytes() + context_.settings.copy_piece_bytes <= backlog_bytes_;
  }
  if (is_required) [[likely]] {
    backlog_bytes_ = 0;
    link_.reset();
    const TimePoint batch_time = has_unsent_batch() ? get_next_batch_time() : kNever;
    return std::min(send_probe(now), batch_time > now ? batch_time : kNever);
  }
  backlog_bytes_ = count_unsent_bytes();
  const TimePoint send_time = update_link().get_send_time(now);
  return std::min(
      {send_probe(now), has_reached_quota ? now : kNever, backlog_bytes_ > 0 ? send_time : kNever});
}

void OutboundStream::send_batch(std::size_t max_bytes, Barrier barrier, TimePoint now) {
  const Lsn tail_lsn = log_.get_tail().lsn;
  const RecordRange range = sent_.lsn < tail_lsn
                                ? log_.get_buffer().read(sent_.lsn, tail_lsn, max_bytes)
                                : RecordRange{{}, tail_lsn};
  sent_.lsn = range.last_lsn;
  if (sent_.lsn == tail_lsn) {
    sent_.barrier = barrier;
  }
  sent_.commit_lsn = sent_commit_lsn_ = log_.get_commit_lsn();
  const ByteView relayed_frames = sent_.lsn == tail_lsn ? relayed_frames_.get_view() : ByteView();
  context_.send(follower_.node, LogBatch{add_message(range.bytes.size(), now),
                                         sent_commit_lsn_,
                                         context_.view_dependencies->get_last_view(),
                                         relayed_frames,
                                         {range.bytes}});
  if (!relayed_frames.empty()) {
    constexpr std::size_t kMaxIdleRelayBytes = 256 * kKiB;
    relayed_frames_.clear_and_shrink(kMaxIdleRelayBytes);
  }
}

TimePoint OutboundStream::send_probe(TimePoint now) {
  const Lsn commit_lsn = log_.get_commit_lsn();
  if (in_flight_.empty()) {
    if (sent_commit_lsn_ < commit_lsn) {
      if (now < commit_probe_time_) {
        return commit_probe_time_;  // A batch is likely to carry the LSN first.
      }
      commit_probe_time_ = now + kCommitInterval;
      sent_commit_lsn_ = commit_lsn;
      context_.send(follower_.node, StreamProbe{header_, commit_lsn, false}, Urgency::kDeferred);
    }
    return kNever;
  }
  if (now >= probe_time_) {
    context_.send_unless_backlogged(follower_.node, StreamProbe{header_, commit_lsn, true});
    probe_time_ = now + context_.settings.retransmit_interval;
  }
  return probe_time_;
}

TimePoint OutboundStream::continue_copy(TimePoint now) {
  const std::size_t max_piece_bytes = context_.settings.copy_piece_bytes;
  const std::uint64_t bytes_per_second =
      std::min(copy_.value().get_bytes_per_second(now), accepted_bytes_per_second_);
  const TimePoint piece_time =
      bytes_per_second > 0
          ? last_piece_time_ + Duration(std::nano::den * last_piece_bytes_ / bytes_per_second)
          : kNever;
  // No commit waits for these records, so they share a packet with the next piece.
  if (now < piece_time && std::max(count_unsent_bytes(), unpaced_copy_bytes_) < max_piece_bytes) {
    return std::min(piece_time, send_probe(now));
  }
  const std::uint64_t previous_bytes = sent_.byte_count;
  const TimePoint deadline = send_batches(sent_.barrier, /*is_required=*/false, now);
  // A copy that far exceeds its estimate follows inserts, and ends only by overtaking them.
  if (expected_copy_bytes_ == 0 && !context_.copy_pacer.is_congested()) {
    unpaced_copy_bytes_ =
        std::min<std::uint64_t>(unpaced_copy_bytes_ + 2 * (sent_.byte_count - previous_bytes),
                                context_.settings.uncommitted_log_bytes);
  }
  // The log has priority, so a copy accumulates no backlog.
  if (sent_.lsn < log_.get_tail().lsn ||
      !can_send_batch(/*is_required=*/false, /*has_sent_batch=*/false, now)) {
    return deadline;
  }
  if (unpaced_copy_bytes_ >= max_piece_bytes) {
    unpaced_copy_bytes_ -=
        std::min<std::uint64_t>(unpaced_copy_bytes_, send_piece(max_piece_bytes, now));
    return now;
  }
  if (now < piece_time) {
    return std::min(piece_time, deadline);
  }
  last_piece_bytes_ = send_piece(
      std::clamp<std::size_t>(bytes_per_second / (1s / kMaxPieceInterval), 1, max_piece_bytes),
      now);
  // A late poll shortens the next delay, but no credit accumulates for a burst.
  last_piece_time_ = std::max(piece_time, now - kMaxPieceInterval);
  return now;
}

std::size_t OutboundStream::send_piece(std::size_t target_bytes, TimePoint now) {
  // The cursor writes straight into the send buffer.
  Buffer& output = context_.actor.transport.get_send_buffer(
      context_.get_endpoint(follower_.node, header_.partition), Urgency::kImmediate);
  const std::size_t frame_offset = begin_frame(output, CopyPiece::kType);
  sent_commit_lsn_ = log_.get_commit_lsn();
  encode(output,
         CopyPiece{{header_.partition, header_.stream, header_.sequence + 1}, sent_commit_lsn_});
  const std::size_t piece_offset = output.size();
  cursor_->release_positions(std::min(acked_.lsn, acked_.commit_lsn));
  if (!cursor_->read_piece(output, target_bytes, sent_.lsn)) {
    cursor_.reset();
    copy_.reset();
  }
  finish_frame(output, frame_offset);
  const std::size_t byte_count = output.size() - piece_offset;
  add_message(byte_count, now);
  expected_copy_bytes_ -= std::min<std::uint64_t>(expected_copy_bytes_, byte_count);
  return byte_count;
}

std::optional<Duration> OutboundStream::handle_ack(const StreamAck& ack, TimePoint now) {
  has_ack_ = true;
  is_admissible_ = ack.is_admissible;
  accepted_bytes_per_second_ = ack.copy_bytes_per_second;
  synced_lsn_ = ack.synced_lsn ? ack.synced_lsn : synced_lsn_;
  base_lsn_ = ack.base_lsn;
  const std::uint64_t remaining_count = header_.sequence - ack.header.sequence;
  if (remaining_count >= in_flight_.size()) {
    return std::nullopt;
  }
  const std::uint64_t previous_bytes = acked_.byte_count;
  while (in_flight_.size() > remaining_count) {
    acked_ = in_flight_.front();
    in_flight_.pop_front();
  }
  probe_time_ = now + context_.settings.retransmit_interval;
  ack_delay_ = now - acked_.time;
  if (link_ && !is_copying()) [[unlikely]] {
    link_->record_ack(acked_.byte_count - previous_bytes, acked_.time, now);
    update_link();
  }
  return ack_delay_;
}

void OutboundStream::handle_link_failure(TimePoint now) {
  // The delay bounds the rate of probes to a peer that refuses connections.
  probe_time_ = std::min(probe_time_, now + context_.settings.retransmit_interval / 16);
}

bool OutboundStream::is_nearly_current(Duration queue_delay, TimePoint now) const {
  return is_admissible_ && !is_copying() &&
         now < get_ack_deadline(context_.settings.learner_timeout + queue_delay) && !is_behind();
}

bool OutboundStream::is_behind() const {
  const LogBuffer& buffer = log_.get_buffer();
  return acked_.lsn < buffer.get_base().lsn ||
         buffer.count_bytes_after(acked_.lsn) >
             context_.settings.learner_window_bytes / 8 + count_uncommitted_bytes();
}

}  // namespace tessdb
