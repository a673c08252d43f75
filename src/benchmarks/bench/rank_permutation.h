#pragma once

#include <boost/integer/mod_inverse.hpp>
#include <cstdint>

namespace tessdb::bench {

// A fixed permutation between popularity ranks and row indexes, so that busy rows are not adjacent
// in memory and all generators agree on which rows are busy.
class RankPermutation {
 public:
  // Precondition: 2 <= count <= 1,000,000,000.
  explicit RankPermutation(std::uint32_t count)
      : count_(count),
        inverse_multiplier_(boost::integer::mod_inverse<std::int64_t>(kMultiplier, count)) {}

  [[nodiscard]] std::uint32_t get_count() const { return count_; }
  [[nodiscard]] std::uint32_t get_index(std::uint32_t rank) const {
    return static_cast<std::uint32_t>(rank * kMultiplier % count_);
  }
  [[nodiscard]] std::uint32_t get_rank(std::uint32_t index) const {
    return static_cast<std::uint32_t>(index * inverse_multiplier_ % count_);
  }

 private:
  static constexpr std::uint64_t kMultiplier = 2'654'435'761;  // A prime above every count.

  std::uint32_t count_;
  std::uint64_t inverse_multiplier_;
};

}  // namespace tessdb::bench
