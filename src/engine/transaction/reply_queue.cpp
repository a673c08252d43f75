#include "engine/transaction/reply_queue.h"

#include "common/errors.h"

namespace tessdb {
namespace {

std::size_t count_bulk_bytes(std::size_t frame_size) {
  return frame_size > kMaxNormalTrafficSize ? frame_size : 0;
}

}  // namespace

void ReplyQueue::release_confirmed_messages() {
  const Barrier confirmed_barrier = log_.get_confirmed_barrier();
  const RelayId relay = log_.get_relay();
  release_guarded_replies();
  ByteView headers = headers_.get_view();
  std::size_t frame_offset = 0;
  TimePoint last_arrival_time;
  for (; !headers.empty() && load_unaligned<Barrier>(headers.data()) <= confirmed_barrier;
       headers.remove_prefix(sizeof(EntryHeader))) {
    const auto header = load_unaligned<EntryHeader>(headers.data());
    const ByteView frame{frames_.get_view().data() + frame_offset, header.frame_size};
    if (!environment_.is_released(header.release_number)) {
      guarded_replies_.get_tail().append(headers.substr(0, sizeof(EntryHeader)));
      guarded_replies_.get_tail().append(frame);
    } else if (header.relay == kNoRelay || header.relay != relay) {
      send_entry(header, frame);
    }
    frame_offset += header.frame_size;
    last_arrival_time = header.arrival_time;
    bulk_entry_bytes_ -= count_bulk_bytes(header.frame_size);
  }
  if (frame_offset > 0) {
    window_.record_confirmation((headers_.size() - headers.size()) / sizeof(EntryHeader),
                                environment_.now - last_arrival_time, environment_.now);
    headers_.pop_front(headers_.size() - headers.size());
    frames_.pop_front(frame_offset);
  }
  if (large_entry_.barrier <= confirmed_barrier &&
      environment_.is_released(large_entry_.release_number)) {
    large_entry_size_ = 0;
  }
  for (; large_message_bytes_ > 0 && large_messages_.front().first <= confirmed_barrier;
       large_messages_.pop_front()) {
    large_message_bytes_ -= large_messages_.front().second;
  }
  release_held_replies();
  release_durable_replies(confirmed_barrier);
}

void ReplyQueue::send_entry(const EntryHeader& header, ByteView frame) {
  Buffer& output = environment_.context.transport.get_send_buffer(header.receiver, header.urgency);
  output.append(frame);
  if (header.names_last_view) {
    write_last_view(output);  // The ack set of a later view may have confirmed the message.
  }
  if (header.is_client_reply) {
    environment_.metrics.record_latency(environment_.now - header.arrival_time);
  }
}

void ReplyQueue::refuse_entry(const EntryHeader& header, ByteView frame, const Status& status) {
  environment_.refuse_request(
      {header.receiver, load_unaligned<RequestId>(frame.data() + kFrameHeaderSize)},
      RefusalReason::kInterrupted, status);
}

template <typename Visitor>
void ReplyQueue::pop_guarded_reply(Visitor&& visit) {
  const ByteView entries = guarded_replies_.get_view();
  const auto header = load_unaligned<EntryHeader>(entries.data());
  visit(header, entries.substr(sizeof(header), header.frame_size));
  guarded_replies_.pop_front(sizeof(header) + header.frame_size);
}

void ReplyQueue::release_guarded_replies() {
  while (!guarded_replies_.empty() &&
         environment_.is_released(
             load_unaligned<EntryHeader>(guarded_replies_.get_view().data()).release_number)) {
    pop_guarded_reply(std::bind_front(&ReplyQueue::send_entry, this));
  }
}

void ReplyQueue::release_held_replies() {
  for (; !held_replies_.empty(); held_replies_.pop_front()) {
    const DurableReply& reply = held_replies_.front();
    if (reply.barrier > log_.get_confirmed_barrier() || exceeds_epoch_limit(reply.epoch) ||
        !environment_.is_released(reply.requester.release_number)) {
      return;
    }
    environment_.context.transport.get_send_buffer(reply.requester.endpoint, Urgency::kPaced)
        .append(reply.frame.get_view());
    environment_.metrics.record_latency(environment_.now - reply.requester.arrival_time);
    held_reply_bytes_ -= sizeof(reply) + reply.frame.size();
  }
}

void ReplyQueue::record_bulk_entry(const EntryHeader& header) {
  bulk_entry_bytes_ += header.frame_size;
  if (header.frame_size <= kMaxSmallMessageSize) {
    return;
  }
  if (!header.is_client_reply) {
    large_messages_.emplace_back(header.barrier, header.frame_size);
    large_message_bytes_ += header.frame_size;
  } else if (header.frame_size > large_entry_size_) {
    large_entry_size_ = header.frame_size;
    large_entry_ = static_cast<const Destination&>(header);
  }
}

void ReplyQueue::interrupt_requests(const Status& status) {
  const ByteQueue headers = std::exchange(headers_, {});
  const ByteQueue frames = std::exchange(frames_, {});
  large_entry_size_ = large_message_bytes_ = 0;
  large_messages_.clear();
  Decoder remaining_frames(frames.get_view());
  for (std::size_t offset = 0; offset < headers.size(); offset += sizeof(EntryHeader)) {
    const ByteView header_bytes = headers.get_view().substr(offset, sizeof(EntryHeader));
    const auto header = load_unaligned<EntryHeader>(header_bytes.data());
    const ByteView frame = remaining_frames.read_bytes(header.frame_size);
    if (header.is_client_reply) {
      refuse_entry(header, frame, status);
      bulk_entry_bytes_ -= count_bulk_bytes(header.frame_size);
    } else {
      headers_.get_tail().append(header_bytes);
      frames_.get_tail().append(frame);
    }
  }
  while (!guarded_replies_.empty()) {
    pop_guarded_reply(
        [&](const EntryHeader& header, ByteView frame) { refuse_entry(header, frame, status); });
  }
  for (std::deque<DurableReply>* replies : {&held_replies_, &durable_replies_}) {
    for (const DurableReply& reply : std::exchange(*replies, {})) {
      environment_.refuse_request(reply.requester, RefusalReason::kInterrupted, status);
    }
  }
  held_reply_bytes_ = durable_reply_bytes_ = 0;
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
