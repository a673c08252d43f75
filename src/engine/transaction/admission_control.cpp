#include "engine/transaction/admission_control.h"

#include <algorithm>

namespace tessdb {
namespace {

// In a larger cluster, the windows would be too small for random bursts.
constexpr std::uint32_t kMaxWindowDivisor = 64;
// The total may have this share of the backlog that the windows allow. It is limited first, because
// a transaction that waits for a window executes twice.
constexpr double kTotalWindowShare = 0.5;
// A vote under the reply rule takes two round trips, and may wait for one more to be replicated.
constexpr int kRoundTripsPerAnswer = 3;
// Keeps a first answer during an overload from being taken for distance.
constexpr Duration kMaxShortestRoundTrip = 100ms;
// A longer backlog leaves the processor's cache, and its records reach the disks untrimmed.
constexpr std::uint32_t kMaxQueuedAnswerCount = 400;
// An answer after this multiple of the target delay counts only in part.
constexpr int kLateAnswerFactor = 2;
constexpr double kMaxIdleUtilization = 0.85;
// Answers arrive in bursts, so the target allows this multiple of the transit delay.
constexpr int kTransitDelayFactor = 2;
// A saturated network also delays the answers of idle workers. This limits the queue in it.
constexpr Duration kMaxTransitDelay = 200ms;
// The transit delay is a mean over this time, and over at least a few answers.
constexpr Duration kTransitDelayPeriod = 200ms;
constexpr double kMaxAnswerWeight = 0.25;

}  // namespace

void AdmissionControl::install_view(const View& view) {
  const Topology& topology = view.topology;
  std::uint32_t worker_count = 0;
  for (const NodeId node : topology.list_members()) {
    worker_count += topology.get_worker_count(node);
  }
  min_window_size_ = std::max(context_.config.transaction.min_admitted_steps /
                                  std::clamp(worker_count, 1U, kMaxWindowDivisor),
                              1U);

  window_by_partition_.clear();
  for (PartitionId partition; partition.value < topology.get_partition_count(); ++partition.value) {
    // Nothing stays outstanding in the window of the offline groups.
    const Endpoint primary =
        view.get_group(partition).is_offline()
            ? Endpoint()
            : get_partition_endpoint(topology, partition, view.get_primary(partition));
    window_by_partition_.push_back(&windows_[primary]);
    window_by_partition_.back()->total_outstanding_count = &total_outstanding_count_;
  }

  WaiterList waiters;
  for (auto& [endpoint, window] : windows_) {
    waiters.merge(window.waiters, [](const AdmissionWaiter& left, const AdmissionWaiter& right) {
      return left.start_time < right.start_time;
    });
  }
  while (!waiters.empty()) {
    AdmissionWaiter& waiter = waiters.front();
    waiters.pop_front();
    add_waiter(waiter);
  }
}

bool AdmissionControl::accepts_requests(TimePoint now) const {
  const TransactionSettings& settings = context_.config.transaction;
  double free_count = kTotalWindowShare * settings.min_admitted_steps;
  if (total_outstanding_count_ < free_count) [[likely]] {
    return true;
  }
  for (const auto& [endpoint, window] : windows_) {
    if (now - window.last_answer_time < window.target_delay) {
      const double queue_share = std::min(1.0 * queue_delay_ / window.target_delay, 1.0);
      free_count += window.recent_answer_count * (1 - (1 - kTotalWindowShare) * queue_share) -
                    window.outstanding_count;
    }
  }
  return free_count > 0;
}

void AdmissionControl::finish_utilization_period(TimePoint now) {
  const Duration busy_time = context_.transport.get_busy_time();
  const Duration added_busy_time = busy_time - std::exchange(initial_busy_time_, busy_time);
  const TimePoint start_time = std::exchange(utilization_start_time_, now);
  if (start_time == TimePoint::min()) {
    return;
  }
  const Duration period = now - start_time;
  has_idle_time_ = added_busy_time < kMaxIdleUtilization * period;
  queue_delay_ = context_.config.transaction.target_queue_delay;
  if (const std::uint32_t answer_count = std::exchange(period_answer_count_, 0); answer_count > 0) {
    queue_delay_ = std::min(queue_delay_, period / answer_count * kMaxQueuedAnswerCount);
  }
}

void AdmissionControl::record_answer(Permit permit, TimePoint send_time,
                                     std::optional<bool> has_idle_time, TimePoint now) {
  if (!permit.window_) {
    return;
  }
  Window& window = *permit.window_;
  ++period_answer_count_;
  window.shortest_round_trip =
      std::min({window.shortest_round_trip, now - send_time, kMaxShortestRoundTrip});
  if (now != window.last_answer_time) {
    const Duration elapsed = now - std::exchange(window.last_answer_time, now);
    if (has_idle_time.has_value()) {
      const Duration transit_delay = *has_idle_time && has_idle_time_ ? now - send_time : 0ns;
      const double weight = std::min(1.0 * elapsed / kTransitDelayPeriod, kMaxAnswerWeight);
      window.transit_delay = std::min(
          window.transit_delay +
              std::chrono::duration_cast<Duration>(weight * (transit_delay - window.transit_delay)),
          kMaxTransitDelay);
    }
    window.target_delay =
        queue_delay_ + std::max(kRoundTripsPerAnswer * window.shortest_round_trip +
                                    context_.transport.get_pacing_delay(),
                                kTransitDelayFactor * window.transit_delay);
    window.recent_answer_count *= std::max(1 - 1.0 * elapsed / window.target_delay, 0.0);
  }
  // A worker answers a whole backlog in one iteration, however long that takes. If each of those
  // answers counted fully, the next backlog would be longer still.
  const Duration delay = now - send_time;
  const Duration max_delay = kLateAnswerFactor * window.target_delay;
  window.recent_answer_count += delay <= max_delay ? 1 : 1.0 * max_delay / delay;
}

void AdmissionControl::add_waiter(AdmissionWaiter& waiter) {
  window_by_partition_[waiter.target.value]->waiters.push_back(waiter);
  may_have_waiters_ = true;
}

}  // namespace tessdb
