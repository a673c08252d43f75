#include "client/router.h"
#include "client/test_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;

class FailoverTest : public ClientCoreFixture {
 protected:
  // Returns the second send of a debit whose first send is open.
  Send start_interrupted_debit(const TransactionOptions& options = {}) {
    start(debit_, 7, options);
    refuse(take_send(), RefusalReason::kInterrupted);
    return take_send(1ms);
  }

  void answer_outcome_request(const TransactionId& expected_id, ErrorCode outcome,
                              Epoch epoch = {}) {
    const auto request = take_send<OutcomeRequest>();
    EXPECT_EQ((TransactionId{request->session, request->header.partition, request->sequence}),
              expected_id);
    deliver(request.receiver, OutcomeReply{request->header.request_id, outcome, epoch});
  }
};

TEST_F(FailoverTest, ResendsTheSameIdToTheNewPrimaryWithoutDelayWhicheverNodePauses) {
  const View initial_view = view;
  std::set<NodeId> paused_nodes;
  for (int key = 0; paused_nodes.size() < 4; ++key) {
    start(debit_, key);
    const Send first = take_send();
    paused_nodes.insert(first.receiver.node);
    pause_node(first.receiver.node);
    exclude_node(first.receiver.node);

    const Send second = take_send();
    EXPECT_EQ(second.receiver.node, view.get_primary(first->header.partition));
    EXPECT_EQ(get_id(second), get_id(first));
    commit(second, key);
    commit(first, -1);
    ASSERT_EQ(results_.size(), key + 1);
    EXPECT_EQ(results_.back()[0].get_value(0), key);

    silent_endpoints.clear();
    view.groups = initial_view.groups;
    ++view.number.value;
    notify_subscribers();
  }
}

TEST_F(FailoverTest, FailsRequestsOfAnOfflineGroupAtOnceAndNamesIt) {
  start(debit_);
  const GroupId group = view.topology.get_group(take_send()->header.partition);
  view.groups[group.value].seal =
      Seal{.partitions = std::vector<PartitionSeal>(view.groups.front().primaries.size())};
  ++view.number.value;
  notify_subscribers();
  start(debit_);
  start(read_);
  run_for(1ms);
  ASSERT_THAT(get_codes(), ElementsAre(kOutcomeUnknown, kUnavailable, kUnavailable));
  for (const TransactionResult& result : results_) {
    EXPECT_THAT(result.get_status().get_message(),
                testing::HasSubstr(fmt::format("group {} is offline", group)));
  }
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());

  // The notification of the return is lost.
  run_for(300ms);
  view.groups[group.value].seal.reset();
  ++view.number.value;
  start(debit_);
  commit(take_send(1ms));
  EXPECT_EQ(results_.back().get_code(), kOk);
}

TEST_F(FailoverTest, ReplacesAnOfflineHomeThatNoKnownKeyNeeds) {
  Program program;
  program.erase("account", {program.evaluate({parameter(0)}).get_result(0)});
  const PreparedTransaction erasure(program);
  start(erasure);
  const Send first = take_send();
  commit(first);
  const GroupId group = view.topology.get_group(first->header.partition);
  view.groups[group.value].seal =
      Seal{.partitions = std::vector<PartitionSeal>(view.groups.front().primaries.size())};
  ++view.number.value;
  notify_subscribers();
  start(erasure);
  EXPECT_NE(view.topology.get_group(take_send()->header.partition), group);
}

TEST_F(FailoverTest, ReplacesSubscriptionsThatAreSilentWhileARequestStalls) {
  start(read_);
  pause_node(take_send().receiver.node);
  const auto old_subscriptions = subscriptions;
  ASSERT_EQ(old_subscriptions.size(), 2);
  for (const auto& [endpoint, request] : old_subscriptions) {
    silent_endpoints.insert(endpoint);
  }
  run_for(100ms);
  EXPECT_TRUE(std::ranges::any_of(
      subscriptions, [&](const auto& entry) { return !silent_endpoints.contains(entry.first); }));
}

TEST_F(FailoverTest, ResendsAndRegistersAgainAfterAConnectionBreaks) {
  start(debit_);
  commit(take_send());
  start(debit_);
  const Send first = take_send();
  EXPECT_EQ(take_send<RegisterProgram>()->program_id, first->program_id);
  fail_link(first.receiver);
  const Send second = take_send();
  EXPECT_EQ(second.receiver, first.receiver);
  EXPECT_EQ(get_id(second), get_id(first));
  EXPECT_EQ(take_send<RegisterProgram>()->program_id, second->program_id);
}

TEST_F(FailoverTest, ReconnectingPrimaryThatGainsAPartitionServesAllOfThem) {
  int key = 0;
  for (start(read_, key); take_send()->header.partition.value != 0; start(read_, key)) {
    ++key;
  }
  const Endpoint worker = get_worker_endpoint({1}, 0);
  silent_endpoints.insert(worker);
  fail_link(worker);
  run_for();
  exclude_node({2});
  run_for();
  EXPECT_TRUE(std::ranges::any_of(take_messages<ExecuteRequest>(), [](const Send& send) {
    return send->header.partition.value == 0;
  }));
}

TEST_F(FailoverTest, SendWindowKeepsTheBacklogInTheClientAndShedsOldRequests) {
  constexpr std::size_t kWindowSize = SendWindow::kMaxSize;
  start(debit_);
  const Endpoint worker = take_send().receiver;
  silent_endpoints.insert(worker);
  for (std::size_t count = 0; count < 2 * kWindowSize; ++count) {
    start(debit_, 7, {.timeout = 10ms});
  }
  run_for(20ms);
  // The first debit and the catalog request also count toward the window.
  EXPECT_NEAR(take_messages<ExecuteRequest>().size(), kWindowSize, 2);
  ASSERT_EQ(std::exchange(results_, {}).size(), 2 * kWindowSize);

  start(debit_, 7, {.timeout = 50ms});
  start(debit_, 7, {.timeout = 150ms});
  start(debit_, 7, {.timeout = 900ms});
  run_for(100ms);
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty()) << "expired requests fill the window";

  for (const auto& ping : take_messages<Ping>()) {
    deliver(ping.receiver, Pong{});
  }
  EXPECT_LE(take_send()->header.timeout_milliseconds, 800);
  EXPECT_THAT(get_codes(), ElementsAre(kDeadlineExceeded, kOverloaded));
}

TEST_F(FailoverTest, CatalogRequestOfRefusedCallsDoesNotWaitBehindTheBacklog) {
  start(debit_);
  const Send first = take_send();
  silent_endpoints.insert(first.receiver);
  for (std::size_t count = 0; count < 2 * SendWindow::kMaxSize; ++count) {
    start(debit_);
  }
  run_for(1ms);
  refuse(first, RefusalReason::kSchemaChanged, kSchemaChanged);
  run_for(1ms);
  EXPECT_EQ(take_messages<CatalogRequest>().size(), 1);
}

TEST_F(FailoverTest, ClosesTheConnectionToAnExcludedNodeThatStaysSilent) {
  start(read_);
  const Endpoint worker = take_send().receiver;
  pause_node(worker.node);
  exclude_node(worker.node);
  commit(take_send(300ms));
  EXPECT_FALSE(closed_endpoints.contains(worker));
  run_for(200ms);
  EXPECT_TRUE(closed_endpoints.contains(worker));
}

TEST_F(FailoverTest, ForwardsThroughAnotherNodeWhileThePrimaryIsUnreachable) {
  start(debit_);
  const Send first = take_send();
  silent_endpoints.insert(first.receiver);
  const Send forwarded = take_send(500ms);
  EXPECT_NE(forwarded.receiver, first.receiver);
  EXPECT_EQ(get_id(forwarded), get_id(first));
  commit(forwarded);
  EXPECT_THAT(get_codes(), ElementsAre(kOk));

  silent_endpoints.clear();
  run_for(2s);
  start(debit_);
  EXPECT_EQ(take_send().receiver, first.receiver);
}

class LargeReadFailoverTest : public FailoverTest {
 protected:
  // Returns the worker that has received the large read, and has answered an earlier request.
  Endpoint start_large_read() {
    start(read_);
    commit(take_send());
    Program program;
    program.read("account", {parameter(0)}).abort_unless(parameter(1) != std::string("a"));
    client->execute_async(PreparedTransaction(program), {7, std::string(100'000, 'x')}, {},
                          [this](const TransactionResult& result) { results_.push_back(result); });
    return take_send(1ms).receiver;
  }
};

TEST_F(LargeReadFailoverTest, IsNotResentWhileItsWorkerIsBusyForASecond) {
  silent_endpoints.insert(start_large_read());
  run_for(1s);
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());
}

TEST_F(LargeReadFailoverTest, IsForwardedAfterItsConnectionIsClosed) {
  const Endpoint worker = start_large_read();
  silent_endpoints.insert(worker);
  EXPECT_NE(take_send(1400ms).receiver, worker);
}

TEST_F(LargeReadFailoverTest, IsResentToANewPrimary) {
  const Endpoint worker = start_large_read();
  pause_node(worker.node);
  exclude_node(worker.node);
  EXPECT_NE(take_send(300ms).receiver, worker);
}

TEST_F(FailoverTest, ReadIsForwardedOnlyIfItsPrimaryAnswersThroughAnotherNode) {
  start(read_);
  commit(take_send());
  start(read_);
  const Endpoint worker = take_send().receiver;
  // No node can forward an answer of a busy worker.
  holds_catalog_requests = true;
  silent_endpoints.insert(worker);
  const auto probe = take_send<CatalogRequest>(900ms);
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());
  deliver(probe.receiver, CatalogReply{probe->header.request_id});
  EXPECT_EQ(take_send().receiver, probe.receiver);
}

TEST_F(FailoverTest, DoesNotResendASlowRequestWhileTheWorkerAnswersProbes) {
  start(debit_);
  commit(take_send(5s));
  EXPECT_THAT(get_codes(), ElementsAre(kOk));
}

TEST_F(FailoverTest, UnansweredWriteIsUnknownAndUnansweredReadIsNot) {
  start(debit_, 7, {.timeout = 100ms});
  start(read_, 7, {.timeout = 200ms});
  run_for(99ms);
  EXPECT_THAT(results_, IsEmpty());
  run_for(102ms);
  EXPECT_THAT(get_codes(), ElementsAre(kOutcomeUnknown, kDeadlineExceeded));
  EXPECT_EQ(results_[0].get_id(), get_id(take_messages<ExecuteRequest>().at(0)));
}

TEST_F(FailoverTest, RefusalOfTheOnlySendMeansNotExecuted) {
  start(debit_);
  refuse(take_send(), RefusalReason::kDeadlineExceeded, kDeadlineExceeded);
  EXPECT_THAT(get_codes(), ElementsAre(kDeadlineExceeded));
}

TEST_F(FailoverTest, RefusalAfterAnOpenSendIsRetriedUntilTheDeadline) {
  refuse(start_interrupted_debit({.timeout = 100ms}), RefusalReason::kDeadlineExceeded);
  refuse(take_send(5ms), RefusalReason::kOverloaded, kOverloaded);
  run_for(90ms);
  EXPECT_THAT(results_, IsEmpty());
  run_for(10ms);
  EXPECT_THAT(get_codes(), ElementsAre(kOutcomeUnknown));
}

TEST_F(FailoverTest, TimeoutAfterARefusalOfAFormerPrimaryIsATimeout) {
  for (const RefusalReason reason :
       {RefusalReason::kNotPrimary, RefusalReason::kInterrupted, RefusalReason::kNotServing}) {
    start(read_, 7, {.timeout = 20ms});
    refuse(take_send(), reason);
    take_send(5ms);
    run_for(20ms);
  }
  EXPECT_THAT(get_codes(), ElementsAre(kDeadlineExceeded, kDeadlineExceeded, kDeadlineExceeded));
}

TEST_F(FailoverTest, TimeoutAfterARefusalInTheCurrentViewReportsThatRefusal) {
  start(read_, 7, {.timeout = 20ms});
  const Send send = take_send();
  deliver(send.receiver, Refusal{send->header.request_id,
                                 RefusalReason::kNotServing,
                                 {kUnavailable, "lag"},
                                 view.number,
                                 epochs.announced});
  run_for(25ms);
  EXPECT_THAT(get_codes(), ElementsAre(kUnavailable));
}

TEST_F(FailoverTest, LateRefusalClosesAnEarlierSend) {
  start(debit_);
  const Send first = take_send();
  exclude_node(first.receiver.node);
  const Send second = take_send();
  refuse(first, RefusalReason::kNotPrimary);
  refuse(second, RefusalReason::kDeadlineExceeded, kDeadlineExceeded);
  EXPECT_THAT(get_codes(), ElementsAre(kDeadlineExceeded));
}

TEST_F(FailoverTest, FinalRefusalAfterAnOpenSendIsResolvedByTheOutcome) {
  for (const ErrorCode outcome : {kOk, kAborted, kExpired}) {
    const Send send = start_interrupted_debit();
    refuse(send, RefusalReason::kInvalid, kUnknownTable);
    answer_outcome_request(get_id(send), outcome);
  }
  EXPECT_THAT(get_codes(), ElementsAre(kOk, kUnknownTable, kOutcomeUnknown));
  EXPECT_FALSE(results_[0].has_results());
}

TEST_F(FailoverTest, CompilationErrorAfterAnOpenSendIsResolvedByTheOutcome) {
  const Send send = start_interrupted_debit();
  change_schema(DropTable{"account"});
  refuse(send, RefusalReason::kSchemaChanged, kSchemaChanged);
  answer_outcome_request(get_id(send), kOk);
  EXPECT_THAT(get_codes(), ElementsAre(kOk));
}

TEST_F(FailoverTest, WriteThatAClusterRecoveryMayHaveDiscardedIsNotReportedAsAborted) {
  const Send interrupted = start_interrupted_debit();
  const TransactionId id = get_id(interrupted);
  refuse(interrupted, RefusalReason::kSessionClosed, kAborted);
  answer_outcome_request(id, kAborted, {get_opening_epoch(id.session).generation + 1, 1});
  EXPECT_THAT(get_codes(), ElementsAre(kOutcomeUnknown));
}

TEST_F(FailoverTest, ClosedSessionYieldsANewIdOnlyWithoutAnOpenSend) {
  start(debit_);
  const Send first = take_send();
  epochs.announced = {1, 500};
  refuse(first, RefusalReason::kSessionClosed, kAborted);
  const Send second = take_send();
  EXPECT_EQ(get_opening_epoch(get_id(second).session), epochs.announced);
  commit(second);
  EXPECT_EQ(results_.at(0).get_id(), get_id(second));

  const Send interrupted = start_interrupted_debit();
  refuse(interrupted, RefusalReason::kSessionClosed, kAborted);
  answer_outcome_request(get_id(interrupted), kAborted);
  EXPECT_THAT(get_codes(), ElementsAre(kOk, kAborted));
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());
}

TEST_F(FailoverTest, SecondUseOfAnIdIsNeverReportedAsNotExecuted) {
  start(debit_, 7, {.timeout = 10ms});
  const TransactionId id = get_id(take_send(20ms));
  start(debit_, 7, {.timeout = 10ms, .id = id});
  refuse(take_send(), RefusalReason::kNotServing);
  epochs.is_serving = false;
  run_for(20ms);
  EXPECT_THAT(get_codes(), ElementsAre(kOutcomeUnknown, kOutcomeUnknown));
}

TEST_F(FailoverTest, LosingSideIsUnavailablePromptlyExceptForOpenWrites) {
  start(debit_);
  const Send open_send = take_send();
  start(read_);
  take_send();
  epochs.is_serving = false;
  notify_subscribers();
  run_for(300ms);
  EXPECT_THAT(get_codes(), ElementsAre(kUnavailable));

  refuse(open_send, RefusalReason::kInterrupted);
  start(debit_);
  run_for(2ms);
  EXPECT_THAT(get_codes(), ElementsAre(kUnavailable, kUnavailable));
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());

  epochs.is_serving = true;
  notify_subscribers();
  const Send resend = take_send();
  EXPECT_EQ(get_id(resend), get_id(open_send));
}

TEST_F(FailoverTest, PauseOfEveryNodeCausesNoError) {
  start(read_);
  const Send send = take_send();
  for (const NodeId node : view.topology.list_members()) {
    pause_node(node);
  }
  run_for(5s);
  commit(send);
  EXPECT_THAT(get_codes(), ElementsAre(kOk));
}

TEST_F(FailoverTest, ReportsWhyNoNodeCanBeReached) {
  connection_failure = LinkFailure::kRefused;
  start(debit_);
  run_for(300ms);
  connection_failure = LinkFailure::kRejected;
  run_for(100ms);
  start(debit_);
  run_for(2ms);
  EXPECT_THAT(get_codes(), ElementsAre(kUnavailable, kUnauthenticated));
}

TEST_F(FailoverTest, CancellationDistinguishesSentWrites) {
  start(debit_);
  start(read_);
  std::optional<TransactionResult> unsent;
  client->execute_async(debit_, {7}, {}, store_in(unsent));
  std::optional<Status> epoch_wait;
  client->wait_until_durable_async({1, 99}, store_in(epoch_wait));
  client->cancel_calls();
  EXPECT_THAT(get_codes(), testing::UnorderedElementsAre(kOutcomeUnknown, kCancelled));
  EXPECT_EQ(unsent.value().get_code(), kCancelled);
  EXPECT_EQ(epoch_wait.value().get_code(), kCancelled);
}

TEST_F(FailoverTest, OneAcceptedRetryDoesNotReleaseTheWholeQueue) {
  for (int index = 0; index < 1000; ++index) {
    start(debit_);
  }
  run_for(1ms);
  for (const Send& send : take_messages<ExecuteRequest>()) {
    refuse(send, RefusalReason::kNotServing);
  }
  run_for(2ms);
  commit(take_messages<ExecuteRequest>().at(0));
  run_for(2ms);
  EXPECT_NEAR(take_messages<ExecuteRequest>().size(), 18, 2);
}

TEST_F(FailoverTest, ProbesARefusingPartitionInsteadOfResendingEveryWrite) {
  constexpr std::size_t kWriteCount = 1000;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    start(debit_);
  }
  std::size_t refusal_count = 0;
  for (int millisecond = 0; millisecond < 500; ++millisecond) {
    run_for(1ms);
    for (const Send& send : take_messages<ExecuteRequest>()) {
      refuse(send, RefusalReason::kNotServing);
      ++refusal_count;
    }
  }
  EXPECT_NEAR(refusal_count, kWriteCount + 500, 10);
  for (int millisecond = 0; millisecond < 5; ++millisecond) {
    run_for(1ms);
    for (const Send& send : take_messages<ExecuteRequest>()) {
      commit(send);
    }
  }
  EXPECT_EQ(get_codes(), std::vector(kWriteCount, ErrorCode::kOk));
}

TEST_F(FailoverTest, HoldsWritesWhileTheirNodeRefusesThemAndReleasesThemAfterwards) {
  constexpr std::size_t kWriteCount = 200;
  std::size_t refusal_count = 0;
  for (std::size_t index = 0; index < 5 * kWriteCount; ++index) {
    if (index % 5 == 0) {
      start(debit_);
    }
    run_for(2ms);
    for (const Send& send : take_messages<ExecuteRequest>()) {
      refuse(send, RefusalReason::kNotServing);
      ++refusal_count;
    }
  }
  EXPECT_LT(refusal_count, 3 * kWriteCount);
  for (int millisecond = 0; millisecond < 220; ++millisecond) {
    run_for(1ms);
    for (const Send& send : take_messages<ExecuteRequest>()) {
      commit(send);
    }
  }
  EXPECT_EQ(get_codes(), std::vector(kWriteCount, ErrorCode::kOk));
}

TEST_F(FailoverTest, RepeatsALargeRequestOfLowPriorityRarely) {
  Program program;
  program.update("account", {parameter(0)}).abort_unless(!is_distinct(parameter(1), parameter(1)));
  const PreparedTransaction transaction(program);
  const auto count_sends = [&](Priority priority) {
    client->execute_async(transaction, {7, std::string(64 * kKiB, 'x')},
                          {.timeout = 10s, .priority = priority}, [](const TransactionResult&) {});
    int send_count = 0;
    for (int millisecond = 0; millisecond <= 10'000; millisecond += 5) {
      run_for(5ms);
      for (const Send& send : take_messages<ExecuteRequest>()) {
        refuse(send, RefusalReason::kNotServing);
        ++send_count;
      }
    }
    return send_count;
  };
  EXPECT_GT(count_sends(Priority::kNormal), 50);
  EXPECT_THAT(count_sends(Priority::kLow), testing::AllOf(testing::Gt(10), testing::Lt(25)));
}

TEST_F(FailoverTest, LosingSideEndsOpenWritesAndWaitsForDurability) {
  start(debit_);
  take_send();
  std::optional<Status> epoch_wait;
  client->wait_until_durable_async({1, 99}, store_in(epoch_wait));
  run_for(1200ms);  // Until the nodes notice the split.
  epochs.is_serving = false;
  notify_subscribers();
  run_for(1700ms);
  EXPECT_THAT(get_codes(), ElementsAre(kOutcomeUnknown));
  EXPECT_EQ(epoch_wait.value().get_code(), kUnavailable);
}

TEST_F(FailoverTest, AsksTheArbitratorIfNoKnownNodeServes) {
  run_for(1ms);
  epochs.is_serving = false;
  notify_subscribers();
  run_for(500ms);
  EXPECT_TRUE(subscriptions.contains(get_control_endpoint(kArbitratorId)));
}

TEST_F(FailoverTest, ForwardsThroughANodeToWhichItDoesNotSubscribe) {
  start(read_);
  const Send first = take_send();
  commit(first);
  Endpoint reachable;
  for (const NodeId node : view.topology.list_members()) {
    silent_endpoints.insert(get_worker_endpoint(node, 0));
    if (!subscriptions.contains(get_control_endpoint(node)) && node != first.receiver.node) {
      reachable = get_worker_endpoint(node, 0);
    }
  }
  silent_endpoints.erase(reachable);
  start(read_);
  run_for(2s);
  EXPECT_EQ(take_messages<ExecuteRequest>().back().receiver, reachable);
}

TEST_F(FailoverTest, CallAfterATimeWithoutPollsWaitsForAReconnection) {
  connection_failure = LinkFailure::kRefused;
  start(read_);
  run_for(300ms);
  now += 6s;
  start(read_);  // It finds that the last attempt to connect has failed.
  run_for(5ms);
  connection_failure.reset();
  commit(take_send(100ms));
  EXPECT_THAT(get_codes(), ElementsAre(kUnavailable, kOk));
}

TEST_F(FailoverTest, CancellationCompletesCallsThatCallbacksStart) {
  std::optional<OutcomeResult> outcome;
  client->execute_async(debit_, {7}, {}, [&](const TransactionResult& result) {
    client->get_outcome_async(result.get_id().value(), store_in(outcome));
  });
  take_send();
  client->cancel_calls();
  EXPECT_TRUE(outcome.has_value());
}

TEST_F(FailoverTest, ProgramWithBranchesGetsAnOnlineHome) {
  start(read_);
  const Send read = take_send();
  commit(read);
  const GroupId group = view.topology.get_group(read->header.partition);
  view.groups[group.value].seal =
      Seal{.partitions = std::vector<PartitionSeal>(view.groups.front().primaries.size())};
  ++view.number.value;
  notify_subscribers();
  Program program;
  program.erase("account", {parameter(0)}).only_if(false);
  start(program);
  EXPECT_NE(view.topology.get_group(take_send()->header.partition), group);
}

TEST_F(FailoverTest, WaitsBrieflyForTheAbsentReplicaOfAnOfflineGroup) {
  for (const bool takes_over : {true, false}) {
    start(debit_);
    GroupView& group = view.groups[view.topology.get_group(take_send()->header.partition).value];
    group.seal = Seal{.term = {++view.number.value},
                      .partitions = std::vector<PartitionSeal>(group.primaries.size())};
    group.seal->expects_takeover = true;
    notify_subscribers();
    run_for(takes_over ? 1000ms : 2300ms);
    if (takes_over) {
      group.seal.reset();
      ++view.number.value;
      notify_subscribers();
      commit(take_send());
    }
  }
  EXPECT_THAT(get_codes(), ElementsAre(kOk, kOutcomeUnknown));
}

}  // namespace
}  // namespace tessdb
