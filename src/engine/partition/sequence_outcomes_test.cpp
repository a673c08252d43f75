#include "engine/partition/sequence_outcomes.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "protocol/client_messages.h"

namespace tessdb {
namespace {

template <typename T>
bool survives_encoding(const T& value) {
  return decode<T>(encode_to_string(value)) == value;
}

TEST(OffsetSetTest, SurvivesEncodingAtEverySizeWhileItGrowsAndShrinks) {
  std::vector<std::uint16_t> offsets(OffsetSet::kLimit);
  std::iota(offsets.begin(), offsets.end(), 0);
  std::mt19937 random(1);
  std::ranges::shuffle(offsets, random);
  OffsetSet set;
  for (const std::uint16_t offset : offsets) {
    ASSERT_FALSE(set.contains(offset));
    set.insert(offset);
    ASSERT_TRUE(survives_encoding(set)) << set.size();
  }
  std::ranges::shuffle(offsets, random);
  for (const std::uint16_t offset : offsets) {
    ASSERT_TRUE(set.contains(offset));
    set.erase(offset);
    ASSERT_TRUE(survives_encoding(set)) << set.size();
  }
  EXPECT_EQ(set, OffsetSet());
}

TEST(SequenceOutcomesTest, MatchesAnArrayForEveryShareOfGapsAndAborts) {
  constexpr std::uint32_t kCount = 2 * OffsetSet::kLimit + 100;
  constexpr std::uint32_t kFirst = kMaxSequence + 1 - kCount;
  std::mt19937 random(1);
  for (const unsigned gap_percent : {0, 1, 6, 40, 99}) {
    for (const unsigned abort_percent : {0, 6, 50, 100}) {
      SequenceOutcomes outcomes;
      std::vector<std::optional<bool>> expected(kCount);
      for (std::uint32_t count = 0; count < kCount; ++count) {
        const std::uint32_t index = count ^ 3;
        if (random() % 100 >= gap_percent) {
          expected[index] = random() % 100 >= abort_percent;
          outcomes.add_outcome(kFirst + index, *expected[index]);
        }
        if (expected[index] && random() % 1000 == 0) {
          expected[index].reset();
          outcomes.remove_outcome(kFirst + index);
          ASSERT_TRUE(survives_encoding(outcomes));
        }
      }
      const SequenceOutcomes decoded = decode<SequenceOutcomes>(encode_to_string(outcomes)).value();
      for (std::uint32_t index = 0; index < kCount; ++index) {
        ASSERT_EQ(decoded.find_outcome(kFirst + index), expected[index]);
      }
      EXPECT_EQ(decoded.count_aborts(), std::ranges::count(expected, false));
      EXPECT_EQ(decoded.find_outcome(kFirst - 1), std::nullopt);
    }
  }
}

TEST(SequenceOutcomesTest, RejectsInconsistentEncodings) {
  using namespace std::string_view_literals;
  EXPECT_TRUE(decode<SequenceOutcomes>("\1\0\5\1\2\0\1\3\0"sv));
  EXPECT_FALSE(decode<SequenceOutcomes>("\1\0\5\1\2\0\1\2\0"sv));  // Undecided and aborted.
  EXPECT_FALSE(decode<SequenceOutcomes>("\1\0\5\1\5\0\0"sv));      // Beyond the end offset.
  EXPECT_FALSE(decode<SequenceOutcomes>("\1\0\5\2\3\0\2\0\0"sv));  // Unsorted.
  EXPECT_FALSE(decode<SequenceOutcomes>("\2\1\5\0\0\1\5\0\0"sv));  // A repeated block.
}

}  // namespace
}  // namespace tessdb
