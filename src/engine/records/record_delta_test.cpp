#include "engine/records/record_delta.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/log_record.h"

namespace tessdb {
namespace {

// Each payload changes some bytes of the previous one. The result has no spare capacity, so that a
// sanitizer sees a read after its end.
std::vector<char> generate_records(std::mt19937& random, std::size_t max_payload_size) {
  Buffer records;
  std::string payload(max_payload_size, '\0');
  const unsigned change_percent = random() % 101;
  for (Lsn lsn = random() % 40; lsn > 0; --lsn) {
    for (char& byte : payload) {
      byte = random() % 100 < change_percent ? static_cast<char>(random()) : byte;
    }
    append_log_record(records, {static_cast<RecordType>(random() % 3 * 127),
                                {Term{1}, random() % 2 * lsn},
                                ByteView(payload).substr(0, random() % (max_payload_size + 1))});
  }
  return {records.data(), records.data() + records.size()};
}

TEST(RecordDeltaTest, RecordsOfAnySizeAndSimilaritySurvive) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    const std::vector<char> records =
        generate_records(random, round % 50 == 0 ? 20'000 : round % 90);
    const ByteView expected(records.data(), records.size());
    Buffer encoded;
    Buffer decoded;
    ASSERT_TRUE(encode_record_deltas(expected, encoded));
    ASSERT_TRUE(decode_record_deltas(encoded.get_view(), expected.size(), decoded)) << round;
    ASSERT_TRUE(decoded.get_view() == expected) << round;
  }
}

TEST(RecordDeltaTest, EncodingIsThatOfTheFileFormat) {
  Buffer records;
  append_log_record(records, {RecordType::kFirstStateRecord, {Term{1}, 0}, "abcdefghijklmnopqrst"});
  append_log_record(records, {RecordType::kFirstStateRecord, {Term{1}, 0}, "abcdefgXijklmnopqrst"});
  Buffer encoded;
  ASSERT_TRUE(encode_record_deltas(records.get_view(), encoded));
  using namespace std::string_view_literals;
  EXPECT_EQ(encoded.get_view(),
            "\x10\x14\x06\x01\xF0\x01"
            "abcdefghijklmnopqrst\x10\x14\x08\x08\x00X"sv);
}

TEST(RecordDeltaTest, RejectsIncompleteRecordsAndEncodings) {
  std::mt19937 random(2);
  const std::vector<char> generated = generate_records(random, 100);
  const ByteView records(generated.data(), generated.size());
  Buffer encoded;
  Buffer decoded;
  EXPECT_FALSE(encode_record_deltas(records.substr(0, records.size() - 1), encoded));
  ASSERT_TRUE(encode_record_deltas(records, encoded));
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_record_deltas(encoded.get_view().substr(0, size), records.size(), decoded));
  }
  for (const std::size_t size : {records.size() - 1, records.size() + 1, 100 * kGiB}) {
    EXPECT_FALSE(decode_record_deltas(encoded.get_view(), size, decoded));
  }
}

}  // namespace
}  // namespace tessdb
