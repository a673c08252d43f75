#include "transfer/block_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "common/errors.h"
#include "protocol/codec.h"

namespace tessdb::transfer {
namespace {

constexpr std::size_t kBlockHeaderSize = sizeof(std::uint32_t) + sizeof(std::uint64_t);

std::uint64_t compute_checksum(ByteView payload, std::uint64_t previous_checksum) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), previous_checksum);
}

}  // namespace

std::string encode_signature(std::string_view magic, std::uint32_t version) {
  return encode_to_string(TrailingBytes{magic}, version);
}

std::string encode_block_header(ByteView payload, std::uint64_t& last_checksum) {
  last_checksum = compute_checksum(payload, last_checksum);
  return encode_to_string(static_cast<std::uint32_t>(payload.size()), last_checksum);
}

Status BlockReader::make_corruption_error(std::string_view problem) const {
  return make_error(ErrorCode::kCorruption, "{} is not a valid {}: at offset {}, {}",
                    file_.get_path(), kind_, block_offset_, problem);
}

Result<ByteView> BlockReader::read_bytes(std::size_t count) {
  bytes_.clear();
  TESSDB_ASSIGN_OR_RETURN(read_count, file_.read(count, bytes_));
  offset_ += read_count;
  if (read_count < count) {
    return make_corruption_error("the file is truncated");
  }
  return bytes_.get_view();
}

Result<std::uint32_t> BlockReader::read_signature(std::string_view magic,
                                                  std::uint32_t max_version) {
  TESSDB_ASSIGN_OR_RETURN(signature, read_bytes(magic.size() + sizeof(max_version)));
  Decoder decoder(signature);
  if (decoder.read_bytes(magic.size()) != magic) {
    return make_corruption_error("the signature is missing");
  }
  const auto version = decoder.read<std::uint32_t>();
  if (version == 0 || version > max_version) {
    return make_corruption_error(
        fmt::format("the format version is {}; expected 1 to {}", version, max_version));
  }
  return version;
}

Result<ByteView> BlockReader::read_payload() {
  block_offset_ = offset_;
  TESSDB_ASSIGN_OR_RETURN(header, read_bytes(kBlockHeaderSize));
  const auto [size, checksum] = *decode<std::pair<std::uint32_t, std::uint64_t>>(header);
  if (size == 0 || size > kMaxBlockSize) {
    return make_corruption_error("the block's size is invalid");
  }
  TESSDB_ASSIGN_OR_RETURN(payload, read_bytes(size));
  if (checksum != compute_checksum(payload, std::exchange(last_checksum_, checksum))) {
    return make_corruption_error("the block's checksum is wrong");
  }
  return payload;
}

Result<bool> BlockReader::has_more_data() {
  TESSDB_ASSIGN_OR_RETURN(count, file_.read(1, bytes_));
  return count > 0;
}

}  // namespace tessdb::transfer
