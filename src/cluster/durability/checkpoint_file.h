#pragma once

// A checkpoint file is a header block, one chunk for each snapshot piece, and an empty padded
// chunk.

#include "cluster/durability/file_format.h"

namespace tessdb {

// Writes one checkpoint with direct I/O. The file gets its final name only when it is complete.
// After an error the writer must be discarded.
class CheckpointWriter {
 public:
  // Replaces the partial checkpoint of `partition`. Writes are of about `write_bytes`.
  static Result<CheckpointWriter> create(FileSystem& files, PartitionId partition, CheckpointId id,
                                         std::size_t write_bytes);

  Status append_piece(ByteView piece);
  // Makes the checkpoint durable and sets `header.file_bytes`.
  Status finish(CheckpointHeader& header);

 private:
  CheckpointWriter(FileSystem& files, std::unique_ptr<File> file, CheckpointId id,
                   std::size_t write_bytes)
      : files_(files),
        file_(std::move(file)),
        chunks_(*file_, id.value, kDiskBlockSize),
        write_bytes_(write_bytes) {}

  FileSystem& files_;
  std::unique_ptr<File> file_;
  ChunkWriter chunks_;
  std::size_t write_bytes_;
};

// Reads one checkpoint with direct I/O. A damaged, truncated or missing file is kCorruption.
class CheckpointReader {
 public:
  // Precondition: parse_checkpoint_name accepts `name`.
  static Result<CheckpointReader> open(FileSystem& files, const std::string& name);

  [[nodiscard]] const CheckpointHeader& get_header() const { return header_; }
  [[nodiscard]] std::uint32_t get_format_version() const { return format_version_; }
  // Returns std::nullopt after the last piece. A piece is valid until the next call.
  Result<std::optional<ByteView>> read_piece(std::size_t read_ahead_bytes);

 private:
  CheckpointReader(ChunkReader chunks, const CheckpointHeader& header, std::uint32_t format_version)
      : chunks_(std::move(chunks)), header_(header), format_version_(format_version) {}

  ChunkReader chunks_;
  CheckpointHeader header_;
  std::uint32_t format_version_;
  std::uint64_t offset_ = kDiskBlockSize;
};

}  // namespace tessdb
