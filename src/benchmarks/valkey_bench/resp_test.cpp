#include "benchmarks/valkey_bench/resp.h"

#include <gmock/gmock.h>

#include "benchmarks/valkey_bench/keyspace.h"

namespace tessdb::bench::valkey {
namespace {

using ::testing::ElementsAre;

TEST(RespTest, ReplyIsTakenOnlyWhenComplete) {
  const std::string_view encoded = "*3\r\n$4\r\na\r\nb\r\n$-1\r\n:-7\r\n";
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    std::string_view prefix = encoded.substr(0, size);
    EXPECT_FALSE(take_reply(prefix).has_value());
    EXPECT_EQ(prefix.size(), size);
  }
  std::string_view input = encoded;
  EXPECT_THAT(take_reply(input).value().values, ElementsAre("a\r\nb", "", "-7", "", ""));
  EXPECT_EQ(input, "");
}

TEST(RespTest, EncodesCommandAndRecognizesError) {
  std::string output;
  append_command(output, {"GET", "key"});
  EXPECT_EQ(output, "*2\r\n$3\r\nGET\r\n$3\r\nkey\r\n");
  std::string_view input = "-MOVED 1\r\n";
  EXPECT_TRUE(take_reply(input).value().is_error);
}

TEST(KeyspaceTest, SlotUsesTheXmodemCheckValue) { EXPECT_EQ(compute_slot("123456789"), 0x31C3U); }

}  // namespace
}  // namespace tessdb::bench::valkey
