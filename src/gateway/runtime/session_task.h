#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/interactive/call_timeout.h"
#include "common/time.h"
#include "gateway/runtime/fiber.h"
#include "gateway/sql_error.h"
#include "tessdb/ids.h"

namespace tessdb::gateway {

// Ends a session. If `code` is not empty, the client is told the reason first.
struct ConnectionEnd : std::exception {
  explicit ConnectionEnd(std::string_view code = {}, std::string reason = {})
      : code(code), reason(std::move(reason)) {}

  std::string_view code;
  std::string reason;
};

// The fiber of one connection. Its code blocks by waiting here, while the thread serves others.
// Only request_cancel and wake_from_any_thread are thread-safe.
class SessionTask {
 public:
  // `wake` appends the task to `ready_queue`, whose owner then calls `run`.
  // `request_wake` is thread-safe, and makes that owner call `wake` soon.
  SessionTask(
      std::vector<SessionTask*>& ready_queue, std::function<void()> body,
      std::function<void()> request_wake = [] {});

  void wake();
  void wake_from_any_thread() const { request_wake_(); }
  // Wakes the task if a wait may have ended by a cancellation or by the passing of time.
  void wake_if_due(TimePoint now);
  void run();
  [[nodiscard]] bool is_finished() const { return fiber_.is_finished(); }
  void request_cancel() { is_cancel_requested_ = true; }
  void request_shutdown(std::string reason);
  [[nodiscard]] bool is_shutting_down() const { return shutdown_reason_.has_value(); }

  // The remaining methods are for the task's own code.

  // Returns after the next `wake`, which may have any cause, or soon after `wake_time`.
  void wait_for_wake(TimePoint wake_time = kNever);
  // Also returns at the statement's timeout.
  void wait_interruptibly(TimePoint wake_time) {
    wait_for_wake(std::min(wake_time, statement_deadline_));
  }
  // A cancel request stays pending until it fails a statement or is discarded here.
  void discard_cancel_request() { is_cancel_requested_ = false; }
  // A `timeout` of zero is none.
  void begin_statement(Duration timeout);
  // Call it once a write has committed. Until resume_checks, no limit, cancellation, timeout or
  // shutdown fails the statement.
  void suspend_checks();
  void resume_checks();
  [[nodiscard]] bool are_checks_suspended() const { return are_checks_suspended_; }
  // The last commit since the client has had all answers.
  void set_unreported_commit(std::optional<TransactionId> id) { unreported_commit_ = id; }
  [[nodiscard]] std::optional<TransactionId> get_unreported_commit() const {
    return unreported_commit_;
  }
  // Returns 08007 after an unreported commit, because any other `error` would deny that commit.
  [[nodiscard]] SqlError mask_error(const SqlError& error) const;
  // The calls of `client` in wait_for_callback then last as long as the statement's timeout allows.
  void set_client(AsyncClient& client) { client_ = &client; }
  // A `timeout` of zero is none.
  void set_lock_timeout(Duration timeout) { lock_timeout_ = timeout; }
  [[nodiscard]] bool has_lock_timeout() const { return lock_timeout_ != Duration::zero(); }
  // For a wait for a lock that began at `start_time`. The second throws 55P03 after that deadline.
  [[nodiscard]] TimePoint get_lock_deadline(TimePoint start_time) const {
    return has_lock_timeout() ? start_time + lock_timeout_ : kNever;
  }
  void check_lock_timeout(TimePoint start_time) const;
  // Returns zero if the statement has no timeout.
  [[nodiscard]] Duration get_remaining_time() const;
  // Throws ConnectionEnd with 57P01 after request_shutdown.
  void check_shutdown() const;
  // check_access calls `check`, which may wait, and throws unless the session's login is valid.
  void set_access_check(std::function<void()> check) { check_access_ = std::move(check); }
  void check_access() const { check_access_(); }
  // The TransactionOptions::id_owner of the session's user.
  void set_id_owner(std::uint64_t owner) { id_owner_ = owner; }
  [[nodiscard]] std::uint64_t get_id_owner() const { return id_owner_; }
  // These call check_shutdown, and throw 57014 once the statement is cancelled or its timeout has
  // passed.
  void check_interrupts();
  void sleep_for(Duration duration);
  // Call it in each iteration of a long loop, so that the thread's other sessions can run.
  void yield_periodically();
  // Likewise for iterations that may take long. It reads the clock.
  void yield_if_due();

  enum class Interruptible : bool { kNo, kYes };

  // Passes a callback to `start`, and returns the argument with which it is later called.
  template <typename T, typename Start>
  T wait_for_callback(Start&& start, Interruptible interruptible = Interruptible::kYes) {
    const auto result = std::make_shared<std::optional<T>>();
    std::optional<MinimumCallTimeout> timeout;
    if (statement_deadline_ != kNever && client_ != nullptr) {
      timeout.emplace(*client_, get_remaining_time());
    }
    start([this, receiver = std::weak_ptr(result)](auto&& value) {
      if (const auto target = receiver.lock()) {
        target->emplace(std::forward<decltype(value)>(value));
        wake();
      }
    });
    timeout.reset();
    while (!*result) {
      if (interruptible == Interruptible::kYes) {
        check_interrupts();
      }
      wait_for_wake(interruptible == Interruptible::kYes ? statement_deadline_ : kNever);
    }
    return std::move(**result);
  }

 private:
  void yield_now();

  std::vector<SessionTask*>& ready_queue_;
  Fiber fiber_;
  AsyncClient* client_ = nullptr;
  std::function<void()> request_wake_;
  std::function<void()> check_access_ = [] {};
  std::uint64_t id_owner_ = 0;
  std::optional<std::string> shutdown_reason_;
  std::optional<TransactionId> unreported_commit_;
  std::uint32_t iteration_count_ = 0;
  bool is_ready_ = false;
  bool are_checks_suspended_ = false;
  std::atomic<bool> is_cancel_requested_ = false;
  TimePoint wake_time_ = kNever;
  TimePoint yield_time_ = kNever;  // It is set by the first yield_if_due after a wait.
  TimePoint statement_deadline_ = kNever;
  Duration lock_timeout_{};
};

}  // namespace tessdb::gateway
