#pragma once

#include <cstdint>
#include <iterator>
#include <random>
#include <utility>

#include "common/time.h"

namespace tessdb::sim {

// An inclusive range of durations.
struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

// A seeded generator. Unlike the standard distributions, its results do not depend on the standard
// library, so a seed reproduces a run with any compiler.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_bits() { return engine_(); }
  // Precondition: `bound` > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_bits() % bound; }
  // Both bounds are inclusive.
  std::int64_t draw_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_below(maximum - minimum + 1));
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_between(range.minimum.count(), range.maximum.count()));
  }
  bool draw_bool(double probability = 0.5) {
    return static_cast<double>(draw_bits() >> 11) * 0x1p-53 < probability;
  }

  // Precondition: `elements` is not empty.
  template <typename Container>
  auto draw_element(const Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }
  template <typename T>
  T draw_element(std::initializer_list<T> elements) {
    return elements.begin()[draw_below(elements.size())];
  }

  template <typename Container>
  void shuffle_elements(Container& elements) {
    for (std::size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_below(count)]);
    }
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tessdb::sim
