#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [membership] table of the configuration file.
struct MembershipSettings {
  template <typename Visitor>
  void visit_fields(Visitor&& /*visit*/) {}
};

}  // namespace tessdb
