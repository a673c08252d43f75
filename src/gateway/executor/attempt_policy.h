#pragma once

#include "gateway/executor/sql_transaction.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// How the next attempt of a statement is planned and executed.
class AttemptPolicy {
 public:
  // Each attempt starts with the plan for AccessPolicy::kAny. While this returns true for its plan,
  // it needs the one for get_access.
  bool choose_next_access(const Plan& plan) {
    if (planned_access_ == access_ && is_large_ && plan.fallback > access_ &&
        plan.fallback <= AccessPolicy::kRangeWrite) {
      access_ = plan.fallback.value();
    }
    return std::exchange(planned_access_, access_) != access_;
  }
  void prepare_retry(std::optional<AccessPolicy> fallback, bool becomes_large) {
    planned_access_ = AccessPolicy::kAny;
    access_ = fallback.value_or(access_);
    is_large_ |= becomes_large;
  }

  [[nodiscard]] AccessPolicy get_access() const { return access_; }
  [[nodiscard]] bool is_large() const { return is_large_; }
  [[nodiscard]] StatementSize get_size() const {
    return is_large_ ? StatementSize::kLarge : StatementSize::kAny;
  }

 private:
  AccessPolicy access_ = AccessPolicy::kAny;
  AccessPolicy planned_access_ = AccessPolicy::kAny;
  bool is_large_ = false;
};

}  // namespace tessdb::gateway
