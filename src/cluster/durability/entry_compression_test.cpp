#include "cluster/durability/entry_compression.h"

#include <gtest/gtest.h>

#include <random>

namespace tessdb {
namespace {

TEST(EntryCompressionTest, CompressesOnlyCompressibleRecords) {
  for (const std::string& records : {std::string(100 * kKiB, 'r'), std::string("0123456789")}) {
    Buffer block;
    const std::string encoded = encode_to_string(compress_entry({.records = {records}}, block));
    const auto entry = Decoder(encoded).read<LogEntry>();
    EXPECT_EQ(entry.uncompressed_bytes != 0, records.size() > kKiB);
    EXPECT_LT(encoded.size(), kKiB);
    Buffer storage;
    EXPECT_EQ(*decompress_records(entry, storage), records);
  }
}

// LZ4 needs 13 bytes for a match, changes its hash table at 65,547 and looks back 65,535 bytes.
TEST(EntryCompressionTest, RecordsSurviveAtEverySizeAndPeriodAroundTheLibrarysThresholds) {
  std::mt19937 random(1);
  for (const std::size_t size : {1, 12, 13, 270, 65'546, 65'547, 65'548, 1'000'000}) {
    for (const std::size_t period : {1, 7, 8, 255, 65'535, 65'536}) {
      std::string records(size, '\0');
      for (std::size_t index = 0; index < size; ++index) {
        records[index] = index < period ? static_cast<char>(random()) : records[index - period];
      }
      Buffer block;
      const std::string encoded = encode_to_string(compress_entry({.records = {records}}, block));
      Buffer storage;
      ASSERT_TRUE(*decompress_records(Decoder(encoded).read<LogEntry>(), storage) == records);
    }
  }
}

TEST(EntryCompressionTest, CompressorFollowsTheKindOfRecords) {
  std::mt19937 random(1);
  EntryCompressor compressor;
  for (const bool is_text : {false, true, false}) {
    LogEntry entry;
    for (int count = 0; count < 40; ++count) {
      Buffer records;
      for (std::uint64_t index = 0; index < 100; ++index) {
        std::string payload = encode_to_string(index, std::uint64_t{random() % 1000});
        for (int word = 0; is_text && word < 10; ++word) {
          payload += random() % 2 == 0 ? "a prepaid subscriber " : "without any credit ";
        }
        append_log_record(records, {RecordType::kFirstStateRecord, {Term{1}, 0}, payload});
      }
      entry = compressor.compress_records({.records = {records.get_view()}});
      Buffer storage;
      ASSERT_TRUE(*decompress_records(entry, storage) == records.get_view());
    }
    EXPECT_NE(entry.uncompressed_bytes, 0);
    EXPECT_EQ((entry.uncompressed_bytes & kRecordDeltaFlag) == 0, is_text);
  }
}

TEST(EntryCompressionTest, RejectsAWrongUncompressedSize) {
  Buffer block;
  LogEntry entry = compress_entry({.records = {std::string(1000, 'r')}}, block);
  for (const std::uint32_t size : {999U, 1001U, UINT32_MAX}) {
    entry.uncompressed_bytes = size;
    Buffer storage;
    EXPECT_EQ(decompress_records(entry, storage).get_code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace tessdb
