#pragma once

#include <optional>
#include <string>

#include "engine/storage/table_scan.h"

namespace tessdb {

// Where a page of a scan starts in one partition.
struct ScanPosition {
  std::uint32_t page_index = 0;
  std::uint32_t target_index = 0;
  TableScanProgress progress{};  // Of that target.
};

// A client carries the position between replicas as a token. `key` is random, and known only to
// the replicas that have the scan. It masks the position, which has their hash seeds and the keys
// of rows that the client may not see.
std::string encode_scan_token(const ScanPosition& position, std::uint64_t key);
// Returns std::nullopt unless `token` was encoded with `key` and `page_index`.
std::optional<ScanPosition> decode_scan_token(ByteView token, std::uint32_t page_index,
                                              std::uint64_t key);

}  // namespace tessdb
