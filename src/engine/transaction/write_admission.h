#pragma once

#include <functional>

#include "engine/records/state_records.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Decides whether a worker accepts writes. The control thread refuses them for the cluster, and the
// worker itself for its backlog of log that is not durable.
//
// The oldest multi-partition write passes a backlog. Otherwise it would need all of its workers to
// accept writes at once, which may never happen under load. A younger write gets the turn only when
// the previous one is durable, so the backlog stays bounded.
class WriteAdmission {
 public:
  // `epochs` is the worker's last update, and must outlive this object.
  explicit WriteAdmission(const EpochUpdate& epochs) : epochs_(epochs) {}

  // An error refuses writes until the next call.
  void set_backlog_refusal(Status status) { backlog_refusal_ = std::move(status); }
  // `has_log_backlog` returns true if much of the worker's log is not durable, and `is_log_full` if
  // it has reached its limit.
  void set_log_checks(std::function<bool()> has_log_backlog, std::function<bool()> is_log_full) {
    has_log_backlog_ = std::move(has_log_backlog);
    is_log_full_ = std::move(is_log_full);
  }

  // Returns the error with which new writes are refused, if any.
  [[nodiscard]] const Status& get_refusal() const {
    return epochs_.write_refusal.is_ok() ? backlog_refusal_ : epochs_.write_refusal;
  }
  [[nodiscard]] bool is_log_full() const { return is_log_full_(); }

  // Returns true if the multi-partition write of `age` may proceed. `now_microseconds` is on the
  // clock of `age`.
  bool admit_remote_write(const TransactionAge& age, std::int64_t now_microseconds) {
    if (get_refusal().is_ok()) [[likely]] {
      return true;
    }
    if (!epochs_.write_refusal.is_ok() ||
        age.start_microseconds > now_microseconds - kMinWaitTime / 1us ||
        (epochs_.durable < turn_epoch_ && turn_holder_ < age)) {
      return false;
    }
    turn_holder_ = age;
    turn_epoch_ = epochs_.announced;
    return true;
  }

  // Returns true if a prepare of `byte_count` bytes of the catalog change of `age` may pass a
  // backlog. A change needs every worker at once, and its own prepares can be the backlog that
  // would refuse its remaining ones. Once the passed changes are large, the next one waits until
  // they are durable.
  bool admit_catalog_change(const TransactionAge& age, std::size_t byte_count) {
    if (epochs_.durable >= change_epoch_) {
      passed_change_bytes_ = 0;
    }
    if (!get_refusal().is_ok()) {
      if (!epochs_.write_refusal.is_ok() ||
          (age != change_age_ && passed_change_bytes_ >= kMaxPassedChangeBytes)) {
        return false;
      }
      passed_change_bytes_ += byte_count;
      change_epoch_ = epochs_.announced;
    }
    change_age_ = age;
    return true;
  }

  // Returns true if a large write may start. Small writes can keep up a backlog indefinitely, so
  // one passes after a wait, if the previous one is durable.
  bool admit_large_write(TimePoint now) {
    large_wait_start_time_ = std::min(large_wait_start_time_, now);
    if (has_log_backlog_() &&
        (now - large_wait_start_time_ < kMinWaitTime || epochs_.durable <= large_write_epoch_)) {
      return false;
    }
    large_wait_start_time_ = kNever;
    large_write_epoch_ = epochs_.announced;
    return true;
  }

 private:
  static constexpr Duration kMinWaitTime = 500ms;
  static constexpr std::size_t kMaxPassedChangeBytes = 256 * kKiB;

  const EpochUpdate& epochs_;
  Status backlog_refusal_;
  std::function<bool()> has_log_backlog_ = [] { return false; };
  std::function<bool()> is_log_full_ = [] { return false; };
  TimePoint large_wait_start_time_ = kNever;
  Epoch large_write_epoch_;  // In which the last one started.
  TransactionAge turn_holder_;
  Epoch turn_epoch_;                     // In which `turn_holder_` last passed.
  TransactionAge change_age_;            // Of the last admitted catalog change.
  Epoch change_epoch_;                   // In which one last passed a backlog.
  std::size_t passed_change_bytes_ = 0;  // Since all that had passed were durable.
};

}  // namespace tessdb
