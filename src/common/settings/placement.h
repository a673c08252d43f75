#pragma once

#include <cstdint>

#include "common/time.h"

namespace tessdb {

// The [placement] table of the configuration file.
struct PlacementSettings {
  Duration load_interval = 1s;
  std::uint32_t max_moves_per_group = 1;

  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("load_interval", load_interval,
          "Time between reports of the partitions' sizes and rates");
    visit("max_moves_per_group", max_moves_per_group,
          "Partitions that are copied to or from one group at a time");
  }
};

}  // namespace tessdb
