#include "engine/partition/retained_replies.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// A linear search would decode 10^10 replies here.
TEST(RetainedRepliesTest, FindsEachOfManyRepliesWhileOthersAreAddedAndFreed) {
  constexpr std::uint32_t kRetainedCount = 50'000;
  RetainedReplies replies;
  for (std::uint32_t sequence = 0; sequence < 4 * kRetainedCount; ++sequence) {
    replies.add_reply({sequence, {}, std::to_string(sequence)});
    if (sequence > kRetainedCount) {
      const std::uint32_t oldest = sequence - kRetainedCount;
      replies.free_replies_while(
          [&](const RetainedReply& reply) { return reply.sequence < oldest; });
      ASSERT_FALSE(replies.find_reply(oldest - 1));
      ASSERT_EQ(replies.find_reply(oldest).value().reply, std::to_string(oldest));
      ASSERT_EQ(replies.find_reply(sequence).value().reply, std::to_string(sequence));
    }
  }
}

TEST(RetainedRepliesTest, FindsTheLatestReplyOfASequence) {
  RetainedReplies replies;
  EXPECT_FALSE(replies.find_reply(7));
  for (const ByteView reply : {"revoked", "final"}) {
    replies.add_reply({7, {}, reply});
    EXPECT_EQ(replies.find_reply(7).value().reply, reply);
  }
}

TEST(RetainedRepliesTest, ErasesOnlyTheReplyOfItsSequence) {
  RetainedReplies replies;
  for (std::uint32_t sequence = 0; sequence < 5; ++sequence) {
    replies.add_reply({sequence, {}, std::to_string(sequence)});
  }
  for (const std::uint32_t sequence : {1, 9, 4, 3}) {
    replies.erase_reply(sequence);
    EXPECT_FALSE(replies.find_reply(sequence));
  }
  replies.add_reply({4, {}, "a longer one"});
  EXPECT_EQ(replies.find_reply(2).value().reply, "2");
  replies.add_reply({5, {}, "5"});
  replies.add_reply({6, {}, "6"});
  replies.free_replies_while([](const RetainedReply& reply) { return reply.sequence < 6; });
  EXPECT_FALSE(replies.find_reply(5));
  EXPECT_EQ(replies.find_reply(6).value().reply, "6");
}

}  // namespace
}  // namespace tessdb
