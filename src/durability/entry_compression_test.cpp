#include "durability/entry_compression.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(EntryCompressionTest, CompressesOnlyCompressibleRecords) {
  for (const std::string& records : {std::string(100 * kKiB, 'r'), std::string("0123456789")}) {
    const std::string encoded = encode_compressed_entry({.records = {records}});
    const auto entry = Decoder(encoded).read<LogEntry>();
    EXPECT_EQ(entry.uncompressed_bytes != 0, records.size() > kKiB);
    EXPECT_LT(encoded.size(), kKiB);
    Buffer storage;
    EXPECT_EQ(*decompress_records(entry, storage), records);
  }
}

TEST(EntryCompressionTest, RejectsAWrongUncompressedSize) {
  const std::string encoded = encode_compressed_entry({.records = {std::string(1000, 'r')}});
  auto entry = Decoder(encoded).read<LogEntry>();
  for (const std::uint32_t size : {999U, 1001U, UINT32_MAX}) {
    entry.uncompressed_bytes = size;
    Buffer storage;
    EXPECT_EQ(decompress_records(entry, storage).get_code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace tessdb
