#include "gateway/types/value_format.h"

#include <gtest/gtest.h>

#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// Returns `text` after a round trip through both formats, or the SQLSTATE.
std::string normalize_text(SqlType type, std::string_view text) {
  try {
    Buffer binary, output;
    append_binary_value(binary, type, parse_text_value(type, text, {}));
    append_text_value(output, type, parse_binary_value(type, binary.get_view()), {});
    return std::string(output.get_view());
  } catch (const SqlError& error) {
    return std::string(error.code);
  }
}

TEST(ValueFormatTest, NormalizesOrRejectsText) {
  const std::vector<std::tuple<SqlType, std::string, std::string>> cases = {
      {kBool, " YES ", "t"},
      {kBool, "", "22P02"},
      {kInt2, "+32767", "32767"},
      {kInt2, "-32769", "22003"},
      {kInt8, "1x", "22P02"},
      {kInt8, "9223372036854775808", "22003"},
      {kNumeric, "-9223372036854775808", "-9223372036854775808"},
      {kNumeric, "-0.000010", "-0.000010"},
      {kNumeric, "NaN", "0A000"},
      {kInet, "::1/64", "::1/64"},
      {kDate, "0044-03-15 BC", "0044-03-15 BC"},
      {kFloat8, "100000000000000", "100000000000000"},
      {kFloat8, "1e15", "1e+15"},
      {kFloat8, "-inf", "-Infinity"},
      {SqlType(ColumnType{ValueType::kText, {TypeVariant::kChar, 3}}), "\xC3\xA4", "\xC3\xA4  "},
      {kText, "\xC3", "22021"},
      {kBytea, R"(a\\\001)", R"(\x615c01)"},
      {kBytea, R"(\9)", "22P02"},
      {kTimestamp, "2024-01-02T03:04:05.5+02", "2024-01-02 03:04:05.5"},
      {kTimestampTz, "2024-01-02 03:04-01:30", "2024-01-02 04:34:00+00"},
      {kTimestampTz, "-infinity", "-infinity"},
      {kTimestamp, "noon", "22007"}};
  for (const auto& [type, text, expected] : cases) {
    EXPECT_EQ(normalize_text(type, text), expected) << text;
  }
}

}  // namespace

}  // namespace tessdb::gateway
