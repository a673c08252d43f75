#include "client/test_fixture.h"
#include "engine/program/change_request.h"

namespace tessdb {
namespace {

// The client builds the unique key `key_`, and the test plays a second client.
class IndexBuilderTest : public ClientCoreFixture {
 protected:
  void start_build() {
    client->add_unique_key_async(
        "account", key_, [this](const TransactionResult& result) { results_.push_back(result); });
  }

  // Applies the client's schema change, and then `later_changes`, before the client gets its reply.
  void answer_schema_change(const std::vector<CatalogChange>& later_changes = {}) {
    const auto request = take_send<SchemaChangeRequest>();
    last_request_ = decode_change_request(request->change.bytes).value();
    const Result<Catalog> changed = catalog.apply_change(last_request_.change);
    catalog = changed.is_ok() ? *changed : catalog;
    for (const CatalogChange& change : later_changes) {
      change_schema(change);
    }
    deliver(request.receiver, ExecuteReply{.request_id = request->header.request_id,
                                           .epoch = epochs.announced,
                                           .status = changed.get_status()});
  }

  void refuse_scan() {
    run_for();
    for (const auto& request : take_messages<OpenScanRequest>()) {
      deliver(request.receiver, Refusal{request->header.request_id,
                                        RefusalReason::kInvalid,
                                        {ErrorCode::kOutOfMemory, "refused"},
                                        {},
                                        epochs.announced});
    }
  }

  void make_epoch_durable() {
    epochs.durable = epochs.announced;
    run_for();
    notify_subscribers();
  }

  void fail_build() {
    refuse_scan();
    answer_schema_change();
    make_epoch_durable();
    run_for();
    EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOutOfMemory));
  }

  [[nodiscard]] std::vector<TableId> list_key_ids() const {
    return (*catalog.find_table("account"))->list_ids().unique_keys;
  }

  ChangeRequest last_request_;
  const UniqueKeySchema key_{"key", {"balance"}};
};

TEST_F(IndexBuilderTest, FailedBuildDropsItsKey) {
  start_build();
  answer_schema_change();
  fail_build();
  EXPECT_EQ(list_key_ids().size(), 1);
}

TEST_F(IndexBuilderTest, BuildStartsAgainIfAPromotionDiscardsItsDurableBackfill) {
  start_build();
  answer_schema_change();
  run_for();
  Epoch scan_epoch;
  for (const auto& request : take_messages<OpenScanRequest>()) {
    scan_epoch = request->epoch;
    deliver(request.receiver, OpenScanReply{request->header.request_id, true, epochs.announced});
  }
  run_for();
  Buffer rows;
  ResultCodec::append_result(rows, {}, {});
  for (const auto& request : take_messages<ResumableScanPageRequest>()) {
    deliver(request.receiver, ResumableScanPageReply{.request_id = request->header.request_id,
                                                     .is_last = true,
                                                     .rows = {rows.get_view()}});
  }
  const Epoch protected_epoch = std::exchange(epochs.announced, scan_epoch);
  make_epoch_durable();
  const auto finish = take_send<SchemaChangeRequest>();
  EXPECT_THAT(decode_change_request(finish->change.bytes).value().options.required_epochs,
              testing::ElementsAre(scan_epoch));
  recover_cluster(protected_epoch);
  deliver(finish.receiver, ExecuteReply{.request_id = finish->header.request_id,
                                        .epoch = epochs.announced,
                                        .status = {ErrorCode::kAborted, "the epoch is lost"}});
  make_epoch_durable();
  answer_schema_change();
  EXPECT_TRUE(std::holds_alternative<AddUniqueKey>(last_request_.change));
  EXPECT_TRUE(results_.empty());
}

TEST_F(IndexBuilderTest, FailedDropMakesTheOutcomeUnknownAndIsRepeated) {
  start_build();
  answer_schema_change();
  refuse_scan();
  const auto drop = take_send<SchemaChangeRequest>();
  deliver(drop.receiver, ExecuteReply{.request_id = drop->header.request_id,
                                      .epoch = epochs.announced,
                                      .status = {ErrorCode::kUnavailable, "a group is offline"}});
  ASSERT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOutcomeUnknown));
  EXPECT_TRUE(results_[0].get_id());
  run_for(100ms);
  answer_schema_change();
  EXPECT_EQ(list_key_ids().size(), 1);
  EXPECT_EQ(results_.size(), 1);
}

TEST_F(IndexBuilderTest, BuildFailsIfAReadyIndexHasTakenItsName) {
  client->create_index_async(
      "account", {"key", {"balance"}},
      [this](const TransactionResult& result) { results_.push_back(result); });
  answer_schema_change();
  const auto probe = take_send<ExecuteRequest>();
  change_schema(DropIndex{"account", "key"});
  change_schema(AddUniqueKey{"account", key_});
  change_schema(FinishIndex{"account", "key", list_key_ids().back()});
  deliver(probe.receiver,
          ExecuteReply{.request_id = probe->header.request_id, .epoch = epochs.announced});
  answer_schema_change();
  run_for();
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kNotFound));
}

TEST_F(IndexBuilderTest, FailedBuildKeepsAKeyThatAnotherClientHasFinished) {
  start_build();
  answer_schema_change();
  change_schema(FinishIndex{"account", "key", list_key_ids().back()});
  refuse_scan();
  answer_schema_change();
  make_epoch_durable();
  answer_schema_change();
  run_for();
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOk));
  EXPECT_EQ(list_key_ids().size(), 2);
}

TEST_F(IndexBuilderTest, FailedBuildKeepsALaterBuildOfTheSameName) {
  start_build();
  answer_schema_change();
  run_for();
  change_schema(DropIndex{"account", "key"});
  change_schema(AddUniqueKey{"account", key_});
  fail_build();
  EXPECT_EQ(list_key_ids().size(), 2);
}

TEST_F(IndexBuilderTest, BuildDoesNotAdoptAnotherDefinitionOfTheSameName) {
  start_build();
  answer_schema_change(
      {DropIndex{"account", "key"}, AddUniqueKey{"account", {"key", {"id", "balance"}}}});
  run_for();
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kNotFound));
  EXPECT_EQ(list_key_ids().size(), 2);
}

TEST_F(IndexBuilderTest, DropThatARecoveryDiscardsIsRepeated) {
  start_build();
  answer_schema_change();
  refuse_scan();
  const Catalog started = catalog;
  answer_schema_change();
  run_for();
  ASSERT_TRUE(results_.empty());
  catalog = started;
  recover_cluster(epochs.durable);
  answer_schema_change();
  make_epoch_durable();
  EXPECT_THAT(get_codes(), testing::ElementsAre(ErrorCode::kOutOfMemory));
  EXPECT_EQ(list_key_ids().size(), 1);
}

TEST_F(IndexBuilderTest, BuildStartsAgainIfARecoveryDiscardsItsStart) {
  const Catalog initial = catalog;
  client->create_index_async(
      "account", {"key", {"balance"}},
      [this](const TransactionResult& result) { results_.push_back(result); });
  answer_schema_change();
  const auto probe = take_send<ExecuteRequest>();
  catalog = initial;
  recover_cluster(epochs.durable);
  refuse(probe, RefusalReason::kSchemaChanged, ErrorCode::kSchemaChanged);
  make_epoch_durable();
  answer_schema_change();
  EXPECT_TRUE(results_.empty());
  EXPECT_EQ((*catalog.find_table("account"))->indexes.size(), 1);
}

}  // namespace
}  // namespace tessdb
