#include <gtest/gtest.h>

#include "cluster/migration/format_1.h"
#include "engine/partition/outcome_table.h"

namespace tessdb::format_1 {
namespace {

constexpr SessionId kSession{{1, 1}, 9};

// Returns a bitmap of the first `count` even numbers in one bitset container.
std::string encode_even_numbers(std::uint16_t count) {
  std::array<std::uint8_t, 8192> bitset{};
  for (std::uint32_t value = 0; value < 2U * count; value += 2) {
    bitset[value / 8] |= 1U << value % 8;
  }
  return encode_to_string(12346U, 1U, std::array<std::uint16_t, 2>{0, --count}, 16U, bitset);
}

// Returns a bitmap with the array container {1, 5} and the run container {65538, 65539, 65540}.
std::string encode_array_and_run() {
  return encode_to_string(12347U + (1U << 16), std::uint8_t{2},
                          std::array<std::uint16_t, 9>{0, 1, 1, 2, 1, 5, 1, 2, 2});
}

std::string encode_session(std::uint32_t end_sequence, const std::string& undecided) {
  return encode_to_string(kSession, end_sequence, undecided, encode_array_and_run(), ByteView());
}

TEST(Format1SessionsTest, ReadsBitsetsWhoseCardinalityImpliesAnArray) {
  for (const std::uint16_t gap_count : {2048, 3000, 4095, 4096, 4097}) {
    OutcomeTable table(kMiB);
    const std::string piece = encode_session(70'000, encode_even_numbers(gap_count));
    ASSERT_TRUE(table.install_sessions(*upgrade_sessions(piece)).is_ok());
    const SequenceOutcomes& outcomes = *table.find_session(kSession);
    for (std::uint32_t sequence = 0; sequence <= 70'000; ++sequence) {
      const bool is_gap = sequence == 70'000 || (sequence % 2 == 0 && sequence / 2 < gap_count);
      const bool is_aborted =
          sequence == 1 || sequence == 5 || (sequence >= 65538 && sequence <= 65540);
      ASSERT_EQ(outcomes.find_outcome(sequence), is_gap ? std::nullopt : std::optional(!is_aborted))
          << gap_count << ' ' << sequence;
    }
  }
}

TEST(Format1SessionsTest, RejectsTruncatedAndContradictorySessions) {
  const std::string gaps = encode_even_numbers(3000);
  for (const std::string& piece :
       {encode_session(70'000, gaps.substr(0, gaps.size() - 1)), encode_session(5000, gaps),
        encode_session(70'000, encode_array_and_run()), encode_session(70'000, gaps).substr(1)}) {
    EXPECT_EQ(upgrade_sessions(piece).get_code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace tessdb::format_1
