#include "engine/transaction/index_build_scheduler.h"

namespace tessdb {
namespace {

// A step takes about 0.1 ms, so a build leaves a worker most of its time.
constexpr std::size_t kIndexedRowsPerStep = 64;
constexpr Duration kIndexStepInterval = 400us;
// A build that does not fit leaves this memory to other writes until its index is dropped.
constexpr std::uint64_t kBuildReserveDivisor = 32;
constexpr std::uint64_t kMaxBuildReserveBytes = 32 * kMiB;

}  // namespace

TimePoint IndexBuildScheduler::poll(TimePoint now) {
  if (now < next_step_time_) {
    return next_step_time_;
  }
  const std::uint64_t limit_bytes = memory_.get_limit_bytes();
  const std::uint64_t reserve_bytes =
      std::min(limit_bytes / kBuildReserveDivisor, kMaxBuildReserveBytes);
  const bool has_memory = memory_.get_used_bytes() + reserve_bytes <= limit_bytes;
  const auto replicas = registry_.get_replicas();
  for (std::size_t count = 0; count < replicas.size(); ++count) {
    replica_index_ = replica_index_ + 1 < replicas.size() ? replica_index_ + 1 : 0;
    if (replicas[replica_index_]->state.update_indexes(kIndexedRowsPerStep, has_memory)) {
      return next_step_time_ = now + kIndexStepInterval;
    }
  }
  return kNever;
}

}  // namespace tessdb
