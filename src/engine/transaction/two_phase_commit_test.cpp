#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct TwoPhaseCommitTest : ::testing::Test, AccountCluster {
  void TearDown() override {
    run_for(600ms);
    EXPECT_EQ(count_prepares(), 0);
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      EXPECT_TRUE(get_state(partition).get_open_decisions().empty());
    }
  }

  void learn_committed_versions() {
    read_balances();
    run_for(1ms);  // A read uses a snapshot of them.
  }

  void drop_held_frames() {
    held_frames.clear();
    should_hold = nullptr;
  }
};

TEST_F(TwoPhaseCommitTest, CommitsOrAbortsInAllPartitions) {
  EXPECT_THAT(get_values(send_program(make_transfer(ids[0], ids[2], 30))), ElementsAre(70));
  EXPECT_EQ(get_answer(send_program(make_transfer(ids[0], ids[2], 80))).failed_operation_index, 0);
  const std::int64_t absent = allocate_key({2});
  EXPECT_EQ(get_answer(send_program(make_transfer(ids[0], absent, 10))).failed_operation_index, 1);
  EXPECT_EQ(get_answer(send_program(make_transfer(ids[0], absent, 80))).failed_operation_index, 0);
  EXPECT_THAT(read_balances(), ElementsAre(70, 100, 130, 100));
}

TEST_F(TwoPhaseCommitTest, HomeOperationUsesARemoteResultUnderAnyCoordinator) {
  Program program;
  const auto source = program.read("account", {ids[2]}).returning_columns({"balance"});
  program.update("account", {ids[0]}).set("balance", column("balance") + source.get_result(0));
  for (const PartitionId home : {PartitionId{0}, PartitionId{2}, PartitionId{3}}) {
    TestRequest request = build_request(program);
    request.fields.header.partition = home;
    request.fields.identity = allocate_identity(home);
    EXPECT_EQ(find_code(send_request(request)), ErrorCode::kOk);
  }
  EXPECT_EQ(read_balances()[0], 400);
}

TEST_F(TwoPhaseCommitTest, HomeRowIsNotLockedWhileVotesArePending) {
  hold_messages<Vote>();
  const RequestId transfer = send_program(make_transfer(ids[0], ids[2], 30));
  EXPECT_THAT(get_values(send_program(make_debit(ids[0], 10))), ElementsAre(90));
  release_held_frames();
  EXPECT_THAT(get_values(transfer), ElementsAre(60));
}

TEST_F(TwoPhaseCommitTest, ReadWaitsOnlyForAPendingWriteOfItsColumns) {
  hold_messages<Resolution>();
  EXPECT_EQ(find_code(send_program(make_transfer(ids[0], ids[2], 30))), ErrorCode::kOk);
  EXPECT_EQ(find_code(send_program(make_read({ids[2]}, "note"))), ErrorCode::kOk);
  const RequestId local_read = send_program(make_read({ids[2]}));
  const RequestId remote_read = send_program(make_read({ids[0], ids[2]}));
  EXPECT_FALSE(find_code(local_read) || find_code(remote_read));
  release_held_frames();
  EXPECT_THAT(get_values(local_read), ElementsAre(130));
  EXPECT_THAT(get_values(remote_read), ElementsAre(70, 130));
}

TEST_F(TwoPhaseCommitTest, WaitersRunInArrivalOrder) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  const std::array debits = {send_program(make_debit(ids[2], 1)),
                             send_program(make_debit(ids[2], 2)),
                             send_program(make_debit(ids[2], 4))};
  release_held_frames();
  EXPECT_THAT(get_values(debits[0]), ElementsAre(129));
  EXPECT_THAT(get_values(debits[1]), ElementsAre(127));
  EXPECT_THAT(get_values(debits[2]), ElementsAre(123));
}

TEST_F(TwoPhaseCommitTest, WaiterThatTakesNoLockOvertakesWaitingPrepares) {
  hold_messages<Resolution>();
  for (const std::int64_t source : {ids[0], ids[1], ids[3]}) {
    send_program(make_transfer(source, ids[2], 10));
  }
  const RequestId debit = send_program(make_debit(ids[2], 1));
  release_held_frames();
  EXPECT_THAT(get_values(debit), ElementsAre(109));
  EXPECT_THAT(read_balances(), ElementsAre(90, 90, 129, 90));
}

TEST_F(TwoPhaseCommitTest, PrepareKeepsTheLockForWhichItWaitedLongerThanTheStallTimeout) {
  hold_messages<Resolution>();
  for (const std::int64_t source : {ids[0], ids[1], ids[3]}) {
    send_program(make_transfer(source, ids[2], 10));
  }
  run_for(20ms);
  release_held_frames();
  EXPECT_EQ(sum_counter("stalled_attempts_total"), 0);
  EXPECT_THAT(read_balances(), ElementsAre(90, 90, 130, 90));
}

TEST_F(TwoPhaseCommitTest, PacedVoteIsNotAStall) {
  get_primary({0}).pacing_delay = 50ms;
  hold_messages<Vote>();
  send_program(make_transfer(ids[0], ids[2], 10));
  send_program(make_debit(ids[2], 1));
  run_for(100ms);
  release_held_frames();
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
  EXPECT_THAT(read_balances(), ElementsAre(90, 100, 109, 100));
}

TEST_F(TwoPhaseCommitTest, AnyParticipantCanBeTheUnlockedHome) {
  hold_messages<Vote>();
  TestRequest request = build_request(make_transfer(ids[0], ids[2], 30));
  request.fields.header.partition = {2};
  request.fields.identity = allocate_identity({2});
  const RequestId transfer = send_request(request);
  EXPECT_THAT(get_values(send_program(make_debit(ids[2], 10))), ElementsAre(90));
  release_held_frames();
  EXPECT_THAT(get_values(transfer), ElementsAre(70));
  EXPECT_EQ(read_balances()[2], 120);
}

TEST_F(TwoPhaseCommitTest, WaiterIsRefusedAtItsDeadline) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  TestRequest debit = build_request(make_debit(ids[2], 1));
  debit.fields.header.timeout_milliseconds = 3;
  const RequestId waiting = send_request(debit);
  run_for(3ms);
  EXPECT_EQ(find_refusal(waiting), RefusalReason::kDeadlineExceeded);
  release_held_frames();
  EXPECT_EQ(read_balances()[2], 130);
}

TEST_F(TwoPhaseCommitTest, OppositeTransfersDoNotDeadlock) {
  hold_messages<Vote>();
  const RequestId forward = send_program(make_transfer(ids[0], ids[2], 30));
  const RequestId backward = send_program(make_transfer(ids[2], ids[0], 5));
  ASSERT_EQ(count_prepares(), 2);
  release_held_frames();
  run_for(1ms);
  EXPECT_EQ(find_code(forward), ErrorCode::kOk);
  EXPECT_EQ(find_code(backward), ErrorCode::kOk);
  EXPECT_EQ(sum_counter("attempt_retries_total"), 1);
  EXPECT_THAT(read_balances(), ElementsAre(75, 100, 125, 100));
}

TEST_F(TwoPhaseCommitTest, AgeFollowsTheClockOfTheClusterAndNotOfTheHost) {
  hold_messages<ParticipantRequest>();
  const auto start_transfer = [&](std::int64_t source) {
    send_program(make_transfer(source, ids[2], 30));
    return Decoder(held_frames.back().payload).read<ParticipantRequest>().age.start_microseconds;
  };
  const std::int64_t host_time = start_transfer(ids[0]);
  broadcast_message(ClusterTimeUpdate{.age_clock_offset_microseconds = 5'000'000});
  EXPECT_EQ(start_transfer(ids[1]), host_time + 5'000'000);
}

TEST_F(TwoPhaseCommitTest, OvertakenReadFallsBackToLocks) {
  hold_messages<Vote>();
  const RequestId read = send_program(make_read({ids[0], ids[2]}));
  should_hold = nullptr;
  EXPECT_EQ(find_code(send_program(make_transfer(ids[0], ids[2], 30))), ErrorCode::kOk);
  release_held_frames();
  run_for(1ms);
  EXPECT_THAT(get_values(read), ElementsAre(70, 130));
  EXPECT_EQ(sum_counter("failed_read_validations_total"), 1);
}

TEST_F(TwoPhaseCommitTest, ReadOfUnchangedRemoteRowsTakesOneRoundWhileTheHomeRowChanges) {
  learn_committed_versions();
  hold_messages<ParticipantRequest>();
  const RequestId read = send_program(make_read({ids[0], ids[2], ids[3]}));
  send_program(make_debit(ids[0], 10));
  for (const SentFrame& step : std::exchange(held_frames, {})) {
    deliver_frame(step);
  }
  run_until_idle();
  EXPECT_THAT(get_values(read), ElementsAre(100, 100, 100));
  EXPECT_TRUE(held_frames.empty());
  EXPECT_EQ(sum_counter("one_round_reads_total"), 1);
}

TEST_F(TwoPhaseCommitTest, HomeIsReadAgainIfARemoteRowIsNewerThanItsFirstRead) {
  learn_committed_versions();
  hold_messages<ParticipantRequest>();
  const RequestId read = send_program(make_read({ids[0], ids[2], ids[3]}));
  should_hold = nullptr;
  send_program(make_transfer(ids[0], ids[2], 30));
  release_held_frames();
  EXPECT_THAT(get_values(read), ElementsAre(70, 130, 100));
  EXPECT_EQ(sum_counter("one_round_reads_total"), 0);
  EXPECT_EQ(sum_counter("failed_read_validations_total"), 0);
}

TEST_F(TwoPhaseCommitTest, ReadDoesNotCombineCopiedHomeRowsWithANewerReferenceRow) {
  send_schema_change(CreateTable{{.name = "rate",
                                  .columns = {{"id"}, {"price"}},
                                  .primary_key = {"id"},
                                  .is_reference = true}});
  const auto debit_and_set_price = [&](std::int64_t price) {
    Program program = make_debit(ids[0], 10);
    program.upsert("rate", {1}).set("price", price);
    EXPECT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  };
  debit_and_set_price(5);
  learn_committed_versions();
  hold_messages<ParticipantRequest>();
  Program program = make_read({ids[0], ids[2]});
  program.read("rate", {1}).returning_columns({"price"});
  const RequestId read = send_program(program);
  should_hold = nullptr;
  debit_and_set_price(6);
  release_held_frames();
  EXPECT_THAT(get_values(read), ElementsAre(80, 100, 6));
}

TEST_F(TwoPhaseCommitTest, OneRoundReadWaitsForTheReplicasOfBothPartitions) {
  learn_committed_versions();
  for (const PartitionId stalled : {PartitionId{0}, PartitionId{2}}) {
    stalled_partitions = {stalled};
    const RequestId read = send_program(make_read({ids[0], ids[2]}));
    EXPECT_FALSE(find_code(read));
    stalled_partitions.clear();
    run_until_idle();
    EXPECT_THAT(get_values(read), ElementsAre(100, 100));
  }
  EXPECT_EQ(sum_counter("one_round_reads_total"), 2);
}

TEST_F(TwoPhaseCommitTest, TakeoverAbortsAnAttemptWhoseDecisionWasLost) {
  stalled_partitions.insert(PartitionId{0});
  const TestRequest transfer = build_request(make_transfer(ids[0], ids[2], 30));
  send_request(transfer);
  run_for(50ms);
  ASSERT_EQ(count_prepares(), 1);
  fail_over({0});
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 100, 100));
  EXPECT_EQ(find_code(send_request(transfer)), ErrorCode::kOk);
  EXPECT_THAT(read_balances(), ElementsAre(70, 100, 130, 100));
}

TEST_F(TwoPhaseCommitTest, TakeoverOnBothSidesCompletesAReplicatedDecision) {
  hold_messages<Resolution>();
  EXPECT_EQ(find_code(send_program(make_transfer(ids[0], ids[2], 30))), ErrorCode::kOk);
  fail_over({2});
  fail_over({0});
  drop_held_frames();
  run_for(20ms);
  EXPECT_THAT(read_balances(), ElementsAre(70, 100, 130, 100));
}

TEST_F(TwoPhaseCommitTest, DecisionOutlivesAParticipantsUnconfirmedCommit) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  stalled_partitions.insert(PartitionId{2});
  release_held_frames();
  run_for(100ms);
  fail_over({2});
  EXPECT_THAT(read_balances(), ElementsAre(70, 100, 130, 100));
}

TEST_F(TwoPhaseCommitTest, RetriesAfterAParticipantFailsOverOrAVoteIsLost) {
  stalled_partitions.insert(PartitionId{2});
  const RequestId first = send_program(make_transfer(ids[0], ids[2], 30));
  fail_over({2});
  EXPECT_EQ(find_code(first), ErrorCode::kOk);

  hold_messages<Vote>();
  const RequestId second = send_program(make_transfer(ids[0], ids[2], 30));
  drop_held_frames();
  run_for(300ms);
  EXPECT_EQ(find_code(second), ErrorCode::kOk);
  EXPECT_THAT(read_balances(), ElementsAre(40, 100, 160, 100));
}

TEST_F(TwoPhaseCommitTest, WriteRefusalOfAnotherWorkerIsPassedToTheClient) {
  const Endpoint worker = get_primary({2}).endpoint;
  deliver_frame({get_control_endpoint(worker.node), worker, EpochUpdate::kType,
                 encode_to_string(EpochUpdate{.write_refusal = {ErrorCode::kUnavailable, "lag"}})});
  for (const Program& program :
       {make_transfer(ids[0], ids[2], 1), make_chained_update(ids[0], ids[2], ids[1]),
        make_chained_update(ids[0], ids[1], ids[2])}) {
    EXPECT_EQ(find_refusal(send_program(program)), RefusalReason::kNotServing);
  }
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
}

TEST_F(TwoPhaseCommitTest, SlowParticipantRestartsNoAttempt) {
  should_hold = [&](const SentFrame& frame) { return frame.receiver == get_primary({2}).endpoint; };
  const RequestId transfer = send_program(make_transfer(ids[0], ids[2], 30));
  run_for(3s);
  release_held_frames();
  EXPECT_EQ(find_code(transfer), ErrorCode::kOk);
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
}

TEST_F(TwoPhaseCommitTest, StepThatWaitsForALockIsNotTakenForLost) {
  hold_messages<Resolution>();
  send_program(make_transfer(ids[1], ids[2], 10));
  const RequestId waiting = send_program(make_transfer(ids[0], ids[2], 30));
  run_for(1s);
  release_held_frames();
  EXPECT_EQ(find_code(waiting), ErrorCode::kOk);
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
}

TEST_F(TwoPhaseCommitTest, RecoversFromTheSilentLossOfAnyMessageAndOfItsStatus) {
  std::int64_t commit_count = 0;
  for (const MessageType type :
       {ParticipantRequest::kType, Vote::kType, Resolution::kType, CommitAcknowledgement::kType}) {
    for (const MessageType status_type : {CommitStatusRequest::kType, CommitStatusReply::kType}) {
      should_hold = [&](const SentFrame& frame) {
        return frame.type == type || frame.type == status_type;
      };
      const RequestId transfer = send_program(make_transfer(ids[0], ids[2], 1));
      run_for(300ms);
      drop_held_frames();
      run_for(600ms);
      EXPECT_THAT(get_values(transfer), ElementsAre(100 - ++commit_count));
      EXPECT_EQ(count_prepares(), 0);
      EXPECT_TRUE(get_state({0}).get_open_decisions().empty());
    }
  }
  EXPECT_EQ(read_balances()[2], 100 + commit_count);
}

TEST_F(TwoPhaseCommitTest, DuplicatePrepareAfterCommitAborts) {
  hold_messages<ParticipantRequest>();
  send_program(make_transfer(ids[0], ids[2], 30));
  const SentFrame prepare = held_frames.at(0);
  hold_messages<CommitAcknowledgement>();
  for (int copy = 0; copy < 2; ++copy) {
    deliver_frame(prepare);
    run_until_idle();
  }
  ASSERT_EQ(count_prepares(), 1);
  run_for(20ms);
  drop_held_frames();
  EXPECT_THAT(read_balances(), ElementsAre(70, 100, 130, 100));
}

TEST_F(TwoPhaseCommitTest, ResendJoinsTheRunningAttempt) {
  hold_messages<Vote>();
  const TestRequest transfer = build_request(make_transfer(ids[0], ids[2], 30));
  const std::array sends = {send_request(transfer), send_request(transfer)};
  EXPECT_EQ(held_frames.size(), 1);
  release_held_frames();
  EXPECT_THAT(get_values(sends[0]), ElementsAre(70));
  EXPECT_THAT(get_values(sends[1]), ElementsAre(70));
}

TEST_F(TwoPhaseCommitTest, StalledParticipantDoesNotKeepHealthyKeysLocked) {
  stalled_partitions.insert(PartitionId{3});
  Program program = make_transfer(ids[0], ids[1], 30);
  program.update("account", {ids[3]}).set("balance", 0);
  const RequestId stalled = send_program(program);
  const RequestId blocked = send_program(make_debit(ids[1], 1));
  run_for(20ms);
  EXPECT_THAT(get_values(blocked), ElementsAre(99));
  run_for(300ms);
  EXPECT_THAT(get_values(send_program(make_debit(ids[1], 1))), ElementsAre(98));

  stalled_partitions.clear();
  run_for(1ms);
  EXPECT_EQ(find_code(stalled), ErrorCode::kOk);
  EXPECT_THAT(read_balances(), ElementsAre(70, 128, 100, 0));
}

TEST_F(TwoPhaseCommitTest, ReadSetDetectsWritesAndInsertionsInOtherPartitions) {
  const std::int64_t absent = allocate_key({3});
  for (const Program& interfering : {make_debit(ids[2], 1), make_insert(absent, 1)}) {
    TestRequest read = build_request(make_read({ids[2], absent}));
    read.fields.flags = kReturnReadSetFlag;
    const ByteView read_set = get_answer(send_request(read)).read_set;
    const auto commit_debit = [&] {
      TestRequest commit = build_request(make_debit(ids[0], 10));
      commit.read_set = read_set;
      return find_code(send_request(commit));
    };
    EXPECT_EQ(commit_debit(), ErrorCode::kOk);
    send_program(interfering);
    EXPECT_EQ(commit_debit(), ErrorCode::kConflict);

    read.program.clear();
    read.read_set = read_set;
    EXPECT_EQ(find_code(send_request(read)), ErrorCode::kConflict);
  }
  EXPECT_EQ(read_balances()[0], 80);
}

TEST_F(TwoPhaseCommitTest, DryRunReadsItsOwnWritesAndChangesNothing) {
  Program program = make_transfer(ids[0], ids[2], 30);
  program.read("account", {ids[2]}).returning_columns({"balance"});
  TestRequest dry_run = build_request(program);
  dry_run.fields.mode = ExecuteMode::kDryRun;
  dry_run.fields.identity.reset();
  EXPECT_THAT(get_values(send_request(dry_run)), ElementsAre(70, 130));
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 100, 100));
}

TEST(DeferredCommitTest, WaiterRequestsTheCommitAtOnceAndSuspendsDeferral) {
  AccountCluster cluster({.deferred_commit_threshold = 1});
  const Program transfer = make_transfer(cluster.ids[0], cluster.ids[2], 30);
  const TestNode& home = cluster.get_primary({0});
  cluster.hold_messages<Resolution>();
  EXPECT_EQ(cluster.find_code(cluster.send_program(transfer)), ErrorCode::kOk);
  EXPECT_EQ(home.deferred_frame_count, 1);

  cluster.should_hold = nullptr;
  EXPECT_THAT(cluster.get_values(cluster.send_program(make_debit(cluster.ids[2], 1))),
              ElementsAre(129));
  EXPECT_EQ(cluster.find_code(cluster.send_program(transfer)), ErrorCode::kOk);
  EXPECT_EQ(home.deferred_frame_count, 1);
}

TEST(LargeTransactionTest, SendsStepsInRoundsOfBoundedSize) {
  AccountCluster cluster({.running_transaction_bytes = 1});
  Program program = make_transfer(cluster.ids[0], cluster.ids[1], 30);
  program.update("account", {cluster.ids[3]}).set("balance", 0);
  cluster.hold_messages<ParticipantRequest>();
  const RequestId write = cluster.send_program(program);
  EXPECT_EQ(cluster.held_frames.size(), 1);
  cluster.release_held_frames();
  EXPECT_EQ(cluster.find_code(write), ErrorCode::kOk);
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(cluster.read_balances(), ElementsAre(70, 130, 100, 0));
  }
  EXPECT_EQ(cluster.sum_counter("one_round_reads_total"), 0);
}

TEST(LargeTransactionTest, ManyReadsWaitInsteadOfExaminingALargePendingWrite) {
  AccountCluster cluster;
  Program program = make_debit(cluster.ids[0], 1);
  program.update("account", {cluster.ids[2]}).set("note", std::string(200 * kKiB, 'n'));
  cluster.hold_messages<Resolution>();
  cluster.send_program(program);
  EXPECT_EQ(cluster.find_code(cluster.send_program(make_read({cluster.ids[2]}))), ErrorCode::kOk);
  const RequestId read =
      cluster.send_program(make_read(std::vector<Expression>(100, cluster.ids[2])));
  EXPECT_FALSE(cluster.find_code(read));
  cluster.release_held_frames();
  EXPECT_EQ(cluster.find_code(read), ErrorCode::kOk);
}

TEST(LockQueueTest, RefusesAHandoffWhoseDeciderFindsAFullQueue) {
  AccountCluster cluster({.max_lock_waiters = 1});
  const auto& ids = cluster.ids;
  cluster.hold_messages<Handoff>();
  const RequestId handoff = cluster.send_program(make_chained_update(ids[0], ids[1], ids[2]));
  cluster.run_for(1ms);
  cluster.should_hold = [&](const SentFrame& frame) {
    return frame.type == Resolution::kType && frame.receiver == cluster.get_primary({2}).endpoint;
  };
  cluster.send_program(make_transfer(ids[3], ids[2], 1));
  TestRequest older_waiter = cluster.build_request(make_transfer(ids[3], ids[2], 1));
  older_waiter.fields.flags.age_milliseconds = 2;
  cluster.send_request(older_waiter);
  cluster.deliver_frame(cluster.held_frames.front());
  cluster.run_until_idle();
  EXPECT_EQ(cluster.find_refusal(handoff), RefusalReason::kOverloaded);
}

TEST(LockQueueTest, ResendKeepsItsAgeAndEvictsTheYoungestWaiter) {
  AccountCluster cluster({.max_lock_waiters = 2});
  cluster.hold_messages<Resolution>();
  cluster.send_program(make_transfer(cluster.ids[0], cluster.ids[2], 30));
  const RequestId first = cluster.send_program(make_debit(cluster.ids[2], 1));
  const RequestId second = cluster.send_program(make_debit(cluster.ids[2], 2));
  TestRequest request = cluster.build_request(make_debit(cluster.ids[2], 4));
  request.fields.flags.age_milliseconds = 1;
  const RequestId resend = cluster.send_request(request);
  EXPECT_EQ(cluster.find_refusal(second), RefusalReason::kOverloaded);
  cluster.release_held_frames();
  EXPECT_THAT(cluster.get_values(resend), ElementsAre(126));
  EXPECT_THAT(cluster.get_values(first), ElementsAre(125));
}

TEST(LockQueueTest, RefusesWaitersAboveTheLimit) {
  AccountCluster cluster({.max_lock_waiters = 1});
  cluster.hold_messages<Resolution>();
  cluster.send_program(make_transfer(cluster.ids[0], cluster.ids[2], 30));
  const RequestId queued = cluster.send_program(make_debit(cluster.ids[2], 1));
  EXPECT_EQ(cluster.find_refusal(cluster.send_program(make_debit(cluster.ids[2], 2))),
            RefusalReason::kOverloaded);
  cluster.release_held_frames();
  EXPECT_THAT(cluster.get_values(queued), ElementsAre(129));
}

}  // namespace
}  // namespace tessdb::transaction_testing
