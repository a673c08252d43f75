#pragma once

#include <cmath>
#include <cstdint>
#include <cstring>
#include <random>
#include <span>

namespace tessdb::bench {

// SplitMix64. Unlike the standard distributions, a seed gives the same values with every library.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t generate_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Returns a uniform integer in [0, bound).
  std::uint64_t generate_below(std::uint64_t bound) {
    return static_cast<__uint128_t>(generate_bits()) * bound >> 64;
  }

  // Returns a uniform integer in [lowest, highest].
  std::int64_t generate_between(std::int64_t lowest, std::int64_t highest) {
    return lowest + generate_below(highest - lowest + 1);
  }

  // Returns a uniform number in [0, 1).
  double generate_fraction() { return static_cast<std::int64_t>(generate_bits() >> 11) * 0x1p-53; }

  double generate_exponential(double mean) { return -std::log(1 - generate_fraction()) * mean; }

  void fill_bytes(std::span<char> bytes) {
    std::uint64_t bits = generate_bits();
    for (; bytes.size() >= sizeof bits; bytes = bytes.subspan(sizeof bits)) {
      std::memcpy(bytes.data(), &bits, sizeof bits);
      bits = generate_bits();
    }
    std::memcpy(bytes.data(), &bits, bytes.size());
  }

 private:
  std::uint64_t state_;
};

// Returns a number below 2^62 that does not depend on any seed.
inline std::int64_t generate_unique_number() {
  std::random_device device;
  return std::uniform_int_distribution<std::int64_t>(0, (std::int64_t{1} << 62) - 1)(device);
}

}  // namespace tessdb::bench
