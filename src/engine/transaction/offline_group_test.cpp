#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"
#include "protocol/seal_messages.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Gt;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Lt;

// Group 0, with partitions 0 and 1, goes offline. Partitions 2 and 3 hold its logs.
struct OfflineGroupTest : ::testing::Test, AccountCluster {
  static constexpr GroupId kGroup{0};
  static constexpr Term kSealTerm{2};

  static Seal make_seal(SealState state, const DecisionMap& decisions = {}) {
    Seal seal{state, kSealTerm};
    for (const std::uint16_t partition : {0, 1}) {
      seal.partitions.push_back({.log = {{partition}, kSealTerm},
                                 .holder = {static_cast<std::uint16_t>(partition + 2)},
                                 .decisions = encode_to_string(decisions)});
    }
    return seal;
  }

  template <typename M>
  std::vector<M> list_held_messages() {
    std::vector<M> messages;
    for (const SentFrame& frame : held_frames) {
      if (frame.type == M::kType) {
        messages.push_back(decode<M>(frame.payload).value());
      }
    }
    return messages;
  }

  void start_sealing() {
    should_hold = [](const SentFrame& frame) {
      return frame.type == WitnessTailRequest::kType || frame.type == WitnessEndRequest::kType ||
             frame.type == SealedLogReport::kType;
    };
    announce_epoch(6, 4);
    install_seal(kGroup, make_seal(SealState::kSealing));
  }

  // Answers the requests of partition 2 for the end of the log.
  void report_log_end(Lsn lsn) {
    const Endpoint worker = get_primary({2}).endpoint;
    for (const WitnessEndRequest& request : list_held_messages<WitnessEndRequest>()) {
      if (request.holder.value == 2) {
        deliver_frame(
            {worker, worker, WitnessEndResponse::kType,
             encode_to_string(WitnessEndResponse{{2}, request.log, request.number, {{1}, lsn}})});
      }
    }
    run_until_idle();
  }

  // Answers the last request of partition 2 with `records`, which follow LSN `base_lsn`.
  void answer_holder(Lsn base_lsn, const std::vector<std::pair<RecordType, std::string>>& records) {
    std::vector<WitnessTailRequest> requests = list_held_messages<WitnessTailRequest>();
    std::erase_if(requests, [](const auto& request) { return request.holder.value != 2; });
    Buffer encoded;
    Lsn lsn = base_lsn;
    for (const auto& [type, payload] : records) {
      append_log_record(encoded, {type, {{1}, ++lsn}, payload});
    }
    const WitnessTailRequest& request = requests.at(requests.size() - 1);
    const WitnessTailResponse response{
        {2}, request.log, {{1}, base_lsn}, {{1}, lsn}, {encoded.get_view()}};
    const Endpoint worker = get_primary({2}).endpoint;
    deliver_frame({worker, worker, WitnessTailResponse::kType, encode_to_string(response)});
    run_until_idle();
  }

  template <typename Record>
  static std::pair<RecordType, std::string> make_record(const Record& record) {
    return {Record::kType, encode_to_string(record)};
  }
  static auto make_close_record(Epoch closed_epoch, const EpochCloseDetails& details) {
    return make_record(EpochCloseRecord{closed_epoch, {encode_to_string(details)}});
  }
};

TEST_F(OfflineGroupTest, RefusesOnlyTransactionsThatNeedTheGroup) {
  hold_messages<Vote>();
  const RequestId waiting = send_program(make_transfer(ids[2], ids[0], 1));
  install_seal(kGroup, make_seal(SealState::kSealing));
  release_held_frames();
  for (const RequestId request : {waiting, send_program(make_transfer(ids[2], ids[1], 1)),
                                  send_program(make_read({ids[3], ids[0]}))}) {
    const auto refusal = get_answer<Refusal>(request);
    EXPECT_EQ(refusal.reason, RefusalReason::kGroupOffline);
    EXPECT_EQ(refusal.status.get_code(), ErrorCode::kUnavailable);
    EXPECT_THAT(refusal.status.get_message(), HasSubstr("group 0 is offline"));
  }
  EXPECT_EQ(find_code(send_program(make_transfer(ids[2], ids[3], 1))), ErrorCode::kOk);
}

TEST_F(OfflineGroupTest, RefusesAHandoffWhoseDeciderNeedsTheGroup) {
  install_seal(kGroup, make_seal(SealState::kSealing));
  const RequestId request = send_program(make_chained_update(ids[2], ids[3], ids[0]));
  ASSERT_EQ(find_refusal(request), RefusalReason::kGroupOffline);
  EXPECT_EQ(get_answer<Refusal>(request).status.get_code(), ErrorCode::kUnavailable);
  EXPECT_EQ(sum_counter("handoffs_total"), 1);
  EXPECT_EQ(count_prepares(), 0);
}

TEST_F(OfflineGroupTest, SealCommitsItsDecisionsAndAbortsOtherPrepares) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  const std::string decisions = encode_to_string(get_state({0}).collect_decisions().first);
  send_program(make_transfer(ids[0], ids[3], 40));
  install_seal(kGroup, make_seal(SealState::kSealing));
  EXPECT_EQ(count_prepares(), 2);
  install_seal(kGroup, make_seal(SealState::kSealed, decode<DecisionMap>(decisions).value()));
  EXPECT_EQ(count_prepares(), 0);
  EXPECT_THAT(get_values(send_program(make_read({ids[2], ids[3]}))), ElementsAre(130, 100));
}

TEST_F(OfflineGroupTest, SealDoesNotAnswerForAnAttemptOfALaterTerm) {
  fail_over({0});
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  install_seal(kGroup, make_seal(SealState::kSealed));
  EXPECT_EQ(count_prepares(), 1);
}

TEST_F(OfflineGroupTest, HomeKeepsADecisionUntilTheParticipantsReturnIsDurable) {
  install_seal(kGroup, make_seal(SealState::kResumed));
  EXPECT_EQ(find_code(send_program(make_transfer(ids[2], ids[0], 30))), ErrorCode::kOk);
  run_for(1s);
  EXPECT_EQ(count_prepares(), 0);
  EXPECT_EQ(get_state({2}).get_open_decisions().size(), 1);
  install_seal(kGroup, std::nullopt);
  run_for(1s);
  EXPECT_THAT(get_state({2}).get_open_decisions(), IsEmpty());
}

TEST_F(OfflineGroupTest, CloseRecordsRepeatDecisionsInProportionToTheLog) {
  std::map<RecordType, std::size_t>& appended_bytes = get_log({0}).appended_bytes;
  std::uint64_t epoch_number = 10;
  const auto measure_close_bytes = [&] {
    appended_bytes.clear();
    announce_epoch(++epoch_number, 0);
    return appended_bytes[RecordType::kEpochClose];
  };
  measure_close_bytes();
  hold_messages<CommitAcknowledgement>();
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(find_code(send_program(make_transfer(ids[0], ids[2], 0))), ErrorCode::kOk);
  }
  for (int index = 0; index < 20; ++index) {
    EXPECT_THAT(measure_close_bytes(), AllOf(Gt(0), Lt(100)));
  }
  for (int index = 0; index < 3000; ++index) {
    ASSERT_EQ(find_code(send_program(make_transfer(ids[0], ids[0], 0))), ErrorCode::kOk);
  }
  EXPECT_GT(measure_close_bytes(), 3000);
  EXPECT_LT(measure_close_bytes(), 100);
}

TEST(OutageTest, PausesTheRetentionOfOutcomes) {
  AccountCluster cluster({.outcome_retention = 40s});
  const TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 1));
  cluster.send_request(debit);
  cluster.install_outage(GroupId{0}, {{1, 100}, {1, 5100}});
  cluster.announce_epoch(5900);
  EXPECT_EQ(cluster.find_refusal(cluster.send_request(debit)), std::nullopt);
  cluster.announce_epoch(6100);
  EXPECT_EQ(cluster.find_refusal(cluster.send_request(debit)), RefusalReason::kSessionClosed);
}

TEST_F(OfflineGroupTest, HolderCopiesBackToTheWatermarkAndFindsTheDecisions) {
  const auto make_attempt = [](std::uint64_t number) { return AttemptId{{0}, {1}, number}; };
  start_sealing();
  report_log_end(25);
  answer_holder(
      20,
      {make_close_record({1, 5}, {{1, 7}, std::nullopt}),
       make_record(DecisionRecord{make_attempt(2)}),
       {RecordType::kEpochAdvance, encode_to_string(Epoch{1, 8})},
       make_record(DecisionRecord{make_attempt(3)}),
       make_record(ForgetDecisionsRecord{EncodedArray<Lsn>(encode_to_string(Lsn{11}, Lsn{22}))})});
  EXPECT_THAT(list_held_messages<SealedLogReport>(), IsEmpty());
  answer_holder(19, {make_close_record({1, 4}, {{1, 5},
                                                DecisionMap{{make_attempt(0), {{1, 3}}},
                                                            {make_attempt(1), {{1, 3}}}},
                                                {encode_to_string(Lsn{11}, Lsn{10})}})});

  const PartitionSeal copy = list_held_messages<SealedLogReport>().at(0).seal;
  EXPECT_EQ(copy.base.lsn, 19);
  EXPECT_EQ(copy.end.lsn, 25);
  EXPECT_EQ(copy.epoch.number, 8);
  EXPECT_EQ(copy.decisions, encode_to_string(DecisionMap{{make_attempt(1), {{1, 3}}},
                                                         {make_attempt(3), {{1, 8}}}}));
  Seal seal = make_seal(SealState::kSealed);
  seal.partitions[0] = copy;
  install_seal(kGroup, seal);
  fail_over({2});
  EXPECT_EQ(get_state({2}).get_sealed_logs().list_pieces(copy.log).size(), 2);
  install_seal(kGroup, std::nullopt);
  EXPECT_THAT(get_state({2}).get_sealed_logs().list_logs(), IsEmpty());
}

TEST_F(OfflineGroupTest, HolderWaitsForASlowPieceWithoutRepeatingItsRequest) {
  start_sealing();
  report_log_end(21);
  answer_holder(20, {make_close_record({1, 5}, {{1, 6}, DecisionMap{}})});
  const std::size_t request_count = list_held_messages<WitnessTailRequest>().size();
  run_for(10s);
  EXPECT_EQ(list_held_messages<WitnessTailRequest>().size(), request_count);
  answer_holder(19, {make_close_record({1, 4}, {{1, 5}, DecisionMap{}})});
  EXPECT_EQ(list_held_messages<SealedLogReport>().at(0).seal.end.lsn, 21);
}

TEST_F(OfflineGroupTest, HolderRepeatsARequestOnceALaterOneIsAnswered) {
  start_sealing();
  report_log_end(21);
  run_for(1s);
  report_log_end(21);
  run_for(1s);
  EXPECT_EQ(list_held_messages<WitnessTailRequest>().size(), 2);
}

TEST_F(OfflineGroupTest, ParticipantFetchesALargeDecisionFromTheHolder) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[3], 30));
  const auto [attempt, decision] = *get_state({0}).collect_decisions().first.begin();
  const std::string effects = encode_to_string(
      RemoteEffects{encode_to_string(RemoteWrite{PartitionId{1}, std::string(kMiB, 'x')})});
  const auto record = make_record(
      DecisionRecord{.attempt = attempt, .prepares = decision.prepares, .remote_effects = effects});
  start_sealing();
  report_log_end(21);
  answer_holder(19, {make_close_record({1, 4}, {{1, 5}, DecisionMap{}}), record});
  Seal seal = make_seal(SealState::kSealed);
  seal.partitions[0] = list_held_messages<SealedLogReport>().at(0).seal;
  EXPECT_LT(encode_to_string(seal).size(), kKiB);

  hold_messages<Resolution>();  // The first answer is lost.
  install_seal(kGroup, seal);
  EXPECT_EQ(count_prepares(), 1);
  hold_messages<SealedLogReport>();
  run_for(1s);
  EXPECT_THAT(get_values(send_program(make_read({ids[3]}))), ElementsAre(130));
}

}  // namespace
}  // namespace tessdb::transaction_testing
