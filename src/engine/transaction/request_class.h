#pragma once

#include <array>

#include "common/buffer.h"
#include "engine/storage/work_amount.h"

namespace tessdb {

// The cost of a request is unknown until it runs. So it starts with a small budget, and if it
// exceeds that, it starts again in a higher class. The last two wait in a LargeRequestQueue.
enum class RequestClass : std::uint8_t {
  kMinimal,  // Replaces kSmall for the rest of a batch that has taken long.
  kSmall,
  kMedium,
  kLarge,  // Only the limits of tessdb/limits.h apply.
};

inline constexpr std::uint32_t kMediumBudgetBytes = 3 * kMiB;

// A worker reads only so much input at a time, so work in proportion to `request_size` is free.
// Memory is not: it stays in use while further requests are read.
inline WorkAmount compute_budget(RequestClass request_class, std::uint32_t request_size) {
  static constexpr std::array<WorkAmount, 4> kBudgets = {{{4 << 10, 64, 8 * kKiB},
                                                          {128 << 10, 4 << 10, 512 * kKiB},
                                                          {2 << 20, 32 << 10, kMediumBudgetBytes},
                                                          kMaxBudget}};
  const WorkAmount& budget = kBudgets[static_cast<std::size_t>(request_class)];
  return {std::min(budget.step_count + 4 * request_size, kMaxBudget.step_count),
          std::min(budget.row_count + request_size / 32, kMaxBudget.row_count),
          std::min(budget.byte_count + std::min(4 * request_size, kMediumBudgetBytes),
                   kMaxBudget.byte_count)};
}

// Remembers whether the recent requests of one program have all needed a medium or a large budget.
class RequestClassPredictor {
 public:
  // A request has exceeded the budget of the class below `request_class`, which is at least
  // kMedium.
  void record_escalation(RequestClass request_class) {
    std::uint8_t& count = escalation_counts_[get_index(request_class)];
    count = std::min<std::uint8_t>(count + 1, kMinEscalationCount);
  }
  void record_completion(RequestClass request_class) {
    if (request_class <= RequestClass::kSmall) {
      escalation_counts_ = {};
    } else if (request_class == RequestClass::kMedium) {
      escalation_counts_.back() = 0;
    }
  }

  [[nodiscard]] bool has_prediction() const {
    return (escalation_counts_.front() | escalation_counts_.back()) != 0;
  }
  // Precondition: `request_class` is at least kMedium.
  [[nodiscard]] bool predicts_class(RequestClass request_class) const {
    return escalation_counts_[get_index(request_class)] == kMinEscalationCount;
  }
  // Returns true for the few requests that must ignore a prediction, so that a wrong one ends.
  bool should_sample_request() { return ++request_count_ % kSampleInterval == 0; }

 private:
  static constexpr std::uint8_t kMinEscalationCount = 4;
  static constexpr std::uint8_t kSampleInterval = 64;

  static std::size_t get_index(RequestClass request_class) {
    return request_class == RequestClass::kLarge ? 1 : 0;
  }

  // For kMedium and kLarge, since the last request that a lower class has completed.
  std::array<std::uint8_t, 2> escalation_counts_{};
  std::uint8_t request_count_ = 0;
};

// Returns twice an equal share, because the partitions of a request rarely have equal work.
inline WorkAmount compute_share(const WorkAmount& budget, std::size_t partition_count) {
  return partition_count < 4 ? budget : budget / (partition_count / 2);
}

}  // namespace tessdb
