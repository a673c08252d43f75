#pragma once

#include <spdlog/spdlog.h>

#include "protocol/actor.h"

namespace tessdb {

// Logs and counts a damaged or missing file.
inline void report_damage(const ActorContext& context, const Status& damage) {
  spdlog::error("the data directory is damaged: {}", damage.get_message());
  context.metrics.get_counter("damaged_files_total", "Damaged or missing data files found").add();
}

inline void report_checkpoint_error(const ActorContext& context, PartitionId partition,
                                    const Status& error) {
  spdlog::error("the checkpoint of partition {} failed: {}", partition, error);
  context.metrics
      .get_counter("checkpoint_errors_total", "Checkpoints ended by a disk or encoding error")
      .add();
}

}  // namespace tessdb
