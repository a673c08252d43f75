#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tessdb
