#include "engine/transaction/maintenance/scan_token.h"

#include <random>

#include "common/topology.h"
#include "protocol/codec.h"

namespace tessdb {
namespace {

std::string toggle_token_mask(std::string bytes, std::uint32_t page_index, std::uint64_t key) {
  std::mt19937_64 mask(key + page_index);
  for (char& byte : bytes) {
    byte = static_cast<char>(byte ^ mask());
  }
  return bytes;
}

std::uint64_t compute_token_checksum(const ScanPosition& position, std::uint64_t key) {
  return hash_partition_key(encode_to_string(std::pair(key, position)));
}

}  // namespace

std::string encode_scan_token(const ScanPosition& position, std::uint64_t key) {
  return toggle_token_mask(
      encode_to_string(std::pair(compute_token_checksum(position, key), position)),
      position.page_index, key);
}

std::optional<ScanPosition> decode_scan_token(ByteView token, std::uint32_t page_index,
                                              std::uint64_t key) {
  auto decoded = decode<std::pair<std::uint64_t, ScanPosition>>(
      toggle_token_mask(std::string(token), page_index, key));
  if (!decoded || decoded->second.page_index != page_index ||
      decoded->first != compute_token_checksum(decoded->second, key)) {
    return std::nullopt;
  }
  return std::move(decoded->second);
}

}  // namespace tessdb
