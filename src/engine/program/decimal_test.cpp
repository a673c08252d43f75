#include "engine/program/decimal.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/program/key_encoding.h"
#include "engine/program/operators.h"

namespace tessdb {
namespace {

std::string get_text(const Result<std::string>& result) {
  return result.is_ok() ? *result : std::string(to_string(result.get_code()));
}

std::string encode_sort_key(ValueView value) {
  Buffer key;
  append_key_value(key, value);
  return std::string(key.get_view());
}

// Checks that comparisons and encoded keys both order `values` as they are listed.
void expect_ascending(const std::vector<Value>& values) {
  for (std::size_t first = 0; first < values.size(); ++first) {
    for (std::size_t second = first + 1; second < values.size(); ++second) {
      SCOPED_TRACE(to_string(values[first]) + " < " + to_string(values[second]));
      EXPECT_LT(compare_values(values[first], values[second]), 0);
      EXPECT_GT(compare_values(values[second], values[first]), 0);
      EXPECT_LT(encode_sort_key(values[first]) + "\xFF", encode_sort_key(values[second]));
    }
  }
}

TEST(DecimalTest, NormalizesSpellings) {
  for (const auto& [text, expected] :
       std::vector<std::pair<std::string, std::string>>{{"+007.50", "7.50"},
                                                        {"-0.00", "0.00"},
                                                        {".5", "0.5"},
                                                        {"5.", "5"},
                                                        {"1.25e1", "12.5"},
                                                        {"1E3", "1000"},
                                                        {"-1e-3", "-0.001"},
                                                        {"1e1000", "overflow"},
                                                        {"1e99999", "overflow"}}) {
    EXPECT_EQ(get_text(normalize_decimal(text)), expected);
    EXPECT_FALSE(is_canonical_decimal(text)) << text;
    EXPECT_EQ(is_canonical_decimal(expected), expected != "overflow") << expected;
  }
  for (const std::string_view text : {"", "-", ".", "1e", "1,5", "NaN", " 1", "--1", "1.2.3"}) {
    EXPECT_EQ(get_text(normalize_decimal(text)), "invalid_argument") << text;
    EXPECT_FALSE(is_canonical_decimal(text)) << text;
  }
}

// The expected values are those of PostgreSQL 15.
TEST(DecimalTest, ComputesWithTheScalesOfPostgresql) {
  EXPECT_EQ(get_text(add_decimals("0.1", "0.20")), "0.30");
  EXPECT_EQ(get_text(add_decimals("-1.5", "1.5")), "0.0");
  EXPECT_EQ(get_text(multiply_decimals("-1.10", "0.05")), "-0.0550");
  EXPECT_EQ(get_text(multiply_decimals("99999999999999999999", "99999999999999999999")),
            "9999999999999999999800000000000000000001");
  EXPECT_EQ(get_text(divide_decimals("1", "3")), "0.33333333333333333333");
  EXPECT_EQ(get_text(divide_decimals("-2", "3")), "-0.66666666666666666667");
  EXPECT_EQ(get_text(divide_decimals("10", "4")), "2.5000000000000000");
  EXPECT_EQ(get_text(divide_decimals("100000.00", "3")), "33333.333333333333");
  EXPECT_EQ(get_text(divide_decimals("1", "0.00")), "division_by_zero");
  EXPECT_EQ(get_text(compute_decimal_remainder("-7.5", "2")), "-1.5");
  EXPECT_EQ(get_text(add_decimals(std::string(1000, '9'), "1")), "overflow");
}

TEST(DecimalTest, RoundsHalfAwayFromZero) {
  EXPECT_EQ(round_decimal("2.345", 2), "2.35");
  EXPECT_EQ(round_decimal("-99.995", 2), "-100.00");
  EXPECT_EQ(round_decimal("-0.004", 2), "0.00");
  EXPECT_EQ(round_decimal("7", 2), "7.00");
}

TEST(DecimalTest, AgreesWithIntegerArithmeticOnCents) {
  std::mt19937 random(1);
  const auto format_units = [](std::int64_t units, int scale) {
    return *normalize_decimal(std::to_string(units) + "e-" + std::to_string(scale));
  };
  for (int round = 0; round < 5000; ++round) {
    const std::int64_t left = static_cast<std::int32_t>(random()) >> random() % 32;
    const std::int64_t right = static_cast<std::int32_t>(random()) >> random() % 32;
    const std::string first = format_units(left, 2);
    const std::string second = format_units(right, 2);
    ASSERT_EQ(*add_decimals(first, negate_decimal(second)), format_units(left - right, 2));
    ASSERT_EQ(*multiply_decimals(first, second), format_units(left * right, 4));
    ASSERT_EQ(compare_decimals(first, second) < 0, left < right);
    ASSERT_EQ(get_decimal_sort_key(first) < get_decimal_sort_key(second), left < right);
  }
}

TEST(DecimalTest, KeysAreOrderedAndIgnoreTrailingZeros) {
  std::vector<Value> values;
  for (const char* text : {"-1e300", "-100", "-10.5", "-10", "-1.55", "-1.5", "-1", "-0.01", "0",
                           "0.001", "0.01", "1", "1.5", "1.55", "9.99", "10", "1e300"}) {
    values.push_back(*parse_decimal(text));
  }
  expect_ascending(values);
  EXPECT_EQ(encode_sort_key(*parse_decimal("1.50")), encode_sort_key(*parse_decimal("1.5")));
  EXPECT_EQ(encode_sort_key(*parse_decimal("0.0")), encode_sort_key(*parse_decimal("0")));
}

TEST(InetTest, NormalizesAndOrdersAsPostgresql) {
  EXPECT_EQ(parse_inet("2001:DB8:0::1/128")->get_string(), "2001:db8::1");
  for (const std::string_view text : {"", "1.2.3", "1.2.3.4/33", "1.2.3.4/", "::1/-1", "host"}) {
    EXPECT_FALSE(parse_inet(text).is_ok()) << text;
  }
  std::vector<Value> values;
  for (const char* text :
       {"0.0.0.0/0", "9.0.0.1", "10.0.0.0/8", "10.9.0.0/8", "10.0.0.0/9", "10.0.0.2", "10.0.0.10",
        "10.1.0.0/16", "200.0.0.1", "::1", "ff00::/8"}) {
    values.push_back(*parse_inet(text));
  }
  expect_ascending(values);
}

}  // namespace
}  // namespace tessdb
