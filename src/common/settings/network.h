#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [network] table of the configuration file.
struct NetworkSettings {
  template <typename Visitor>
  void visit_fields(Visitor&& /*visit*/) {}
};

}  // namespace tessdb
