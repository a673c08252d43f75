#include "client/epoch_watcher.h"

#include "common/errors.h"
#include "protocol/epoch_numbers.h"

namespace tessdb {

void EpochWatcher::watch_epoch(Epoch epoch, bool waits_while_pending,
                               ResultCallback<Answer> callback) {
  waiters_.push_back(
      {epoch, waits_while_pending, context_.compute_deadline(), std::move(callback)});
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
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (is_foreign_epoch(*view, context_.durable_epoch, waiter.epoch)) {
      waiter.callback(make_error(ErrorCode::kInvalidArgument,
                                 "epoch {} belongs to another cluster; the durable epoch is {}",
                                 waiter.epoch, context_.durable_epoch));
      continue;
    }
    Answer answer{context_.durable_epoch, EpochStatus::kPending};
    if (is_epoch_lost(view->restart_epochs, waiter.epoch)) {
      answer.status = EpochStatus::kLost;
    } else if (waiter.epoch <= context_.durable_epoch) {
      answer.status = EpochStatus::kDurable;
    }
    if (answer.status == EpochStatus::kPending && waiter.waits_while_pending) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.callback(answer);
    }
  }
}

Status EpochWatcher::check_waiter(const Waiter& waiter) const {
  if (context_.is_closing()) {
    return context_.closing_error;
  }
  if (context_.now >= waiter.deadline) {
    return waiter.waits_while_pending
               ? make_error(ErrorCode::kDeadlineExceeded,
                            "epoch {} was not reported durable before the timeout", waiter.epoch)
               : Status(ErrorCode::kDeadlineExceeded, "no node answered before the timeout");
  }
  // A wait for durability outlasts a power loss, whose recovery decides it.
  const bool is_refused =
      waiter.waits_while_pending ? views_.is_cut_off() : views_.is_unavailable();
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
  const bool includes_epochs = std::ranges::any_of(waiters_, &Waiter::waits_while_pending);
  if (std::exchange(has_new_waiter_, false) || includes_epochs != includes_epochs_) {
    includes_epochs_ = includes_epochs;
    views_.request_notification(includes_epochs);
  }
  next_poll_time_ = waiters_.empty() ? kNever : context_.now + context_.options.probe_delay;
  return next_poll_time_;
}

}  // namespace tessdb
