#include "testing/history/recorder.h"

#include <gmock/gmock.h>

namespace tessdb::history {
namespace {

TEST(RecorderTest, ParsesSplit) {
  const Result<Split> split = parse_split("10:20:1,2:3");
  ASSERT_TRUE(split.is_ok());
  EXPECT_EQ(split->start_time, 10);
  EXPECT_EQ(split->end_time, 20);
  EXPECT_THAT(split->clients[0], testing::ElementsAre(1, 2));
  EXPECT_THAT(split->clients[1], testing::ElementsAre(3));
}

TEST(RecorderTest, RejectsMalformedSplit) {
  for (const char* text : {"", "10:20:1", "10:20:1,:2", "10:20::2", "10:20:1:2:3", "a:20:1:2"}) {
    EXPECT_EQ(parse_split(text).get_code(), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace tessdb::history
