#pragma once

#include <deque>
#include <limits>

#include "cluster/replication/replica_log.h"
#include "cluster/replication/replication_context.h"
#include "engine/partition/primary_log.h"

namespace tessdb {

// The primary's end of the stream to one follower: flow control, acknowledgements and loss probes.
class OutboundStream {
 public:
  // Sends StreamStart. With a `cursor`, the stream sends a copy. If it is the first stream of that
  // copy, `start_lsn` must be the tail of `log`.
  OutboundStream(ReplicationContext& context, const ReplicaLog& log, Member follower,
                 const StreamRequest& request, Lsn start_lsn, std::shared_ptr<CopyCursor> cursor,
                 TimePoint now);

  // Sends the records that the window allows. A required follower also gets an empty batch if
  // `barrier` is new. Any other follower gets the new records and one piece of its backlog, so that
  // requests do not wait for a whole window, as far as its LearnerLink allows. Returns the time of
  // the next call.
  TimePoint send_batches(Barrier barrier, bool is_required, TimePoint now);

  // Replaces send_batches during a copy. Sends at most one piece, so that a request never waits for
  // more, at the lower of the two workers' rates. Returns the time of the next call, which is `now`
  // after a piece.
  TimePoint continue_copy(TimePoint now);

  // Returns the delay of the newest message that `ack` newly acknowledges, if there is one.
  std::optional<Duration> handle_ack(const StreamAck& ack, TimePoint now);
  // Makes the next loss probe due soon.
  void handle_link_failure(TimePoint now);

  [[nodiscard]] Member get_follower() const { return follower_; }
  [[nodiscard]] StreamId get_id() const { return header_.stream; }
  [[nodiscard]] Lsn get_sent_lsn() const { return sent_.lsn; }
  [[nodiscard]] Lsn get_acked_lsn() const { return acked_.lsn; }
  // See StreamAck. The second is the highest LSN until the first acknowledgement.
  [[nodiscard]] std::optional<Lsn> get_synced_lsn() const { return synced_lsn_; }
  [[nodiscard]] std::optional<Lsn> get_base_lsn() const { return base_lsn_; }
  [[nodiscard]] Barrier get_acked_barrier() const { return acked_.barrier; }
  // Returns an LSN that the follower knows to be committed.
  [[nodiscard]] Lsn get_acked_commit_lsn() const { return acked_.commit_lsn; }
  [[nodiscard]] bool is_copying() const { return cursor_ != nullptr; }
  // Returns true if requiring this follower's acknowledgements would cost about one round trip.
  // `queue_delay` is how long a batch may wait on the link.
  [[nodiscard]] bool is_nearly_current(Duration queue_delay, TimePoint now) const;
  // Returns true if the follower lacks more committed records than is_nearly_current allows.
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] std::uint64_t get_acked_bytes() const { return acked_.byte_count; }
  [[nodiscard]] Duration get_ack_delay() const { return ack_delay_; }
  // Returns when the oldest unacknowledged message will be `timeout` old, or kNever without one.
  [[nodiscard]] TimePoint get_ack_deadline(Duration timeout) const {
    return in_flight_.empty() ? kNever : in_flight_.front().time + timeout;
  }

  // Returns the time since the first call.
  Duration measure_disk_wait(TimePoint now) {
    disk_wait_time_ = std::min(disk_wait_time_, now);
    return now - disk_wait_time_;
  }

  // Encoded RelayedFrames for the next batch that reaches the tail of the log.
  Buffer& get_relayed_frames() { return relayed_frames_; }

 private:
  // The totals of the stream up to and including one message.
  struct Progress {
    Lsn lsn = 0;
    Lsn commit_lsn = 0;  // Of the last batch.
    Barrier barrier = 0;
    std::uint64_t byte_count = 0;
    TimePoint time;
  };

  [[nodiscard]] std::uint64_t get_bytes_in_flight() const {
    return sent_.byte_count - acked_.byte_count;
  }
  [[nodiscard]] std::uint64_t count_uncommitted_bytes() const {
    return log_.get_buffer().count_bytes_after(log_.get_commit_lsn());
  }
  // Creates `link_` if necessary, and tells it the bytes in flight.
  LearnerLink& update_link();
  // Returns false, and sends nothing, if the batch must wait for `link_`.
  bool send_learner_batch(Barrier barrier, TimePoint now);
  // Precondition: a message is in flight.
  [[nodiscard]] TimePoint get_next_batch_time() const;
  [[nodiscard]] bool can_send_batch(bool is_required, bool has_sent_batch, TimePoint now) const;
  [[nodiscard]] std::uint64_t count_unsent_bytes() const {
    return log_.get_buffer().count_bytes_after(sent_.lsn);
  }
  void send_batch(std::size_t max_bytes, Barrier barrier, TimePoint now);
  // Returns the size of the piece.
  std::size_t send_piece(std::size_t target_bytes, TimePoint now);
  // Records a message of `byte_count` bytes as in flight and returns its header.
  StreamHeader add_message(std::size_t byte_count, TimePoint now);
  TimePoint send_probe(TimePoint now);

  ReplicationContext& context_;
  const ReplicaLog& log_;
  Member follower_;
  Buffer relayed_frames_;
  StreamHeader header_;  // Of the last message sent.
  std::shared_ptr<CopyCursor> cursor_;
  std::optional<CopyPacer::Registration> copy_;  // Set together with `cursor_`.
  std::optional<LearnerLink> link_;              // Absent while the follower is required.
  std::uint64_t accepted_bytes_per_second_ = 0;  // Of the last StreamAck.
  std::optional<Lsn> synced_lsn_;                // Of the last one that had it.
  TimePoint last_piece_time_;
  std::uint64_t last_piece_bytes_ = 0;
  // The rest of the estimated size of the copy, with a margin.
  std::uint64_t expected_copy_bytes_ = 0;
  std::uint64_t unpaced_copy_bytes_ = 0;  // May be sent at once, to overtake inserts.
  Progress sent_;
  Progress acked_;
  std::deque<Progress> in_flight_;
  Lsn sent_commit_lsn_ = 0;
  std::uint64_t backlog_bytes_;  // The records that send_batches last left unsent to a learner.
  TimePoint probe_time_;
  TimePoint commit_probe_time_;
  Duration ack_delay_{};
  bool has_ack_ = false;
  bool is_admissible_ = false;
  std::optional<Lsn> base_lsn_ = std::numeric_limits<Lsn>::max();
  TimePoint disk_wait_time_ = kNever;
};

}  // namespace tessdb
