#include "cluster/replication/learner_link.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

constexpr std::uint64_t kMinLearnerMessageBytes = 4 * kKiB;

}  // namespace

LearnerLink::LearnerLink(Registry& registry, Member learner, const ReplicationSettings& settings) {
  constexpr std::uint64_t kInitialWindowBytes = 32 * kKiB;
  constexpr int kToleranceBudgetCount = 3;
  std::weak_ptr<SharedState>& entry = registry.states_[learner];
  shared_ = entry.lock();
  if (!shared_) {
    const Duration tolerance = kToleranceBudgetCount * settings.copy_latency_budget;
    entry = shared_ = std::make_shared<SharedState>(
        SharedState{TransferWindow({.min_bytes = kMinLearnerMessageBytes,
                                    .initial_bytes = kInitialWindowBytes,
                                    .min_tolerance = tolerance,
                                    .max_tolerance = tolerance})});
  }
}

void LearnerLink::set_bytes_in_flight(std::uint64_t byte_count) {
  shared_->bytes_in_flight += byte_count - std::exchange(bytes_in_flight_, byte_count);
}

void LearnerLink::record_ack(std::uint64_t acked_bytes, TimePoint send_time, TimePoint now) {
  SharedState& shared = *shared_;
  shared.base_delay = std::min(shared.base_delay, now - send_time);
  shared.exemption.record_answer(shared.window,
                                 {.send_time = send_time,
                                  .base_delay = shared.base_delay,
                                  .acked_bytes = std::min(acked_bytes, bytes_in_flight_),
                                  .sent_bytes = shared.bytes_in_flight},
                                 now);
}

// Several messages share the window, so that one is sent while another is applied.
std::uint64_t LearnerLink::get_allowance(TimePoint now) const {
  const std::uint64_t size = shared_->window.get_size();
  const std::uint64_t used_bytes = shared_->bytes_in_flight;
  return used_bytes < size && now >= shared_->window.get_send_time()
             ? std::max(std::min(size - used_bytes, size / 3), kMinLearnerMessageBytes)
             : 0;
}

}  // namespace tessdb
