#pragma once

// A primary sends each follower (backup, witness or learner) one stream of consecutively numbered
// messages. The follower opens the stream, and opens a new one after any gap. It abandons the
// stream when it installs a view with another primary, which is what fences a deposed primary.

#include <set>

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

// Replaces the StreamRequest of a follower with a partial copy, from version 6 on. A primary that
// can continue that copy starts the stream within `log`, without `copy_bytes`.
struct CopyResumeRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 11);
  StreamRequest request;  // Applies otherwise.
  LogSummary log;
  StreamId first_stream = 0;      // Of the copy.
  std::uint64_t piece_count = 0;  // The installed ones.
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
  ViewNumber last_view;     // See ViewDependencies.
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
  // From a learner, or a witness that may need older records from the primary: the base of its log.
  std::optional<Lsn> base_lsn;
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
  // The last one that the committed records of `log` close. It shows whether the next record of an
  // earlier generation has survived.
  Epoch closed_epoch;
  bool is_urgent = false;  // A cluster recovery waits for the records.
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
  std::set<ViewNumber> views;  // Those on which `piece` may depend. See ViewDependencies.
};

// New witness to another witness or the primary: asks for the records up to `base`.
struct BackfillRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 8);
  PartitionId partition;
  LogPosition base;
  bool is_urgent = false;  // A cluster recovery waits for the records.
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

// Follows a piece that a PieceScheduler has paced. Answered with PieceReceipt.
struct PieceMarker {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 40);
  PartitionId unused_partition;
  std::uint64_t ticket = 0;
};

struct PieceReceipt {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 41);
  PartitionId unused_partition;
  std::uint64_t ticket = 0;
  std::uint64_t bytes_per_second = 0;  // The copy rate of the piece's receiver.
};

// Live replica to witness, in each epoch. Answered with WitnessProgress.
struct ReplicaProgress {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 16);
  PartitionId partition;
  Term term;
  Lsn common_durable_lsn = 0;         // The disks of all replicas have the records up to it.
  std::uint64_t max_group_bytes = 0;  // The size limit that the replica's data gives the log.
};

// Witness to live replica, also when `witnessed_epoch` changes.
struct WitnessProgress {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 17);
  PartitionId partition;
  Term term;
  Lsn synced_lsn = 0;  // 0 while it may need older records from the primary.
  // It has synced the log up to the close record of this epoch, or its disk is too slow to wait
  // for.
  Epoch witnessed_epoch;
};

// Worker to control, when it changes: the lowest WitnessProgress::witnessed_epoch of its
// partitions.
struct WitnessedEpochUpdate {
  static constexpr MessageType kType = make_message_type(MessageFamily::kDurability, 9);
  Epoch epoch;
};

// Backup or witness to primary, from version 6 on: writes must wait, or need no longer wait, for
// room in the sender's mirror. See MirrorThrottle.
struct MirrorPressure {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 42);
  PartitionId partition;
  bool is_full = false;
};

// Has no effect. Sending it reveals a connection that the receiver has closed.
struct LinkProbe {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 10);
  PartitionId unused_partition;
};

}  // namespace tessdb
