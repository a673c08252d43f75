#include <gtest/gtest.h>

#include "engine/program/hidden_tables.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

using enum ErrorCode;

TEST(CatalogTest, RejectsInvalidSchemas) {
  const std::vector<std::pair<void (*)(TableSchema&), ErrorCode>> cases = {
      {[](TableSchema& schema) { schema.name = "a.b"; }, kInvalidArgument},
      {[](TableSchema& schema) { schema.name.resize(129, 'a'); }, kLimitExceeded},
      {[](TableSchema& schema) { schema.columns.push_back({"id"}); }, kAlreadyExists},
      {[](TableSchema& schema) { schema.columns[1].default_value = 1; }, kTypeMismatch},
      {[](TableSchema& schema) { schema.columns[1].type = ValueType::kNull; }, kInvalidArgument},
      {[](TableSchema& schema) { schema.columns[0].modifier.precision = 3; }, kInvalidArgument},
      {[](TableSchema& schema) { schema.primary_key = {"x"}; }, kUnknownColumn},
      {[](TableSchema& schema) { schema.partition_key = {"phone"}; }, kInvalidArgument},
      {[](TableSchema& schema) { schema.is_reference = true; }, kInvalidArgument},
      {[](TableSchema& schema) { schema.expiry_column = "id"; }, kTypeMismatch},
      {[](TableSchema& schema) { schema.checks[0].condition = parameter(0); }, kInvalidArgument},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    TableSchema schema = make_account_schema();
    cases[index].first(schema);
    EXPECT_EQ(Catalog().apply_change(CreateTable{schema}).get_code(), cases[index].second) << index;
  }
}

TEST(CatalogTest, ImportLogDoesNotCountTowardsTheTableLimit) {
  for (const std::size_t log_index : {std::size_t{0}, kMaxTableCount}) {
    Catalog catalog;
    for (std::size_t index = 0; index <= kMaxTableCount; ++index) {
      TableSchema schema = make_import_log_schema();
      schema.name = index == log_index ? kImportLogTable : fmt::format("t{}", index);
      const Result<Catalog> next = catalog.apply_change(CreateTable{schema});
      ASSERT_TRUE(next.is_ok()) << index;
      catalog = *next;
    }
    EXPECT_EQ(catalog.apply_change(CreateTable{make_account_schema()}).get_code(), kLimitExceeded);
    TableSchema lease_schema = make_import_log_schema();
    lease_schema.name = kStagingLeaseTable;
    EXPECT_TRUE(catalog.apply_change(CreateTable{lease_schema}).is_ok());
  }
}

TEST(CatalogTest, RejectsInvalidChanges) {
  const Catalog catalog = *Catalog().apply_change(CreateTable{make_account_schema()});
  EXPECT_EQ(catalog.apply_change(CreateTable{make_account_schema()}).get_code(), kAlreadyExists);
  EXPECT_EQ(catalog.apply_change(DropTable{"x"}).get_code(), kUnknownTable);
  EXPECT_EQ(catalog.apply_change(AddColumn{"account", {"id"}}).get_code(), kAlreadyExists);
  EXPECT_EQ(catalog.apply_change(AddColumn{"account", {"x", ValueType::kBool, false}}).get_code(),
            kInvalidArgument);
}

TEST(CatalogTest, NeverReusesTableIdsAndSurvivesEncoding) {
  const Catalog first = *Catalog().apply_change(CreateTable{make_account_schema()});
  const Catalog third =
      *first.apply_change(DropTable{"account"})->apply_change(CreateTable{make_account_schema()});
  const Catalog decoded = decode<Catalog>(encode_to_string(third)).value_or(Catalog());
  EXPECT_EQ(decoded.get_version().value, 3);
  EXPECT_EQ(decoded.get_fingerprint(), third.get_fingerprint());
  EXPECT_GT((*decoded.find_table("account"))->id,
            (*first.find_table("account"))->unique_keys[0].index->id);
}

TEST(CatalogTest, ProgramOfAnUndoneCatalogDoesNotExecute) {
  Program program;
  program.read("account", {1});
  const auto compiled =
      compile_program(program, *Catalog().apply_change(CreateTable{make_account_schema()}));
  TestDatabase database;
  ASSERT_TRUE(database.change_catalog(CreateTable{make_tariff_schema()}).is_ok());
  EXPECT_EQ(database.commit_compiled(**compiled, {}).get_code(), kSchemaChanged);
}

TEST(CatalogTest, PartitionsOfAWorkerShareTheResultOfAChange) {
  const std::string change =
      encode_logged_change(encode_to_string(CatalogChange(CreateTable{make_account_schema()})), 1);
  const Catalog first = *Catalog().replay_logged_change(change);
  const Catalog second = *Catalog().replay_logged_change(change);
  EXPECT_EQ(&first.get_tables(), &second.get_tables());
  EXPECT_EQ(first.replay_logged_change(change).get_code(), kAlreadyExists);
}

TEST(CatalogTest, ChangeWithoutAGenerationReplaysWithConsecutiveNumbers) {
  const Catalog catalog = *Catalog().replay_logged_change(
      encode_to_string(CatalogChange(CreateTable{make_tariff_schema()})));
  EXPECT_EQ(catalog.get_version().value, 1);
  EXPECT_EQ(catalog.get_next_table_id().value, 2);
}

TEST(CatalogTest, NumbersOfLostChangesAreNotReused) {
  const TruncateTable change{"account"};
  const Catalog durable = decode<Catalog>(encode_to_string(*Catalog().apply_change(
                                              CreateTable{make_account_schema()}, 2)))
                              .value();
  Catalog lost = durable;
  for (std::uint32_t generation = 2; generation < 5; ++generation) {
    Catalog next = *durable.apply_change(change, generation);
    EXPECT_GT(next.get_version(), lost.get_version());
    EXPECT_GE((*next.find_table("account"))->id, lost.get_next_table_id());
    do {
      lost = std::exchange(next, *next.apply_change(change, generation));
    } while (!lost.must_be_durable_before(next));
  }
  EXPECT_EQ(durable.apply_change(change, UINT32_MAX / kCatalogRecoveryMargin + 2).get_code(),
            kLimitExceeded);
}

}  // namespace
}  // namespace tessdb
