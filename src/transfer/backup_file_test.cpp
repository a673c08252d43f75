#include <gtest/gtest.h>

#include "transfer/test_tables.h"

namespace tessdb::transfer {
namespace {

class BackupFileTest : public testing::Test {
 protected:
  void SetUp() override {
    BackupWriter writer = make_string_writer(file_);
    ASSERT_TRUE(
        writer.write_header({2, 7}, {{"empty", {{"id"}}, {"id"}}, make_test_table()}).is_ok());
    for (const ResultRow& row : rows_) {
      block_offsets_.push_back(file_.size());
      ASSERT_TRUE(writer.write_rows(1, row).is_ok());
    }
    ASSERT_TRUE(writer.write_trailer().is_ok());
  }

  static bool is_corrupt(ByteView bytes) {
    std::string rows;
    return read_backup_bytes(bytes, rows).get_code() == ErrorCode::kCorruption;
  }

  const std::vector<ResultRow> rows_{{1, "a", true, 0.5, Timestamp(), Bytes{"x"}},
                                     {2, {}, {}, {}, {}, {}}};
  std::string file_;
  std::vector<std::size_t> block_offsets_;
};

TEST_F(BackupFileTest, RoundTrips) {
  std::string rows;
  const BackupManifest manifest = *read_backup_bytes(file_, rows);
  EXPECT_EQ(manifest.epoch, (Epoch{2, 7}));
  EXPECT_EQ(encode_to_string(manifest.tables.at(1)), encode_to_string(make_test_table()));
  EXPECT_EQ(manifest.digests.at(0).row_count, 0);
  EXPECT_EQ(manifest.digests.at(1).row_count, 2);
  Buffer expected_rows;
  encode_parameters(expected_rows, rows_[0]);
  encode_parameters(expected_rows, rows_[1]);
  EXPECT_EQ(rows, expected_rows.get_view());
}

TEST_F(BackupFileTest, DetectsEveryChangedByteAndEveryTruncation) {
  for (std::size_t offset = 0; offset < file_.size(); ++offset) {
    std::string damaged = file_;
    damaged[offset] ^= 1;
    EXPECT_TRUE(is_corrupt(damaged)) << offset;
    EXPECT_TRUE(is_corrupt(file_.substr(0, offset))) << offset;
  }
}

TEST_F(BackupFileTest, DetectsMissingBlocksAndAppendedData) {
  EXPECT_TRUE(is_corrupt(file_.substr(0, block_offsets_[0]) + file_.substr(block_offsets_[1])));
  EXPECT_TRUE(is_corrupt(file_ + file_));
}

}  // namespace
}  // namespace tessdb::transfer
