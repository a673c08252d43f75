#pragma once

#include <vector>

#include "client/view_tracker.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Answers questions about epochs from the notifications of serving nodes. Subscribes to every epoch
// only while a caller waits for durability.
class EpochWatcher {
 public:
  struct Answer {
    Epoch durable_epoch;
    EpochStatus status{};  // Of the watched epoch.
  };

  EpochWatcher(ClientContext& context, ViewTracker& views) : context_(context), views_(views) {}

  // Answers from the next notification or, if `waits_while_pending`, the first decisive one.
  void watch_epoch(Epoch epoch, bool waits_while_pending, ResultCallback<Answer> callback);

  void handle_notification(const EpochNotification& notification);
  TimePoint poll();
  [[nodiscard]] bool is_idle() const { return waiters_.empty(); }

 private:
  struct Waiter {
    Epoch epoch;
    bool waits_while_pending = false;
    TimePoint deadline;
    ResultCallback<Answer> callback;
  };

  [[nodiscard]] Status check_waiter(const Waiter& waiter) const;

  ClientContext& context_;
  ViewTracker& views_;
  std::vector<Waiter> waiters_;
  bool has_new_waiter_ = false;
  bool includes_epochs_ = false;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb
