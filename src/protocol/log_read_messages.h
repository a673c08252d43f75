#pragma once

// How a consumer reads the log of a partition from the disk of any live replica. It gets only final
// records: those up to a close record of a durable epoch, which no cluster recovery replaces. They
// are as on disk, so they are trimmed, and those of lost epochs must be skipped as in a restore.

#include <optional>
#include <vector>

#include "protocol/frame.h"
#include "protocol/log_record.h"
#include "protocol/subscription_summary.h"
#include "protocol/version.h"

namespace tessdb {

enum class LogReadKind : std::uint8_t {
  kRecords,     // The records after ReadLogRequest::position.
  kBaseImage,   // The first pieces of a checkpoint that restores a durable epoch.
  kNextPieces,  // The pieces after those of the last reply for the partition on this connection.
  // The records from about the durable epoch on, once the node retains the log for a subscription
  // that was inserted in ReadLogRequest::complete_epoch.
  kRecentRecords,
  // From version 6 on: the first records that the node has from about the close of
  // ReadLogRequest::complete_epoch on.
  kRetainedRecords,
};

constexpr bool has_records(LogReadKind kind) {
  return kind == LogReadKind::kRecords || kind == LogReadKind::kRecentRecords ||
         kind == LogReadKind::kRetainedRecords;
}

inline constexpr std::uint8_t kMaxLogReaderCount = 16;

// To the control thread of a data node. It requires Role::kWrite, and Role::kAdmin for a base
// image. Each reader of a connection has one outstanding request for each partition. A node also
// answers from the log that it has kept of an earlier copy, or of a partition that has moved away.
struct ReadLogRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 48);
  std::uint64_t request_id = 0;
  PartitionId partition;
  LogReadKind kind = LogReadKind::kRecords;
  ClusterId cluster_id;
  std::uint32_t generation = 0;  // The consumer knows the restart epochs of all earlier ones.
  LogPosition position;          // Of the consumer's last record.
  // The last ReadLogReply::complete_epoch. The reply waits briefly for a later durable epoch.
  Epoch complete_epoch;
  // Of the consumer. It cannot interpret the records of a later active version.
  ProtocolVersion max_version = get_supported_versions().max;
  // With a standby, the protected epoch stands for the durable one.
  bool needs_protection = false;
  std::uint8_t reader_index = 0;  // Below kMaxLogReaderCount.
};

// The records that the disk of one replica has.
struct StoredLogRange {
  Lsn first_lsn = 0;  // 0 if it has none.
  Lsn last_lsn = 0;
  Epoch closed_epoch;
};

// A fuzzy snapshot. Without pieces, it is the empty state before the first record.
struct BaseImage {
  LogPosition start;  // The records after this one complete it,
  Lsn end_lsn = 0;    // up to this one.
  std::uint64_t byte_count = 0;
};

// Consecutive records as a LogEntry has them.
struct StoredRecords {
  Lsn first_lsn = 0;
  std::uint32_t uncompressed_bytes = 0;
  ByteView bytes;
};

// The errors are:
//   kNotFound     this replica no longer has, or never had, the record at `position`;
//   kConflict     its record at that LSN has another term, so a declaration has discarded yours;
//   kAborted      kNextPieces continues no read;
//   kUnavailable  another replica or a later attempt may succeed.
struct ReadLogReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kAdmin, 49);
  std::uint64_t request_id = 0;
  PartitionId partition;
  Status status;
  StoredLogRange range;
  ByteView records;
  // If not zero, this durable epoch makes no further record final.
  Epoch complete_epoch;
  std::optional<BaseImage> base;  // Answers kBaseImage.
  std::vector<ByteView> pieces;
  bool has_last_piece = false;
  // If not 0, `records` is compressed like those of a LogEntry with this `uncompressed_bytes`.
  std::uint32_t uncompressed_bytes = 0;
  SubscriptionSummary subscriptions;  // A standby keeps their log too.
  // In place of `records`. Only the records up to `last_lsn` are final.
  std::vector<StoredRecords> entries;
  Lsn last_lsn = 0;
};

}  // namespace tessdb
