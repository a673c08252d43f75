#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

namespace tessdb::bench {

// A string of constant size that needs no allocation.
template <std::size_t kSize>
struct FixedText {
  std::array<char, kSize> characters;

  [[nodiscard]] std::string_view get_view() const { return {characters.data(), kSize}; }
};

// The two digits of each number below kBase * kBase.
template <unsigned kBase>
inline constexpr auto kDigitPairs = [] {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::array<std::array<char, 2>, kBase * kBase> pairs{};
  for (unsigned number = 0; number < pairs.size(); ++number) {
    pairs[number] = {kDigits[number / kBase], kDigits[number % kBase]};
  }
  return pairs;
}();

// Writes the lowest kDigitCount digits of `number` in base kBase, with leading zeros.
template <unsigned kBase, std::size_t kDigitCount, typename Integer>
[[gnu::always_inline]] inline void write_digits(Integer number, char* output) {
  if constexpr (kDigitCount == 1) {
    *output = kDigitPairs<kBase>[number % kBase][1];
  } else if constexpr (kDigitCount > 1) {
    std::memcpy(output + kDigitCount - 2, &kDigitPairs<kBase>[number % (kBase * kBase)], 2);
    write_digits<kBase, kDigitCount - 2>(number / (kBase * kBase), output);
  }
}

inline FixedText<14> make_phone_number(char area_digit, std::uint32_t index) {
  FixedText<14> number{{'+', '1', '5', '5', area_digit}};
  write_digits<10, 9>(index, &number.characters[5]);
  return number;
}

}  // namespace tessdb::bench
