#include "engine/partition/outcome_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tessdb {
namespace {

constexpr SessionId kSession{{1, 1}, 9};

TEST(OutcomeTableTest, KeepsOutcomesThatArriveOutOfOrder) {
  OutcomeTable table(kMiB);
  EXPECT_TRUE(table.add_outcome({{kSession, 70'000}, true, {}, {"late"}}, {1, 2}));
  EXPECT_TRUE(table.add_outcome({{kSession, 3}, false, {}, {"early"}}, {1, 3}));
  EXPECT_FALSE(table.add_outcome({{kSession, 3}, true}, {1, 3}));
  const SequenceOutcomes& outcomes = *table.find_session(kSession);
  EXPECT_EQ(outcomes.count_outcomes(), 2);
  for (const std::uint32_t sequence : {4, 69'999, 70'001}) {
    EXPECT_EQ(outcomes.find_outcome(sequence), std::nullopt);
  }
  EXPECT_EQ(outcomes.find_outcome(70'000), true);
  EXPECT_EQ(outcomes.find_outcome(3), false);
  EXPECT_EQ(table.find_reply(kSession, 3).value().reply, "early");
}

TEST(OutcomeTableTest, RevokedOutcomeDoesNotSupplyTheReply) {
  OutcomeTable table(kMiB);
  table.add_outcome({{kSession, 0}, true}, {1, 1});
  table.add_outcome({{kSession, 1}, true, {}, {"revoked"}}, {1, 1});
  table.remove_outcome(kSession, 1);
  table.add_outcome({{kSession, 1}, false, {}, {"final"}}, {1, 1});
  EXPECT_EQ(table.find_reply(kSession, 1).value().reply, "final");
}

TEST(OutcomeTableTest, AnExpiredSessionGetsNoOutcomeThatWouldNeedAnUndo) {
  OutcomeTable table(kMiB);
  table.set_expiry_epoch({1, 2});
  EXPECT_FALSE(table.add_outcome({{kSession, 0}, true}, {1, 3}));
  EXPECT_EQ(table.get_session_count(), 0);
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

OutcomeTable copy_through_pieces(const OutcomeTable& table, std::size_t piece_bytes) {
  OutcomeTable copy(kMiB);
  for (std::optional<SessionId> next = SessionId(); next;) {
    Buffer piece;
    next = table.write_sessions(*next, piece_bytes, piece);
    EXPECT_EQ(to_string(copy.install_sessions(piece.get_view())), "ok");
  }
  return copy;
}

TEST(OutcomeTableTest, SessionWithEverySecondIdUnusedSurvivesEncoding) {
  for (const std::uint32_t gap_count : {1023, 1024, 2047, 2048, 2049, 4095, 4096, 4097, 40'000}) {
    OutcomeTable table(kMiB);
    for (std::uint32_t index = 0; index < gap_count; ++index) {
      table.add_outcome({{kSession, 2 * index + 1}, index % 3 != 0}, {1, 1});
    }
    const OutcomeTable copy = copy_through_pieces(table, kKiB);
    const SequenceOutcomes& outcomes = *copy.find_session(kSession);
    for (std::uint32_t index = 0; index < gap_count; ++index) {
      ASSERT_EQ(outcomes.find_outcome(2 * index), std::nullopt) << gap_count;
      ASSERT_EQ(outcomes.find_outcome(2 * index + 1), index % 3 != 0) << gap_count;
    }
  }
}

TEST(OutcomeTableTest, ClosedSessionsKeepTheirOutcomesInAFewBytes) {
  constexpr std::uint64_t kSessionCount = 30'000;
  const auto get_id = [](std::uint64_t index) {
    return SessionId{{1, 1'000'000 + index / 100}, index * 0x9E3779B97F4A7C15};
  };
  OutcomeTable table(kMiB);
  for (std::uint64_t index = 0; index < kSessionCount; ++index) {
    table.add_outcome({{get_id(index), 0}, index % 10 != 0, {}, {"reply"}}, {1, 1});
    table.free_acknowledged_replies(get_id(index), 1);
  }
  EXPECT_EQ(table.get_active_session_count(), 0);
  EXPECT_EQ(table.get_session_count(), kSessionCount);
  EXPECT_LT(table.get_archive_bytes(), 32 * kSessionCount);
  for (std::uint64_t index = 0; index < kSessionCount; ++index) {
    ASSERT_EQ(table.find_session(get_id(index))->find_outcome(0), index % 10 != 0);
  }
  table.set_expiry_epoch({2, 1});
  while (table.free_expired_sessions()) {
  }
  EXPECT_EQ(table.get_session_count(), 0);
  EXPECT_EQ(table.get_archive_bytes(), 0);
}

// Applies random operations to an OutcomeTable and to a map.
class OutcomeTableModelTest : public testing::TestWithParam<int> {
 protected:
  void run_random_operation() {
    // Most writes go to a few long sessions, whose entries are larger than a page.
    const std::uint64_t nonce = random_() % (random_() % 4 == 0 ? 400 : 3);
    const SessionId id{{1, 50 - nonce % 50}, nonce};
    const auto sequence = static_cast<std::uint32_t>(random_() % 5000);
    const auto expected = outcomes_.find({id, sequence});
    const std::uint64_t choice = random_() % 1000;
    if (choice == 0) {
      table_.free_replies_before({1, 2});
    } else if (choice == 1) {
      table_ = copy_through_pieces(table_, random_() % 3000);
    } else if (choice < 30) {
      table_.free_acknowledged_replies(id, kMaxSequence);
    } else if (choice < 300 && expected != outcomes_.end()) {
      table_.remove_outcome(id, sequence);
      outcomes_.erase(expected);
    } else {
      const bool is_committed = choice % 2 == 0;
      ASSERT_EQ(table_.add_outcome({{id, sequence}, is_committed, {}, {"reply"}}, {1, 1}),
                outcomes_.emplace(std::pair(id, sequence), is_committed).second);
    }
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  OutcomeTable table_{kMiB};
  std::map<std::pair<SessionId, std::uint32_t>, bool> outcomes_;
};

TEST_P(OutcomeTableModelTest, MatchesAMapAcrossArchivingSnapshotsAndExpiry) {
  for (int count = 0; count < 15'000 && !HasFailure(); ++count) {
    run_random_operation();
  }
  constexpr Epoch kExpiryEpoch{1, 20};
  table_.set_expiry_epoch(kExpiryEpoch);
  while (table_.free_expired_sessions()) {
  }
  std::map<SessionId, std::uint64_t> outcome_counts;
  for (const auto& [key, is_committed] : outcomes_) {
    const SequenceOutcomes* session = table_.find_session(key.first);
    ASSERT_EQ(session == nullptr, key.first.opening_epoch < kExpiryEpoch);
    if (session != nullptr) {
      ASSERT_EQ(session->find_outcome(key.second), is_committed);
      ++outcome_counts[key.first];
    }
  }
  for (const auto& [id, outcome_count] : outcome_counts) {
    EXPECT_EQ(table_.find_session(id)->count_outcomes(), outcome_count);
  }
  table_.free_replies_before({1, 2});
  EXPECT_EQ(table_.get_reply_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutcomeTableModelTest, testing::Range(0, 3));

TEST(OutcomeTableTest, CopyKeepsAMarkedReplyAfterAnAcknowledgement) {
  OutcomeTable table(kMiB);
  table.add_outcome({{kSession, 1, 1}, true, {}, {"ordinary"}}, {1, 1});
  table.add_outcome({{kSession, 0, kKeepResultMarker}, true, {}, {"marked"}}, {1, 1});
  Buffer piece;
  table.write_sessions({}, kMiB, piece);
  OutcomeTable copy(kMiB);
  ASSERT_TRUE(copy.install_sessions(piece.get_view()).is_ok());
  EXPECT_EQ(copy.get_reply_bytes(), table.get_reply_bytes());
  copy.free_acknowledged_replies(kSession, 2);
  EXPECT_TRUE(copy.find_reply(kSession, 0));
  EXPECT_FALSE(copy.find_reply(kSession, 1));
}

TEST(OutcomeTableTest, RevocationRemovesItsOwnReplyAndNoOther) {
  for (const std::uint32_t marker : {0U, kKeepResultMarker}) {
    OutcomeTable table(kMiB);
    table.add_outcome({{kSession, 0, marker}, true, {}, {"confirmed"}}, {1, 1});
    const std::size_t confirmed_bytes = table.get_reply_bytes();
    table.add_outcome({{kSession, 1, marker}, true, {}, {"revoked"}}, {1, 1});
    table.remove_outcome(kSession, 1);
    EXPECT_EQ(table.get_reply_bytes(), confirmed_bytes);
    table.add_outcome({{kSession, 1}, true}, {1, 2});  // A record on disk may have no reply.
    EXPECT_FALSE(table.find_reply(kSession, 1));
    EXPECT_EQ(table.find_reply(kSession, 0).value().reply, "confirmed");
  }
}

TEST(OutcomeTableTest, DropsTheUndoneRepliesOfAnEarlierRelease) {
  const std::string replies =
      encode_to_string(RetainedReply{0, {1, 1}, "confirmed"}, RetainedReply{1, {1, 1}, "revoked"},
                       RetainedReply{2, {1, 1}, "revoked"}, RetainedReply{kKeepResultMarker},
                       RetainedReply{1, {1, 2}, "final"});
  OutcomeTable table(kMiB);
  ASSERT_TRUE(table
                  .install_sessions(encode_to_string(
                      StoredSession{kSession, encode_to_string(SequenceOutcomes(2)), replies}))
                  .is_ok());
  EXPECT_EQ(table.find_reply(kSession, 0).value().reply, "confirmed");
  EXPECT_EQ(table.find_reply(kSession, 1).value().reply, "final");
  table.add_outcome({{kSession, 2}, true}, {1, 2});
  EXPECT_FALSE(table.find_reply(kSession, 2));
  Buffer piece;
  table.write_sessions({}, kMiB, piece);
  EXPECT_EQ(piece.get_view().find("revoked"), ByteView::npos);
}

TEST(OutcomeTableTest, SessionsOfAllOwnersExpireByTheirOpeningEpochs) {
  const auto get_id = [](std::uint64_t index) {
    return add_owner_tag({{1, index}, index << 8}, 5);
  };
  OutcomeTable table(kMiB);
  for (std::uint64_t index = 1; index <= 2000; ++index) {
    table.add_outcome({{get_id(index), 0}, true}, {1, index});
  }
  table.set_expiry_epoch({1, 1501});
  while (table.free_expired_sessions()) {
  }
  EXPECT_LT(table.get_session_count(), 600);
  EXPECT_TRUE(table.is_expired(get_id(1500)));
  const OutcomeTable copy = copy_through_pieces(table, kKiB);
  EXPECT_EQ(copy.get_session_count(), 500);
  EXPECT_EQ(copy.find_session(get_id(1501))->find_outcome(0), true);
}

TEST(OutcomeTableTest, KeepsTheEpochsOfABoundedNumberOfConfirmedCommits) {
  OutcomeTable table(kMiB);
  constexpr std::uint32_t kCount = RecentCommits::kMaxCount + 2;
  for (std::uint32_t sequence = 0; sequence < kCount; ++sequence) {
    table.add_outcome({{kSession, sequence}, true}, {1, sequence});
  }
  table.remove_outcome(kSession, kCount - 1);
  const RecentCommits& commits = table.get_recent_commits();
  EXPECT_EQ(commits.find_epoch(kSession, 1), std::nullopt);
  EXPECT_EQ(commits.find_epoch(kSession, 2), (Epoch{1, 2}));
  EXPECT_EQ(commits.find_epoch(kSession, kCount - 1), std::nullopt);
}

}  // namespace
}  // namespace tessdb
