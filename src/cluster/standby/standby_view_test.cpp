#include "cluster/standby/standby_view.h"

#include <gmock/gmock.h>

#include "cluster/durability/test_view.h"

namespace tessdb {
namespace {

TEST(StandbyViewTest, EveryGroupGetsPartitionsWhileThereAreEnough) {
  for (const std::uint32_t partition_count : {1, 2, 3, 7, 100}) {
    const Topology topology =
        make_standby_topology(Topology::make_uniform({.group_count = 3}), partition_count);
    EXPECT_TRUE(is_well_formed(topology)) << partition_count;
    EXPECT_EQ(topology.get_partition_count(), partition_count);
    EXPECT_EQ(list_groups_without_epoch(topology, {}, {}).size(), std::min(partition_count, 3U));
  }
}

TEST(StandbyViewTest, OnlyEpochsBeforeAForkOrOfAnotherGenerationHaveOneHistory) {
  View primary = make_test_view(1);
  primary.forks = {{.generation = 2}};
  EXPECT_FALSE(check_common_history(primary, {2, 5}).is_ok());
  primary.forks.front().bounds = ForkBounds{.last_common_epoch = {2, 5}};
  EXPECT_TRUE(check_common_history(primary, {2, 5}).is_ok());
  EXPECT_FALSE(check_common_history(primary, {2, 6}).is_ok());
  EXPECT_TRUE(check_common_history(primary, {1, 9}).is_ok());
  EXPECT_TRUE(check_common_history(primary, {102, 9}).is_ok());
}

TEST(StandbyViewTest, PromotionLosesExactlyTheEpochsAfterItsOwn) {
  StandbyDescription standby{.pairing = {5}, .primary_view = make_test_view(1)};
  standby.topology = standby.primary_view.topology;
  standby.primary_view.restart_epochs = {{1, 9}};
  const View view =
      make_promoted_view(standby, {1, 7}, {{{0}, {1}}, {{1}, {1}}, {{2}, {2}}}, false);
  EXPECT_TRUE(is_well_formed(view));
  EXPECT_FALSE(is_epoch_lost(view.restart_epochs, {1, 7}));
  for (const Epoch epoch : {Epoch{1, 8}, Epoch{2, 1}, Epoch{3, 1}}) {
    EXPECT_TRUE(is_epoch_lost(view.restart_epochs, epoch)) << to_string(epoch);
  }
}

}  // namespace
}  // namespace tessdb
