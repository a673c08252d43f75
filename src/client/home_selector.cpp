#include "client/home_selector.h"

namespace tessdb {
namespace {

// Counters are halved after this many executions, so uniform traffic keeps them at about 4 to 8.
constexpr std::uint32_t kDecayInterval = 4096;
// A counter up to this value is treated as noise.
constexpr std::uint16_t kNoiseLevel = 24;

}  // namespace

PartitionId HomeSelector::choose_home(const BoundProgram& program) {
  if (++execution_count_ % kDecayInterval == 0) {
    for (std::uint16_t& counter : counters_) {
      counter /= 2;
    }
  }
  const std::span<const OperationRoute> routes = program.get_routes();
  // One key is sampled. The multiplicative hash keeps the choice independent of periodic traffic.
  const std::uint32_t fraction = execution_count_ * 2654435761U;
  ++get_counter(routes[fraction * routes.size() >> 32]);

  PartitionId home = program.get_home();
  if (program.get_partitions().size() == 1 || program.get_program().has_fixed_home) {
    return home;
  }
  std::uint16_t highest_count = kNoiseLevel;
  for (const OperationRoute& route : routes) {
    if (!route.is_reference && get_counter(route) > highest_count) {
      highest_count = get_counter(route);
      home = route.partition;
    }
  }
  return home;
}

}  // namespace tessdb
