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

TEST(KeyEncodingTest, ComputesPrefixSuccessors) {
  EXPECT_EQ(get_prefix_successor("ab\xFF"), "ac");
  EXPECT_EQ(get_prefix_successor("\xFF\xFF"), "");
}

}  // namespace
}  // namespace tessdb
