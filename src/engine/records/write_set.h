#pragma once

// A write set is a sequence of encoded RowWrites without a count, so write sets can be
// concatenated.

#include "common/ids.h"
#include "engine/program/read_set.h"
#include "protocol/log_record.h"

namespace tessdb {

constexpr RowVersion make_row_version(LogPosition position) {
  return (RowVersion{position.term.value} << 40) + position.lsn;
}

enum class WriteKind : std::uint8_t {
  kPut,     // The payload is a row body (row_format.h). It replaces any existing row.
  kUpdate,  // The payload is ColumnWrites in ascending column order. An absent row stays absent.
  kErase,   // No payload.
};

struct RowWrite {
  WriteKind kind = WriteKind::kPut;
  TableId table;
  ByteView key;
  ByteView payload;
};

struct ColumnWrite {
  std::uint8_t column_index = 0;
  ValueView value;
};

[[gnu::always_inline]] inline char* store_column_write(char* output, const ColumnWrite& write) {
  *output = static_cast<char>(write.column_index);
  return store_encoded_value(output + 1, write.value);
}

// Appends a RowWrite, and returns the address at which the caller stores its payload.
[[gnu::always_inline]] inline char* begin_row_write(Buffer& write_set, WriteKind kind,
                                                    TableId table, ByteView key,
                                                    std::size_t payload_size) {
  char* output = write_set.extend(sizeof(kind) + sizeof(table.value) +
                                  get_counted_size(key.size()) + get_counted_size(payload_size));
  store_unaligned(output, kind);
  store_unaligned(output + sizeof(kind), table.value);
  return store_varint(store_counted_bytes(output + sizeof(kind) + sizeof(table.value), key),
                      payload_size);
}

// Writes that the deciding partition has computed for a participant.
struct RemoteWrite {
  std::optional<PartitionId> partition;  // Absent for a reference table, which all of them have.
  ByteView write_set;
};

// A row or a prefix that a prepare has locked for writes that arrive only with the decision.
struct OpenWrite {
  TableId table;
  bool is_prefix = false;
  // A bit for each of the table's indexes, by position, in which the row may get another entry.
  std::uint32_t moved_indexes = 0;
  ByteView key;
};

// Returns true if `write_set` may change the existence, a column or the version that `read` reads.
bool is_read_changed(const RowRead& read, ByteView write_set);

// Calls `visit` with each RowWrite. Returns false if it stops at a malformed one.
template <typename Visitor>
bool visit_writes(ByteView write_set, Visitor&& visit) {
  Decoder decoder(write_set);
  while (!decoder.get_remainder().empty()) {
    const auto write = decoder.read<RowWrite>();
    if (!decoder.is_ok() || write.kind > WriteKind::kErase) {
      return false;
    }
    visit(write);
  }
  return true;
}

}  // namespace tessdb
