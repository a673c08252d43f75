#include "engine/transaction/slices/net_writes.h"

#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// Returns a letter for each write that a subscription would deliver.
std::string list_delivered_kinds(ByteView write_set) {
  std::string kinds;
  visit_writes(write_set, [&](const RowWrite& write) {
    if (write.kind != WriteKind::kUpdate || !write.payload.empty()) {
      kinds += "IUD"[static_cast<int>(write.kind)];
    }
  });
  return kinds;
}

TEST(NetWritesTest, DeliversEachRowOnceAndNothingOnASecondApplication) {
  TestDatabase stored;
  TestDatabase staged;
  for (TestDatabase* database : {&stored, &staged}) {
    const TableSchema schema{
        "item", {{"id", ValueType::kInt64}, {"size", ValueType::kInt64}}, {"id"}};
    ASSERT_TRUE(database->change_catalog(CreateTable{schema}).is_ok());
    Program load;
    for (int key = 1; key <= 3; ++key) {
      load.insert("item", {key}).set("size", 0);
    }
    ASSERT_TRUE(database->commit(load).is_ok());
  }
  std::array<Program, 2> programs;
  programs[0].update("item", {1}).set("size", 7);
  programs[0].erase("item", {2});
  programs[0].erase("item", {3});
  programs[0].insert("item", {4}).set("size", 1);
  programs[0].insert("item", {5}).set("size", 1);
  programs[1].insert("item", {2}).set("size", 9);
  programs[1].erase("item", {5});
  std::array<std::string, 2> slices;
  SliceLocks locks;
  for (std::uint32_t index = 0; index < slices.size(); ++index) {
    ASSERT_TRUE(staged.commit(programs[index]).is_ok());
    slices[index] = staged.executors[0].get_output().write_set.get_view();
    locks.add_rows({.write_set = slices[index]}, index);
  }
  for (const char* expected : {"UDIU", ""}) {
    Buffer writes;
    for (const std::string& slice : slices) {
      append_net_writes(slice, locks, stored.stores[0], writes);
    }
    EXPECT_EQ(list_delivered_kinds(writes.get_view()), expected);
    stored.stores[0].apply(writes.get_view(), ++stored.version, nullptr);
    Program read;
    for (int key = 1; key <= 5; ++key) {
      read.read("item", {key}).returning({column("size")});
      EXPECT_EQ(stored.query_rows(read), staged.query_rows(read));
    }
  }
}

}  // namespace
}  // namespace tessdb
