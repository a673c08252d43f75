#pragma once

#include <array>
#include <cstdint>

#include "program/bound_program.h"

namespace tessdb {

// Makes the partition of a transaction's hottest key its home, because the home's rows are never
// locked across the network. It estimates frequencies from this client's own recent transactions.
// See journal/home_last.md.
class HomeSelector {
 public:
  // Counts the execution and returns its home.
  PartitionId choose_home(const BoundProgram& program);

 private:
  static constexpr std::size_t kCounterCount = 1024;

  std::uint16_t& get_counter(const OperationRoute& route) {
    return counters_[(route.key_hash / kSlotCount) % kCounterCount];
  }

  std::array<std::uint16_t, kCounterCount> counters_{};
  std::uint32_t execution_count_ = 0;
};

}  // namespace tessdb
