#include "transfer/value_text.h"

#include <gmock/gmock.h>

#include <numeric>

#include "transfer/schema_text.h"

namespace tessdb::transfer {
namespace {

using enum ValueType;

// Returns the canonical text of the parsed value, or "error".
std::string normalize(ValueType type, std::string_view text,
                      const TextConventions& conventions = {}) {
  Buffer scratch;
  const Result<ValueView> value = parse_value({type}, text, conventions, scratch);
  Buffer output;
  append_value_text(output, value.is_ok() ? *value : "error");
  return std::string(output.get_view());
}

TEST(ValueTextTest, ExtremeValuesRoundTrip) {
  std::string all_bytes(256, 0);
  std::iota(all_bytes.begin(), all_bytes.end(), 0);
  for (const ValueView value : std::vector<ValueView>{INT64_MIN,
                                                      INT64_MAX,
                                                      true,
                                                      false,
                                                      -0.0,
                                                      0.1,
                                                      5e-324,
                                                      HUGE_VAL,
                                                      "0049",
                                                      "+49 ü",
                                                      Bytes{all_bytes},
                                                      Bytes{""},
                                                      {kTimestamp, -1},
                                                      {kTimestamp, INT64_MIN + 1},
                                                      {kTimestamp, INT64_MAX - 1},
                                                      Date{INT32_MIN},
                                                      {kDecimal, "-0.50"},
                                                      {kInet, "::1/64"},
                                                      Date{-1},
                                                      Date{INT32_MAX},
                                                      Date{INT64_MIN},
                                                      {kTimestamp, -62'000'000'000'000'000},
                                                      {kTimestamp, INT64_MIN},
                                                      {kTimestamp, INT64_MAX}}) {
    Buffer text;
    append_value_text(text, value);
    Buffer scratch;
    const Result<ValueView> parsed = parse_value({value.get_type()}, text.get_view(), {}, scratch);
    EXPECT_TRUE(parsed.is_ok() && *parsed == value) << text.get_view();
  }
}

TEST(ValueTextTest, RejectsMalformedAndAmbiguousText) {
  const std::map<ValueType, std::vector<std::string_view>> texts_by_type{
      {kInt64,
       {"", "1.5", "1.000", "9007199254740992.0", "1,000", "4.9E+11", "9223372036854775808", "+-1",
        "0x10"}},
      {kDouble, {"", "1,5", "1.2.3", "5%", "1e999"}},
      {kDecimal, {"", "1,5", "NaN", "$5"}},
      {kDate, {"01/02/2024", "24-01-31", "2024-02-30", "2024-01-31 12:00:00"}},
      {kInet, {"1.2.3", "host"}},
      {kBool, {"", "2", "maybe"}},
      {kBytes, {"", "ab", "\\xa", "\\x0g", "\\x/0", "\\x:0", "\\x@0"}},
      {kText, {"M\xFCller", "\xC3"}},
      {kTimestamp,
       {"", "1700000000", "01/02/2024", "01-02-03T00:00:00Z", "2024-01-31 12:30:00",
        "2024-02-30T00:00:00Z", "2024-01-31 12:30 CET", "infinite-future"}}};
  for (const auto& [type, texts] : texts_by_type) {
    for (const std::string_view text : texts) {
      EXPECT_EQ(normalize(type, text), "error") << text;
    }
  }
}

TEST(ValueTextTest, AcceptsOtherSpellings) {
  EXPECT_EQ(normalize(kInt64, "+007"), "7");
  EXPECT_EQ(normalize(kInt64, "-12.0"), "-12");
  EXPECT_EQ(normalize(kDate, "2024/01/31 00:00:00"), "2024-01-31");
  EXPECT_EQ(normalize(kBool, "Yes"), "true");
  EXPECT_EQ(normalize(kBytes, "\\xAF"), "\\xaf");
  EXPECT_EQ(normalize(kTimestamp, "2024-01-31 12:30:00.5+01"), "2024-01-31T11:30:00.5Z");
  EXPECT_EQ(normalize(kDouble, "-1,5", {','}), "-1.5");
  EXPECT_EQ(normalize(kDouble, "1.234", {','}), "error");
  EXPECT_EQ(normalize(kDouble, "-1.234", {std::nullopt}), "error");
  EXPECT_EQ(normalize(kDouble, "0.234", {std::nullopt}), "0.234");
}

TEST(ValueTextTest, LocalTimeMustBeUniqueInItsZone) {
  TextConventions berlin;
  ASSERT_TRUE(absl::LoadTimeZone("Europe/Berlin", &berlin.time_zone.emplace()));
  EXPECT_EQ(normalize(kTimestamp, "2024-07-01 12:00", berlin), "2024-07-01T10:00:00Z");
  EXPECT_EQ(normalize(kTimestamp, "2024-01-01", berlin), "2023-12-31T23:00:00Z");
  EXPECT_EQ(normalize(kTimestamp, "2024-10-27 02:30:00", berlin), "error");
  EXPECT_EQ(normalize(kTimestamp, "2024-03-31 02:30:00", berlin), "error");
}

TEST(SchemaTextTest, ParsesColumnsAndUniqueKeys) {
  for (const std::string text : {"a:int64", "d:decimal(12,2)=1.50", "t:timestamp(0)=now()",
                                 "b:text:not-null=x=y:z", "c:timestamp=2024-01-31T12:30:00Z"}) {
    EXPECT_EQ(format_column(*parse_column(text)), text);
  }
  for (const std::string text : {"", "a", "a:int", "a:null", "a:text:unique", "a:int64=x"}) {
    EXPECT_EQ(parse_column(text).get_code(), ErrorCode::kInvalidArgument) << text;
  }
  EXPECT_EQ(parse_unique_key("a,b").name, "a_b");
  EXPECT_THAT(parse_unique_key("key=a,b").columns, testing::ElementsAre("a", "b"));
}

}  // namespace
}  // namespace tessdb::transfer
