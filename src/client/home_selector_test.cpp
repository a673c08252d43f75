#include "client/home_selector.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// Returns how many of 1000 transfers from distinct keys to one hot key get its partition as home.
int count_hot_homes(bool names_source_as_home) {
  const Catalog catalog =
      *Catalog().apply_change(CreateTable{{"account", {{"id"}, {"balance"}}, {"id"}}});
  Program program;
  OperationBuilder source = program.update("account", {parameter(0)}).set("balance", 0);
  program.update("account", {-1}).set("balance", 1);
  if (names_source_as_home) {
    source.set_as_home();
  }
  const auto compiled = *compile_program(program, catalog);
  HomeSelector selector;
  BoundProgram bound;
  int hot_home_count = 0;
  for (std::int64_t key = 0; key < 1000; ++key) {
    EXPECT_TRUE(bound
                    .bind(*compiled, encode_to_string(ValueView(key)), {},
                          Topology::make_uniform({.group_count = 12}))
                    .is_ok());
    hot_home_count += selector.choose_home(bound) == bound.get_routes()[1].partition ? 1 : 0;
  }
  return hot_home_count;
}

TEST(HomeSelectorTest, PrefersTheHotKeyUnlessTheProgramNamesItsHome) {
  EXPECT_GT(count_hot_homes(false), 900);
  EXPECT_LT(count_hot_homes(true), 100);
}

}  // namespace
}  // namespace tessdb
