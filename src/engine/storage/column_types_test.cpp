#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

using namespace std::chrono_literals;

Value make_decimal(std::string_view text) { return *parse_decimal(text); }

ColumnSchema make_column(std::string name, std::string_view type_name) {
  const ColumnType type = *parse_column_type(type_name);
  return {.name = std::move(name), .type = type.type, .modifier = type.modifier};
}

// Returns what a column of the type stores for `value`, or the name of the error. An insert, an
// update, a key and a default must agree.
std::string store_value(std::string_view type_name, const Value& value) {
  TestDatabase database(3);
  ColumnSchema stored = make_column("v", type_name);
  EXPECT_TRUE(database.change_catalog(CreateTable{{"t", {{"id"}, stored}, {"id"}}}).is_ok());
  EXPECT_TRUE(database.change_catalog(CreateTable{{"k", {stored}, {"v"}}}).is_ok());
  Program insertion;
  insertion.insert("t", {1}).set("v", parameter(0)).returning_columns({"v"});
  std::string result = database.query_rows(insertion, {value});
  Program update;
  update.insert("t", {2});
  update.update("t", {2}).set("v", parameter(0)).returning_columns({"v"});
  EXPECT_EQ(database.query_rows(update, {value}), result);
  Program key_insertion;
  key_insertion.insert("k", {parameter(0)}).returning_columns({"v"});
  EXPECT_EQ(database.query_rows(key_insertion, {value}), result);
  stored.default_value = value;
  const Status status = database.change_catalog(CreateTable{{"d", {{"id"}, stored}, {"id"}}});
  Program omission;
  omission.insert("d", {1}).returning_columns({"v"});
  EXPECT_EQ(status.is_ok() ? database.query_rows(omission) : to_string(status.get_code()), result);
  return result;
}

std::string evaluate(const Expression& expression) {
  TestDatabase database;
  create_test_tables(database);
  Program program;
  program.insert("account", {1}).returning({expression});
  return database.query_rows(program);
}

TEST(ColumnTypesTest, ChecksRanges) {
  EXPECT_EQ(store_value("int16", -32768), "-32768;");
  EXPECT_EQ(store_value("int16", 70000), "overflow");
  EXPECT_EQ(store_value("int32", 1LL << 31), "overflow");
  EXPECT_EQ(store_value("real", 0.1), "0.10000000149011612;");
  EXPECT_EQ(store_value("real", 1e39), "overflow");
  EXPECT_EQ(store_value("real", 1e-50), "overflow");
  EXPECT_EQ(store_value("date", Date{19753}), "19753;");
  EXPECT_EQ(store_value("date", Date{1LL << 40}), "overflow");
  EXPECT_EQ(store_value("int16", 1.5), "type_mismatch");
}

TEST(ColumnTypesTest, ChecksLengthsAndEncoding) {
  EXPECT_EQ(store_value("varchar(3)", "äöü"), "äöü;");
  EXPECT_EQ(store_value("varchar(3)", "ab    "), "ab ;");
  EXPECT_EQ(store_value("varchar(3)", "12345678"), "overflow");
  EXPECT_EQ(store_value("char(4)", "ab  "), "ab;");
  for (const std::string& text : {std::string("M\xFCller"), std::string("12345678\xC3"),
                                  std::string("1234\0"
                                              "6789",
                                              9),
                                  std::string("\xED\xA0\x80")}) {
    EXPECT_EQ(store_value("text", text), "type_mismatch");
  }
}

TEST(ColumnTypesTest, RoundsDecimalsAndTimestamps) {
  EXPECT_EQ(store_value("decimal(5,2)", make_decimal("-1.005")), "-1.01;");
  EXPECT_EQ(store_value("decimal(5,2)", 7), "7.00;");
  EXPECT_EQ(store_value("decimal(5,2)", make_decimal("999.995")), "overflow");
  EXPECT_EQ(store_value("decimal(5,2)", 0.1), "type_mismatch");
  EXPECT_EQ(store_value("decimal", make_decimal("1.500")), "1.500;");
  EXPECT_EQ(store_value("timestamp(0)", Timestamp(1'700'000'000s + 500ms)), "1700000001000000;");
  EXPECT_EQ(store_value("timestamp(3)", Timestamp(-1499us)), "-1000;");
  EXPECT_EQ(store_value("timestamp(0)", Timestamp::max()), "9223372036854775807;");
  EXPECT_EQ(store_value("inet", *parse_inet("10.0.0.1/32")), "10.0.0.1;");
}

TEST(ColumnTypesTest, EqualKeysAreOneRowInOnePartition) {
  TestDatabase database(8);
  ASSERT_TRUE(database
                  .change_catalog(CreateTable{
                      {.name = "t",
                       .columns = {make_column("a", "char(4)"), make_column("b", "decimal(5,2)"),
                                   make_column("u", "char(4)")},
                       .primary_key = {"a", "b"},
                       .unique_keys = {{"u", {"u"}}}}})
                  .is_ok());
  Program insertion;
  insertion.insert("t", {parameter(0), parameter(1)}).set("u", parameter(2));
  EXPECT_EQ(database.query_rows(insertion, {"ab  ", make_decimal("0.999"), "x "}), ";");
  EXPECT_EQ(database.query_rows(insertion, {"ab", 1, "y"}), "duplicate_key");
  EXPECT_EQ(database.query_rows(insertion, {"cd", 1, "x"}), "duplicate_key");
  Program lookup;
  lookup.read("t", {parameter(0), parameter(1)}).returning_all_columns();
  EXPECT_EQ(database.query_rows(lookup, {"ab ", 1}), "ab,1.00,x;");
  EXPECT_EQ(database.query_rows(lookup, {"ab", make_decimal("0.999")}), "");
  EXPECT_EQ(database.query_rows(lookup, {"too long", 1}), "");
  Program unique_lookup;
  unique_lookup.read("t", by_unique_key("u", {"x   "})).returning_columns({"a"});
  EXPECT_EQ(database.query_rows(unique_lookup), "ab;");
}

TEST(ColumnTypesTest, RejectsInvalidTypesAndValues) {
  for (const std::string_view name : {"int", "null", "text(3)", "varchar(0)", "decimal(2,3)",
                                      "timestamp(7)", "char(4", "char(4)x", "varchar(3,1)"}) {
    EXPECT_EQ(parse_column_type(name).get_code(), ErrorCode::kInvalidArgument) << name;
  }
  EXPECT_FALSE(decode<Value>(encode_to_string(ValueView(ValueType::kDecimal, "1e3"))));
  EXPECT_FALSE(decode<Value>(encode_to_string(ValueView(ValueType::kInet, "::1/128"))));
}

TEST(ColumnTypesTest, ComputesWithDecimalsDatesAndInfinity) {
  EXPECT_EQ(evaluate(Expression(make_decimal("19.99")) * 3 - make_decimal("0.07")), "59.90;");
  EXPECT_EQ(evaluate(Expression(make_decimal("0.5")) + 0.25), "0.75;");
  EXPECT_EQ(evaluate(minimum(make_decimal("2.50"), 2)), "2;");
  EXPECT_EQ(evaluate(Expression(make_decimal("9007199254740993")) > 9007199254740992), "true;");
  EXPECT_EQ(evaluate(cast_to_int64(make_decimal("-2.5"))), "-3;");
  EXPECT_EQ(evaluate(cast_to_type(0.1, *parse_column_type("decimal(4,3)"))), "0.100;");
  EXPECT_EQ(evaluate(cast_to_type("x", {ValueType::kInet})), "invalid_argument");
  EXPECT_EQ(evaluate(concatenate(make_decimal("1"), make_decimal("2"))), "type_mismatch");
  EXPECT_EQ(evaluate(Expression(Date{10}) + 5 - Date{3}), "12;");
  EXPECT_EQ(evaluate(cast_to_type(Timestamp(-1us), {ValueType::kDate})), "-1;");
  EXPECT_EQ(evaluate(Expression(Timestamp::max()) - 86'400'000'000 == Timestamp::max()), "true;");
  EXPECT_EQ(evaluate(Expression(Timestamp::max()) - Timestamp()), "overflow");
  EXPECT_EQ(evaluate(Expression(1e-300) * 1e-300), "overflow");
}

TEST(ColumnTypesTest, AddedDefaultDoesNotMakeARowTooLarge) {
  TestDatabase database;
  create_test_tables(database);
  Program insertion;
  insertion.insert("account", {1}).set("data", Bytes{std::string(262'000, 'x')});
  ASSERT_EQ(database.query_rows(insertion), ";");
  ASSERT_TRUE(database
                  .change_catalog(
                      AddColumn{"account", {"note", ValueType::kText, true, std::string(200, 'n')}})
                  .is_ok());
  Program update;
  update.update("account", {1}).set("balance", 5).set("note", parameter(0));
  EXPECT_EQ(database.query_rows(update, {std::string(200, 'n')}), ";");
  EXPECT_EQ(database.query_rows(update, {std::string(200, 'm')}), "limit_exceeded");
}

}  // namespace
}  // namespace tessdb
