#include "engine/program/text_operators.h"

#include <gtest/gtest.h>

#include "engine/program/catalog.h"

namespace tessdb {
namespace {

TEST(TextOperatorsTest, MatchesLikePatterns) {
  EXPECT_EQ(match_like_pattern("4917", "49%"), true);
  EXPECT_EQ(match_like_pattern("49", "49%%"), true);
  EXPECT_EQ(match_like_pattern("4", "49%"), false);
  EXPECT_EQ(match_like_pattern("aäb", "a_b"), true);
  EXPECT_EQ(match_like_pattern("abcabd", "%ab_"), true);
  EXPECT_EQ(match_like_pattern("abcabd", "%abc"), false);
  EXPECT_EQ(match_like_pattern("5%", "5\\%"), true);
  EXPECT_EQ(match_like_pattern("55", "5\\%"), false);
  EXPECT_EQ(match_like_pattern("55", "5\\"), std::nullopt);
}

TEST(TextOperatorsTest, TakesCharactersFromEitherEnd) {
  EXPECT_EQ(take_left_characters("äbc", 2), "äb");
  EXPECT_EQ(take_left_characters("äbc", -2), "ä");
  EXPECT_EQ(take_left_characters("äbc", INT64_MIN), "");
  EXPECT_EQ(take_right_characters("abä", 2), "bä");
  EXPECT_EQ(take_right_characters("äbc", -1), "bc");
  EXPECT_EQ(take_right_characters("äbc", INT64_MAX), "äbc");
  EXPECT_EQ(take_right_characters("äbc", INT64_MIN), "");
}

TEST(TextOperatorsTest, TableDefinitionsRefuseThem) {
  TableSchema table{"t", {{"a", ValueType::kText}}, {"a"}};
  table.checks = {{"c", matches_pattern(column("a"), "49%")}};
  EXPECT_FALSE(Catalog().apply_change(CreateTable{table}).is_ok());
}

}  // namespace
}  // namespace tessdb
