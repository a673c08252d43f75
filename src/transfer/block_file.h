#pragma once

// Backups and archives are files of a signature and blocks. A block is its size (4), a checksum (8)
// and the payload. Chaining the checksums detects missing, repeated and reordered blocks.

#include "transfer/stream_file.h"

namespace tessdb::transfer {

inline constexpr std::size_t kMaxBlockSize = 128 * kMiB;

std::string encode_signature(std::string_view magic, std::uint32_t version);
// Returns what precedes `payload`. `last_checksum` starts at 0, and is updated.
std::string encode_block_header(ByteView payload, std::uint64_t& last_checksum);

// Damaged or missing data is kCorruption.
class BlockReader {
 public:
  // `file` outlives the reader. Errors call it a `kind`, such as "backup".
  BlockReader(InputFile& file, std::string_view kind) : file_(file), kind_(kind) {}

  // Returns the version.
  Result<std::uint32_t> read_signature(std::string_view magic, std::uint32_t max_version);
  // The payload is valid until the next call.
  Result<ByteView> read_payload();
  Result<bool> has_more_data();

  [[nodiscard]] std::uint64_t get_offset() const { return offset_; }
  [[nodiscard]] std::uint64_t get_last_checksum() const { return last_checksum_; }
  // The error names the file and the offset of the last block.
  [[nodiscard]] Status make_corruption_error(std::string_view problem) const;

 private:
  Result<ByteView> read_bytes(std::size_t count);

  InputFile& file_;
  std::string_view kind_;
  Buffer bytes_;
  std::uint64_t offset_ = 0;
  std::uint64_t block_offset_ = 0;
  std::uint64_t last_checksum_ = 0;
};

}  // namespace tessdb::transfer
