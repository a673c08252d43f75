#include "io/loop_context.h"

#include <spdlog/spdlog.h>

namespace tessdb {

void LoopContext::log_warning(std::string_view subject, const Status& status) {
  if (!self.is_client() && now >= next_warning_time) {
    next_warning_time = now + 1s;
    spdlog::warn("{}: {}", subject, status.get_message());
  }
}

}  // namespace tessdb
