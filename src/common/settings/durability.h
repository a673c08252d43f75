#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [durability] table of the configuration file.
struct DurabilitySettings {
  template <typename Visitor>
  void visit_fields(Visitor&& /*visit*/) {}
};

}  // namespace tessdb
