#pragma once

// A redo log segment is a header block followed by batches of LogEntry chunks. The last chunk of a
// batch is padded, so no write touches a block that holds synced data. A SegmentIndex may follow.

#include <span>

#include "cluster/durability/file_format.h"

namespace tessdb {

// The location of an entry in the log.
struct EntryLocation {
  std::uint64_t segment = 0;
  std::uint64_t offset = 0;
  std::uint64_t next_offset = 0;
};

// Appends to one segment with direct I/O. After an error the writer must be discarded: a later
// sync of the same file may succeed although the failed blocks were never written.
class SegmentWriter {
 public:
  // Creates or replaces the segment, and makes its header and its name durable.
  static Result<SegmentWriter> create(FileSystem& files, std::uint64_t segment,
                                      const SegmentHeader& header);

  // Writes `payloads` in parts of about `write_bytes`, syncs them, and returns their locations.
  Result<std::vector<EntryLocation>> write_batch(std::span<const ByteView> payloads,
                                                 std::size_t write_bytes);
  // Writes and syncs the index at get_end(). No batch may follow.
  Status write_index();

  [[nodiscard]] LogOffset get_end() const { return {segment_, chunks_.get_end_offset()}; }

 private:
  SegmentWriter(std::unique_ptr<File> file, std::uint64_t segment)
      : file_(std::move(file)), segment_(segment), chunks_(*file_, segment, 0) {}

  Status sync_chunks();

  std::unique_ptr<File> file_;
  std::uint64_t segment_;
  ChunkWriter chunks_;
  SegmentIndex index_;
};

struct LocatedEntry {
  LogEntry entry;
  EntryLocation location;
};

// Reads one segment. Damaged, torn or missing data is kCorruption.
class SegmentReader {
 public:
  static Result<SegmentReader> open(FileSystem& files, std::uint64_t segment);

  Result<SegmentHeader> read_header() {
    return read_file_header<SegmentHeader>(chunks_, 0, &format_version_);
  }
  // The first entry is at kDiskBlockSize. The records are valid until the next call.
  Result<LocatedEntry> read_entry(std::uint64_t offset, std::size_t read_ahead_bytes);
  // Returns the entries before `end_offset`, without their records, from the index at that offset.
  Result<std::vector<LocatedEntry>> read_index(std::uint64_t end_offset);

  [[nodiscard]] std::uint64_t get_segment() const { return segment_; }
  // Precondition: read_header has succeeded.
  [[nodiscard]] std::uint32_t get_format_version() const { return format_version_; }

 private:
  SegmentReader(ChunkReader chunks, std::uint64_t segment)
      : chunks_(std::move(chunks)), segment_(segment) {}

  [[nodiscard]] Result<LocatedEntry> decode_entry(ByteView payload, EntryLocation location) const;

  ChunkReader chunks_;
  std::uint64_t segment_;
  std::uint32_t format_version_ = 0;
};

// Writes the blocks from `start_offset` to `end` again, and syncs them. Data that an earlier
// process wrote may be readable but not durable, and after a failed sync another sync alone does
// not write it.
Status rewrite_segment_tail(FileSystem& files, std::uint64_t start_offset, LogOffset end);

}  // namespace tessdb
