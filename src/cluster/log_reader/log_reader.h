#pragma once

// The log reader serves ReadLogRequests. A request passes from the control thread to the log actor,
// which plans it, and to a checkpoint actor, which reads it. No worker takes part.

#include <map>

#include "cluster/durability/entry_compression.h"
#include "cluster/log_reader/consumer_version_tracker.h"
#include "cluster/log_reader/log_cursor.h"

namespace tessdb {

// The connection, the reader index and the partition.
using LogReadKey = std::tuple<Endpoint, std::uint8_t, PartitionId>;

// The part in a checkpoint actor.
class LogReadActor final : public Actor {
 public:
  LogReadActor(const ActorContext& context, FileSystem& files, FormatUpgrader upgrader)
      : context_(context), files_(files), upgrader_(upgrader) {}

  void handle_message(const Message& message, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  struct OpenCursor {
    LogCursor cursor;
    TimePoint expiry_time;
  };

  ActorContext context_;
  FileSystem& files_;
  FormatUpgrader upgrader_;
  std::map<LogReadKey, OpenCursor> cursors_;
  EntryCompressor compressor_;
};

// The part on the control thread of a data node.
class LogReadService {
 public:
  explicit LogReadService(const ActorContext& context) : context_(context) {}

  // Returns true if `message` belongs to the log reader.
  bool handle_message(const Message& message, TimePoint now);
  // Call before the first epoch of the process becomes durable.
  void retain_log(const RetainLog& retention);
  // `view` is null unless the node is live in it and has evidence of a quorum. `stable` is the last
  // epoch that no promotion loses either.
  TimePoint poll(const View* view, Epoch durable, Epoch stable,
                 const SubscriptionSummary& subscriptions, TimePoint now);
  ConsumerVersionTracker& get_consumer_versions() { return consumer_versions_; }

 private:
  struct WaitingRead {
    ReadLogRequest request;
    TimePoint deadline;
    bool is_from_server = false;
  };

  [[nodiscard]] Status check_request(const WaitingRead& read, const View* view) const;

  ActorContext context_;
  std::map<LogReadKey, WaitingRead> waiting_reads_;
  RetainLog retention_;
  ConsumerVersionTracker consumer_versions_{context_};
};

}  // namespace tessdb
