#include "protocol/commit_proof.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

constexpr Member kFormerPrimary{{1}, {1}};
constexpr Member kFormerWitness{kArbitratorId, {9}};
constexpr Member kFirstWitness{{3}, {3}};
constexpr Member kSecondWitness{{4}, {4}};

// The arbitrator has witnessed group 0 from term 2, and the nodes of group 1 from term 5.
class CommitProofTest : public testing::Test {
 protected:
  CommitProofTest() {
    view_.groups = {{.term = {9},
                     .witnesses = {kFirstWitness, kSecondWitness},
                     .witness_term = {5},
                     .former_witnesses = {{{2}, {kFormerWitness}}}},
                    {}};
  }

  void add_seal(SealState state, LogPosition end, Term return_term) {
    view_.groups[0].seal = {.state = state, .return_term = return_term};
    view_.groups[0].seal->partitions.resize(view_.topology.get_partition_count(), {.end = end});
  }

  bool is_complete(LogPosition end, const std::map<Member, LogPosition>& log_ends,
                   CommitEvidence evidence = {}) {
    evidence.end = end;
    evidence.find_log_end = [&](Member member) {
      return log_ends.contains(member) ? std::optional(log_ends.at(member)) : std::nullopt;
    };
    return has_all_commits(view_, view_.topology.list_partitions(GroupId{0}).front(), evidence);
  }

  View view_{.topology = Topology::make_uniform({.group_count = 2})};
};

TEST_F(CommitProofTest, OneIncludedWitnessOfTheLastSetSuffices) {
  EXPECT_FALSE(is_complete({{5}, 20}, {}));
  EXPECT_FALSE(is_complete({{5}, 20}, {{kFirstWitness, {{5}, 21}}}));
  EXPECT_TRUE(is_complete({{5}, 20}, {{kFirstWitness, {{5}, 21}}, {kSecondWitness, {{5}, 20}}}));
}

TEST_F(CommitProofTest, LaterTermOutranksLongerLog) {
  EXPECT_FALSE(is_complete({{5}, 20}, {{kFirstWitness, {{6}, 15}}}));
  EXPECT_TRUE(is_complete({{6}, 15}, {{kFirstWitness, {{5}, 20}}}));
}

TEST_F(CommitProofTest, NeedsEachSetSinceTheTermOfTheLastRecord) {
  EXPECT_FALSE(is_complete({{3}, 10}, {{kFirstWitness, {}}}));
  EXPECT_FALSE(is_complete({{3}, 10}, {{kFormerWitness, {{3}, 10}}}));
  EXPECT_TRUE(is_complete({{3}, 10}, {{kFirstWitness, {}}, {kFormerWitness, {{3}, 10}}}));
}

TEST_F(CommitProofTest, OnlySuspensionCoversTheTermsBeforeTheFirstSet) {
  const std::map<Member, LogPosition> log_ends{{kFirstWitness, {}}, {kFormerWitness, {}}};
  EXPECT_FALSE(is_complete({{1}, 10}, log_ends));
  EXPECT_TRUE(is_complete({{1}, 10}, log_ends, {.suspension_term = {2}}));
}

TEST_F(CommitProofTest, CloseOfTheRestartEpochCoversTheEarlierGenerations) {
  const std::map<Member, LogPosition> log_ends{{kFirstWitness, {}}, {kFormerWitness, {}}};
  view_.restart_epochs = {{1, 7}};
  view_.generation_term = {2};
  EXPECT_FALSE(is_complete({{1}, 10}, log_ends, {.closed_epoch = {1, 6}}));
  EXPECT_TRUE(is_complete({{1}, 10}, log_ends, {.closed_epoch = {1, 7}}));
  view_.restart_epochs.resize(1 + kMaxDiscardedGenerationCount, {1, 7});
  EXPECT_FALSE(is_complete({{1}, 10}, log_ends, {.closed_epoch = {1, 7}}));
}

TEST_F(CommitProofTest, ReplicaSetsSufficeIfEachHasAnIncludedMember) {
  const std::map<Member, LogPosition> log_ends{{kFormerPrimary, {{1}, 10}}};
  EXPECT_TRUE(is_complete({{1}, 10}, log_ends, {.replica_sets = {{kFormerPrimary}}}));
  EXPECT_FALSE(is_complete({{1}, 9}, log_ends, {.replica_sets = {{kFormerPrimary}}}));
  EXPECT_FALSE(is_complete({{1}, 10}, log_ends, {.replica_sets = {{kFormerPrimary}, {}}}));
}

TEST_F(CommitProofTest, LogMustReachTheSealEvenIfNoWitnessDoes) {
  add_seal(SealState::kSealed, {{5}, 20}, {});
  EXPECT_FALSE(is_complete({{5}, 19}, {{kFirstWitness, {{5}, 19}}}));
}

TEST_F(CommitProofTest, RecordsThatTheSealHasDiscardedDoNotCount) {
  add_seal(SealState::kResumed, {{3}, 20}, {8});
  EXPECT_TRUE(is_complete({{3}, 20}, {{kFirstWitness, {{5}, 22}}}));
  EXPECT_FALSE(is_complete({{5}, 22}, {{kFirstWitness, {{5}, 22}}}));
  EXPECT_FALSE(is_complete({{3}, 20}, {{kFirstWitness, {{8}, 21}}}));
}

}  // namespace
}  // namespace tessdb
