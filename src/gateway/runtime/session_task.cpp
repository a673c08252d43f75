#include "gateway/runtime/session_task.h"

#include "common/ids.h"
#include "gateway/memory_growth.h"
#include "gateway/parser/parse_tree.h"
#include "gateway/process_memory.h"
#include "io/poller.h"

namespace tessdb::gateway {

SessionTask::SessionTask(std::vector<SessionTask*>& ready_queue, std::function<void()> body,
                         std::function<void()> request_wake)
    : ready_queue_(ready_queue),
      fiber_(ParseTree::kParserStackSize + (2 << 20), std::move(body)),
      request_wake_(std::move(request_wake)) {}

void SessionTask::wake() {
  if (!std::exchange(is_ready_, true)) {
    ready_queue_.push_back(this);
  }
}

void SessionTask::wake_if_due(TimePoint now) {
  if (now >= wake_time_ || is_cancel_requested_) {
    wake();
  }
}

void SessionTask::run() {
  is_ready_ = false;
  yield_time_ = kNever;
  set_memory_growth(0);
  set_free_memory_checks(!are_checks_suspended_);
  fiber_.resume();
}

void SessionTask::suspend_checks() {
  are_checks_suspended_ = true;
  set_free_memory_checks(false);
}

void SessionTask::resume_checks() {
  are_checks_suspended_ = false;
  set_free_memory_checks(true);
}

SqlError SessionTask::mask_error(const SqlError& error) const {
  if (!unreported_commit_ || error.code == sqlstate::kTransactionResolutionUnknown) {
    return error;
  }
  SqlError masked(sqlstate::kTransactionResolutionUnknown,
                  "transaction {} committed, but its request then failed with {}: {}",
                  *unreported_commit_, error.code, error.what());
  masked.detail = tessdb::to_string(*unreported_commit_);
  return masked;
}

void SessionTask::wait_for_wake(TimePoint wake_time) {
  wake_time_ = wake_time;
  fiber_.suspend();
}

void SessionTask::begin_statement(Duration timeout) {
  set_memory_growth(0);
  statement_deadline_ = timeout == Duration::zero() ? kNever : read_clock() + timeout;
}

void SessionTask::check_lock_timeout(TimePoint start_time) const {
  if (read_clock() >= get_lock_deadline(start_time)) {
    throw SqlError(sqlstate::kLockNotAvailable, "canceling statement due to lock timeout");
  }
}

Duration SessionTask::get_remaining_time() const {
  return statement_deadline_ == kNever
             ? Duration::zero()
             : std::max<Duration>(statement_deadline_ - read_clock(), 1ms);
}

void SessionTask::request_shutdown(std::string reason) {
  shutdown_reason_ = std::move(reason);
  wake();
}

void SessionTask::check_shutdown() const {
  if (shutdown_reason_) {
    throw ConnectionEnd(sqlstate::kAdminShutdown, *shutdown_reason_);
  }
}

void SessionTask::check_interrupts() {
  if (are_checks_suspended_) {
    return;
  }
  check_shutdown();
  if (is_cancel_requested_.exchange(false)) {
    throw SqlError(sqlstate::kQueryCanceled, "canceling statement due to user request");
  }
  if (statement_deadline_ != kNever && read_clock() >= statement_deadline_) {
    throw SqlError(sqlstate::kQueryCanceled, "canceling statement due to statement timeout");
  }
}

void SessionTask::sleep_for(Duration duration) {
  for (const TimePoint end = read_clock() + duration; read_clock() < end; check_interrupts()) {
    wait_interruptibly(end);
  }
}

void SessionTask::yield_periodically() {
  constexpr std::uint32_t kIterationsPerYield = 2048;
  if (++iteration_count_ % kIterationsPerYield == 0) {
    yield_now();
  }
}

void SessionTask::yield_if_due() {
  constexpr Duration kTimeSlice = 250us;
  if (const TimePoint now = read_clock(); yield_time_ == kNever) {
    yield_time_ = now + kTimeSlice;
  } else if (now >= yield_time_) {
    yield_now();
  }
}

void SessionTask::yield_now() {
  const std::int64_t growth = get_memory_growth();
  wake();
  wait_for_wake();
  set_memory_growth(growth);
  check_interrupts();
}

}  // namespace tessdb::gateway
