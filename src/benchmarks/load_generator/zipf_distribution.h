#pragma once

#include <cstdint>

#include "benchmarks/load_generator/random.h"

namespace tessdb::bench {

// Draws rank r of [0, rank_count) with a probability proportional to (r + 1)^-exponent. Uses
// rejection-inversion sampling, which is exact and needs no table. Exponent 0 is uniform.
class ZipfDistribution {
 public:
  // Precondition: rank_count > 0 and exponent >= 0.
  ZipfDistribution(std::uint64_t rank_count, double exponent);

  [[nodiscard]] std::uint64_t draw_rank(Random& random) const;

 private:
  // An antiderivative of x^-exponent, and its inverse.
  [[nodiscard]] double compute_integral(double x) const;
  [[nodiscard]] double invert_integral(double integral) const;

  double rank_count_;
  double exponent_;
  bool is_harmonic_;   // The exponent is 1, so the antiderivative is the logarithm.
  int integer_power_;  // 1 / (1 - exponent) if that is a small integer, which needs no std::pow, or
                       // 0.
  double lowest_integral_;
  double highest_integral_;
  double squeeze_distance_;  // A sample this close to its rank is accepted without a test.
};

}  // namespace tessdb::bench
