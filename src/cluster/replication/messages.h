#pragma once

// A primary sends each follower (backup, witness or learner) one stream of consecutively numbered
// messages. The follower opens the stream, and opens a new one after any gap. It abandons the
// stream when it installs a view with another primary, which is what fences a deposed primary.

#include "cluster/replication/log_buffer.h"
#include "protocol/actor.h"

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
  // False while witnesses may be able to extend `log`. A copy would discard it, and with it the
  // group's protection against the loss of the primary.
  bool accepts_copy = true;
  // The follower is restoring the restart epoch, and has acknowledged nothing. It has no `log`.
  bool is_at_restart_epoch = false;
};

// The first message of a stream. The follower discards its records after `start`.
struct StreamStart {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 1);
  StreamHeader header;
  LogPosition start;
  std::optional<std::uint64_t> copy_bytes;  // Present if a copy follows: its estimated size.
  LogPosition tail;                         // Of the primary's log.
};

struct RelayedFrame {
  Endpoint receiver;
  ByteView frame;
};

struct LogBatch {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 2);
  StreamHeader header;
  Lsn commit_lsn = 0;
  ByteView relayed_frames;  // Encoded RelayedFrames, which the follower sends on.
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
  std::uint64_t copy_bytes_per_second = 0;  // At which the follower accepts pieces.
  // From a witness or a learner: after a restart it needs the records after this LSN again.
  std::optional<Lsn> synced_lsn;
  // From a witness that may need older records from the primary: the base of its log.
  std::optional<Lsn> backfill_lsn;
};

// Absent or promoted replica to witness. Only a witness that has installed `term` answers.
struct FetchRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 6);
  PartitionId partition;
  Term term;
  LogSummary log;
  // The witness sends pieces until they reach this size. A request for 0 bytes is a probe.
  std::uint64_t window_bytes = 0;
  std::uint64_t request_id = 0;  // Increases within one worker.
  // A cluster recovery has started, and the requester's log ends before the last restart epoch.
  bool needs_restart_epoch = false;
};

// Whether a process has the first record that the sender of a probe lacks.
enum class RecordAvailability : std::uint8_t {
  kAbsent,
  kUnknown,  // It is still reading or collecting older records.
  kPresent,
};

struct FetchResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 7);
  PartitionId partition;
  Term term;
  LogPosition requester_tail;
  Lsn requester_commit_lsn = 0;
  LogPosition tail;
  Lsn commit_lsn = 0;
  std::uint64_t request_id = 0;
  RecordAvailability availability = RecordAvailability::kAbsent;
  bool has_next_piece = false;  // Another response to this request or an earlier one follows.
  LogPiece piece;  // Contains the first record that the requester lacks, if the witness has it.
  // Set in the answer to a probe: the first witnesses still collect their older records.
  bool is_collecting = false;
};

// New witness to another witness or the primary: asks for the records up to `base`.
struct BackfillRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 8);
  PartitionId partition;
  LogPosition base;
};

struct BackfillResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 9);
  PartitionId partition;
  LogPosition requester_base;
  // The requester's log starts no later than a log for which no older record was available.
  bool has_oldest_record = false;
  LogPiece piece;
  bool is_last = false;  // Every replica has synced the records before `piece`.
  // See ReplicaProgress.
  Lsn common_durable_lsn = 0;
  std::uint64_t max_group_bytes = 0;
};

// Live replica to witness, in each epoch. Answered with WitnessProgress.
struct ReplicaProgress {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 16);
  PartitionId partition;
  Term term;
  // The replica cannot supply the records up to this LSN, now or after a restart, so the witness
  // writes them to disk.
  Lsn checkpoint_lsn = 0;
  Lsn common_durable_lsn = 0;         // The disks of all replicas have the records up to it.
  std::uint64_t max_group_bytes = 0;  // The size limit that the replica's data gives the log.
};

struct WitnessProgress {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 17);
  PartitionId partition;
  Term term;
  Lsn synced_lsn = 0;  // 0 while it may need older records from the primary.
};

// Has no effect. Sending it reveals a connection that the receiver has closed.
struct LinkProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 10);
  PartitionId unused_partition;
};

}  // namespace tessdb
