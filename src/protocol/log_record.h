#pragma once

// The record format of a partition's log. Replication, witnesses and the redo log use these bytes:
// payload size (4), type (1), term (4), LSN (8), payload.

#include <optional>

#include "common/ids.h"
#include "protocol/codec.h"

namespace tessdb {

struct LogPosition {
  Term term;
  Lsn lsn = 0;

  friend constexpr auto operator<=>(const LogPosition&, const LogPosition&) = default;
};

// src/engine/partition defines the types from kFirstStateRecord on.
enum class RecordType : std::uint8_t {
  kTermStart = 1,     // No payload and no effect on the state.
  kEpochAdvance = 2,  // Starts with the partition's new Epoch.
  kEpochClose = 3,    // Starts with an Epoch. No later record commits in it or an earlier one.
  kFirstStateRecord = 16,
};

inline constexpr std::size_t kRecordHeaderSize = 17;

struct LogRecord {
  RecordType type{};
  LogPosition position;
  ByteView payload;
};

struct RecordHeader {
  std::uint32_t payload_size = 0;
  RecordType type{};
  LogPosition position;
};

static_assert(Codec<RecordHeader>::get_fixed_size() == kRecordHeaderSize);

inline void append_log_record(Buffer& output, const LogRecord& record) {
  char* header = output.extend(kRecordHeaderSize + record.payload.size());
  Codec<RecordHeader>::store(
      header, {static_cast<std::uint32_t>(record.payload.size()), record.type, record.position});
  store_bytes(header + kRecordHeaderSize, record.payload);
}

// Removes the first record from `input`. Returns std::nullopt if that record is incomplete.
inline std::optional<LogRecord> consume_log_record(ByteView& input) {
  if (input.size() < kRecordHeaderSize) {
    return std::nullopt;
  }
  RecordHeader header;
  Codec<RecordHeader>::load(input.data(), header);
  if (input.size() - kRecordHeaderSize < header.payload_size) {
    return std::nullopt;
  }
  const ByteView payload(input.data() + kRecordHeaderSize, header.payload_size);
  input.remove_prefix(kRecordHeaderSize + header.payload_size);
  return LogRecord{header.type, header.position, payload};
}

}  // namespace tessdb
