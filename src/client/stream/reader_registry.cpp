#include "client/stream/reader_registry.h"

#include "common/errors.h"

namespace tessdb {

Result<SubscriptionCursor> ReaderRegistry::add_reader(EpochMerger::Start start,
                                                      Epoch insertion_epoch) {
  remove_closed_readers();
  if (entries_.size() == kMaxLogReaderCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the client has the maximum of {} open subscriptions", kMaxLogReaderCount);
  }
  std::uint8_t index = 0;
  while (std::ranges::any_of(entries_, [&](const auto& entry) {
    return entry.second.reader->get_reader_index() == index;
  })) {
    ++index;
  }
  SubscriptionCursor cursor;
  cursor.reader_id_ = std::make_shared<const std::uint64_t>(++last_id_);
  cursor.start_epoch_ = start.position;
  entries_[last_id_] = {cursor.reader_id_,
                        std::make_unique<ChangeReader>(context_, links_, index, std::move(start),
                                                       insertion_epoch, views_.get_view().value())};
  return cursor;
}

ChangeReader* ReaderRegistry::find_reader(const SubscriptionCursor& cursor) {
  const auto entry = cursor.reader_id_ ? entries_.find(*cursor.reader_id_) : entries_.end();
  return entry != entries_.end() && entry->second.id.lock() == cursor.reader_id_
             ? entry->second.reader.get()
             : nullptr;
}

void ReaderRegistry::remove_closed_readers() {
  std::erase_if(entries_, [](const auto& entry) {
    return entry.second.id.expired() && !entry.second.reader->is_reading();
  });
}

void ReaderRegistry::handle_reply(NodeId sender, const ReadLogReply& reply) {
  for (auto& [id, entry] : entries_) {
    entry.reader->handle_reply(sender, reply, views_.get_view().value());
  }
}

void ReaderRegistry::handle_link_failure(NodeId node, const Status& error) {
  for (auto& [id, entry] : entries_) {
    entry.reader->handle_link_failure(node, error);
  }
}

// A callback adds no reader, because it can only queue calls.
TimePoint ReaderRegistry::poll() {
  if (entries_.empty()) [[likely]] {
    return kNever;
  }
  remove_closed_readers();
  TimePoint next_time = kNever;
  for (auto& [id, entry] : entries_) {
    next_time = std::min(next_time, entry.reader->poll(views_.get_view().value()));
  }
  if (!links_.silent_nodes.empty()) {
    links_.silence_timeout.record_late_reply();
    next_time = context_.now;
  }
  for (const NodeId node : std::exchange(links_.silent_nodes, {})) {
    constexpr const char* kReason = "it does not answer";
    context_.transport.close_link(get_control_endpoint(node));
    views_.handle_link_failure(node, LinkFailure::kClosed, kReason);
    handle_link_failure(node, {ErrorCode::kUnavailable, kReason});
  }
  return next_time;
}

}  // namespace tessdb
