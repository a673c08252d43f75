#include "testing/sim_kernel/disk.h"

#include <gtest/gtest.h>

#include <set>

namespace tessdb::sim {
namespace {

class DiskTest : public testing::Test {
 protected:
  DiskTest() {
    EXPECT_TRUE(file_->write_at(0, "synced").is_ok());
    EXPECT_TRUE(file_->sync().is_ok());
    EXPECT_TRUE(file_system_->sync_directory().is_ok());
  }

  Disk disk_{1};
  std::unique_ptr<FileSystem> file_system_ = disk_.mount();
  std::unique_ptr<File> file_ = *file_system_->open_file("log", {.create = true});
};

TEST_F(DiskTest, ProcessExitKeepsUnsyncedWritesUntilPowerLoss) {
  ASSERT_TRUE(file_->write_at(6, "+tail").is_ok());
  ASSERT_TRUE(file_system_->rename_file("log", "renamed").is_ok());
  disk_.unmount();
  EXPECT_EQ(file_->sync().get_code(), ErrorCode::kIoError);
  EXPECT_EQ(disk_.get_image(), (DiskImage{{"renamed", "synced+tail"}}));
  disk_.lose_power(0);
  EXPECT_EQ(disk_.get_image(), (DiskImage{{"log", "synced"}}));
}

TEST_F(DiskTest, RetryAfterFailedSyncDoesNotMakeWritesDurable) {
  disk_.get_conditions().failing_sync_count = 1;
  ASSERT_TRUE(file_->write_at(0, "SYNCED").is_ok());
  EXPECT_FALSE(file_->sync().is_ok());
  EXPECT_TRUE(file_->sync().is_ok());
  EXPECT_EQ(disk_.get_image().at("log"), "SYNCED");
  disk_.lose_power(1);
  EXPECT_EQ(disk_.get_image().at("log"), "synced");
}

TEST_F(DiskTest, FullDiskRefusesOnlyGrowth) {
  disk_.get_conditions().is_full = true;
  EXPECT_TRUE(file_->write_at(0, "SYNCED").is_ok());
  EXPECT_EQ(file_->write_at(6, "tail").get_code(), ErrorCode::kIoError);
  EXPECT_FALSE(file_system_->open_file("other", {.create = true}).is_ok());
}

TEST(DiskPowerLossTest, TearsAndReordersSectors) {
  std::set<std::string> outcomes;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Disk disk(seed);
    disk.set_image({{"log", std::string(1024, 'o')}});
    ASSERT_TRUE((*disk.mount()->open_file("log", {}))->write_at(0, std::string(1024, 'n')).is_ok());
    disk.lose_power();
    const std::string content = disk.get_image().at("log");
    outcomes.insert(std::string{content.front(), content.back()});
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"nn", "no", "on", "oo"}));
}

}  // namespace
}  // namespace tessdb::sim
