#include "engine/program/key_encoding.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tessdb {
namespace {

using namespace std::string_view_literals;

std::string encode_key(ValueView value) {
  Buffer key;
  append_key_value(key, value);
  return std::string(key.get_view());
}

TEST(KeyEncodingTest, PreservesOrderAndDelimitsValues) {
  const std::vector<std::vector<ValueView>> sequences = {
      {INT64_MIN, -1, 0, 1, 256, INT64_MAX},
      {-HUGE_VAL, -2.5, -1e-300, 0.0, 1e-300, 3.0, HUGE_VAL, std::nan("")},
      {false, true},
      {"", "\0"sv, "\0\0"sv, "\0\1"sv, "\1", "a", "a\0"sv, "ab", "\xFF"}};
  for (const auto& values : sequences) {
    const std::vector<ValueType> types = {values[0].get_type()};
    for (std::size_t index = 1; index < values.size(); ++index) {
      const std::string key = encode_key(values[index]);
      EXPECT_LT(encode_key(values[index - 1]) + "\xFF\xFF", key) << to_string(values[index]);
      EXPECT_EQ(get_key_prefix(key + key, types), key);
    }
  }
  EXPECT_EQ(encode_key(-0.0), encode_key(0.0));
}

TEST(KeyEncodingTest, DecodesEveryType) {
  const std::vector<Value> values = {INT64_MIN,
                                     -1,
                                     7,
                                     -2.5,
                                     0.0,
                                     HUGE_VAL,
                                     true,
                                     Date{-3},
                                     Timestamp(std::chrono::seconds(9)),
                                     "",
                                     "a\0\1"sv,
                                     Bytes{"\0\xFF\0"sv},
                                     *parse_decimal("0"),
                                     *parse_decimal("-120.05"),
                                     *parse_decimal("0.001"),
                                     *parse_inet("10.1.2.3/8"),
                                     *parse_inet("2001:db8::1")};
  std::string encoded;
  for (const Value& value : values) {
    encoded += encode_key(value);
  }
  ByteView key = encoded;
  for (std::string storage; const Value& value : values) {
    EXPECT_EQ(consume_key_value(key, value.get_type(), storage), value.get_view())
        << to_string(value);
    ByteView truncated = "";
    EXPECT_TRUE(consume_key_value(truncated, value.get_type(), storage).is_null());
  }
  EXPECT_TRUE(key.empty());
}

TEST(KeyEncodingTest, ComputesPrefixSuccessors) {
  EXPECT_EQ(get_prefix_successor("ab\xFF"), "ac");
  EXPECT_EQ(get_prefix_successor("\xFF\xFF"), "");
}

}  // namespace
}  // namespace tessdb
