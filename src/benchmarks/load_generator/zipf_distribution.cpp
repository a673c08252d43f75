#include "benchmarks/load_generator/zipf_distribution.h"

#include <algorithm>

namespace tessdb::bench {
namespace {

int find_integer_power(double exponent) {
  constexpr int kMaxPower = 100;
  const double power = 1 / std::max(1 - exponent, 0.5 / kMaxPower);
  return power <= kMaxPower && std::abs(power - std::round(power)) < 1e-12
             ? static_cast<int>(std::lround(power))
             : 0;
}

double raise_to_power(double base, int power) {
  double result = 1;
  for (; power > 0; power /= 2, base *= base) {
    result *= power % 2 != 0 ? base : 1;
  }
  return result;
}

}  // namespace

ZipfDistribution::ZipfDistribution(std::uint64_t rank_count, double exponent)
    : rank_count_(rank_count),
      exponent_(exponent),
      is_harmonic_(std::abs(exponent - 1) < 1e-6),
      integer_power_(find_integer_power(exponent)),
      lowest_integral_(compute_integral(1.5) - 1),
      highest_integral_(compute_integral(rank_count_ + 0.5)),
      squeeze_distance_(2 - invert_integral(compute_integral(2.5) - std::pow(2, -exponent))) {}

std::uint64_t ZipfDistribution::draw_rank(Random& random) const {
  if (exponent_ == 0) {
    return random.generate_below(rank_count_);
  }
  while (true) {
    const double integral =
        lowest_integral_ + random.generate_fraction() * (highest_integral_ - lowest_integral_);
    const double x = invert_integral(integral);
    const double nearest = std::clamp(std::floor(x + 0.5), 1.0, rank_count_);
    if (nearest - x <= squeeze_distance_ ||
        integral >= compute_integral(nearest + 0.5) - std::pow(nearest, -exponent_)) {
      return static_cast<std::int64_t>(nearest) - 1;
    }
  }
}

double ZipfDistribution::compute_integral(double x) const {
  return is_harmonic_ ? std::log(x) : std::pow(x, 1 - exponent_) / (1 - exponent_);
}

double ZipfDistribution::invert_integral(double integral) const {
  if (integer_power_ != 0) {
    return raise_to_power(integral * (1 - exponent_), integer_power_);
  }
  return is_harmonic_ ? std::exp(integral)
                      : std::pow(integral * (1 - exponent_), 1 / (1 - exponent_));
}

}  // namespace tessdb::bench
