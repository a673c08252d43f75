#pragma once

#include "common/buffer.h"
#include "common/time.h"

namespace tessdb {

// The [transaction] table of the configuration file.
struct TransactionSettings {
  template <typename Visitor>
  void visit_fields(Visitor&& /*visit*/) {}
};

}  // namespace tessdb
