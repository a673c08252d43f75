#include "engine/transaction/required_grants.h"

#include <gtest/gtest.h>

#include "engine/program/codecs.h"
#include "engine/program/sequences.h"

namespace tessdb {
namespace {

std::string describe_grants(const Program& program) {
  std::string text;
  for (const Grant& grant : derive_required_grants(encode_to_string(program)).grants) {
    text += std::string(to_string(grant.privilege)) + ":" + grant.object + " ";
  }
  return text;
}

TEST(RequiredGrantsTest, InsertionThatCanRevealARowNeedsSelect) {
  using Modifier = std::function<void(OperationBuilder)>;
  const std::vector<Modifier> modifiers = {
      [](OperationBuilder row) { row.set("a", 1 / column("a")); },
      [](OperationBuilder row) { row.set("a", 1 / if_else(row_exists(), 0, 1)); },
      [](OperationBuilder row) { row.set("a", row_version()); },
      [](OperationBuilder row) { row.expect_version(5); },
      [](OperationBuilder row) { row.returning_version(); },
      [](OperationBuilder row) { row.returning_all_columns(); },
      [](OperationBuilder row) { row.returning_columns({"a"}); },
      [](OperationBuilder row) { row.skip_unless(parameter(0)); }};
  for (const Modifier& modify : modifiers) {
    Program program;
    modify(program.insert("t", {1}));
    EXPECT_EQ(describe_grants(program), "select:t insert:t ") << &modify - modifiers.data();
  }
}

TEST(RequiredGrantsTest, EachOperationNeedsOnlyItsOwnPrivileges) {
  Program program;
  const Expression value = program.read("r", {1}).get_column("a");
  program.insert("i", {value}).set("a", value + parameter(0)).only_if(value > 1).returning({1});
  program.update("u", {1});
  program.erase("e", {1});
  EXPECT_EQ(describe_grants(program), "select:e select:r select:u insert:i update:u delete:e ");
}

// The libraries of releases 0.4.0 and 0.5.0 send this program.
TEST(RequiredGrantsTest, InsertPermitsTheReservationOfEarlierLibraries) {
  for (const std::int64_t margin : {128, 65'536}) {
    const Expression generation = column("generation");
    Program program;
    program.upsert("t.$sequences", {"id"})
        .set("last_value", coalesce(column("last_value"), 0) +
                               if_else(generation < parameter(1), margin, 0) + parameter(0))
        .returning({new_column("last_value"), new_column("durable_value")})
        .set("generation", maximum(generation, parameter(1)))
        .set("durable_value",
             maximum(column("durable_value"),
                     if_else(generation <= parameter(1), parameter(2), std::nullopt)));
    EXPECT_EQ(describe_grants(program), "insert:t ");
  }
}

TEST(RequiredGrantsTest, NoPrivilegeOnATablePermitsAnotherWriteOfItsSequences) {
  Program erasure = build_sequence_reservation("t", "id", 128);
  erasure.erase("t.$sequences", {"id"});
  for (const Program& program : {erasure, build_sequence_reservation("t", "id", -500)}) {
    EXPECT_NE(describe_grants(program).find("update:t.$sequences"), std::string::npos);
  }
  EXPECT_EQ(describe_grants(build_sequence_advance("t", "id")), "update:t ");
  EXPECT_EQ(describe_grants(build_sequence_read("t", "id")), "select:t ");
}

TEST(RequiredGrantsTest, ReservationNeitherLowersNorExhaustsASequence) {
  const auto is_ordinary = [](ValueView count, ValueView generation) {
    return check_reservation_parameters(encode_to_string(count, generation, ValueView()), 3)
        .is_ok();
  };
  EXPECT_TRUE(is_ordinary(1000, 3));
  EXPECT_FALSE(is_ordinary(-1, 3));
  EXPECT_FALSE(is_ordinary(-1.5, 3));
  EXPECT_FALSE(is_ordinary({}, 3));
  EXPECT_FALSE(is_ordinary(INT32_MAX, 3));
  EXPECT_FALSE(is_ordinary(1, 4));
}

}  // namespace
}  // namespace tessdb
