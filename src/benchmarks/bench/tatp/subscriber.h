#pragma once

// The rows of the Telecom Application Transaction Processing (TATP) benchmark. The values that no
// transaction changes are pseudo-random functions of the key, so that answers can be checked.

#include "benchmarks/bench/fixed_text.h"
#include "benchmarks/load_generator/random.h"

namespace tessdb::bench::tatp {

inline constexpr int kTypeCount = 4;       // ai_type and sf_type are 1 to 4.
inline constexpr int kStartTimeCount = 3;  // start_time is 0, 8 or 16.
inline constexpr int kStartTimeStep = 8;
inline constexpr int kAttributeCount =
    30;  // bit_1 to bit_10, hex_1 to hex_10, byte2_1 to byte2_10.

struct AccessInfo {
  std::int64_t data1;
  std::int64_t data2;
  FixedText<3> data3;
  FixedText<5> data4;
};

// Returns a mask in which `selected_count` random bits of the lowest `bit_count` are set.
unsigned select_bits(int selected_count, int bit_count, Random& random);

FixedText<15> format_number(std::uint64_t number);

template <std::size_t kSize>
FixedText<kSize> generate_letters(Random& random) {
  FixedText<kSize> text;
  for (char& letter : text.characters) {
    letter = static_cast<char>(random.generate_between('A', 'Z'));
  }
  return text;
}

struct Subscriber {
  std::int64_t id = 0;  // s_id, from 1.

  // Draws from the benchmark's non-uniform distribution.
  static Subscriber draw(std::uint32_t subscriber_count, Random& random);

  [[nodiscard]] FixedText<15> get_number() const { return format_number(id); }
  [[nodiscard]] std::array<std::uint8_t, kAttributeCount> get_attributes() const;
  [[nodiscard]] bool has_access_info(int ai_type) const;
  [[nodiscard]] AccessInfo get_access_info(int ai_type) const;
  [[nodiscard]] bool has_facility(int sf_type) const;
  [[nodiscard]] bool is_facility_active(int sf_type) const;
  [[nodiscard]] FixedText<15> get_forwarding_number(int sf_type, int start_time) const;
};

}  // namespace tessdb::bench::tatp
