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
  kEpochAdvance = 2,  // The payload is the partition's new Epoch.
  kEpochClose = 3,    // Starts with an Epoch. No later record commits in it or an earlier one.
  kFirstStateRecord = 16,
};

inline constexpr std::size_t kRecordHeaderSize = 17;

struct LogRecord {
  RecordType type{};
  LogPosition position;
  ByteView payload;
};

inline void append_log_record(Buffer& output, const LogRecord& record) {
  encode(output, static_cast<std::uint32_t>(record.payload.size()), record.type, record.position);
  output.append(record.payload);
}

// Removes the first record from `input`. Returns std::nullopt if that record is incomplete.
inline std::optional<LogRecord> consume_log_record(ByteView& input) {
  Decoder decoder(input);
  LogRecord record;
  const auto payload_size = decoder.read<std::uint32_t>();
  decoder.read_into(record.type, record.position);
  record.payload = decoder.read_bytes(payload_size);
  if (!decoder.is_ok()) {
    return std::nullopt;
  }
  input = decoder.get_remainder();
  return record;
}

}  // namespace tessdb
