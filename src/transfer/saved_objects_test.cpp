#include "transfer/saved_objects.h"

#include <gmock/gmock.h>

#include "engine/program/table_objects.h"

namespace tessdb::transfer {
namespace {

SqlObject make_addition(const std::string& table, const std::string& name,
                        TableAddition::Kind kind) {
  const TableAddition addition{table, name, kind};
  return {get_addition_name(addition), encode_addition(addition)};
}

TEST(SavedObjectsTest, OmitsOrphanedObjectsAndUnvalidatedConstraints) {
  using enum TableAddition::Kind;
  std::vector<TableSchema> tables{{.name = "line",
                                   .checks = {{"pending_check", true}, {"valid_check", true}},
                                   .indexes = {{"pending_key"}}}};
  const SqlObject valid = make_addition("line", "valid_check", kCheck);
  const SqlObject function{"function f", "1"};
  const std::vector<SqlObject> objects{make_addition("dropped", "check", kCheck),
                                       make_addition("line", "dropped_key", kPartialKey),
                                       make_addition("line", "pending_check", kCheck),
                                       make_addition("line", "pending_key", kPartialKey),
                                       valid,
                                       function,
                                       {get_trigger_name_prefix("dropped") + "audit", "2"},
                                       {get_validation_name("line", "pending_check"), "3"},
                                       {get_validation_name("line", "pending_key"), "4"}};
  EXPECT_THAT(select_saved_objects(tables, objects, true), testing::ElementsAre(valid, function));
  EXPECT_THAT(tables[0].checks,
              testing::ElementsAre(testing::Field(&CheckSchema::name, "valid_check")));
  EXPECT_TRUE(tables[0].indexes.empty());
}

}  // namespace
}  // namespace tessdb::transfer
