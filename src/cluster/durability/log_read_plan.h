#pragma once

// The log actor's part of the log reader (src/cluster/log_reader): it names the files to read, and
// keeps them.

#include "cluster/durability/disk_messages.h"
#include "protocol/log_read_messages.h"

namespace tessdb {

// Control to log actor: the records after the close of `epoch` are kept, as far as
// max_retained_log_bytes allows. Without `epoch`, only those that a restore needs are.
struct RetainLog {
  static constexpr MessageType kType = make_durability_type(200);
  std::optional<Epoch> epoch;
  bool keeps_all_files = false;  // For a site that takes no writes, and may return to any epoch.
  // Like `epoch`, but it delays the removal of no checkpoint.
  std::optional<Epoch> subscription_epoch{};
  bool knows_subscriptions = false;  // Otherwise the last known `subscription_epoch` applies.

  friend bool operator==(const RetainLog&, const RetainLog&) = default;
};

// Control to log actor.
struct PlanLogRead {
  static constexpr MessageType kType = make_durability_type(201);
  Endpoint consumer;
  ReadLogRequest request;
  Epoch durable;
  std::vector<Epoch> restart_epochs;
  bool is_replica = true;  // Otherwise the node's log of the partition no longer grows.
  // An earlier log that ends before this generation may have a history that was discarded.
  std::uint32_t first_trusted_generation = 0;
  SubscriptionSummary subscriptions{};
};

// Log actor to the checkpoint actor of the partition.
struct LogReadPlanned {
  static constexpr MessageType kType = make_durability_type(202);
  PlanLogRead read;
  Status status;
  StoredLogRange range;
  RestorePlan plan;             // The extents for kRecords, and only the checkpoint for kBaseImage.
  bool is_earlier_log = false;  // The plan is not that of a log that grows.
};

// Disk actor to control.
struct LogReadCompleted {
  static constexpr MessageType kType = make_durability_type(203);
  Endpoint consumer;
  TrailingBytes encoded_reply;
};

// Control to log actor, which syncs any records of `entry` and answers with StoredLogStart.
struct StoreRetainedLog {
  static constexpr MessageType kType = make_durability_type(204);
  std::uint64_t request_id = 0;
  LogEntry entry;
};

struct StoredLogStart {
  static constexpr MessageType kType = make_durability_type(205);
  std::uint64_t request_id = 0;
  PartitionId partition;
  Lsn lsn = 0;  // See PartitionFileIndex::find_first_readable_lsn.
};

// Sends `reply` through the control thread.
void send_log_reply(const ActorContext& context, Endpoint consumer, const ReadLogReply& reply);

LogReadPlanned plan_log_read(PlanLogRead read, const PartitionFileIndex& images);

}  // namespace tessdb
