#include "cluster/durability/disk_summary.h"

#include <gtest/gtest.h>

#include "cluster/durability/test_view.h"

namespace tessdb {
namespace {

DiskSummary make_summary(Epoch watermark, Term covered_term = {1}) {
  return {WatermarkState::kValid, watermark, covered_term};
}

TEST(DiskSummaryTest, RestartEpochIsTheHighestWatermarkThatIsNotLost) {
  View view = make_test_view(1);
  const DiskSummaries summaries{{{1}, make_summary({1, 8})}, {{2}, make_summary({1, 5})}};
  EXPECT_EQ(choose_restart_epoch(view, summaries), (Epoch{1, 8}));
  view.restart_epochs = {{1, 7}};
  EXPECT_EQ(choose_restart_epoch(view, summaries), (Epoch{1, 7}));
}

TEST(DiskSummaryTest, ANewlyAdmittedSurvivorDoesNotCoverTheDurableEpochAlone) {
  View view = make_test_view(1);
  view.groups[0].live.pop_back();
  view.live_since[1] = {4};
  EXPECT_FALSE(covers_durable_epoch(view, {{{1}, make_summary({1, 8}, {3})}}));
  EXPECT_TRUE(covers_durable_epoch(view, {{{1}, make_summary({1, 9}, {4})}}));
  EXPECT_TRUE(
      covers_durable_epoch(view, {{{1}, make_summary({1, 8}, {3})}, {{2}, make_summary({1, 9})}}));
}

TEST(DiskSummaryTest, AnEvictedNodeDoesNotReplaceTheLastReplicasWatermark) {
  View view = make_test_view(1);
  view.groups[0].live.pop_back();
  for (const WatermarkState state : {WatermarkState::kAbsent, WatermarkState::kDamaged}) {
    EXPECT_FALSE(covers_durable_epoch(view, {{{1}, {state}}, {{2}, make_summary({1, 5})}}));
  }
}

TEST(DiskSummaryTest, DisksWithoutAWatermarkSufficeOnlyIfAllRespond) {
  const View view = make_test_view(1);
  EXPECT_FALSE(covers_durable_epoch(view, {{NodeId{1}, DiskSummary{}}}));
  EXPECT_TRUE(covers_durable_epoch(view, {{NodeId{1}, DiskSummary{}}, {NodeId{2}, DiskSummary{}}}));
}

}  // namespace
}  // namespace tessdb
