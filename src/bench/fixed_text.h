#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace tessdb::bench {

// A string of constant size that needs no allocation.
template <std::size_t kSize>
struct FixedText {
  std::array<char, kSize> characters;

  [[nodiscard]] std::string_view get_view() const { return {characters.data(), kSize}; }
};

// Fills `digits` with the lowest digits of `number` in base kBase, with leading zeros.
template <unsigned kBase, typename Integer>
void write_digits(Integer number, std::span<char> digits) {
  for (auto digit = digits.rbegin(); digit != digits.rend(); ++digit, number /= kBase) {
    *digit = "0123456789abcdef"[number % kBase];
  }
}

}  // namespace tessdb::bench
