#pragma once

#include "cluster/durability/witness_file.h"
#include "testing/sim_kernel/disk.h"

namespace tessdb::sim {

// Until the observer of `disk` is replaced, a process fails to load the present witness files,
// because their sync fails. The disk has no latency, so that no other file gets that error.
inline void make_witness_files_unreadable(Disk& disk) {
  disk.get_conditions().access_latency = disk.get_conditions().sync_latency = {};
  disk.set_observer(
      [&disk, image = disk.get_image()](DiskOperation /*operation*/, const std::string& name) {
        disk.get_conditions().failing_sync_count =
            name.starts_with(kWitnessFilePrefix) && image.contains(name) ? 1 : 0;
      });
}

}  // namespace tessdb::sim
