#include "durability/log_segment.h"

namespace tessdb {

Result<SegmentWriter> SegmentWriter::create(FileSystem& files, std::uint64_t segment,
                                            const SegmentHeader& header) {
  TESSDB_ASSIGN_OR_RETURN(
      file, files.open_file(format_segment_name(segment), {.create = true, .direct = true}));
  TESSDB_RETURN_IF_ERROR(file->truncate(0));
  SegmentWriter writer(std::move(file), segment);
  const std::string encoded_header = encode_file_header(header);
  const ByteView payload = encoded_header;
  TESSDB_RETURN_IF_ERROR(writer.write_batch({&payload, 1}).get_status());
  TESSDB_RETURN_IF_ERROR(files.sync_directory());
  return writer;
}

Result<std::vector<EntryLocation>> SegmentWriter::write_batch(std::span<const ByteView> payloads,
                                                              std::size_t write_bytes) {
  std::vector<EntryLocation> locations;
  for (const ByteView& payload : payloads) {
    const std::uint64_t offset =
        chunks_.append_chunk(payload, /*is_padded=*/&payload == &payloads.back());
    locations.push_back({segment_, offset, chunks_.get_end_offset()});
    TESSDB_RETURN_IF_ERROR(chunks_.write_blocks(write_bytes));
  }
  TESSDB_RETURN_IF_ERROR(chunks_.write_blocks());
  TESSDB_RETURN_IF_ERROR(file_->sync());
  return locations;
}

Result<SegmentReader> SegmentReader::open(FileSystem& files, std::uint64_t segment) {
  TESSDB_ASSIGN_OR_RETURN(chunks, ChunkReader::open(files, format_segment_name(segment), segment));
  return SegmentReader(std::move(chunks), segment);
}

Result<LocatedEntry> SegmentReader::read_entry(std::uint64_t offset, std::size_t read_ahead_bytes) {
  TESSDB_ASSIGN_OR_RETURN(chunk, chunks_.read_chunk(offset, read_ahead_bytes));
  const std::optional<LogEntry> entry = decode<LogEntry>(chunk.payload);
  if (!entry || entry->first_lsn == 0 || entry->last_lsn < entry->first_lsn) {
    return make_error(ErrorCode::kCorruption, "{}: malformed log entry at offset {}",
                      chunks_.get_name(), offset);
  }
  return LocatedEntry{*entry, {segment_, offset, chunk.next_offset}};
}

Status rewrite_segment_tail(FileSystem& files, std::uint64_t start_offset, LogOffset end) {
  TESSDB_ASSIGN_OR_RETURN(file, files.open_file(format_segment_name(end.segment), {}));
  if (start_offset < end.offset) {
    std::string tail(end.offset - start_offset, '\0');
    TESSDB_ASSIGN_OR_RETURN(count, file->read_at(start_offset, tail));
    TESSDB_RETURN_IF_ERROR(file->write_at(start_offset, {tail.data(), count}));
  }
  return file->sync();
}

}  // namespace tessdb
