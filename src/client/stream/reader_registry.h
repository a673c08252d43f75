#pragma once

#include "client/stream/change_reader.h"
#include "client/view_tracker.h"

namespace tessdb {

// The open subscription cursors of a client.
class ReaderRegistry {
 public:
  ReaderRegistry(ClientContext& context, ViewTracker& views) : context_(context), views_(views) {}

  // The arguments are those of ChangeReader. Precondition: the client has a view.
  Result<SubscriptionCursor> add_reader(EpochMerger::Start start, Epoch insertion_epoch = {});
  // Returns null if `cursor` belongs to another client.
  ChangeReader* find_reader(const SubscriptionCursor& cursor);

  void handle_reply(NodeId sender, const ReadLogReply& reply);
  void handle_link_failure(NodeId node, const Status& error);
  TimePoint poll();

 private:
  struct Entry {
    std::weak_ptr<const std::uint64_t> id;
    std::unique_ptr<ChangeReader> reader;
  };

  void remove_closed_readers();

  ClientContext& context_;
  ViewTracker& views_;
  LogLinks links_;
  std::map<std::uint64_t, Entry> entries_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tessdb
