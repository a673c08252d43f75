#pragma once

#include <deque>

#include "engine/partition/byte_queue.h"
#include "engine/partition/primary_log.h"
#include "engine/transaction/replication_window.h"
#include "engine/transaction/worker_environment.h"

namespace tessdb {

// Implements the reply rule for one primary: a message leaves once the whole ack set has
// acknowledged a batch that was sent after the message was queued. Messages leave in order, except
// that later ones overtake a reply that still waits for its Requester::release_number.
class ReplyQueue {
 public:
  ReplyQueue(WorkerEnvironment& environment, PrimaryLog& log)
      : environment_(environment), log_(log) {}

  // Ignores Requester::waits_for_durability.
  template <typename M>
  void queue_reply(const Requester& requester, const M& reply) {
    queue_reply(requester, reply, log_.request_barrier());
  }
  // For a reply that was computed before `barrier` was requested.
  template <typename M>
  void queue_reply(const Requester& requester, const M& reply, Barrier barrier) {
    if (barrier > log_.get_confirmed_barrier() ||
        !environment_.is_released(requester.release_number)) {
      add_entry({barrier, requester.endpoint, requester.arrival_time, Urgency::kPaced,
                 requester.release_number},
                reply);
      return;
    }
    environment_.metrics.record_latency(environment_.now - requester.arrival_time);
    environment_.context.transport.send(requester.endpoint, reply);
  }
  // Likewise for the result of a transaction in `epoch`, which also obeys set_epoch_limit.
  template <typename M>
  void queue_result(const Requester& requester, const M& reply, Epoch epoch, Barrier barrier) {
    if (!exceeds_epoch_limit(epoch)) [[likely]] {
      return queue_reply(requester, reply, barrier);
    }
    DurableReply& entry = held_replies_.emplace_back(DurableReply{barrier, epoch, requester});
    append_frame(entry.frame, reply);
    held_reply_bytes_ += sizeof(entry) + entry.frame.size();
  }
  // Holds back the results of epochs above `epoch`. See ScanFence.
  void set_epoch_limit(std::optional<Epoch> epoch) {
    epoch_limit_ = epoch;
    release_held_replies();
  }
  [[nodiscard]] bool exceeds_epoch_limit(Epoch epoch) const {
    return epoch_limit_ && epoch > *epoch_limit_;
  }
  [[nodiscard]] bool has_held_replies() const { return !held_replies_.empty(); }
  // The reply also waits until `epoch` is durable.
  template <typename M>
  void queue_durable_reply(const Requester& requester, const M& reply, Epoch epoch) {
    DurableReply entry{log_.request_barrier(), epoch, requester};
    append_frame(entry.frame, reply);
    add_durable_entry(std::move(entry));
  }
  // For a message to another actor. It may arrive twice, or before an earlier one.
  template <typename M>
  void queue_message(Endpoint receiver, const M& message, Urgency urgency = Urgency::kPaced) {
    add_entry({log_.request_barrier(), receiver, environment_.now, urgency}, message,
              urgency != Urgency::kDeferred && receiver.actor_index != kControlActor);
  }

  // Like queue_message, but the primary sends it itself, behind its earlier frames to `receiver`.
  template <typename M>
  void queue_direct_message(Endpoint receiver, const M& message) {
    add_entry({log_.request_barrier(), receiver, environment_.now}, message);
  }

  void release_confirmed_messages();
  // Refuses each request whose reply is queued, with kInterrupted. Other messages stay.
  void interrupt_requests(const Status& status);

  [[nodiscard]] std::size_t get_queued_bytes() const {
    return headers_.size() + frames_.size() + guarded_replies_.size() + held_reply_bytes_;
  }
  // Returns false if a slow ack set has more to confirm than it does in a short time.
  [[nodiscard]] bool admit_write() {
    return window_.admit_write(headers_.size() / sizeof(EntryHeader),
                               environment_.admission.delays_durable_epoch(environment_.now),
                               environment_.now);
  }
  // Omits one large reply, and the large votes and decisions of about one large request, so that
  // they cannot exclude the small ones. A write of a reference table has a copy for each partition.
  [[nodiscard]] std::size_t get_backlog_bytes() const {
    return get_queued_bytes() - large_entry_size_ -
           std::min(large_message_bytes_, kMaxNodePayloadSize);
  }
  // Likewise, but also omits bulk entries up to the size at which steps are declined.
  [[nodiscard]] std::size_t get_normal_backlog_bytes() const {
    const std::size_t backlog_bytes = get_backlog_bytes();
    const std::size_t max_omitted_bytes = 2 * environment_.settings.pending_reply_bytes;
    return std::max(get_queued_bytes() - bulk_entry_bytes_,
                    backlog_bytes - std::min(backlog_bytes, max_omitted_bytes));
  }

 private:
  static constexpr std::size_t kPrefetchedSize = 512;

  struct Destination {
    Barrier barrier = 0;
    Endpoint receiver;
    TimePoint arrival_time;
    Urgency urgency = Urgency::kPaced;
    ReleaseNumber release_number = 0;
  };

  struct EntryHeader : Destination {
    bool is_client_reply = false;
    bool names_last_view = false;
    std::uint32_t frame_size = 0;
    RelayId relay = kNoRelay;
  };

  struct DurableReply {
    Barrier barrier = 0;
    Epoch epoch;
    Requester requester;
    Buffer frame;
  };

  template <typename M>
  void add_entry(const Destination& destination, const M& message, bool may_relay = false) {
    // Reading a struct whose fields were just written would wait for all earlier stores.
    EntryHeader& header = *new (headers_.get_tail().extend(sizeof(EntryHeader))) EntryHeader;
    header.barrier = destination.barrier;
    header.receiver = destination.receiver;
    header.arrival_time = destination.arrival_time;
    header.urgency = destination.urgency;
    header.release_number = destination.release_number;
    header.is_client_reply = get_family(M::kType) == MessageFamily::kClient;
    header.names_last_view = NamesLastView<M>;
    Buffer& tail = frames_.get_tail();
    const std::size_t offset = tail.size();
    append_frame(tail, message);
    header.frame_size = tail.size() - offset;
    frames_.prefetch_tail(kPrefetchedSize);
    if constexpr (NamesLastView<M>) {
      write_last_view(tail);
    }
    if (may_relay) {
      header.relay = log_.relay_frame(header.receiver, {tail.data() + offset, header.frame_size});
    }
    if (header.frame_size > kMaxNormalTrafficSize) [[unlikely]] {
      record_bulk_entry(header);
    }
  }
  // Sets the last field of the last frame in `frames`.
  void write_last_view(Buffer& frames) const {
    store_unaligned(frames.data() + frames.size() - sizeof(ViewNumber),
                    environment_.view_dependencies->get_last_view());
  }
  void record_bulk_entry(const EntryHeader& header);
  void add_durable_entry(DurableReply entry);
  void send_entry(const EntryHeader& header, ByteView frame);
  void refuse_entry(const EntryHeader& header, ByteView frame, const Status& status);
  // Removes the first entry of `guarded_replies_`, after calling visit(header, frame).
  template <typename Visitor>
  void pop_guarded_reply(Visitor&& visit);
  void release_guarded_replies();
  void release_held_replies();
  void release_durable_replies(Barrier confirmed_barrier);

  WorkerEnvironment& environment_;
  PrimaryLog& log_;
  // The frames are apart, so that discarding a relayed one reads none of its cache lines.
  ByteQueue headers_;
  ByteQueue frames_;
  ReplicationWindow window_;
  // The confirmed replies that wait for the ReleaseCondition: each EntryHeader is followed by its
  // frame.
  ByteQueue guarded_replies_;
  std::size_t bulk_entry_bytes_ = 0;  // Of those in `frames_`.
  std::size_t large_entry_size_ = 0;  // Of one queued frame, or 0.
  Destination large_entry_;
  std::deque<std::pair<Barrier, std::size_t>> large_messages_;  // To workers, with their sizes.
  std::size_t large_message_bytes_ = 0;
  std::deque<DurableReply> durable_replies_;
  std::size_t durable_reply_bytes_ = 0;
  std::optional<Epoch> epoch_limit_;
  std::deque<DurableReply> held_replies_;
  std::size_t held_reply_bytes_ = 0;
};

}  // namespace tessdb
