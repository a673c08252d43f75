#include "cluster/durability/log_segment.h"

namespace tessdb {

Result<SegmentWriter> SegmentWriter::create(FileSystem& files, std::uint64_t segment,
                                            const SegmentHeader& header) {
  TESSDB_ASSIGN_OR_RETURN(
      file, files.open_file(format_segment_name(segment), {.create = true, .direct = true}));
  TESSDB_RETURN_IF_ERROR(file->truncate(0));
  SegmentWriter writer(std::move(file), segment);
  writer.chunks_.append_chunk(encode_file_header(header), /*is_padded=*/true);
  TESSDB_RETURN_IF_ERROR(writer.sync_chunks());
  TESSDB_RETURN_IF_ERROR(files.sync_directory());
  return writer;
}

Result<std::vector<EntryLocation>> SegmentWriter::write_batch(std::span<const ByteView> payloads,
                                                              std::size_t write_bytes) {
  const std::size_t records_offset = encode_to_string(LogEntry{}).size();
  std::vector<EntryLocation> locations;
  for (const ByteView& payload : payloads) {
    const std::uint64_t offset =
        chunks_.append_chunk(payload, /*is_padded=*/&payload == &payloads.back());
    locations.push_back({segment_, offset, chunks_.get_end_offset()});
    index_.items.push_back(
        {chunks_.get_end_offset(), std::string(payload.substr(0, records_offset))});
    TESSDB_RETURN_IF_ERROR(chunks_.write_blocks(write_bytes));
  }
  TESSDB_RETURN_IF_ERROR(sync_chunks());
  return locations;
}

Status SegmentWriter::write_index() {
  chunks_.append_chunk(encode_file_header(index_), /*is_padded=*/true);
  return sync_chunks();
}

Status SegmentWriter::sync_chunks() {
  TESSDB_RETURN_IF_ERROR(chunks_.write_blocks());
  return file_->sync();
}

Result<SegmentReader> SegmentReader::open(FileSystem& files, std::uint64_t segment) {
  TESSDB_ASSIGN_OR_RETURN(chunks, ChunkReader::open(files, format_segment_name(segment), segment));
  return SegmentReader(std::move(chunks), segment);
}

Result<LocatedEntry> SegmentReader::read_entry(std::uint64_t offset, std::size_t read_ahead_bytes) {
  TESSDB_ASSIGN_OR_RETURN(chunk, chunks_.read_chunk(offset, read_ahead_bytes));
  return decode_entry(chunk.payload, {segment_, offset, chunk.next_offset});
}

Result<std::vector<LocatedEntry>> SegmentReader::read_index(std::uint64_t end_offset) {
  TESSDB_ASSIGN_OR_RETURN(index, read_file_header<SegmentIndex>(chunks_, end_offset));
  std::vector<LocatedEntry> entries;
  std::uint64_t offset = kDiskBlockSize;
  for (const SegmentIndex::Item& item : index.items) {
    TESSDB_ASSIGN_OR_RETURN(located,
                            decode_entry(item.entry, {segment_, offset, item.next_offset}));
    located.entry.records = {};
    entries.push_back(located);
    offset = item.next_offset;
  }
  return entries;
}

Result<LocatedEntry> SegmentReader::decode_entry(ByteView payload, EntryLocation location) const {
  const std::optional<LogEntry> entry = decode<LogEntry>(payload);
  const bool is_index = Decoder(payload).read<ByteView>() == SegmentIndex::kMagic;
  if (!entry || is_index || entry->first_lsn == 0 || entry->last_lsn < entry->first_lsn) {
    return make_error(ErrorCode::kCorruption, "{}: malformed log entry at offset {}",
                      chunks_.get_name(), location.offset);
  }
  return LocatedEntry{*entry, location};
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
