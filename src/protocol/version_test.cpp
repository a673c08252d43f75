#include "protocol/version.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(VersionTest, NegotiatesTheHighestCommonVersion) {
  EXPECT_EQ(negotiate_version({{2}, {3}}, {{2}, {2}})->value, 2);
  EXPECT_EQ(negotiate_version({{2}, {3}}, {{3}, {4}})->value, 3);
  EXPECT_EQ(negotiate_version({{3}, {4}}, {{2}, {4}})->value, 4);
  EXPECT_FALSE(negotiate_version({{2}, {2}}, {{3}, {4}}).is_ok());
  EXPECT_FALSE(negotiate_version({{3}, {4}}, {{2}, {2}}).is_ok());
}

}  // namespace
}  // namespace tessdb
