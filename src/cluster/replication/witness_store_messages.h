#pragma once

// Messages between a worker and the disk lane that stores the older pieces of its witness logs.

#include "protocol/frame.h"
#include "tessdb/ids.h"

namespace tessdb {

// Unique within one worker of one process.
using WitnessPieceId = std::uint64_t;

// Answered with WitnessPieceWritten.
struct WriteWitnessPiece {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 32);
  PartitionId partition;
  WitnessPieceId id = 0;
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

// No records mean that the piece is unreadable.
struct WitnessPieceRead {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 35);
  PartitionId partition;
  WitnessPieceId id = 0;
  TrailingBytes records;
};

// Unknown IDs are ignored.
struct DiscardWitnessPieces {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 36);
  PartitionId partition;
  std::vector<WitnessPieceId> ids;
};

}  // namespace tessdb
