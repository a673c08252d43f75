#include <gtest/gtest.h>

#include "engine/partition/partition_state.h"

namespace tessdb {
namespace {

class DiskRecordsTest : public testing::Test {
 protected:
  template <typename Record>
  void append_record(const Record& record) {
    const std::string payload = encode_to_string(record);
    const LogRecord log_record{Record::kType, {{1}, ++lsn_}, payload};
    state_.apply_record(log_record, false);
    append_log_record(records_, log_record);
  }

  static StateDigest compute_digest(PartitionState& state) {
    state.apply_record({kDigestRecordType, {}, {}}, false);
    while (state.run_background_step(kKiB)) {
    }
    return state.get_digest(0).value();
  }

  PartitionState state_{1, kMiB};
  Buffer records_;
  Lsn lsn_ = 0;
};

TEST_F(DiskRecordsTest, OnlyForgottenDecisionsLoseTheirRemoteEffects) {
  const std::string effects(1000, 'e');
  for (std::uint32_t number = 0; number < 3; ++number) {
    append_record(DecisionRecord{.attempt = {.transaction_number = number},
                                 .prepares = {{{1}, {}}},
                                 .remote_effects = effects,
                                 .outcome = OutcomeRecord{{{{1, 1}, 7}, number}, true}});
  }
  const std::size_t decision_bytes = records_.size();
  const StateDigest expected_digest = compute_digest(state_);
  Buffer storage;
  EXPECT_EQ(state_.trim_disk_records(records_.get_view(), storage), records_.get_view());
  append_record(ForgetDecisionsRecord{{{.transaction_number = 0}, {.transaction_number = 2}}});

  ByteView trimmed =
      state_.trim_disk_records(records_.get_view().substr(0, decision_bytes), storage);
  EXPECT_LT(trimmed.size(), decision_bytes - 2 * effects.size());
  PartitionState restored(2, kMiB);
  while (const std::optional<LogRecord> record = consume_log_record(trimmed)) {
    ASSERT_TRUE(restored.replay_record(*record, {}).is_ok());
  }
  EXPECT_TRUE(trimmed.empty());
  EXPECT_EQ(restored.get_decisions().at({.transaction_number = 1}).remote_effects, effects);
  EXPECT_EQ(compute_digest(restored), expected_digest);
}

}  // namespace
}  // namespace tessdb
