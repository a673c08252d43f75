#include "cluster/durability/checkpoint_round.h"

#include <algorithm>

namespace tessdb {
namespace {

// Checkpoints aim at this fraction of the limit, so that a delay does not slow writes at once.
constexpr double kTargetFraction = 7.0 / 8;
// The fraction of the data that is reserved for superseded checkpoints besides the largest one.
constexpr double kOverlapFraction = 1.0 / 16;

}  // namespace

CheckpointRound::CheckpointRound(std::vector<Item> items, std::uint64_t checkpoint_log_bytes)
    : items_(std::move(items)), constant_bytes_(2 * static_cast<double>(checkpoint_log_bytes)) {
  std::ranges::stable_sort(items_, std::greater(), &Item::log_bytes);
  double partition_count = 0;
  std::uint64_t max_data_bytes = 0;
  std::uint64_t max_base_bytes = 0;
  for (const Item& item : items_) {
    if (!item.is_in_next_round) {
      ++partition_count;
      data_bytes_ += static_cast<double>(item.data_bytes);
      max_data_bytes = std::max(max_data_bytes, item.data_bytes);
      max_base_bytes = std::max(max_base_bytes, item.base_bytes);
    }
  }
  min_weight_ = 1 + data_bytes_ / 8 / std::max(partition_count, 1.0);
  round_weight_ = data_bytes_ + partition_count * min_weight_ + get_weight(max_data_bytes);
  log_limit_ = compute_log_limit(max_base_bytes);
}

double CheckpointRound::compute_log_limit(std::uint64_t base_bytes) const {
  const double spare_bytes = std::max(data_bytes_ - static_cast<double>(base_bytes), 0.0);
  return std::max((1 - kOverlapFraction) * spare_bytes + constant_bytes_, 1.0);
}

double CheckpointRound::get_overlap_bytes() const {
  return (log_limit_ - constant_bytes_) * kOverlapFraction;
}

double CheckpointRound::get_steady_rate() const {
  return round_weight_ / (kTargetFraction * log_limit_);
}

double CheckpointRound::get_required_rate() const {
  double weight = 0;
  double rate = 0;
  for (const Item& item : items_) {
    weight += item.remaining_fraction * get_weight(item.data_bytes);
    const double remaining_bytes =
        kTargetFraction * log_limit_ - static_cast<double>(item.log_bytes);
    rate = std::max(rate, weight / std::max(remaining_bytes, 1.0));
  }
  return rate;
}

// The read-back follows the scan, and gets up to half of the checkpoint's share of the log.
double CheckpointRound::compute_scan_log_bytes(std::uint64_t data_bytes) const {
  const double share_bytes =
      get_weight(data_bytes) / std::max(get_required_rate(), get_steady_rate());
  return std::max({share_bytes / 2, share_bytes - static_cast<double>(data_bytes) / 8, 1.0});
}

// The remaining work reserves half of the log that it takes in a steady state.
double CheckpointRound::compute_available_bytes() const {
  double weight = 0;
  double available_bytes = log_limit_;
  for (const Item& item : items_) {
    weight += item.remaining_fraction * get_weight(item.data_bytes);
    const double limit = std::min(log_limit_, compute_log_limit(item.base_bytes));
    const double reserved_bytes = kTargetFraction * limit * weight / round_weight_ / 2;
    available_bytes =
        std::min(available_bytes, limit - static_cast<double>(item.log_bytes) - reserved_bytes);
  }
  return available_bytes;
}

}  // namespace tessdb
