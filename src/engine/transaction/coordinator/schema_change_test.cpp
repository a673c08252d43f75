#include "engine/transaction/coordinator/schema_change.h"

#include <gmock/gmock.h>

#include "engine/program/staged_table_name.h"
#include "engine/program/table_objects.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct SchemaChangeTest : ::testing::Test, AccountCluster {
  std::vector<std::uint32_t> list_versions() {
    std::vector<std::uint32_t> versions;
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      versions.push_back(get_state(partition).get_catalog().get_version().value);
    }
    return versions;
  }

  const AddColumn add_limit{"account", {.name = "limit", .default_value = 7}};
};

TEST_F(SchemaChangeTest, InvalidChangeAborts) {
  EXPECT_EQ(find_code(send_schema_change(CreateTable{make_account_schema()})),
            ErrorCode::kAlreadyExists);
  EXPECT_THAT(list_versions(), ElementsAre(1, 1, 1, 1));
}

TEST_F(SchemaChangeTest, CheckedVersionIsStaleOnlyAfterAChangeOfADefinition) {
  const ChangeOptions options{.checked_version = SchemaVersion{1}};
  TableSchema staged = make_account_schema();
  staged.name = make_staged_table_name("account", 1);
  send_schema_change(TruncateTable{"account"});
  send_schema_change(CreateTable{staged});
  send_schema_change(ReplaceTables{{{"account", staged.name}}});
  EXPECT_EQ(find_code(send_checked_change(add_limit, options)), ErrorCode::kOk);
  EXPECT_EQ(find_code(send_checked_change(DropTable{"account"}, options)),
            ErrorCode::kSchemaChanged);
  EXPECT_EQ(find_code(send_checked_change(DropTable{"account"}, {SchemaVersion{6}})),
            ErrorCode::kSchemaChanged);
  EXPECT_THAT(list_versions(), ElementsAre(5, 5, 5, 5));
}

TEST_F(SchemaChangeTest, ObjectChangesCommitWithTheChangeOrNotAtAll) {
  EXPECT_EQ(find_code(send_checked_change(add_limit, {.object_changes = {{"f", "absent", "1"}}})),
            ErrorCode::kConflict);
  EXPECT_EQ(find_code(send_checked_change(add_limit, {.object_changes = {{"f", "", "1"}}})),
            ErrorCode::kOk);
  EXPECT_THAT(list_versions(), ElementsAre(2, 2, 2, 2));
  EXPECT_THAT(get_state({3}).get_catalog().get_sql_objects(), ElementsAre(SqlObject{"f", "1"}));
}

TEST_F(SchemaChangeTest, TableNeitherLeavesNorInheritsObjects) {
  const SqlObject other{get_trigger_name_prefix("account 2") + "audit", "1"};
  send_schema_change(ChangeSqlObjects{{{get_trigger_name_prefix("account") + "audit", "", "2"},
                                       {get_trigger_name_prefix("copy") + "orphan", "", "3"},
                                       {other.name, "", other.definition}}});
  TableSchema schema = make_account_schema();
  schema.name = "copy";
  send_schema_change(DropTable{"account"});
  send_schema_change(CreateTable{schema});
  EXPECT_THAT(get_state({3}).get_catalog().get_sql_objects(), ElementsAre(other));
}

TEST_F(SchemaChangeTest, ReplacementOfAnEmptyTableChecksEveryPartition) {
  TableSchema schema = make_account_schema();
  schema.name = "copy";
  send_schema_change(CreateTable{schema});
  const ReplaceTables change{{{"copy", "account", true}}};
  for (const std::int64_t id : ids) {
    Program insertion, removal;
    insertion.insert("copy", {id}).set("balance", 1);
    removal.erase("copy", {id});
    EXPECT_EQ(find_code(send_program(insertion)), ErrorCode::kOk);
    EXPECT_EQ(find_code(send_schema_change(change)), ErrorCode::kConflict);
    EXPECT_EQ(find_code(send_program(removal)), ErrorCode::kOk);
  }
  EXPECT_EQ(find_code(send_schema_change(change)), ErrorCode::kOk);
}

TEST_F(SchemaChangeTest, WaitsForOlderPreparesAtParticipantsAndAtTheHome) {
  for (const std::int64_t destination : {ids[2], ids[0]}) {
    hold_messages<Resolution>();
    send_program(make_transfer(ids[1], destination, 30));
    const RequestId change =
        send_schema_change(AddColumn{"account", {fmt::format("c{}", destination)}});
    EXPECT_FALSE(find_code(change));
    release_held_frames();
    EXPECT_EQ(find_code(change), ErrorCode::kOk);
  }
  EXPECT_THAT(read_balances(), ElementsAre(130, 40, 130, 100));
}

TEST_F(SchemaChangeTest, UndecidedTransactionYieldsToTheChange) {
  hold_messages<Vote>();
  const RequestId transfer = send_program(make_transfer(ids[1], ids[2], 30));
  const RequestId change = send_schema_change(add_limit);
  release_held_frames();
  run_for(1ms);
  EXPECT_EQ(find_code(change), ErrorCode::kOk);
  EXPECT_EQ(find_refusal(transfer), RefusalReason::kSchemaChanged);
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 100, 100));
}

TEST_F(SchemaChangeTest, AcknowledgedChangeIsVisibleInEveryPartition) {
  hold_messages<Resolution>();
  EXPECT_EQ(find_code(send_schema_change(add_limit)), ErrorCode::kOk);
  const RequestId catalog = send_request(CatalogRequest{make_header({3})});
  const RequestId read = send_program(make_read({ids[3]}, "limit"));
  release_held_frames();
  EXPECT_EQ(decode<Catalog>(get_answer<CatalogReply>(catalog).catalog.bytes)->get_version().value,
            2);
  EXPECT_THAT(get_values(read), ElementsAre(7));
}

TEST_F(SchemaChangeTest, ConcurrentChangesBothCommit) {
  hold_messages<Vote>();
  const RequestId first = send_schema_change(add_limit, {0});
  const RequestId second = send_schema_change(AddColumn{"account", {"tariff"}}, {3});
  release_held_frames();
  run_for(5ms);
  EXPECT_EQ(find_code(first), ErrorCode::kOk);
  EXPECT_EQ(find_code(second), ErrorCode::kOk);
  EXPECT_THAT(list_versions(), ElementsAre(3, 3, 3, 3));
}

TEST_F(SchemaChangeTest, StalledPartitionDelaysOthersBriefly) {
  stalled_partitions.insert(PartitionId{3});
  const RequestId change = send_schema_change(add_limit);
  const RequestId debit = send_program(make_debit(ids[1], 1));
  run_for(20ms);
  EXPECT_EQ(find_code(debit), ErrorCode::kOk);
  stalled_partitions.clear();
  run_for(1ms);
  EXPECT_EQ(find_code(change), ErrorCode::kOk);
}

TEST_F(SchemaChangeTest, ReferenceTableIsWrittenEverywhereAndReadLocally) {
  send_schema_change(CreateTable{{.name = "tariff",
                                  .columns = {{"id"}, {"price"}},
                                  .primary_key = {"id"},
                                  .is_reference = true}});
  Program insert;
  insert.insert("tariff", {1}).set("price", 9);
  EXPECT_EQ(find_code(send_program(insert)), ErrorCode::kOk);
  hold_messages<ParticipantRequest>();
  for (const std::int64_t id : ids) {
    Program charge;
    const auto tariff = charge.read("tariff", {1}).returning_columns({"price"});
    charge.update("account", {id}).set("balance", column("balance") - tariff.get_result(0));
    EXPECT_EQ(find_code(send_program(charge)), ErrorCode::kOk);
  }
  release_held_frames();
  EXPECT_THAT(read_balances(), ElementsAre(91, 91, 91, 91));
}

TEST_F(SchemaChangeTest, ReferenceRowHasOneVersionInAllPartitions) {
  send_schema_change(CreateTable{{.name = "tariff",
                                  .columns = {{"id"}, {"price"}},
                                  .primary_key = {"id"},
                                  .is_reference = true}});
  for (std::size_t count = 1; count < ids.size(); ++count) {
    for (const std::int64_t id : std::span(ids).first(count)) {
      send_program(make_debit(id, 0));  // The logs get different lengths.
    }
  }
  Program insert, read, update;
  insert.insert("tariff", {1}).set("price", 9);
  send_program(insert);
  read.read("tariff", {1}).returning({row_version()});
  const std::int64_t version = get_values(send_program(read)).at(0);
  for (const std::int64_t id : ids) {
    Program debit = make_debit(id, 0);
    debit.read("tariff", {1}).expect_version(version);
    EXPECT_EQ(find_code(send_program(debit)), ErrorCode::kOk);
  }
  update.update("tariff", {1}).skip_unless(row_version() == version).set("price", 20);
  EXPECT_EQ(find_code(send_program(update)), ErrorCode::kOk);
  for (const std::int64_t id : ids) {
    Program local_read = make_read({id});
    local_read.read("tariff", {1}).returning_columns({"price"});
    EXPECT_THAT(get_values(send_program(local_read)), ElementsAre(100, 20));
  }
}

TEST_F(SchemaChangeTest, ChangeSkipsTheNumbersOfEachRecovery) {
  broadcast_message(EpochUpdate{{3, 1}});
  for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
    get_log(partition).append_record(EpochAdvanceRecord::kType,
                                     encode_to_string(EpochAdvanceRecord{{3, 1}}));
  }
  session.opening_epoch = {3, 1};
  EXPECT_EQ(find_code(send_schema_change(TruncateTable{"account"})), ErrorCode::kOk);
  EXPECT_THAT(list_versions(), ::testing::Each(2 * kCatalogRecoveryMargin + 2));
  EXPECT_GT((*get_state({2}).get_catalog().find_table("account"))->id.value,
            2 * kCatalogRecoveryMargin);
}

TEST_F(SchemaChangeTest, ChangesStayWithinTheMarginOfADurableCatalog) {
  RequestId change = 0;
  do {
    change = send_schema_change(TruncateTable{"account"});
    ASSERT_LT(get_state({0}).get_catalog().get_next_table_id().value, kCatalogRecoveryMargin);
  } while (find_code(change) == ErrorCode::kOk);
  announce_epoch(2, 1);
  run_for(5ms);
  EXPECT_EQ(find_code(change), ErrorCode::kOk);
}

TEST_F(SchemaChangeTest, CopyOfAPartitionIsNotAWrite) {
  send_schema_change(add_limit);
  PartitionState copy(1, 0);
  const auto cursor = get_primary({0}).service.get_state({0}).start_snapshot();
  for (Buffer piece; cursor->read_piece(piece, kKiB); piece.clear()) {
    ASSERT_TRUE(copy.install_piece(piece.get_view()).is_ok());
  }
  const auto check_unchanged_since = [&](SchemaVersion version) {
    return check_change_rows(encode_to_string(CatalogChange(ReplaceTables{{{"account"}}, version})),
                             copy.get_store())
        .get_code();
  };
  EXPECT_EQ(check_unchanged_since({1}), ErrorCode::kOk);
  EXPECT_EQ(check_unchanged_since({0}), ErrorCode::kConflict);
}

TEST_F(SchemaChangeTest, CreationFailsIfAnotherTableHasAnExclusiveName) {
  const auto create_table = [&](const std::string& exclusive_name) {
    return find_code(send_schema_change(
        CreateTable{.schema = {"card", {{"id"}}, {"id"}}, .exclusive_names = {exclusive_name}}));
  };
  for (const char* name : {"account", "account_pkey", "phone"}) {
    EXPECT_EQ(create_table(name), ErrorCode::kConflict) << name;
  }
  EXPECT_EQ(create_table("card"), ErrorCode::kOk);
}

}  // namespace
}  // namespace tessdb::transaction_testing
