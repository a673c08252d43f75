#include "cluster/durability/partition_file_index.h"

#include <gmock/gmock.h>

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr LogHistoryId kOriginal{1};
constexpr LogHistoryId kCopy{2};

class PartitionFileIndexTest : public testing::Test {
 protected:
  // The original image has ten records in each of the epochs 1.1 to 1.4.
  PartitionFileIndexTest() {
    for (std::uint64_t number = 1; number <= 4; ++number) {
      add_entry(kOriginal, 10 * number - 9, 10 * number, {1, number});
    }
  }

  // Each entry has its own segment.
  void add_entry(LogHistoryId image, Lsn first_lsn, Lsn last_lsn, Epoch closed) {
    images_.add_entry({{}, image, closed.generation, first_lsn, last_lsn, closed},
                      {.segment = ++segment_count_});
  }
  void add_checkpoint(LogHistoryId image, Lsn start_lsn, Epoch epoch) {
    images_.add_checkpoint({{}, {start_lsn}, image, {{}, start_lsn}, start_lsn + 2, epoch});
  }
  std::vector<std::pair<Lsn, Lsn>> plan_recovery(const std::vector<Epoch>& restart_epochs) {
    const RestorePlan plan = *images_.plan_restore(RestoreTarget::kRestartEpoch, restart_epochs);
    std::vector<std::pair<Lsn, Lsn>> lsn_ranges;
    lsn_ranges.reserve(plan.extents.size());
    for (const LogExtent& extent : plan.extents) {
      lsn_ranges.emplace_back(extent.first_lsn, extent.last_lsn);
    }
    return lsn_ranges;
  }

  PartitionFileIndex images_;
  std::uint64_t segment_count_ = 0;
};

TEST_F(PartitionFileIndexTest, KeepsOlderFilesUntilTheCheckpointEpochIsDurable) {
  add_checkpoint(kOriginal, 25, {1, 3});
  images_.discard_obsolete({1, 2}, {});
  EXPECT_EQ(images_.find_first_segment(), 1);
  images_.discard_obsolete({1, 3}, {});
  EXPECT_EQ(images_.find_first_segment(), 3);
  EXPECT_THAT(images_.list_restorable_ranges(), ElementsAre(EpochRange{{1, 3}, {1, 4}}));
  EXPECT_THAT(images_.take_discarded_checkpoints(), IsEmpty());
}

TEST_F(PartitionFileIndexTest, RetainsTheLogOfAReaderWithinTheSegmentLimit) {
  add_checkpoint(kOriginal, 35, {1, 4});
  images_.discard_obsolete({1, 4}, {}, LogRetention{{1, 2}, 1});
  EXPECT_THAT(images_.get_lsn_range(), Pair(11, 40));
  EXPECT_EQ(images_.find_first_replayed_segment(), 4);
  EXPECT_EQ(images_.plan_record_read({.lsn = 20})->extents.size(), 3);

  images_.discard_obsolete({1, 4}, {}, LogRetention{{1, 2}, 3});
  EXPECT_THAT(images_.get_lsn_range(), Pair(21, 40));
  EXPECT_EQ(images_.plan_record_read({.lsn = 20}).get_code(), ErrorCode::kNotFound);

  images_.discard_obsolete({1, 4}, {});
  EXPECT_THAT(images_.get_lsn_range(), Pair(31, 40));
}

TEST_F(PartitionFileIndexTest, BaseImageOfAReaderHasNoEpochThatIsNotDurable) {
  add_checkpoint(kOriginal, 15, {1, 2});
  add_checkpoint(kOriginal, 34, {1, 4});
  EXPECT_EQ(images_.plan_base_read({1, 1}, {})->checkpoint, std::nullopt);
  images_.discard_obsolete({1, 3}, {});
  EXPECT_EQ(images_.plan_base_read({1, 3}, {})->checkpoint.value().start.lsn, 15);
  EXPECT_EQ(images_.plan_base_read({1, 4}, {})->checkpoint.value().start.lsn, 34);
  EXPECT_EQ(images_.plan_base_read({2, 5}, {{1, 3}}).get_code(), ErrorCode::kUnavailable);
}

TEST_F(PartitionFileIndexTest, SealEndsTheLogOfAnEarlierGenerationOnly) {
  add_checkpoint(kOriginal, 15, {1, 2});
  add_checkpoint(kOriginal, 34, {1, 4});
  const SealedLogEnd seal{.generation = 1, .lsn = 35};
  const RestorePlan plan = *images_.plan_restore(RestoreTarget::kEndOfLog, {{1, 9}}, seal);
  EXPECT_EQ(plan.checkpoint.value().start.lsn, 15);
  EXPECT_EQ(plan.extents.back().last_lsn, 35);
  EXPECT_EQ(plan.stop_epoch, std::nullopt);
  // The view may be older than this disk.
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {}, seal)->extents.back().last_lsn, 40);
}

TEST_F(PartitionFileIndexTest, CheckpointThatARestoreSkipsNeverBecomesTheBase) {
  add_checkpoint(kOriginal, 15, {1, 2});
  add_checkpoint(kOriginal, 39, {1, 5});  // The process ended before the log reached its end.
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {})->checkpoint.value().start.lsn, 15);
  add_entry(kOriginal, 41, 60, {1, 6});
  images_.discard_obsolete({1, 6}, {});
  EXPECT_EQ(images_.find_first_segment(), 2);
  EXPECT_THAT(images_.list_restorable_ranges(), ElementsAre(EpochRange{{1, 2}, {1, 6}}));
}

TEST_F(PartitionFileIndexTest, NeverUsesACheckpointOfALostEpoch) {
  add_entry(kOriginal, 16, 50, {2, 9});
  add_checkpoint(kOriginal, 25, {1, 3});  // A power loss undid its removal.
  EXPECT_THAT(plan_recovery({{1, 2}, {2, 9}}),
              ElementsAre(Pair(1, 10), Pair(11, 15), Pair(16, 50)));
  EXPECT_EQ(images_.take_discarded_checkpoints().size(), 1);
}

TEST_F(PartitionFileIndexTest, RejoinStopsAtTheEndOfTheImagesGeneration) {
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {})->stop_epoch, std::nullopt);
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {{1, 2}, {2, 4}})->stop_epoch,
            (Epoch{1, 2}));
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {{1, 5}})->extents.back().last_lsn, 40);
  EXPECT_FALSE(images_.plan_restore(RestoreTarget::kRestartEpoch, {{1, 5}}).is_ok());
  EXPECT_FALSE(images_.plan_restore(RestoreTarget::kRestartEpoch, {{1, 2}, {2, 1}}).is_ok());
}

TEST_F(PartitionFileIndexTest, KeepsTheOldImageDuringACopyWhileItRestoresTheDurableEpoch) {
  add_entry(kCopy, 71, 80, {1, 8});
  EXPECT_TRUE(images_.lacks_base());
  images_.discard_obsolete({1, 4}, {});
  add_checkpoint(kCopy, 70, {1, 9});
  EXPECT_THAT(images_.list_restorable_ranges(), ElementsAre(EpochRange{{}, {1, 4}}));

  add_entry(kCopy, 81, 90, {1, 9});
  images_.discard_obsolete({1, 5}, {});
  EXPECT_THAT(images_.list_restorable_ranges(), ElementsAre(EpochRange{{1, 9}, {1, 9}}));
}

TEST_F(PartitionFileIndexTest, KeepsTheOldImageUntilTheCopyIsComplete) {
  add_entry(kCopy, 71, 80, {1, 8});
  images_.discard_obsolete({1, 7}, {});
  EXPECT_THAT(images_.list_restorable_ranges(), ElementsAre(EpochRange{{}, {1, 4}}));
}

TEST_F(PartitionFileIndexTest, RejoinSkipsAnIncompleteCopy) {
  add_entry(kCopy, 71, 80, {1, 8});
  EXPECT_EQ(images_.plan_restore(RestoreTarget::kEndOfLog, {})->image, kOriginal);
  images_.discard_obsolete({1, 20}, {});
  EXPECT_EQ(images_.get_closed_epoch(), (Epoch{1, 4}));
}

TEST_F(PartitionFileIndexTest, FallsBackFromDamagedSources) {
  add_checkpoint(kOriginal, 15, {1, 2});
  add_checkpoint(kOriginal, 35, {1, 4});
  EXPECT_THAT(plan_recovery({{1, 4}}), ElementsAre(Pair(31, 40)));
  images_.discard_source(kOriginal, CheckpointId{35});
  EXPECT_EQ(plan_recovery({{1, 4}}).front().first, 11);
  images_.discard_source(kOriginal, std::nullopt);
  EXPECT_THAT(images_.list_restorable_ranges(), IsEmpty());
}

}  // namespace
}  // namespace tessdb
