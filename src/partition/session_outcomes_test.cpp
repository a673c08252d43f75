#include "partition/session_outcomes.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// A linear search would decode 10^10 replies here.
TEST(SessionOutcomesTest, FindsEachOfManyRepliesWhileOthersAreAddedAndFreed) {
  constexpr std::uint32_t kRetainedCount = 50'000;
  SessionOutcomes session;
  for (std::uint32_t sequence = 0; sequence < 4 * kRetainedCount; ++sequence) {
    session.retain_reply({sequence, {}, std::to_string(sequence)});
    if (sequence > kRetainedCount) {
      const std::uint32_t oldest = sequence - kRetainedCount;
      session.free_replies_while(
          [&](const RetainedReply& reply) { return reply.sequence < oldest; });
      ASSERT_FALSE(session.find_reply(oldest - 1));
      ASSERT_EQ(session.find_reply(oldest).value().reply, std::to_string(oldest));
      ASSERT_EQ(session.find_reply(sequence).value().reply, std::to_string(sequence));
    }
  }
}

TEST(SessionOutcomesTest, FindsTheLatestReplyOfASequence) {
  SessionOutcomes session;
  EXPECT_FALSE(session.find_reply(7));
  for (const ByteView reply : {"revoked", "final"}) {
    session.retain_reply({7, {}, reply});
    EXPECT_EQ(session.find_reply(7).value().reply, reply);
  }
}

}  // namespace
}  // namespace tessdb
