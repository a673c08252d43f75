#include "cluster/durability/data_directory.h"

#include <gmock/gmock.h>

#include "testing/sim_kernel/disk.h"

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ClusterId kClusterId{77};

class DataDirectoryTest : public testing::Test {
 protected:
  // Each epoch fills two blocks, so a segment holds three epochs.
  DataDirectoryTest() {
    config_.durability.log_segment_bytes = 7 * kDiskBlockSize;
    EXPECT_TRUE(open_directory().is_ok());
  }

  Status open_directory(NodeId node = {1}) {
    disk_.unmount();
    files_ = disk_.mount();
    TESSDB_ASSIGN_OR_RETURN(directory, DataDirectory::open(*files_, config_, node));
    directory->set_stored_partitions(config_.topology.list_partitions({0}), {});
    directory_ = std::move(directory);
    return {};
  }

  // Appends one record that closes the next epoch to each partition.
  Status close_next_epoch() {
    const std::uint64_t number = get_closed_number() + 1;
    const std::string records(3000, 'r');
    LogEntry entry{{0}, {5}, 1, number, number, {1, number}, 0, {records}};
    const std::string first = encode_to_string(entry);
    entry.partition = {1};
    const std::string second = encode_to_string(entry);
    return directory_->append_entries(std::vector<ByteView>{first, second});
  }

  Status complete_epochs(int count) {
    for (; count > 0; --count) {
      TESSDB_RETURN_IF_ERROR(close_next_epoch());
      TESSDB_RETURN_IF_ERROR(
          directory_->write_watermark(kClusterId, directory_->get_closed_epoch(), Term{1}));
    }
    return {};
  }

  Status reopen_with(const std::function<void(sim::DiskImage&)>& modify) {
    sim::DiskImage image = disk_.get_image();
    modify(image);
    disk_.set_image(image);
    return open_directory();
  }

  [[nodiscard]] std::uint64_t get_closed_number() const {
    return directory_->get_closed_epoch().number;
  }

  ClusterConfig config_;
  sim::Disk disk_{1};
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<DataDirectory> directory_;
};

TEST_F(DataDirectoryTest, LeavesAnEmptyDirectoryEmpty) {
  EXPECT_EQ(directory_->summarize(), DiskSummary{});
  EXPECT_THAT(disk_.get_image(), IsEmpty());
}

TEST_F(DataDirectoryTest, KeepsSyncedDataThroughAPowerLossAtAnyOperation) {
  for (int round = 0; round < 300; ++round) {
    int operation_count = round % 19;
    disk_.set_observer([&](sim::DiskOperation, const std::string&) {
      if (operation_count-- == 0) {
        disk_.lose_power();
      }
    });
    ASSERT_FALSE(complete_epochs(10).is_ok());
    const Epoch closed = directory_->get_closed_epoch();
    const Epoch watermark = directory_->summarize().watermark;
    ASSERT_TRUE(open_directory().is_ok());
    ASSERT_THAT(directory_->get_damage(), IsEmpty()) << round;
    ASSERT_TRUE(directory_->summarize().can_restore(closed)) << round;
    ASSERT_GE(directory_->summarize().watermark, watermark) << round;
  }
  EXPECT_GT(get_closed_number(), 100);
}

TEST_F(DataDirectoryTest, OldFilesOfAReturningPartitionDoNotCountAsItsCopyAfterARestart) {
  constexpr PartitionId kReturning{1};
  ASSERT_TRUE(complete_epochs(3).is_ok());
  // The partition has moved away, and the watermark has advanced without it.
  ASSERT_TRUE(directory_->write_watermark(kClusterId, {1, 9}, Term{1}).is_ok());
  ASSERT_TRUE(open_directory().is_ok());
  directory_->set_stored_partitions({}, {kReturning});
  directory_->count_current_copies(/*durable_epoch=*/{}, /*reported_epoch=*/{});
  EXPECT_THAT(directory_->get_counted_partitions(), IsEmpty());
  EXPECT_TRUE(directory_->summarize().can_restore({1, 9}));
}

TEST_F(DataDirectoryTest, WritesEntriesAgainAfterAFailedSync) {
  ASSERT_TRUE(complete_epochs(1).is_ok());
  disk_.get_conditions().failing_sync_count = 1;
  EXPECT_EQ(close_next_epoch().get_code(), ErrorCode::kIoError);
  EXPECT_EQ(get_closed_number(), 1);
  ASSERT_TRUE(complete_epochs(2).is_ok());
  disk_.lose_power(0);
  ASSERT_TRUE(open_directory().is_ok());
  EXPECT_THAT(directory_->summarize().restorable, ElementsAre(EpochRange{{}, {1, 3}}));
}

TEST_F(DataDirectoryTest, MakesTheReadableTailDurableAfterAFailedSyncAndARestart) {
  ASSERT_TRUE(complete_epochs(1).is_ok());
  disk_.get_conditions().failing_sync_count = 1;
  ASSERT_FALSE(close_next_epoch().is_ok());
  ASSERT_TRUE(open_directory().is_ok());
  ASSERT_EQ(get_closed_number(), 2);
  disk_.lose_power(0);
  ASSERT_TRUE(open_directory().is_ok());
  EXPECT_EQ(get_closed_number(), 2);
}

TEST_F(DataDirectoryTest, ReportsDamageInTheSyncedPartOfTheLastSegment) {
  ASSERT_TRUE(complete_epochs(3).is_ok());
  const auto damage = [](auto& image) {
    image.at(format_segment_name(1))[5 * kDiskBlockSize] ^= 1;
  };
  ASSERT_TRUE(reopen_with(damage).is_ok());
  ASSERT_EQ(directory_->get_damage().size(), 1);
  EXPECT_THAT(directory_->get_damage()[0].get_message(), HasSubstr("expected at least segment 1"));
  EXPECT_EQ(directory_->summarize(),
            (DiskSummary{WatermarkState::kValid, {1, 3}, {1}, {{{}, {1, 2}}}}));
}

TEST_F(DataDirectoryTest, ReportsAMissingLastSegment) {
  ASSERT_TRUE(complete_epochs(5).is_ok());
  ASSERT_TRUE(reopen_with([](auto& image) { image.erase(format_segment_name(2)); }).is_ok());
  EXPECT_EQ(directory_->get_damage().size(), 1);
  EXPECT_FALSE(directory_->summarize().can_restore({1, 4}));
}

TEST_F(DataDirectoryTest, RestoresNothingAcrossADamagedOrMissingSegment) {
  ASSERT_TRUE(complete_epochs(8).is_ok());
  const std::string name = format_segment_name(2);
  const auto damage = [&](auto& image) {
    image.at(name)[5000] ^= 1;
    image.at(name).resize(config_.durability.log_segment_bytes);  // Removes the index.
  };
  ASSERT_TRUE(reopen_with(damage).is_ok());
  EXPECT_EQ(directory_->get_damage().size(), 1);
  EXPECT_THAT(directory_->summarize().restorable, IsEmpty());
  ASSERT_TRUE(reopen_with([&](auto& image) { image.erase(name); }).is_ok());
  EXPECT_THAT(directory_->summarize().restorable, IsEmpty());
}

TEST_F(DataDirectoryTest, ReadsTheEntriesOfAFullSegmentOnlyIfItsIndexIsDamaged) {
  config_.durability.disk_io_bytes = 1;
  ASSERT_TRUE(complete_epochs(8).is_ok());
  const std::vector<EpochRange> expected = directory_->summarize().restorable;
  const std::string name = format_segment_name(2);
  int read_count = 0;
  disk_.set_observer([&](sim::DiskOperation operation, const std::string& file_name) {
    read_count += operation == sim::DiskOperation::kRead && file_name == name ? 1 : 0;
  });
  ASSERT_TRUE(open_directory().is_ok());
  EXPECT_EQ(std::exchange(read_count, 0), 2);  // The header and the index.
  EXPECT_EQ(directory_->summarize().restorable, expected);

  ASSERT_TRUE(reopen_with([&](auto& image) { image.at(name)[7 * kDiskBlockSize] ^= 1; }).is_ok());
  EXPECT_GT(read_count, 2);
  EXPECT_EQ(directory_->summarize().restorable, expected);
  EXPECT_THAT(directory_->get_damage(), IsEmpty());
}

TEST_F(DataDirectoryTest, SyncsTheIndexOfAFullSegment) {
  ASSERT_TRUE(complete_epochs(8).is_ok());
  const std::string name = format_segment_name(2);
  EXPECT_TRUE(disk_.get_durable_image().at(name) == disk_.get_image().at(name));
}

TEST_F(DataDirectoryTest, KeepsTheWatermarkIfAnyOneBlockIsDamaged) {
  for (std::uint64_t block = 0; block < 4; ++block) {
    ASSERT_TRUE(complete_epochs(2).is_ok());
    const auto damage = [&](auto& image) { image.at("watermark")[block * kDiskBlockSize] ^= 1; };
    ASSERT_TRUE(reopen_with(damage).is_ok());
    EXPECT_EQ(directory_->summarize().watermark, (Epoch{1, 2 * block + 2}));
  }
  ASSERT_TRUE(reopen_with([](auto& image) { image.erase("watermark"); }).is_ok());
  EXPECT_EQ(directory_->summarize().watermark_state, WatermarkState::kDamaged);
}

TEST_F(DataDirectoryTest, RejectsAnotherNodeClusterOrFormatVersion) {
  ASSERT_TRUE(complete_epochs(1).is_ok());
  EXPECT_EQ(directory_->write_watermark({78}, {}, {}).get_code(), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(open_directory({2}).get_message(), "watermark belongs to node 1; expected node 2");

  const auto file = files_->open_file(kWatermarkFileName, {});
  ChunkWriter writer(**file, 0, 0);
  writer.append_chunk(encode_to_string(WatermarkRecord::kMagic, std::uint32_t{99}), true);
  ASSERT_TRUE(writer.write_blocks().is_ok());
  EXPECT_THAT(open_directory().get_message(), HasSubstr("format version is 99"));
}

TEST_F(DataDirectoryTest, ReleasesASegmentOnceEveryPartitionHasALaterCheckpoint) {
  ASSERT_TRUE(complete_epochs(8).is_ok());
  CheckpointHeader checkpoint{.image = {5}, .start = {{1}, 4}, .end_lsn = 5, .epoch = {1, 6}};
  directory_->get_images({0}).add_checkpoint(checkpoint);
  EXPECT_THAT(directory_->release_obsolete_files({1, 6}, {}), IsEmpty());
  checkpoint.epoch = {1, 7};
  directory_->get_images({1}).add_checkpoint(checkpoint);
  EXPECT_THAT(directory_->release_obsolete_files({1, 6}, {}), IsEmpty());
  EXPECT_THAT(directory_->release_obsolete_files({1, 7}, {}), ElementsAre(format_segment_name(1)));
  EXPECT_THAT(directory_->summarize().restorable, ElementsAre(EpochRange{{1, 7}, {1, 8}}));
}

TEST_F(DataDirectoryTest, RetainedLogLeavesAQuarterOfTheDiskFreeButMayAlwaysUseOne) {
  ASSERT_TRUE(complete_epochs(120).is_ok());
  directory_->retain_log(Epoch{1, 1});
  for (const PartitionId partition : {PartitionId{0}, PartitionId{1}}) {
    directory_->get_images(partition).add_checkpoint(
        {.image = {5}, .start = {{1}, 118}, .end_lsn = 119, .epoch = {1, 120}});
  }
  const std::uint64_t log_bytes = directory_->sum_retained_bytes();
  const auto release_on_disk = [&](std::uint64_t total_bytes) {
    disk_.get_conditions().total_bytes = total_bytes;
    directory_->release_obsolete_files({1, 120}, {});
    return static_cast<double>(directory_->sum_retained_bytes()) / static_cast<double>(log_bytes);
  };
  EXPECT_EQ(release_on_disk(2 * log_bytes), 1);
  EXPECT_NEAR(release_on_disk(log_bytes), 0.7, 0.1);
  // The released files still exist, so they now act like those of another program.
  for (int count = 0; count < 3; ++count) {
    release_on_disk(log_bytes);
  }
  EXPECT_NEAR(release_on_disk(log_bytes), 0.22, 0.05);
}

}  // namespace
}  // namespace tessdb
