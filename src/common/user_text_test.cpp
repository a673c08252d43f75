#include "common/user_text.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(UserTextTest, QuotingEscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(quote_excerpt("\u00e9\n"), "\"\u00e9\\n\"");
  EXPECT_EQ(quote_excerpt("\xda"), R"("\xda")");
  EXPECT_EQ(quote_excerpt("a\u00e9", 2), R"("a\xc3...")");
}

}  // namespace
}  // namespace tessdb
