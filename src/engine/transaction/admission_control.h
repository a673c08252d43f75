#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/overload_detector.h"
#include "protocol/actor.h"
#include "protocol/view.h"

namespace tessdb {

// A transaction that holds no lock and waits to send a step or a handoff to `target`. Its
// destruction removes it from the queue.
struct AdmissionWaiter
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  PartitionId home;
  PartitionId target;
  std::uint64_t transaction_number = 0;
  TimePoint start_time;
};

// Bounds the steps and handoffs that one worker has outstanding, in all and at each other worker.
// While the total is at its limit, new requests stay in their connections. While only one worker is
// slow, the transactions that need it wait here. Neither holds a lock or an epoch.
//
// A window is a constant plus the number of answers in the last target delay. By Little's law it
// is never full while answers take less than that delay, and otherwise keeps the other workers busy
// with a backlog of that length. The constant makes the senders converge on equal shares.
//
// The target has two parts. The *queue delay* is `target_queue_delay`, or less for a worker that
// gets many answers. The *transit delay* is what no backlog causes: the network, the backups, and
// hosts that withhold a core. It is learned from the answers between workers that have idle time,
// and fades while either is saturated.
class AdmissionControl {
  struct Window;

 public:
  // Counts toward a window until it is answered or destroyed. The default value counts nowhere.
  class Permit {
   public:
    Permit() = default;

   private:
    friend class AdmissionControl;

    struct Release {
      void operator()(Window* window) const {
        --window->outstanding_count;
        --*window->total_outstanding_count;
      }
    };

    explicit Permit(Window& window) : window_(&window) {
      ++window.outstanding_count;
      ++*window.total_outstanding_count;
    }

    std::unique_ptr<Window, Release> window_;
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
  // Returns true if the worker has recently waited for input, so it has no backlog.
  [[nodiscard]] bool has_idle_time() const { return has_idle_time_; }
  // Returns the mean time until `partition` answers, while neither worker is saturated.
  [[nodiscard]] Duration get_transit_delay(PartitionId partition) const {
    return window_by_partition_[partition.value]->transit_delay;
  }

  // Returns false while the worker should read no further request. A stalled worker does not count,
  // so it never stops the transactions that do not need it.
  [[nodiscard]] bool accepts_requests(TimePoint now) const;
  // Returns true if a new transaction may send to `partition` without waiting.
  [[nodiscard]] bool is_open(PartitionId partition) const {
    const Window& window = *window_by_partition_[partition.value];
    return window.waiters.empty() && has_capacity(window);
  }
  [[nodiscard]] bool may_have_waiters() const { return may_have_waiters_; }
  // Succeeds even if the window is full.
  Permit acquire_permit(PartitionId partition) {
    return Permit(*window_by_partition_[partition.value]);
  }
  // `has_idle_time` is that of the permit's worker, or absent if another worker has answered for
  // it.
  void record_answer(Permit permit, TimePoint send_time, std::optional<bool> has_idle_time,
                     TimePoint now);

  void add_waiter(AdmissionWaiter& waiter);
  // Removes each waiter whose window has capacity, and calls resume(waiter, is_admitted). That
  // either acquires a permit for the waiter's target or refuses the transaction.
  template <typename Resume>
  void resume_waiters(TimePoint now, Resume&& resume) {
    if (!std::exchange(may_have_waiters_, false)) [[likely]] {
      return;
    }
    for (auto& [endpoint, window] : windows_) {
      while (!window.waiters.empty() && has_capacity(window)) {
        const AdmissionWaiter& waiter = window.waiters.front();
        window.waiters.pop_front();
        resume(waiter, !overload_.should_refuse(window.history, now - waiter.start_time, now));
      }
      may_have_waiters_ |= !window.waiters.empty();
    }
  }

 private:
  static constexpr Duration kUtilizationPeriod = 20ms;

  using WaiterList =
      boost::intrusive::list<AdmissionWaiter, boost::intrusive::constant_time_size<false>>;

  struct Window {
    std::uint32_t* total_outstanding_count = nullptr;
    std::uint32_t outstanding_count = 0;
    double recent_answer_count = 0;  // As of `last_answer_time`, so a pause does not lower it.
    TimePoint last_answer_time;
    Duration shortest_round_trip = Duration::max();
    Duration transit_delay{};
    Duration target_delay{};
    WaiterList waiters;
    OverloadDetector::QueueHistory history;
  };

  void finish_utilization_period(TimePoint now);
  [[nodiscard]] bool has_capacity(const Window& window) const {
    return window.outstanding_count < min_window_size_ + window.recent_answer_count;
  }

  const ActorContext& context_;
  std::map<Endpoint, Window> windows_;  // Never erased, because permits point into it.
  std::vector<Window*> window_by_partition_;
  std::uint32_t min_window_size_ = 1;
  std::uint32_t total_outstanding_count_ = 0;
  OverloadDetector overload_;
  bool may_have_waiters_ = false;
  bool has_idle_time_ = false;
  Duration queue_delay_ = context_.config.transaction.target_queue_delay;
  std::uint32_t period_answer_count_ = 0;  // Since `utilization_start_time_`.
  TimePoint utilization_start_time_ = TimePoint::min();
  Duration initial_busy_time_{};  // At `utilization_start_time_`.
};

}  // namespace tessdb
