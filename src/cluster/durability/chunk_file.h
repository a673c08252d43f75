#pragma once

// Every durability file is a sequence of chunks: checksum (8), payload size (4), padding flag (1),
// payload. The checksum depends on the file's ID and the chunk's offset, so it also detects
// misplaced blocks. A padded chunk is followed by zeros up to the next block boundary.

#include "common/file_system.h"
#include "common/huge_pages.h"

namespace tessdb {

inline constexpr std::size_t kChunkHeaderSize = 13;

constexpr std::uint64_t round_down_to_block(std::uint64_t offset) {
  return offset / kDiskBlockSize * kDiskBlockSize;
}
constexpr std::uint64_t round_up_to_block(std::uint64_t offset) {
  return round_down_to_block(offset + kDiskBlockSize - 1);
}

// Uninitialized memory that is aligned for direct I/O. A large buffer is a huge page, which a
// device transfers as one segment.
class BlockBuffer {
 public:
  [[nodiscard]] char* data() { return bytes_.data(); }
  // Provides at least `capacity` bytes, and keeps the first `preserved_bytes`.
  void reserve(std::size_t capacity, std::size_t preserved_bytes);

 private:
  void allocate_bytes(std::size_t capacity);

  Buffer heap_storage_;
  HugePage huge_page_;
  std::span<char> bytes_;
};

// Writes chunks in whole, aligned blocks, each of them once. After an error it must be discarded.
class ChunkWriter {
 public:
  // Precondition: `offset` is a multiple of kDiskBlockSize. `file` outlives the writer.
  ChunkWriter(File& file, std::uint64_t file_id, std::uint64_t offset)
      : file_(file), file_id_(file_id), buffer_offset_(offset) {}

  // Buffers a chunk and returns its offset.
  std::uint64_t append_chunk(ByteView payload, bool is_padded);
  // Writes the complete blocks of the buffer if it holds at least `min_bytes`. After a padded chunk
  // all blocks are complete.
  Status write_blocks(std::size_t min_bytes = 0);

  [[nodiscard]] std::uint64_t get_end_offset() const { return buffer_offset_ + buffered_bytes_; }

 private:
  File& file_;
  std::uint64_t file_id_;
  std::uint64_t buffer_offset_;
  BlockBuffer buffer_;
  std::size_t buffered_bytes_ = 0;
};

struct Chunk {
  ByteView payload;
  bool is_padded = false;
  std::uint64_t next_offset = 0;
};

// Reads chunks with direct I/O, so a restore does not fill the page cache.
class ChunkReader {
 public:
  // A missing file is kCorruption, because callers open only files that should exist.
  static Result<ChunkReader> open(FileSystem& files, const std::string& name,
                                  std::uint64_t file_id);

  // Returns kCorruption unless a valid, readable chunk starts at `offset`. The payload is valid
  // until the next call. A disk read covers at least `read_ahead_bytes`.
  Result<Chunk> read_chunk(std::uint64_t offset, std::size_t read_ahead_bytes = 0);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::uint64_t get_file_size() const { return file_size_; }

 private:
  ChunkReader(FileSystem& files, std::unique_ptr<File> file, std::string name,
              std::uint64_t file_size, std::uint64_t file_id)
      : files_(&files),
        file_(std::move(file)),
        name_(std::move(name)),
        file_size_(file_size),
        file_id_(file_id) {}

  Result<ByteView> read_range(std::uint64_t offset, std::size_t size, std::size_t read_ahead_bytes);

  FileSystem* files_;
  std::unique_ptr<File> file_;
  std::string name_;
  std::uint64_t file_size_;
  std::uint64_t file_id_;
  BlockBuffer buffer_;
  std::uint64_t buffer_offset_ = 0;
  std::size_t buffered_bytes_ = 0;
  bool can_read_ahead_ = true;
};

}  // namespace tessdb
