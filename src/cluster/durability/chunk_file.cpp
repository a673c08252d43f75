#include "cluster/durability/chunk_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "common/errors.h"
#include "common/unreadable_blocks.h"

namespace tessdb {
namespace {

constexpr std::size_t kSizeOffset = 8;
constexpr std::size_t kPaddingFlagOffset = 12;

// `chunk` is the header and the payload.
std::uint64_t compute_checksum(ByteView chunk, std::uint64_t file_id, std::uint64_t offset) {
  const std::array<std::uint64_t, 2> location{file_id, offset};
  chunk.remove_prefix(kSizeOffset);
  return XXH3_64bits_withSeed(chunk.data(), chunk.size(),
                              XXH3_64bits(location.data(), sizeof(location)));
}

}  // namespace

void BlockBuffer::reserve(std::size_t capacity, std::size_t preserved_bytes) {
  if (capacity > bytes_.size()) {
    BlockBuffer previous = std::exchange(*this, {});
    allocate_bytes(capacity);
    std::copy_n(previous.data(), preserved_bytes, data());
  }
}

void BlockBuffer::allocate_bytes(std::size_t capacity) {
  if (capacity > kHugePageSize / 8 && capacity <= kHugePageSize) {
    huge_page_.reset(acquire_huge_page());
    bytes_ = {huge_page_.get(), kHugePageSize};
    return;
  }
  char* start = heap_storage_.extend(2 * capacity + kDiskBlockSize);
  const auto address = reinterpret_cast<std::uintptr_t>(start);
  bytes_ = {start + (round_up_to_block(address) - address), 2 * capacity};
}

std::uint64_t ChunkWriter::append_chunk(ByteView payload, bool is_padded) {
  const std::uint64_t offset = get_end_offset();
  const std::size_t chunk_size = kChunkHeaderSize + payload.size();
  const std::size_t chunk_end = buffered_bytes_ + chunk_size;
  const std::size_t new_size = is_padded ? round_up_to_block(chunk_end) : chunk_end;
  buffer_.reserve(new_size, buffered_bytes_);
  char* const chunk = buffer_.data() + buffered_bytes_;
  store_unaligned(chunk + kSizeOffset, static_cast<std::uint32_t>(payload.size()));
  chunk[kPaddingFlagOffset] = static_cast<char>(is_padded);
  std::copy(payload.begin(), payload.end(), chunk + kChunkHeaderSize);
  std::fill_n(chunk + chunk_size, new_size - chunk_end, '\0');
  store_unaligned(chunk, compute_checksum({chunk, chunk_size}, file_id_, offset));
  buffered_bytes_ = new_size;
  return offset;
}

Status ChunkWriter::write_blocks(std::size_t min_bytes) {
  const std::size_t size = round_down_to_block(buffered_bytes_);
  if (size == 0 || buffered_bytes_ < min_bytes) {
    return {};
  }
  TESSDB_RETURN_IF_ERROR(file_.write_at(buffer_offset_, {buffer_.data(), size}));
  buffer_offset_ += size;
  buffered_bytes_ -= size;
  std::copy_n(buffer_.data() + size, buffered_bytes_, buffer_.data());
  return {};
}

Result<ChunkReader> ChunkReader::open(FileSystem& files, const std::string& name,
                                      std::uint64_t file_id) {
  auto file = files.open_file(name, {.direct = true});
  if (file.get_code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kCorruption, "{}: the file is missing", name);
  }
  TESSDB_RETURN_IF_ERROR(file.get_status());
  TESSDB_ASSIGN_OR_RETURN(file_size, (*file)->get_size());
  return ChunkReader(files, std::move(*file), name, file_size, file_id);
}

Result<Chunk> ChunkReader::read_chunk(std::uint64_t offset, std::size_t read_ahead_bytes) {
  TESSDB_ASSIGN_OR_RETURN(header, read_range(offset, kChunkHeaderSize, read_ahead_bytes));
  const std::size_t payload_size = load_unaligned<std::uint32_t>(header.data() + kSizeOffset);
  TESSDB_ASSIGN_OR_RETURN(chunk,
                          read_range(offset, kChunkHeaderSize + payload_size, read_ahead_bytes));
  if (load_unaligned<std::uint64_t>(chunk.data()) != compute_checksum(chunk, file_id_, offset)) {
    return make_error(ErrorCode::kCorruption, "{}: checksum mismatch at offset {}", name_, offset);
  }
  const bool is_padded = chunk[kPaddingFlagOffset] != 0;
  const std::uint64_t end_offset = offset + chunk.size();
  return Chunk{chunk.substr(kChunkHeaderSize), is_padded,
               is_padded ? round_up_to_block(end_offset) : end_offset};
}

Result<ByteView> ChunkReader::read_range(std::uint64_t offset, std::size_t size,
                                         std::size_t read_ahead_bytes) {
  const auto is_buffered = [&] {
    return offset >= buffer_offset_ && offset + size <= buffer_offset_ + buffered_bytes_;
  };
  const bool is_in_file = offset <= file_size_ && size <= file_size_ - offset;
  if (is_in_file && !is_buffered()) {
    buffer_offset_ = round_down_to_block(offset);
    buffered_bytes_ = 0;
    const std::uint64_t end_offset =
        std::clamp(offset + (can_read_ahead_ ? read_ahead_bytes : 0), offset + size, file_size_);
    const std::size_t read_size = round_up_to_block(end_offset) - buffer_offset_;
    buffer_.reserve(read_size, 0);
    const Result<std::size_t> count =
        read_or_detect_damage(*files_, *file_, buffer_offset_, {buffer_.data(), read_size});
    if (count.get_code() == ErrorCode::kCorruption && end_offset > offset + size) {
      can_read_ahead_ = false;  // The unreadable block may lie beyond the requested range.
      return read_range(offset, size, 0);
    }
    TESSDB_RETURN_IF_ERROR(count.get_status());
    buffered_bytes_ = *count;
  }
  if (!is_in_file || !is_buffered()) {
    return make_error(ErrorCode::kCorruption, "{}: {} bytes at offset {} exceed the file size {}",
                      name_, size, offset, file_size_);
  }
  return ByteView(buffer_.data() + (offset - buffer_offset_), size);
}

}  // namespace tessdb
