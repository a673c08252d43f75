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
    EpochStatus status{};                  // Of the watched epoch.
    std::optional<Epoch> protected_epoch;  // Absent without a standby.
    bool is_protected = false;             // The watched epoch has reached another site.
  };

  enum class Wait : std::uint8_t { kNone, kUntilDurable, kUntilProtected };

  EpochWatcher(ClientContext& context, ViewTracker& views) : context_(context), views_(views) {}

  // Answers from the next notification or from the first one that decides `wait`.
  void watch_epoch(Epoch epoch, Wait wait, ResultCallback<Answer> callback) {
    watch_epoch(epoch, wait, context_.compute_deadline(), std::move(callback));
  }
  void watch_epoch(Epoch epoch, Wait wait, TimePoint deadline, ResultCallback<Answer> callback);

  void handle_notification(const EpochNotification& notification);
  TimePoint poll();
  [[nodiscard]] bool is_idle() const { return waiters_.empty(); }

 private:
  struct Waiter {
    Epoch epoch;
    Wait wait = Wait::kNone;
    TimePoint deadline;
    ResultCallback<Answer> callback;
  };

  [[nodiscard]] bool must_wait(const Waiter& waiter, const Answer& answer) const;
  [[nodiscard]] Status check_waiter(const Waiter& waiter) const;

  ClientContext& context_;
  ViewTracker& views_;
  std::vector<Waiter> waiters_;
  PairingId pairing_;
  Epoch protected_epoch_;  // By the standby of `pairing_`.
  bool has_new_waiter_ = false;
  bool includes_epochs_ = false;
  TimePoint next_poll_time_ = kNever;
};

}  // namespace tessdb
