#pragma once

// The messages that move the end of an offline group's log: from a witness to the holder, and from
// the holder to a returning replica. Each starts with the partition whose worker handles it, and
// belongs to that handler's family.

#include "protocol/frame.h"
#include "protocol/seal.h"

namespace tessdb {

// Holder to each current and former witness: asks where its log ends. Only a witness that has
// installed the seal answers, so that end is final.
struct WitnessEndRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 34);
  SealedLogId log;
  PartitionId holder;
  std::uint64_t number = 0;
};

struct WitnessEndResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 34);
  PartitionId holder;
  SealedLogId log;
  std::uint64_t request_number = 0;
  LogPosition end;
};

// Holder to witness: asks for the records that end at `last_lsn`. Only a witness that has installed
// the seal answers.
struct WitnessTailRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 32);
  SealedLogId log;
  PartitionId holder;
  Lsn last_lsn = 0;
};

// If the witness lacks the requested record, there are no records, and `last` has only its LSN.
struct WitnessTailResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 32);
  PartitionId holder;
  SealedLogId log;
  LogPosition base;
  LogPosition last;
  TrailingBytes records;
};

// Holder to its control thread, under the reply rule: the copy is complete.
struct SealedLogReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 48);
  PartitionSeal seal;
};

// Returning replica to holder: asks for the piece with the record after the committed `position`.
struct SealedLogRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kTransaction, 33);
  PartitionId holder;
  SealedLogId log;
  LogPosition position;
};

struct SealedLogResponse {
  static constexpr MessageType kType = make_message_type(MessageFamily::kReplication, 33);
  SealedLogId log;
  LogPosition base;
  TrailingBytes records;
};

}  // namespace tessdb
