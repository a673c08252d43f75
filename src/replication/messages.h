#pragma once

// A primary sends each follower (backup, witness or learner) one stream of consecutively numbered
// messages. The follower opens the stream, and opens a new one after any gap. It abandons the
// stream when it installs a view with another primary, which is what fences a deposed primary.

#include "protocol/frame.h"
#include "replication/log_buffer.h"

namespace tessdb {

// Chosen by the follower. It increases within one worker of one incarnation, is requested in one
// term only, and is started at most once.
using StreamId = std::uint64_t;

// The first field of every replication message starts with the PartitionId.
struct StreamHeader {
  PartitionId partition;
  StreamId stream = 0;
  std::uint64_t sequence = 0;
};

// Follower to primary. Repeated until StreamStart arrives.
struct StreamRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 0);
  PartitionId partition;
  StreamId stream = 0;
  Term term;
  std::optional<LogSummary> log;  // Absent if the follower is empty.
};

// The first message of a stream. The follower discards its records after `start`.
struct StreamStart {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 1);
  StreamHeader header;
  LogPosition start;
  std::optional<std::uint64_t> copy_bytes;  // Present if a copy follows: its estimated size.
};

struct LogBatch {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 2);
  StreamHeader header;
  Lsn commit_lsn = 0;
  TrailingBytes records;
};

// A snapshot piece that was read at the last record sent before it. An empty piece ends the copy.
struct CopyPiece {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 3);
  StreamHeader header;
  Lsn commit_lsn = 0;
  TrailingBytes piece;
};

// Primary to follower, unnumbered: `header` names the last message sent. It carries the commit LSN
// when no batch does, and reveals the loss of a stream's last messages. Stream 0 asks a follower to
// repeat its StreamRequest.
struct StreamProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 4);
  StreamHeader header;
  Lsn commit_lsn = 0;
  bool needs_ack = false;
};

// Follower to primary: acknowledges every message up to `header.sequence`.
struct StreamAck {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 5);
  StreamHeader header;
  // No partition of the follower's worker is in a bulk transfer that would delay acknowledgements.
  bool is_admissible = false;
};

// Promoted node to witness.
struct FetchRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 6);
  PartitionId partition;
  Term term;
  Term witness_term;  // Names the witness log.
  LogSummary log;
};

// Replaces the records after `common_lsn` of the log that ends at `requester_tail`. No records mean
// that this log is at least as recent as the witness's.
struct FetchResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 7);
  PartitionId partition;
  Term term;
  Term witness_term;
  LogPosition requester_tail;
  Lsn common_lsn = 0;
  Lsn commit_lsn = 0;
  TrailingBytes records;
};

}  // namespace tessdb
