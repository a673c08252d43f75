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
      const double queue_share = 1.0 * settings.target_queue_delay / window.target_delay;
      free_count += window.recent_answer_count * (1 - (1 - kTotalWindowShare) * queue_share) -
                    window.outstanding_count;
    }
  }
  return free_count > 0;
}

void AdmissionControl::record_answer(Permit permit, TimePoint send_time, TimePoint now) {
  if (!permit.window_) {
    return;
  }
  Window& window = *permit.window_;
  window.shortest_round_trip =
      std::min({window.shortest_round_trip, now - send_time, kMaxShortestRoundTrip});
  if (now != window.last_answer_time) {
    window.target_delay = context_.config.transaction.target_queue_delay +
                          kRoundTripsPerAnswer * window.shortest_round_trip +
                          context_.transport.get_pacing_delay();
    const Duration elapsed = now - std::exchange(window.last_answer_time, now);
    window.recent_answer_count *= std::max(1 - 1.0 * elapsed / window.target_delay, 0.0);
  }
  ++window.recent_answer_count;
}

void AdmissionControl::add_waiter(AdmissionWaiter& waiter) {
  window_by_partition_[waiter.target.value]->waiters.push_back(waiter);
  may_have_waiters_ = true;
}

}  // namespace tessdb
