#include "client/program_cache.h"
#include "client/session.h"
#include "client/test_fixture.h"
#include "engine/program/bound_program.h"
#include "engine/program/key_encoding.h"

namespace tessdb {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::IsEmpty;

std::string encode_key(ValueView value) {
  Buffer key;
  append_key_value(key, value);
  return std::string(key.get_view());
}

class ClientCoreTest : public ClientCoreFixture {
 protected:
  ClientCoreTest() : ClientCoreFixture({.max_pending_per_partition = 200}) {}

  void answer_hint_request(std::int64_t primary_key) {
    const auto request = take_send<HintRequest>();
    deliver(request.receiver, HintReply{request->header.request_id, {encode_key(primary_key)}});
  }

  void expect_hint(const Send& send, std::int64_t primary_key) {
    const std::string key = encode_key(primary_key);
    EXPECT_EQ(send->hints, encode_to_string(UniqueKeyHint(key)));
    EXPECT_EQ(send->header.partition, view.topology.get_partition(hash_partition_key(key)));
  }

  std::vector<Send> start_reads(int count, const TransactionOptions& options = {}) {
    for (int index = 0; index < count; ++index) {
      start(read_, 7, options);
    }
    run_for(1ms);
    return take_messages<ExecuteRequest>();
  }

  EpochStatus get_epoch_status(Epoch epoch) {
    std::optional<Result<EpochStatus>> status;
    client->get_epoch_status_async(epoch, store_in(status));
    run_for();
    return *status.value();
  }
};

TEST_F(ClientCoreTest, SendsEachRequestToThePrimaryOfItsKey) {
  for (int key = 0; key < 20; ++key) {
    start(read_, key);
    const Send send = take_send();
    const PartitionId partition = view.topology.get_partition(hash_partition_key(encode_key(key)));
    EXPECT_EQ(send.receiver, get_worker_endpoint(view.get_primary(partition), 0));
    EXPECT_EQ(send->mode, ExecuteMode::kRead);
    EXPECT_EQ(send->last_seen_epoch, key == 0 ? Epoch{} : epochs.announced);
    commit(send, 100 + key);
  }
  for (int key = 0; key < 20; ++key) {
    EXPECT_EQ(results_.at(key)[0].get_value(0), 100 + key);
  }
  EXPECT_EQ(take_messages<RegisterProgram>().size(), 4);
  EXPECT_EQ(catalog_request_count, 1);
}

TEST_F(ClientCoreTest, FailedResultExposesNoValuesOfAnEarlierCall) {
  start(read_);
  commit(take_send());
  start(make_balance_read({parameter(1)}));
  ASSERT_THAT(get_codes(), ElementsAre(kOk, kInvalidArgument));
  EXPECT_EQ(results_[1].size(), 0);
  EXPECT_THROW(results_[1][0], std::out_of_range);
}

TEST_F(ClientCoreTest, ReusesProgramIdsWithoutMixingPrograms) {
  std::map<ProgramId, std::string> registered;
  for (std::size_t index = 0; index < 2 * ProgramCache::kMaxProgramCount; ++index) {
    Program program;
    program.read("account", {parameter(0)}).returning({index});
    for (const PreparedTransaction& transaction :
         {read_, PreparedTransaction(program), PreparedTransaction(program)}) {
      start(transaction);
      for (const auto& registration : take_messages<RegisterProgram>()) {
        registered[registration->program_id] = registration->program.bytes;
      }
      const Send send = take_send();
      ASSERT_EQ(send->program_id == kInlineProgramId ? send->inline_program
                                                     : registered.at(send->program_id),
                transaction.get_encoding());
      commit(send);
    }
  }
  EXPECT_EQ(registered.size(), ProgramCache::kMaxProgramCount);
}

TEST_F(ClientCoreTest, SchemaChangeIsHiddenAndRefusedCallsShareFetches) {
  const std::vector<Send> sends = start_reads(50);
  change_schema(AddColumn{"account", {"note", ValueType::kText}});
  for (const Send& send : sends) {
    refuse(send, RefusalReason::kSchemaChanged, kSchemaChanged);
  }
  run_for();
  const std::vector<Send> resends = take_messages<ExecuteRequest>();
  ASSERT_EQ(resends.size(), 50);
  EXPECT_EQ(resends.back()->schema_version, catalog.get_version());
  EXPECT_EQ(catalog_request_count, 3);
  EXPECT_THAT(results_, IsEmpty());
}

TEST_F(ClientCoreTest, RecoveryReplacesTheCatalogAndTheSession) {
  const Catalog durable_catalog = catalog;
  change_schema(AddColumn{"account", {"note", ValueType::kText}});
  start(debit_);
  commit(take_send());
  catalog = durable_catalog;
  recover_cluster({1, 8});
  start(debit_);
  const Send send = take_send();
  EXPECT_EQ(send->schema_version, durable_catalog.get_version());
  EXPECT_EQ(get_opening_epoch(get_id(send).session).generation, 2);
}

TEST_F(ClientCoreTest, CallsThatWaitForTheCatalogShareTheLimitsOfAllPartitions) {
  commit(start_reads(1).front());
  recover_cluster({1, 8});
  run_for();
  for (int key = 0; key < 400; ++key) {
    client->execute_async(read_, {key}, {},
                          [this](const TransactionResult& result) { results_.push_back(result); });
  }
  run_for(1ms);
  EXPECT_EQ(take_messages<ExecuteRequest>().size(), 400);
  EXPECT_THAT(get_codes(), ElementsAre(kOk));
}

TEST_F(ClientCoreTest, CachesHintsAndKeepsTheIdWhenOneIsStale) {
  start(make_balance_read(select_by_phone()), "+49");
  answer_hint_request(11);
  expect_hint(take_send(), 11);

  start(make_debit(select_by_phone()), "+49");
  const Send cached = take_send();
  expect_hint(cached, 11);
  refuse(cached, RefusalReason::kStaleHint);
  answer_hint_request(12);
  EXPECT_EQ(get_id(take_send()), get_id(cached));

  start(make_balance_read(select_by_phone()), "+49");
  expect_hint(take_send(), 12);
}

TEST_F(ClientCoreTest, BatchesOnlyWhileManyRequestsAreUnanswered) {
  const std::vector<Send> sends = start_reads(100);
  start(read_);
  take_send();
  start(read_);
  start(read_);
  EXPECT_THAT(take_messages<ExecuteRequest>(), IsEmpty());
  run_for(ClientOptions().max_batch_delay);
  EXPECT_EQ(take_messages<ExecuteRequest>().size(), 2);

  for (const Send& send : sends) {
    commit(send);
  }
  start(read_);
  take_send();
}

TEST_F(ClientCoreTest, BoundsEachPartitionAndShedsLowPriorityFirst) {
  const std::vector<Send> sends = start_reads(101, {.priority = Priority::kLow});
  ASSERT_EQ(sends.size(), 100);
  EXPECT_EQ(sends[0]->flags, kLowPriorityFlag);
  EXPECT_EQ(start_reads(101).size(), 100);
  EXPECT_THAT(get_codes(), ElementsAre(kOverloaded, kOverloaded));

  int other_key = 0;
  while (view.topology.get_partition(hash_partition_key(encode_key(other_key))) ==
         sends[0]->header.partition) {
    ++other_key;
  }
  start(read_, other_key);
  take_send(1ms);
  commit(sends[0]);
  EXPECT_EQ(start_reads(1).size(), 1);
}

TEST_F(ClientCoreTest, RetryBudgetLimitsRetriesOfOverloadedRequests) {
  for (const Send& send : start_reads(150)) {
    refuse(send, RefusalReason::kOverloaded, kOverloaded);
  }
  EXPECT_EQ(get_codes(), std::vector(50, kOverloaded));
  run_for(375us);
  const std::size_t early_retry_count = take_messages<ExecuteRequest>().size();
  EXPECT_NEAR(early_retry_count, 50, 25) << "the delays should be spread by jitter";
  run_for(1ms);
  EXPECT_EQ(early_retry_count + take_messages<ExecuteRequest>().size(), 100);
}

TEST_F(ClientCoreTest, AcknowledgesOnlyBelowTheFirstUnfinishedSequence) {
  start(debit_);
  const Send first = take_send();
  start(debit_);
  commit(take_send());
  start(debit_);
  const Send third = take_send();
  EXPECT_EQ(third->identity->sequence, 2);
  EXPECT_EQ(third->identity->acknowledged_below, 0);
  commit(first);
  constexpr Duration kMaxDelay = 2 * SessionManager::kAcknowledgementInterval + 100ms;
  EXPECT_EQ(take_send<AcknowledgeResults>(kMaxDelay)->acknowledged_below, 2);
  commit(third);
  start(debit_);
  EXPECT_EQ(take_send(kMaxDelay)->identity->acknowledged_below, 3);
  EXPECT_THAT(take_messages<AcknowledgeResults>(), IsEmpty());
}

TEST_F(ClientCoreTest, SendsNoSeparateAcknowledgementBetweenInfrequentWrites) {
  for (int index = 0; index < 10; ++index) {
    start(debit_);
    commit(take_send());
    run_for(700ms);
    EXPECT_THAT(take_messages<AcknowledgeResults>(), IsEmpty());
  }
}

TEST_F(ClientCoreTest, RotatesSessions) {
  start(debit_);
  const Send first = take_send();
  commit(first);
  epochs.announced = {1, 12000};
  run_for(SessionManager::kSessionLifetime);
  start(debit_);
  const TransactionId id = get_id(take_send());
  EXPECT_NE(id.session.nonce, get_id(first).session.nonce);
  EXPECT_EQ(get_opening_epoch(id.session), epochs.announced);
  EXPECT_EQ(id.sequence, 0);
}

TEST_F(ClientCoreTest, CreatedIdHasTheTransactionsHomeAndIsNeverReplaced) {
  std::optional<Result<TransactionId>> id;
  client->create_transaction_id_async(debit_, {7}, store_in(id));
  start(read_);
  EXPECT_EQ(id.value()->home, take_send()->header.partition);

  start(debit_, 7, {.waits_for_durability = true, .id = **id});
  const Send send = take_send();
  EXPECT_EQ(get_id(send), **id);
  EXPECT_EQ(send->flags, kReplyWhenDurableFlag);
  refuse(send, RefusalReason::kSessionClosed, kAborted);
  EXPECT_THAT(get_codes(), ElementsAre(kAborted));
}

TEST_F(ClientCoreTest, ReportsEpochStatusAcrossARecovery) {
  EXPECT_EQ(get_epoch_status({1, 8}), EpochStatus::kDurable);
  EXPECT_EQ(get_epoch_status({1, 9}), EpochStatus::kPending);
  std::optional<Status> surviving;
  std::optional<Status> lost;
  client->wait_until_durable_async({1, 9}, store_in(surviving));
  client->wait_until_durable_async({1, 10}, store_in(lost));
  run_for(1s);
  EXPECT_FALSE(surviving || lost);
  EXPECT_TRUE(subscriptions.begin()->second.includes_epochs);

  recover_cluster({1, 9});
  EXPECT_TRUE(surviving.value().is_ok());
  EXPECT_EQ(lost.value().get_code(), kAborted);
  EXPECT_EQ(get_epoch_status({1, 10}), EpochStatus::kLost);
  EXPECT_FALSE(subscriptions.begin()->second.includes_epochs);
}

TEST_F(ClientCoreTest, ScanReopensAllPartitionsAtOneEpochAndClosesWithoutACursor) {
  std::optional<Result<ScanCursor>> cursor;
  client->open_scan_async({ScanQuery::for_table("account")}, store_in(cursor));
  constexpr Epoch kPassedEpoch{1, 50};
  for (int attempt = 0; attempt < 2; ++attempt) {
    run_for();
    ASSERT_FALSE(cursor);
    const auto requests = take_messages<OpenScanRequest>();
    ASSERT_EQ(requests.size(), 4);
    for (const auto& request : requests) {
      EXPECT_EQ(request->epoch, requests[0]->epoch);
      const Epoch epoch = request->header.partition.value == 2 ? kPassedEpoch : epochs.announced;
      deliver(request.receiver,
              OpenScanReply{request->header.request_id, epoch <= request->epoch, epoch});
    }
  }
  answer_page_requests();
  EXPECT_GT(cursor.value()->get_epoch(), kPassedEpoch);
  run_for(1s);
  EXPECT_EQ(take_messages<CloseScan>().size(), 4);
  EXPECT_TRUE(take_messages<ResumableScanPageRequest>().empty());
  cursor.reset();
  run_for(1s);
  EXPECT_EQ(take_messages<CloseScan>().size(), 4);
}

TEST_F(ClientCoreTest, IdOfAnotherClusterDoesNotExecuteAfterARestore) {
  view.cluster_id = {UINT64_MAX};
  change_schema(CreateTable{{.name = "restored", .columns = {{"id"}}, .restore_id = 7}});
  start(debit_);
  EXPECT_EQ(get_id(take_send()).session.nonce >> 48, 0xFFFF);
  start(debit_, 7, {.id = TransactionId{{{1, 3}, 42}}});
  const auto query = take_send<OutcomeRequest>();
  deliver(query.receiver, OutcomeReply{query->header.request_id, ErrorCode::kExpired});
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOutcomeUnknown));
  EXPECT_TRUE(take_messages<ExecuteRequest>().empty());
}

}  // namespace
}  // namespace tessdb
