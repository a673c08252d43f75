#include "partition/outcome_table.h"

#include <gtest/gtest.h>

#include <random>

namespace tessdb {
namespace {

constexpr SessionId kSession{{1, 1}, 9};

TEST(OutcomeTableTest, KeepsOutcomesThatArriveOutOfOrder) {
  OutcomeTable table(kMiB);
  EXPECT_TRUE(table.add_outcome({{kSession, 70'000}, true, {}, {"late"}}, {1, 2}));
  EXPECT_TRUE(table.add_outcome({{kSession, 3}, false, {}, {"early"}}, {1, 3}));
  EXPECT_FALSE(table.add_outcome({{kSession, 3}, true}, {1, 3}));
  const SessionOutcomes& session = *table.find_session(kSession);
  EXPECT_EQ(session.get_outcome_count(), 2);
  EXPECT_FALSE(session.has_outcome(4) || session.has_outcome(69'999) ||
               session.has_outcome(70'001));
  EXPECT_TRUE(session.has_outcome(70'000) && session.is_committed(70'000));
  EXPECT_FALSE(session.is_committed(3));
  EXPECT_EQ(session.find_reply(3).value().reply, "early");
}

TEST(OutcomeTableTest, RevokedOutcomeDoesNotSupplyTheReply) {
  OutcomeTable table(kMiB);
  table.add_outcome({{kSession, 0}, true}, {1, 1});
  table.add_outcome({{kSession, 1}, true, {}, {"revoked"}}, {1, 1});
  table.remove_outcome(kSession, 1);
  table.add_outcome({{kSession, 1}, false, {}, {"final"}}, {1, 1});
  EXPECT_EQ(table.find_session(kSession)->find_reply(1).value().reply, "final");
}

TEST(OutcomeTableTest, BoundsTheRepliesOfClientsThatNeverAcknowledge) {
  constexpr std::size_t kLimit = 64 * kKiB;
  OutcomeTable table(kLimit);
  const std::string reply(1000, 'x');
  for (std::uint64_t nonce = 0; nonce < 10; ++nonce) {
    for (std::uint32_t sequence = 0; sequence < 100; ++sequence) {
      table.add_outcome({{{{1, 1}, nonce}, sequence}, true, {}, {reply}}, {1, 1});
    }
    EXPECT_LE(table.get_reply_bytes(), std::min(kLimit, (nonce + 1) * kLimit / 4));
  }
  table.free_replies_before({1, 2});
  EXPECT_EQ(table.get_reply_bytes(), 0);
}

TEST(OutcomeTableTest, NeedsLessThanAQuarterByteForEachOutcome) {
  constexpr std::uint32_t kCount = 1U << 20;
  for (const unsigned abort_percent : {1U, 50U}) {
    OutcomeTable table(kMiB);
    std::mt19937 random(abort_percent);
    for (std::uint32_t index = 0; index < kCount; ++index) {
      table.add_outcome({{kSession, index ^ 7, index}, random() % 100 >= abort_percent}, {1, 1});
    }
    Buffer encoded;
    EXPECT_EQ(table.write_sessions({}, kMiB, encoded), std::nullopt);
    EXPECT_LT(encoded.size(), kCount / 4);
  }
}

}  // namespace
}  // namespace tessdb
