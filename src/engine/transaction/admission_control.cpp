#include "engine/transaction/admission_control.h"

#include <algorithm>

namespace tessdb {
namespace {

// In a larger cluster, the windows would be too small for random bursts.
constexpr std::uint32_t kMaxWindowDivisor = 64;
// The total may have this share of the backlog that the windows allow. It is limited first, because
// a transaction that waits for a window executes twice.
constexpr double kTotalWindowShare = 0.5;
// A longer backlog leaves the processor's cache, and its records reach the disks untrimmed.
constexpr std::uint32_t kMaxQueuedAnswerCount = 400;
constexpr double kMaxIdleUtilization = 0.85;
constexpr std::size_t kInitialBulkStepSize = 64 * kKiB;

}  // namespace

AdmissionControl::WorkerQueues& AdmissionControl::find_or_add_queues(Endpoint worker) {
  auto entry = queues_.find(worker);
  if (entry == queues_.end()) {
    WorkerQueues queues{Queue{{limits_, 0}, totals_.front()},
                        Queue{{limits_, kInitialBulkStepSize}, totals_.back()}};
    entry = queues_.emplace(worker, std::move(queues)).first;
  }
  return entry->second;
}

void AdmissionControl::install_view(const View& view) {
  const Topology& topology = view.topology;
  std::uint32_t worker_count = 0;
  for (const NodeId node : topology.list_members()) {
    worker_count += topology.get_worker_count(node);
  }
  const TransactionSettings& settings = context_.config.transaction;
  const std::uint32_t divisor = std::clamp(worker_count, 1U, kMaxWindowDivisor);
  limits_.burst_count = std::max(settings.min_admitted_steps / divisor, 1U);
  // The votes for all homes then fit even into the reply queue of one partition.
  limits_.byte_count = settings.pending_reply_bytes / divisor;

  queues_by_partition_.clear();
  for (PartitionId partition; partition.value < topology.get_partition_count(); ++partition.value) {
    // Nothing stays outstanding in the window of the offline groups.
    const Endpoint primary =
        view.get_group(partition).is_offline()
            ? Endpoint()
            : get_partition_endpoint(topology, partition, view.get_primary(partition));
    queues_by_partition_.push_back(&find_or_add_queues(primary));
  }

  WaiterList waiters;
  for (auto& [endpoint, queues] : queues_) {
    for (Queue& queue : queues) {
      waiters.merge(queue.waiters, [](const AdmissionWaiter& left, const AdmissionWaiter& right) {
        return left.start_time < right.start_time;
      });
    }
  }
  while (!waiters.empty()) {
    AdmissionWaiter& waiter = waiters.front();
    waiters.pop_front();
    add_waiter(waiter);
  }
}

bool AdmissionControl::accepts_requests(TimePoint now) const {
  // Most windows are slow, so this worker is. It has no time for requests that would only wait.
  if (delays_durable_epoch(now) && mean_allowance_share_ < 0.5 && may_have_waiters()) [[unlikely]] {
    return false;
  }
  double free_count =
      kTotalWindowShare * mean_allowance_share_ * context_.config.transaction.min_admitted_steps;
  if (totals_.front().outstanding_count < free_count) [[likely]] {
    return true;
  }
  for (const auto& [endpoint, queues] : queues_) {
    free_count += queues.front().window.count_free_steps(kTotalWindowShare, now);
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
  limits_.is_durable_epoch_late = now < late_epoch_end_time_;
  limits_.has_idle_time =
      added_busy_time < kMaxIdleUtilization * period && !delays_durable_epoch(now);
  limits_.pacing_delay = context_.transport.get_pacing_delay();
  limits_.queue_delay = context_.config.transaction.target_queue_delay;
  if (const std::uint32_t answer_count = std::exchange(period_answer_count_, 0); answer_count > 0) {
    limits_.queue_delay =
        std::min(limits_.queue_delay, period / answer_count * kMaxQueuedAnswerCount);
    double share_sum = 0;
    for (const WorkerQueues* queues : queues_by_partition_) {
      share_sum += queues->front().window.get_allowance_share();
    }
    mean_allowance_share_ = share_sum / static_cast<double>(queues_by_partition_.size());
  }
}

void AdmissionControl::add_waiter(AdmissionWaiter& waiter) {
  Queue& queue = get_queue(waiter.target);
  queue.waiters.push_back(waiter);
  queue.totals.may_have_waiters = true;
}

}  // namespace tessdb
