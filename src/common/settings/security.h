#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [security] table of the configuration file.
struct SecuritySettings {
  template <typename Visitor>
  void visit_fields(Visitor&& /*visit*/) {}
};

}  // namespace tessdb
