#pragma once

#include <cstdint>

#include "common/time.h"

namespace tessdb {

// The [placement] table of the configuration file.
struct PlacementSettings {
  bool balances_load = true;
  std::uint32_t min_worker_rate = 2000;
  Duration load_interval = 1s;
  std::uint32_t max_moves_per_group = 2;

  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("balances_load", balances_load,
          "Move primaries and partitions away from busy workers; memory is always balanced");
    visit("min_worker_rate", min_worker_rate,
          "Mean requests per second of a worker below which load is not balanced");
    visit("load_interval", load_interval,
          "Time between load reports; the leader uses the median of the last five");
    visit("max_moves_per_group", max_moves_per_group,
          "Partitions that are copied to or from one group at a time");
  }
};

}  // namespace tessdb
