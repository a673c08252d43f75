#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

TEST_P(ScenarioTest, UnreadableBlockOfAnyFileIsRepairedFromAPeer) {
  start_cluster();
  for (const std::string_view prefix : {"log-", "checkpoint-", "watermark", "voter."}) {
    for (const std::uint64_t offset : {std::size_t{0}, kDiskBlockSize}) {
      SCOPED_TRACE(fmt::format("{} at offset {}", prefix, offset));
      Call write = commit_write({.is_durable = true});
      run_for(options_.config.durability.checkpoint_interval);
      crash_nodes({kA});
      for (const auto& [name, content] : get_disk(kA).get_image()) {
        if (name.starts_with(prefix)) {
          get_disk(kA).make_byte_unreadable(name, offset);
        }
      }
      start_nodes({kA});
      serve_from(kA);
      EXPECT_EQ(read_field(key_, history::kStamp), write.id);
      start_nodes(peers_);
      wait_until_healthy();
    }
  }
  EXPECT_GT(get_counter("damaged_files_total"), 0);
  EXPECT_GT(get_counter("damaged_voter_files_total"), 0);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, ReadErrorsOfAWholeDiskDiscardNoFile) {
  start_cluster();
  serve_from(kA);
  Call write = commit_write({.is_durable = true});
  crash_nodes({kA});
  Disk& disk = get_disk(kA);
  disk.set_observer([&disk](DiskOperation operation, const std::string& name) {
    disk.get_conditions().is_failing |=
        operation == DiskOperation::kRead && name.starts_with("log-");
  });
  start_nodes({kA});
  run_for(3s);
  ASSERT_TRUE(disk.get_conditions().is_failing);
  disk.set_observer(nullptr);
  cluster_->end_faults();
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_counter("damaged_files_total"), 0);
}

}  // namespace
}  // namespace tessdb::sim
