#include "gateway/catalog/sql_row_validator.h"

#include <gtest/gtest.h>

#include "engine/storage/test_database.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/types/array_value.h"

namespace tessdb::gateway {
namespace {

struct TypeCase {
  std::string type_name;
  Value valid_value;
  Value invalid_value;
};

class SqlRowValidatorTest : public ::testing::Test {
 protected:
  SqlRowValidatorTest() { set_row_validator_factory(make_sql_row_validator); }
  ~SqlRowValidatorTest() override { set_row_validator_factory(nullptr); }
};

TEST_F(SqlRowValidatorTest, WritesStoreOnlyValuesOfTheSqlType) {
  for (const auto& [type_name, valid_value, invalid_value] :
       std::vector<TypeCase>{{"json", " [1, 2]", "[1, 2"},
                             {"jsonb", R"({"b": 1, "a": null})", ""},
                             {"time", 0, -1},
                             {"interval", Bytes{std::string(16, '\0')}, Bytes{"1 day"}},
                             {"int2[]", make_array({1, Value()}), make_array({70'000})},
                             {"int8[]", make_array({}), make_array({"1"})},
                             {"text[]", make_array({"a"}), Bytes{"{a}"}},
                             {"jsonb[]", make_array({"1"}), make_array({"{"})}}) {
    SCOPED_TRACE(type_name);
    TableSchema schema{"item", {{"id"}, {"value", valid_value.get_type()}, {"count"}}, {"id"}};
    add_annotation(schema.columns[1], "type", type_name);
    TestDatabase database;
    ASSERT_TRUE(database.change_catalog(CreateTable{schema}).is_ok());
    Program upsert;
    upsert.upsert("item", {1}).set("value", parameter(0));
    EXPECT_EQ(database.commit(upsert, {invalid_value}).get_code(), ErrorCode::kTypeMismatch);
    EXPECT_EQ(database.commit(upsert, {valid_value}).get_code(), ErrorCode::kOk);
    EXPECT_EQ(database.commit(upsert, {invalid_value}).get_code(), ErrorCode::kTypeMismatch);

    // It stands for a value that an earlier release has stored.
    upsert.operations[0].conditions.push_back(make_gateway_marker());
    EXPECT_EQ(database.commit(upsert, {invalid_value}).get_code(), ErrorCode::kOk);
    Program other_column;
    other_column.update("item", {1}).set("count", 1);
    EXPECT_EQ(database.commit(other_column).get_code(), ErrorCode::kOk);
  }
}

}  // namespace
}  // namespace tessdb::gateway
