#pragma once

// Messages between a worker and the disk actor that stores the older pieces of its witness logs.

#include "protocol/frame.h"
#include "protocol/log_record.h"

namespace tessdb {

// Unique within one partition of one process.
using WitnessPieceId = std::uint64_t;
// The pieces of earlier processes have the IDs above this one.
inline constexpr WitnessPieceId kMaxWorkerPieceId = WitnessPieceId{1} << 63;

// For each archive. It bounds the queue of a stalled disk.
inline constexpr std::size_t kMaxWritingPieceCount = 32;

inline constexpr Term kLastTerm{std::numeric_limits<decltype(Term::value)>::max()};
inline constexpr Epoch kLastEpoch{std::numeric_limits<decltype(Epoch::generation)>::max(), 0};

// States that a log has every record that the process `incarnation` has acknowledged in the terms
// up to `last_term`.
struct AckCoverage {
  Incarnation incarnation;
  Term last_term;

  friend bool operator==(const AckCoverage&, const AckCoverage&) = default;
};

// Precedes the records of each piece in a file.
struct WitnessPieceHeader {
  static constexpr std::string_view kMagic = "tessdb-witness";
  ClusterId cluster_id;
  PartitionId partition;
  GroupId group;
  ViewNumber view;               // The writer's. An earlier view may not know the records.
  std::uint32_t generation = 0;  // A recovery that ends it may discard any suffix of the records.
  LogPosition base;
  LogPosition last;
  // Present in a tail: the end of a log, whose records may be uncommitted. It may have none.
  std::optional<AckCoverage> coverage;
  // The highest value so far applies, because a node that restores its data underestimates it.
  std::uint64_t max_group_bytes = 0;
  Lsn common_durable_lsn = 0;  // See ReplicaProgress.
  // The witness actor sets the next three fields.
  std::int64_t sequence = 0;  // Orders the pieces of one term by age.
  std::uint64_t record_bytes = 0;
  std::uint64_t synced_offset = 0;  // The file was synced up to here.
  // A recovery that ends `generation` before this epoch may discard records that precede the close
  // record of its restart epoch. See find_min_restart_epoch.
  Epoch min_restart_epoch;
  bool is_increment = false;  // A later piece replaces it. See LogArchive.
};

// Answered with WitnessPieceWritten, after a sync.
struct WriteWitnessPiece {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 32);
  WitnessPieceId id = 0;
  WitnessPieceHeader header;
  bool is_backfilled = false;
  TrailingBytes records;
};

struct WitnessPieceWritten {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 33);
  PartitionId partition;
  WitnessPieceId id = 0;
  bool is_ok = false;
};

// Answered with WitnessPieceRead.
struct ReadWitnessPiece {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 34);
  PartitionId partition;
  WitnessPieceId id = 0;
};

// No records mean that the read has failed.
struct WitnessPieceRead {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 35);
  PartitionId partition;
  WitnessPieceId id = 0;
  bool is_retryable = false;  // The disk has failed, so the piece may be intact.
  TrailingBytes records;
};

// Unknown IDs are ignored.
struct DiscardWitnessPieces {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 36);
  PartitionId partition;
  std::vector<WitnessPieceId> ids;
};

// To all workers: the actor has discarded the oldest piece of a group, because of a size limit.
struct WitnessPieceEvicted {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 37);
  PartitionId partition;
  WitnessPieceId id = 0;
};

// To all workers: a synced piece is damaged or missing, so the actor has discarded it.
struct WitnessPieceLost {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 43);
  PartitionId partition;
  WitnessPieceId id = 0;
};

struct StoredWitnessPiece {
  WitnessPieceId id = 0;
  WitnessPieceHeader header;
};

// To all workers, once for each partition of which earlier processes have left records.
struct StoredWitnessLog {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 38);
  PartitionId partition;
  ClusterId cluster_id;
  ViewNumber view;  // The highest of all headers.
  std::vector<StoredWitnessPiece> pieces;
  std::optional<StoredWitnessPiece> tail;  // The newest one.
  std::string tail_records;
};

// 1 while the witness actor retries to read the files of earlier processes.
inline constexpr std::string_view kUnreadWitnessFilesGauge = "witness_files_unreadable";

// To all workers, after the last StoredWitnessLog, and after each failed attempt to read the files.
struct WitnessFilesRead {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 39);
  PartitionId unused_partition;
  bool is_ok = true;
};

// See WitnessPieceHeader::max_group_bytes. The worker with the largest partition may write no
// piece.
struct RaiseWitnessLogLimit {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 41);
  std::uint64_t max_group_bytes = 0;
};

}  // namespace tessdb
