#include "client/stream/epoch_merger.h"

#include <gtest/gtest.h>

#include "protocol/version.h"

namespace tessdb {
namespace {

// Merges epoch 1.6 after a point at 1.5 with a staged write, and returns the next resume epoch.
Epoch merge_epoch_with_staged_write(ProtocolVersion active_version) {
  const Epoch epoch{1, 5};
  const auto point = std::make_shared<const ResumePoint>(
      ResumePoint{epoch, {{{Term{1}, 10}, epoch, Epoch{1, 7}}}, {}, {{TableId{9}, "write"}}});
  EpochMerger merger({std::make_shared<const SubscriptionIdentity>(), point, epoch, epoch, {}}, 1);
  const std::string payload = encode_to_string(EpochCloseRecord{{1, 6}});
  Buffer records;
  append_log_record(
      records, {.type = RecordType::kEpochClose, .position = {Term{1}, 11}, .payload = payload});
  EXPECT_TRUE(merger.get_decoder({0}).decode_records(records.get_view(), {}).is_ok());
  View view;
  view.active_version = active_version;
  const auto batch = merger.merge_batch(view);
  return batch.is_ok() && *batch != nullptr ? (*batch)->resume_point->epoch : Epoch{};
}

TEST(EpochMergerTest, ResumePointPassesAStagedTableOnlyAfterTheFinalization) {
  EXPECT_EQ(merge_epoch_with_staged_write(ProtocolVersion{5}), (Epoch{1, 5}));
  EXPECT_EQ(merge_epoch_with_staged_write(kVersion6), (Epoch{1, 6}));
}

}  // namespace
}  // namespace tessdb
