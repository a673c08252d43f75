#pragma once

#include <array>
#include <initializer_list>
#include <utility>

#include "benchmarks/load_generator/random.h"

namespace tessdb::bench {

// Draws transaction types by their shares, with one table lookup.
template <typename Type>
class TransactionMix {
 public:
  // Precondition: the percentages add up to 100.
  constexpr TransactionMix(std::initializer_list<std::pair<Type, int>> percentages) {
    auto end = types_.begin();
    for (const auto& [type, percentage] : percentages) {
      end = std::fill_n(end, percentage, type);
    }
  }

  Type draw_type(Random& random) const { return types_[random.generate_below(types_.size())]; }

 private:
  std::array<Type, 100> types_{};
};

}  // namespace tessdb::bench
