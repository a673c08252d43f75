#include "transfer/foreign_keys.h"

#include <gtest/gtest.h>

namespace tessdb::transfer {
namespace {

TEST(ForeignKeysTest, ParentIsColocatedIfThePartitionKeysAreLinked) {
  const ForeignKey key{"owner", {"account_id"}, "account", {"id"}, ""};
  TableSchema parent{"account", {{"id"}}, {"id"}};
  TableSchema child{"line", {{"id"}, {"account_id"}}, {"account_id", "id"}};
  EXPECT_FALSE(is_parent_colocated(key, child, parent));
  child.partition_key = {"account_id"};
  EXPECT_TRUE(is_parent_colocated(key, child, parent));
  child.primary_key = child.partition_key = {"id"};
  EXPECT_FALSE(is_parent_colocated(key, child, parent));
  parent.is_reference = true;
  EXPECT_TRUE(is_parent_colocated(key, child, parent));
}

}  // namespace
}  // namespace tessdb::transfer
