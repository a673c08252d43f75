#include "client/epoch_watcher.h"

#include "common/errors.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {

void EpochWatcher::watch_epoch(Epoch epoch, Wait wait, TimePoint deadline,
                               ResultCallback<Answer> callback) {
  waiters_.push_back({epoch, wait, deadline, std::move(callback)});
  has_new_waiter_ = true;
  next_poll_time_ = context_.now;
}

void EpochWatcher::handle_notification(const EpochNotification& notification) {
  if (!notification.is_serving) {
    return;
  }
  // Nodes learn the durable epoch at different times, but a client's answers never go back.
  context_.durable_epoch = std::max(context_.durable_epoch, notification.durable);
  const std::optional<View>& view = views_.get_view();
  // Without the restart epochs up to the durable epoch, a lost epoch would appear durable.
  if (!view || view->get_generation() < context_.durable_epoch.generation) {
    return;
  }
  if (std::exchange(pairing_, view->site.pairing) != view->site.pairing) {
    protected_epoch_ = {};
  }
  if (notification.protected_epoch.generation <= view->get_generation()) {
    protected_epoch_ = std::max(protected_epoch_, notification.protected_epoch);
  }
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (is_foreign_epoch(*view, context_.durable_epoch, waiter.epoch)) {
      waiter.callback(make_error(ErrorCode::kInvalidArgument,
                                 "epoch {} belongs to another cluster; the durable epoch is {}",
                                 waiter.epoch, context_.durable_epoch));
      continue;
    }
    Answer answer{context_.durable_epoch, EpochStatus::kPending};
    // The epoch before the first of a generation has no commits. It can be reported as durable.
    const bool is_empty =
        waiter.epoch.number + 1 == get_first_epoch(*view, waiter.epoch.generation).number;
    if (is_epoch_forked(*view, waiter.epoch)) {
      answer.status = EpochStatus::kUnknown;
    } else if (!is_empty && is_epoch_lost(view->restart_epochs, waiter.epoch)) {
      answer.status = EpochStatus::kLost;
    } else if (waiter.epoch <= context_.durable_epoch) {
      answer.status = EpochStatus::kDurable;
    }
    if (view->site.has_standby()) {
      answer.protected_epoch = protected_epoch_;
    }
    answer.is_protected = waiter.epoch <= std::max(answer.protected_epoch.value_or(Epoch{}),
                                                   view->site.promotion_epoch);
    if (must_wait(waiter, answer)) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.callback(answer);
    }
  }
}

// After a switchover, the former primary becomes the standby a moment later.
bool EpochWatcher::must_wait(const Waiter& waiter, const Answer& answer) const {
  if (answer.status == EpochStatus::kDurable && waiter.wait == Wait::kUntilProtected) {
    return !answer.is_protected && (answer.protected_epoch || views_.is_changing_site());
  }
  return answer.status == EpochStatus::kPending && waiter.wait != Wait::kNone;
}

Status EpochWatcher::check_waiter(const Waiter& waiter) const {
  if (context_.is_closing()) {
    return context_.closing_error;
  }
  if (context_.now >= waiter.deadline) {
    return waiter.wait != Wait::kNone
               ? make_error(ErrorCode::kDeadlineExceeded,
                            "epoch {} was not reported {} before the timeout", waiter.epoch,
                            waiter.wait == Wait::kUntilDurable ? "durable" : "protected")
               : Status(ErrorCode::kDeadlineExceeded, "no node answered before the timeout");
  }
  // A wait for durability outlasts a power loss, whose recovery decides it.
  const bool is_refused =
      waiter.wait != Wait::kNone ? views_.is_cut_off() : views_.is_unavailable();
  return is_refused ? views_.describe_unavailability() : Status();
}

TimePoint EpochWatcher::poll() {
  if (context_.now < next_poll_time_ && !context_.is_closing()) {
    return next_poll_time_;
  }
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (Status status = check_waiter(waiter); status.is_ok()) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.callback(std::move(status));
    }
  }
  const bool includes_epochs = std::ranges::any_of(
      waiters_, [](const Waiter& waiter) { return waiter.wait != Wait::kNone; });
  if (std::exchange(has_new_waiter_, false) || includes_epochs != includes_epochs_) {
    includes_epochs_ = includes_epochs;
    views_.request_notification(includes_epochs);
  }
  next_poll_time_ = waiters_.empty() ? kNever : context_.now + context_.options.probe_delay;
  return next_poll_time_;
}

}  // namespace tessdb
