#pragma once

#include <cstdint>

#include "common/frequency_sketch.h"
#include "engine/program/bound_program.h"

namespace tessdb {

// Makes the partition of a transaction's hottest key its home, because the home's rows are never
// locked across the network. It estimates frequencies from this client's own recent transactions.
// See journal/home_last.md.
class HomeSelector {
 public:
  // Counts the execution and returns its home.
  PartitionId choose_home(const BoundProgram& program);

 private:
  // The low bits select the slot, which keys of one partition have in common.
  static std::uint64_t get_sketch_key(const OperationRoute& route) {
    return route.key_hash / kSlotCount;
  }

  FrequencySketch<1024, 4096> frequencies_;  // Uniform traffic keeps its estimates at about 4 to 8.
  std::uint32_t execution_count_ = 0;
};

}  // namespace tessdb
