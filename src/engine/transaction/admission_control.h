#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <vector>

#include "common/overload_detector.h"
#include "engine/transaction/admission_window.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// The receiver and the class of a step or a handoff.
struct AdmissionTarget {
  PartitionId partition;
  TrafficClass traffic_class = TrafficClass::kNormal;
};

// A transaction that holds no lock and waits to send a step or a handoff to `target`. Its
// destruction removes it from the queue.
struct AdmissionWaiter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  PartitionId home;
  AdmissionTarget target;
  std::uint64_t transaction_number = 0;
  TimePoint start_time;
};

// Bounds the steps and handoffs that one worker has outstanding, in all and, by an AdmissionWindow
// for each class, at each other worker. While the total of normal ones is at its limit, new
// requests stay in their connections. While only one worker is slow, or only bulk traffic is in
// excess, the transactions concerned wait here. Neither holds a lock or an epoch.
//
// The windows' queue delay is `target_queue_delay`, or less for a worker that gets many answers.
class AdmissionControl {
  struct Queue;

 public:
  // Counts toward a window until it is answered or destroyed. The default value counts nowhere.
  class Permit {
   public:
    Permit() = default;

    // For a step that was sent at `send_time`, and whose answer is no longer awaited.
    void abandon_step(TimePoint send_time) {
      if (queue_) {
        queue_->window.add_abandoned_step(send_time);
        queue_.reset();
      }
    }
    // For a step that the receiver has declined, which shows no completed work.
    void record_decline(TimePoint send_time) const {
      if (queue_) {
        queue_->window.record_progress(send_time);
      }
    }

   private:
    friend class AdmissionControl;

    struct Release {
      void operator()(Queue* queue) const {
        queue->window.remove_step();
        --queue->totals.outstanding_count;
      }
    };

    explicit Permit(Queue& queue) : queue_(&queue) {
      queue.window.add_step();
      ++queue.totals.outstanding_count;
    }

    std::unique_ptr<Queue, Release> queue_;
  };

  // `context` must outlive this object, and this object its permits.
  explicit AdmissionControl(const ActorContext& context) : context_(context) {}

  // Precedes all other calls. Waiters follow their target to its new primary.
  void install_view(const View& view);

  // Measures the worker's utilization. Call it in each poll.
  void update_utilization(TimePoint now) {
    if (now >= utilization_start_time_ + kUtilizationPeriod) [[unlikely]] {
      finish_utilization_period(now);
    }
  }
  // Call it while the durable epoch is late. `is_cause` is true if the replication of one of this
  // worker's partitions is slow. It then has a backlog, even if that waits for a link or a backup.
  void record_durable_lag(bool is_cause, TimePoint now) {
    late_epoch_end_time_ = now + kEpochDelayMemory;
    epoch_delay_end_time_ = is_cause ? late_epoch_end_time_ : epoch_delay_end_time_;
  }
  [[nodiscard]] bool delays_durable_epoch(TimePoint now) const {
    return now < epoch_delay_end_time_;
  }
  // Returns true if the worker has recently waited for input, so it has no backlog.
  [[nodiscard]] bool has_idle_time() const { return limits_.has_idle_time; }
  // Returns the mean time until `partition` answers, while neither worker is saturated.
  [[nodiscard]] Duration get_transit_delay(PartitionId partition) const {
    return get_queue({partition}).window.get_transit_delay();
  }

  // Returns false while the worker should read no further request. A stalled worker does not count,
  // so it never stops the transactions that do not need it.
  [[nodiscard]] bool accepts_requests(TimePoint now) const;
  // Returns true if a new transaction may send to `target` without waiting.
  [[nodiscard]] bool is_open(const AdmissionTarget& target) const {
    if (target.traffic_class == TrafficClass::kQueued) [[unlikely]] {
      return true;
    }
    const Queue& queue = get_queue(target);
    return queue.waiters.empty() && queue.window.has_capacity();
  }
  // Returns true if a transaction that has waited for `previous` must wait for `target` too. It
  // waits only once, unless it would otherwise pass the queue of a slow worker.
  [[nodiscard]] bool must_wait_again(const AdmissionTarget& previous, const AdmissionTarget& target,
                                     TimePoint now) const {
    return !is_open(target) && get_queue(target).window.is_slow(now) &&
           !get_queue(previous).window.is_slow(now);
  }
  // Returns true if the backlog of `target` would probably delay an answer beyond `deadline`.
  [[nodiscard]] bool is_too_late(const AdmissionTarget& target, TimePoint deadline,
                                 TimePoint now) const {
    return deadline - now < kDelayMarginFactor * get_queue(target).window.estimate_delay(now);
  }
  // Concerns the normal class.
  [[nodiscard]] bool may_have_waiters() const { return totals_.front().may_have_waiters; }
  // Succeeds even if the window is full.
  Permit acquire_permit(const AdmissionTarget& target) {
    return target.traffic_class == TrafficClass::kQueued ? Permit() : Permit(get_queue(target));
  }
  void record_answer(Permit permit, const AdmissionWindow::Answer& answer, TimePoint now) {
    if (permit.queue_) {
      ++period_answer_count_;
      permit.queue_->window.record_answer(answer, now);
    }
  }

  void add_waiter(AdmissionWaiter& waiter);
  // Removes each waiter whose window has capacity, and calls resume(waiter, is_admitted). That
  // either acquires a permit for the waiter's target or refuses the transaction.
  template <typename Resume>
  void resume_waiters(TimePoint now, Resume&& resume) {
    for (std::size_t index = 0; index < kWindowClassCount; ++index) {
      ClassTotals& totals = totals_[index];
      if (!std::exchange(totals.may_have_waiters, false)) [[likely]] {
        continue;
      }
      for (auto& [endpoint, queues] : queues_) {
        auto& [window, queue_totals, waiters, history] = queues[index];
        while (!waiters.empty() && window.has_capacity()) {
          const AdmissionWaiter& waiter = waiters.front();
          waiters.pop_front();
          resume(waiter, !totals.overload.should_refuse(history, now - waiter.start_time, now));
        }
        totals.may_have_waiters |= !waiters.empty();
      }
    }
  }

 private:
  static constexpr Duration kUtilizationPeriod = 20ms;
  static constexpr Duration kEpochDelayMemory = 2s;
  static constexpr int kDelayMarginFactor = 3;
  static constexpr std::size_t kWindowClassCount = 2;  // kNormal and kBulk.

  using WaiterList =
      boost::intrusive::list<AdmissionWaiter, boost::intrusive::constant_time_size<false>>;

  struct ClassTotals {
    std::uint32_t outstanding_count = 0;
    bool may_have_waiters = false;
    OverloadDetector overload;
  };

  struct Queue {
    AdmissionWindow window;
    ClassTotals& totals;
    WaiterList waiters{};
    OverloadDetector::QueueHistory history{};
  };

  using WorkerQueues = std::array<Queue, kWindowClassCount>;

  void finish_utilization_period(TimePoint now);
  WorkerQueues& find_or_add_queues(Endpoint worker);
  [[nodiscard]] Queue& get_queue(const AdmissionTarget& target) const {
    return (*queues_by_partition_[target.partition.value])[static_cast<std::size_t>(
        target.traffic_class)];
  }

  const ActorContext& context_;
  AdmissionWindow::Limits limits_{.queue_delay = context_.config.transaction.target_queue_delay};
  std::array<ClassTotals, kWindowClassCount> totals_;
  std::map<Endpoint, WorkerQueues> queues_;  // Never erased, because permits point into it.
  std::vector<WorkerQueues*> queues_by_partition_;
  double mean_allowance_share_ = 1;  // Of the normal windows.
  TimePoint late_epoch_end_time_ = TimePoint::min();
  TimePoint epoch_delay_end_time_ = TimePoint::min();  // Until then, this worker is a cause.
  std::uint32_t period_answer_count_ = 0;              // Since `utilization_start_time_`.
  TimePoint utilization_start_time_ = TimePoint::min();
  Duration initial_busy_time_{};  // At `utilization_start_time_`.
};

}  // namespace tessdb
