#pragma once

#include <deque>

#include "cluster/replication/primary_log.h"
#include "engine/partition/byte_queue.h"
#include "engine/transaction/worker_environment.h"

namespace tessdb {

// Implements the reply rule for one primary: a message leaves once the whole ack set has
// acknowledged a batch that was sent after the message was queued. Messages leave in order.
class ReplyQueue {
 public:
  ReplyQueue(WorkerEnvironment& environment, PrimaryLog& log)
      : environment_(environment), log_(log) {}

  // Ignores Requester::waits_for_durability.
  template <typename M>
  void queue_reply(const Requester& requester, const M& reply) {
    add_entry({log_.request_barrier(), requester.endpoint, requester.arrival_time}, reply);
  }
  // For a reply that was computed before `barrier` was requested.
  template <typename M>
  void queue_reply(const Requester& requester, const M& reply, Barrier barrier) {
    if (barrier > log_.get_confirmed_barrier()) {
      add_entry({barrier, requester.endpoint, requester.arrival_time}, reply);
      return;
    }
    environment_.metrics.record_latency(environment_.now - requester.arrival_time);
    environment_.context.transport.send(requester.endpoint, reply);
  }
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
    const std::size_t offset = entries_.get_tail().size();
    add_entry({log_.request_barrier(), receiver, environment_.now, urgency}, message);
    if (urgency != Urgency::kDeferred && receiver.lane != kControlLane) {
      relay_entry(offset);
    }
  }

  // Like queue_message, but the primary sends it itself, behind its earlier frames to `receiver`.
  template <typename M>
  void queue_direct_message(Endpoint receiver, const M& message) {
    add_entry({log_.request_barrier(), receiver, environment_.now}, message);
  }

  void release_confirmed_messages();
  // Refuses each request whose reply is queued, with kInterrupted. Other messages stay.
  void interrupt_requests(const Status& status);

  [[nodiscard]] std::size_t get_queued_bytes() const { return entries_.size(); }
  // Omits one large message, so that it cannot exclude the small ones.
  [[nodiscard]] std::size_t get_backlog_bytes() const {
    return entries_.size() - large_entry_size_;
  }

 private:
  struct EntryHeader {
    Barrier barrier = 0;
    Endpoint receiver;
    TimePoint arrival_time;
    Urgency urgency = Urgency::kPaced;
    RelayId relay = kNoRelay;
  };

  struct Entry {
    EntryHeader header;
    ByteView frame;
    std::optional<RequestId> request_id;  // Set for a reply to a client request.
  };

  struct DurableReply {
    Barrier barrier = 0;
    Epoch epoch;
    Requester requester;
    Buffer frame;
  };

  template <typename M>
  void add_entry(const EntryHeader& header, const M& message) {
    store_unaligned(entries_.get_tail().extend(sizeof(header)), header);
    const std::size_t offset = entries_.get_tail().size();
    append_frame(entries_.get_tail(), message);
    if (const std::size_t size = entries_.get_tail().size() - offset;
        size > kMaxSmallMessageSize && size > large_entry_size_) [[unlikely]] {
      large_entry_size_ = size;
      large_entry_barrier_ = header.barrier;
    }
  }
  // Offers the last entry, which starts at `offset` of the tail, to the follower.
  void relay_entry(std::size_t offset);
  // Removes the first entry from `entries`.
  static Entry consume_entry(ByteView& entries);
  void add_durable_entry(DurableReply entry);
  void release_durable_replies(Barrier confirmed_barrier);

  WorkerEnvironment& environment_;
  PrimaryLog& log_;
  ByteQueue entries_;                 // Each is an EntryHeader and a frame.
  std::size_t large_entry_size_ = 0;  // Of a frame in `entries_`, or 0.
  Barrier large_entry_barrier_ = 0;
  std::deque<DurableReply> durable_replies_;
  std::size_t durable_reply_bytes_ = 0;
};

}  // namespace tessdb
