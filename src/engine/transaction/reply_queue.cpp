#include "engine/transaction/reply_queue.h"

#include "common/errors.h"

namespace tessdb {

inline ReplyQueue::Entry ReplyQueue::consume_entry(ByteView& entries) {
  Entry entry{load_unaligned<EntryHeader>(entries.data())};
  entries.remove_prefix(sizeof(EntryHeader));
  entry.frame = {entries.data(), kFrameHeaderSize + peek_payload_size(entries)};
  const std::optional<Frame> frame = consume_frame(entries);
  if (frame && get_family(frame->type) == MessageFamily::kClient) {
    entry.request_id = load_unaligned<RequestId>(frame->payload.data());
  }
  return entry;
}

void ReplyQueue::relay_entry(std::size_t offset) {
  Buffer& tail = entries_.get_tail();
  auto header = load_unaligned<EntryHeader>(tail.data() + offset);
  header.relay = log_.relay_frame(header.receiver, tail.get_view().substr(offset + sizeof(header)));
  store_unaligned(tail.data() + offset, header);
}

void ReplyQueue::release_confirmed_messages() {
  const Barrier confirmed_barrier = log_.get_confirmed_barrier();
  ByteView remainder = entries_.get_view();
  while (!remainder.empty() && load_unaligned<Barrier>(remainder.data()) <= confirmed_barrier) {
    const Entry entry = consume_entry(remainder);
    if (entry.header.relay != kNoRelay && entry.header.relay == log_.get_relay()) {
      continue;
    }
    environment_.context.transport.get_send_buffer(entry.header.receiver, entry.header.urgency)
        .append(entry.frame);
    if (entry.request_id) {
      environment_.metrics.record_latency(environment_.now - entry.header.arrival_time);
    }
  }
  entries_.pop_front(entries_.size() - remainder.size());
  if (large_entry_barrier_ <= confirmed_barrier) {
    large_entry_size_ = 0;
  }
  release_durable_replies(confirmed_barrier);
}

void ReplyQueue::interrupt_requests(const Status& status) {
  const ByteQueue entries = std::exchange(entries_, {});
  large_entry_size_ = 0;
  for (ByteView remainder = entries.get_view(); !remainder.empty();) {
    const char* start = remainder.data();
    if (const Entry entry = consume_entry(remainder); entry.request_id) {
      environment_.refuse_request({entry.header.receiver, *entry.request_id},
                                  RefusalReason::kInterrupted, status);
    } else {
      entries_.get_tail().append({start, remainder.data()});
    }
  }
  for (const DurableReply& reply : durable_replies_) {
    environment_.refuse_request(reply.requester, RefusalReason::kInterrupted, status);
  }
  durable_replies_.clear();
  durable_reply_bytes_ = 0;
}

void ReplyQueue::add_durable_entry(DurableReply entry) {
  if (durable_reply_bytes_ > environment_.settings.pending_reply_bytes) {
    environment_.refuse_request(
        entry.requester, RefusalReason::kInterrupted,
        make_error(ErrorCode::kOverloaded,
                   "replies that wait for durability exceed pending_reply_bytes ({})",
                   environment_.settings.pending_reply_bytes));
    return;
  }
  durable_reply_bytes_ += sizeof(entry) + entry.frame.size();
  durable_replies_.push_back(std::move(entry));
}

void ReplyQueue::release_durable_replies(Barrier confirmed_barrier) {
  for (; !durable_replies_.empty(); durable_replies_.pop_front()) {
    const DurableReply& reply = durable_replies_.front();
    // The epoch alone is not enough: a successor may have closed it without this primary's record.
    if (reply.barrier > confirmed_barrier || reply.epoch > environment_.epochs.durable) {
      return;
    }
    environment_.context.transport.get_send_buffer(reply.requester.endpoint, Urgency::kPaced)
        .append(reply.frame.get_view());
    durable_reply_bytes_ -= sizeof(reply) + reply.frame.size();
  }
}

}  // namespace tessdb
