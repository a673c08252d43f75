#pragma once

#include <spdlog/spdlog.h>

#include "protocol/actor.h"

namespace tessdb {

// Logs and counts a damaged or missing file.
inline void report_damage(const ActorContext& context, const Status& damage) {
  spdlog::error("the data directory is damaged: {}", damage.get_message());
  context.metrics.get_counter("damaged_files_total", "Damaged or missing data files found").add();
}

}  // namespace tessdb
