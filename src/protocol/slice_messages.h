#pragma once

// The requests of a sliced transaction, which is too large for one request.
// docs/design/sliced_transactions.md describes the protocol. They require Role::kGateway, because
// the client routes the changes of unique keys.

#include "protocol/client_messages.h"

namespace tessdb {

enum class SliceKind : std::uint8_t {
  kOperations,    // Runs the only operation of `program` for each SliceOperation of `items`.
  kSweep,         // Runs its range or prefix on the next rows. `items` are the parameters.
  kIndexChanges,  // `items` are encoded IndexChanges.
  kValidation,    // Fails with kConflict if something that the transaction has read has changed.
  kEnd,           // Is answered once the slices are applied, or else have been discarded.
};

struct SliceOperation {
  ByteView hints;
  ByteView parameters;
};

struct SliceFlags {
  bool starts_sweep = false;
  // Ends the sweep if no row remains. A row that matches later is a conflict.
  bool finishes_sweep = false;
  bool freezes_table = false;    // All writes of the swept table wait until the commit.
  bool returns_entries = false;  // A SliceItemKind::kEntry precedes each row of a sweep.
  bool is_last = false;          // For kValidation: a commit may follow, and no other slice.
};

// A client has one outstanding request for each owner and partition. A resend gets the same reply.
struct SliceRequest {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 40);
  RequestHeader header;
  SliceOwner owner = 0;
  std::uint32_t index = 0;           // Counts from 0 in each partition.
  std::uint64_t previous_token = 0;  // Of the reply for index - 1.
  SliceKind kind{};
  SliceFlags flags{};
  std::uint64_t table_hash = 0;  // The Table::encoding_hash of the operation's table.
  ByteView program{};
  TrailingBytes items{};
};

enum class SliceItemKind : std::uint8_t {
  kResult,    // The encoded result of one operation, or of one row of a sweep.
  kHint,      // The operation must be sent again, to the row with this primary key.
  kTooLarge,  // The prefix of the operation needs a sweep.
  kEntry,     // The position of the next row in the order of the range.
};

struct SliceItem {
  SliceItemKind kind{};
  ByteView content{};
};

enum class SweepProgress : std::uint8_t {
  kScanning,
  kCatchingUp,  // Only rows remain that were written during the sweep.
  kCaughtUp,
  kFinished,
};

// After an error without a token, the transaction cannot commit. One with a token is that of a read
// in some row, which the slice has locked.
struct SliceReply {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 41);
  RequestId request_id = 0;
  Status status{};
  // The request has waited for other transactions, and has had no effect. Send it again.
  bool is_waiting = false;
  std::uint64_t token = 0;
  // The leading operations or index changes that are done, or the rows that a sweep has selected.
  // After an error, the operations that precede the failed one.
  std::uint32_t item_count = 0;
  SweepProgress progress{};
  bool has_late_rows = false;  // A concurrent write has made a row match the sweep.
  ByteView items{};            // Encoded SliceItems. A sweep without returned values has none.
  TrailingBytes index_changes{};
};

// Of one owner in a partition. Each write of a swept table is evaluated for each sweep.
inline constexpr std::size_t kMaxSweepCount = 64;

inline constexpr std::chrono::milliseconds kSliceRenewalInterval{500};
// A primary discards the slices of an owner that has been silent for this long.
inline constexpr std::chrono::seconds kSliceExpiryTimeout{5};

// It has no reply.
struct RenewSlices {
  static constexpr MessageType kType = make_message_type(MessageFamily::kClient, 42);
  PartitionId partition;
  SliceOwner owner = 0;
};

}  // namespace tessdb
