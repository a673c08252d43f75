#include "engine/records/stored_records.h"

#include <lz4.h>

#include "engine/records/record_delta.h"

namespace tessdb {

std::optional<ByteView> expand_records(ByteView block, std::uint32_t uncompressed_bytes,
                                       Buffer& storage) {
  constexpr std::size_t kMaxCompressionRatio = 255;
  if (uncompressed_bytes == 0) {
    return block;
  }
  bool is_valid = false;
  if ((uncompressed_bytes & kRecordDeltaFlag) != 0) {
    is_valid = decode_record_deltas(block, uncompressed_bytes ^ kRecordDeltaFlag, storage);
  } else {
    const int capacity = static_cast<int>(std::min<std::size_t>(
        {uncompressed_bytes, kMaxCompressionRatio * block.size(), LZ4_MAX_INPUT_SIZE}));
    storage.clear();
    is_valid = std::cmp_equal(LZ4_decompress_safe(block.data(), storage.extend(capacity),
                                                  static_cast<int>(block.size()), capacity),
                              uncompressed_bytes);
  }
  return is_valid ? std::optional(storage.get_view()) : std::nullopt;
}

ByteView restore_lsns(ByteView records, Lsn first_lsn, Buffer& storage) {
  if (records.data() != storage.data()) {
    storage.clear();
    storage.append(records);
  }
  ByteView remainder = storage.get_view();
  for (Lsn lsn = first_lsn; const std::optional<LogRecord> record = consume_log_record(remainder);
       ++lsn) {
    if (record->position.lsn == 0) {
      // The LSN is the last field of the header.
      store_unaligned(storage.data() + (record->payload.data() - storage.data()) - sizeof(Lsn),
                      lsn);
    }
  }
  return storage.get_view();
}

Status expand_log_reply(const ReadLogReply& reply, Buffer& output) {
  Status error(ErrorCode::kCorruption, "the compressed records are malformed");
  output.clear();
  if (reply.entries.empty()) {
    const std::optional<ByteView> records =
        expand_records(reply.records, reply.uncompressed_bytes, output);
    if (reply.uncompressed_bytes == 0) {
      output.append(reply.records);
    }
    return records ? Status() : error;
  }
  Buffer storage;
  for (const StoredRecords& entry : reply.entries) {
    const auto expanded = expand_records(entry.bytes, entry.uncompressed_bytes, storage);
    if (!expanded) {
      return error;
    }
    const ByteView records = restore_lsns(*expanded, entry.first_lsn, storage);
    ByteView remainder = &entry == &reply.entries.back() ? records : ByteView();
    for (Lsn lsn = entry.first_lsn; lsn <= reply.last_lsn && consume_log_record(remainder);) {
      ++lsn;
    }
    output.append(records.substr(0, records.size() - remainder.size()));
  }
  return {};
}

}  // namespace tessdb
