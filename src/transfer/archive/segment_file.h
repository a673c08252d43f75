#pragma once

// A segment of an archive has a catalog, and then for each batch its epoch, its write sets and its
// catalog changes, as in the log. docs/design/file_formats.md describes the blocks.

#include "client/stream/batch_contents.h"
#include "common/file_descriptor.h"
#include "transfer/archive/archive_index.h"

namespace tessdb::transfer {

class SegmentFileWriter {
 public:
  // Replaces any such file. `catalog` is that at the end of `start_epoch`.
  static Result<SegmentFileWriter> create(const std::filesystem::path& directory, Epoch start_epoch,
                                          const Catalog& catalog);

  // Omits the writes that a restore does not need: those of unique keys and hidden tables, and the
  // copies of reference tables.
  Status append_batch(const BatchContents& batch);
  // Makes what get_segment describes durable.
  Status sync_file();
  [[nodiscard]] const ArchivedSegment& get_segment() const { return segment_; }

 private:
  SegmentFileWriter(std::string path, FileDescriptor file, Epoch start_epoch)
      : path_(std::move(path)), file_(std::move(file)), segment_{start_epoch, {start_epoch}} {}

  Status append_step(const BatchStep& step);
  Status append_writes();
  Status append_block(ByteView payload);
  Status append_bytes(ByteView bytes);

  std::string path_;
  FileDescriptor file_;
  ArchivedSegment segment_;
  std::uint64_t last_checksum_ = 0;
  Buffer writes_;
  Buffer payload_;
};

// Receives the contents of segments. An error ends the reading.
class SegmentVisitor {
 public:
  virtual ~SegmentVisitor() = default;

  virtual Status start_segment(const Catalog& catalog) = 0;
  // Returns false to end the reading before this batch.
  virtual bool start_batch(const ArchivePoint& end) = 0;
  virtual Status apply_writes(ByteView write_set) = 0;
  virtual Status apply_catalog_change(ByteView logged_change) = 0;
};

// Returns false if `visitor` has ended the reading. A damaged or missing file is kCorruption.
Result<bool> read_segment_file(const std::filesystem::path& directory,
                               const ArchivedSegment& segment, SegmentVisitor& visitor);

}  // namespace tessdb::transfer
