#include "cluster/replication/learner_link.h"

#include <algorithm>
#include <utility>

namespace tessdb {

void LearnerLink::Registry::update_windows(Duration extra_tolerance) {
  std::erase_if(states_, [](const auto& entry) { return entry.second.expired(); });
  for (const auto& [learner, state] : states_) {
    state.lock()->window.set_extra_tolerance(extra_tolerance);
  }
}

LearnerLink::LearnerLink(Registry& registry, Member learner, const ReplicationSettings& settings) {
  constexpr std::uint64_t kInitialWindowBytes = 32 * kKiB;
  constexpr int kToleranceBudgetCount = 3;
  std::weak_ptr<SharedState>& entry = registry.states_[learner];
  shared_ = entry.lock();
  if (!shared_) {
    const Duration tolerance = kToleranceBudgetCount * settings.copy_latency_budget;
    entry = shared_ = std::make_shared<SharedState>(
        SharedState{TransferWindow({.min_bytes = kMinMessageBytes,
                                    .initial_bytes = kInitialWindowBytes,
                                    .min_tolerance = tolerance,
                                    .max_tolerance = std::max<Duration>(tolerance, 10s),
                                    .max_jitter = 60ms})});
  }
}

void LearnerLink::set_bytes_in_flight(std::uint64_t log_bytes, std::uint64_t piece_bytes) {
  shared_->log_bytes += log_bytes - std::exchange(log_bytes_, log_bytes);
  shared_->piece_bytes += piece_bytes - std::exchange(piece_bytes_, piece_bytes);
}

void LearnerLink::record_ack(std::uint64_t acked_bytes, TimePoint send_time, TimePoint now) {
  SharedState& shared = *shared_;
  shared.base_delay = std::min(shared.base_delay, now - send_time);
  shared.window.record_answer({.send_time = send_time,
                               .base_delay = shared.base_delay,
                               .acked_bytes = std::min(acked_bytes, log_bytes_ + piece_bytes_),
                               .sent_bytes = shared.log_bytes + shared.piece_bytes},
                              now);
}

// Several messages share the window, so that one is sent while another is applied.
std::uint64_t LearnerLink::get_allowance(std::uint64_t used_bytes, TimePoint now) const {
  const std::uint64_t size = shared_->window.get_size();
  return used_bytes < size && now >= shared_->window.get_send_time()
             ? std::max(std::min(size - used_bytes, size / 3), kMinMessageBytes)
             : 0;
}

}  // namespace tessdb
