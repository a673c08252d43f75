#include "client/home_selector.h"

namespace tessdb {
namespace {

// A counter up to this value is treated as noise.
constexpr std::uint16_t kNoiseLevel = 24;

}  // namespace

PartitionId HomeSelector::choose_home(const BoundProgram& program) {
  const std::span<const OperationRoute> routes = program.get_routes();
  // One key is sampled. The multiplicative hash keeps the choice independent of periodic traffic.
  const std::uint32_t fraction = ++execution_count_ * 2654435761U;
  frequencies_.record_key(get_sketch_key(routes[fraction * routes.size() >> 32]));

  PartitionId home = program.get_home();
  if (program.get_partitions().size() == 1 || program.get_program().has_fixed_home) {
    return home;
  }
  std::uint16_t highest_count = kNoiseLevel;
  for (const OperationRoute& route : routes) {
    const std::uint16_t count = frequencies_.get_estimate(get_sketch_key(route));
    if (!route.is_reference && count > highest_count) {
      highest_count = count;
      home = route.partition;
    }
  }
  return home;
}

}  // namespace tessdb
