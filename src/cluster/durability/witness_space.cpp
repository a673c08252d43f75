#include "cluster/durability/witness_space.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace tessdb {
namespace {

// Other files that take the space of the logs lower their limit to half at once, and by another
// half in each such period. So the alert for a half-full log precedes the first dropped record.
constexpr Duration kPeakHalfLife = 1h;
constexpr double kWarningShare = 0.5;
constexpr Duration kGrowthAveragingTime = 10s;

// Returns the part of `space_bytes`, which is free or holds witness logs, that they leave free.
std::uint64_t compute_reserve_bytes(const ActorContext& context, std::uint64_t space_bytes) {
  // The redo log and the checkpoints of a data node grow and shrink.
  return context.self.node == kArbitratorId
             ? std::min<std::uint64_t>(space_bytes / 8, kGiB)
             : std::min<std::uint64_t>(space_bytes / 2,
                                       kGiB + 2 * context.config.durability.checkpoint_log_bytes);
}

// Returns the capacity that the logs get in spite of the reserve, on a disk of the documented size.
std::uint64_t compute_promised_capacity(const ActorContext& context, DiskSpace space,
                                        std::uint64_t space_bytes, std::uint64_t promised_bytes) {
  const std::uint64_t own_bytes =
      context.self.node == kArbitratorId ? 0 : 2 * context.config.durability.checkpoint_log_bytes;
  if (space_bytes < promised_bytes || space.total_bytes < promised_bytes + own_bytes) {
    return 0;
  }
  // The files are padded and keep dropped pieces for a while, and the voter state must still fit.
  return std::min(promised_bytes + promised_bytes / 8, space_bytes - space_bytes / 64);
}

bool differs_noticeably(const WitnessSpace& left, const WitnessSpace& right) {
  const auto differs = [](std::uint64_t first, std::uint64_t second) {
    const auto [lower, higher] = std::minmax(first, second);
    return higher - lower > std::max<std::uint64_t>(lower / 16, 64 * kKiB);
  };
  return differs(left.capacity_bytes, right.capacity_bytes) ||
         differs(left.max_group_bytes, right.max_group_bytes) ||
         !std::ranges::equal(
             left.group_bytes, right.group_bytes, [&](const auto& first, const auto& second) {
               return first.first == second.first && !differs(first.second, second.second);
             });
}

}  // namespace

WitnessSpaceMeter::WitnessSpaceMeter(const ActorContext& context)
    : context_(context),
      limit_gauge_(context.metrics.get_gauge(
          "witness_log_disk_limit_bytes",
          "Size of the witness files above which their oldest records are dropped")),
      usage_gauge_(context.metrics.get_gauge("witness_log_usage_percent",
                                             "The highest witnessed_group_usage_percent")) {}

void WitnessSpaceMeter::record_disk_space(DiskSpace space, std::uint64_t file_bytes,
                                          std::uint64_t promised_bytes, TimePoint now) {
  const std::uint64_t space_bytes = file_bytes + space.available_bytes;
  capacity_bytes_ =
      std::max(space_bytes - compute_reserve_bytes(context_, space_bytes),
               compute_promised_capacity(context_, space, space_bytes, promised_bytes));
  // Smaller logs are not what fills a disk.
  min_limit_bytes_ = std::min<std::uint64_t>(space.total_bytes / 8, 256 * kMiB);
  const Duration elapsed = now - std::exchange(measurement_time_, now).value_or(now);
  peak_capacity_bytes_ = std::max(static_cast<double>(capacity_bytes_),
                                  peak_capacity_bytes_ * std::exp2(-1.0 * elapsed / kPeakHalfLife));
  limit_gauge_.set(static_cast<std::int64_t>(get_limit_bytes()));
}

void WitnessSpaceMeter::record_earlier_files(std::uint64_t file_bytes) {
  peak_capacity_bytes_ =
      std::max(peak_capacity_bytes_, static_cast<double>(file_bytes) / kWarningShare);
}

std::uint64_t WitnessSpaceMeter::get_limit_bytes() const {
  return std::max({capacity_bytes_, min_limit_bytes_,
                   static_cast<std::uint64_t>(kWarningShare * peak_capacity_bytes_)});
}

void WitnessSpaceMeter::publish_usage(std::uint64_t file_bytes, std::uint64_t max_group_bytes,
                                      const std::map<GroupId, WitnessLogSize>& logs,
                                      TimePoint now) {
  const auto divide = [](std::uint64_t bytes, std::uint64_t limit_bytes) {
    return static_cast<double>(bytes) /
           static_cast<double>(std::max<std::uint64_t>(limit_bytes, 1));
  };
  const Duration elapsed = std::max<Duration>(now - std::exchange(usage_time_, now), 1ms);
  std::erase_if(usages_, [&](const auto& entry) {
    const bool is_released = !logs.contains(entry.first);
    if (is_released) {
      update_gauges(entry.first, {});
    }
    return is_released;
  });
  WitnessSpace space{capacity_bytes_, max_group_bytes};
  std::uint64_t record_bytes = 0;
  for (const auto& [group, log] : logs) {
    record_bytes += log.record_bytes;
  }
  for (const auto& [group, log] : logs) {
    space.group_bytes[group] = static_cast<std::uint64_t>(divide(log.record_bytes, record_bytes) *
                                                          static_cast<double>(file_bytes));
    const double share = log.has_overflowed
                             ? 1
                             : std::min(0.99, std::max(divide(log.record_bytes, max_group_bytes),
                                                       divide(file_bytes, get_limit_bytes())));
    const auto [entry, is_new] = usages_.try_emplace(group, GroupUsage{share});
    GroupUsage& usage = entry->second;
    const double weight =
        usage.share_per_second == 0 ? 1 : std::min(1.0, 1.0 * elapsed / kGrowthAveragingTime);
    usage.share_per_second +=
        weight * ((share - usage.share) / (elapsed / 1.0s) - usage.share_per_second);
    if (std::exchange(usage.share, share) < kWarningShare && share >= kWarningShare) {
      spdlog::warn("the witness log of group {} has reached {:.0f}% of its limit", group,
                   100 * share);
    }
    update_gauges(group, usage);
  }
  double highest_share = 0;
  for (const auto& [group, usage] : usages_) {
    highest_share = std::max(highest_share, usage.share);
  }
  usage_gauge_.set(std::llround(100 * highest_share));
  if (differs_noticeably(space, sent_space_)) {
    sent_space_ = std::move(space);
    context_.transport.send(get_control_endpoint(context_.self.node), sent_space_);
  }
}

void WitnessSpaceMeter::update_gauges(GroupId group, const GroupUsage& usage) {
  constexpr double kMaxRemainingSeconds = 365.0 * 24 * 3600;
  const std::string label = fmt::format("{{witnessed_group=\"{}\"}}", group);
  context_.metrics
      .get_gauge("witnessed_group_usage_percent" + label,
                 "At 100, the oldest records are dropped, and the group's absent nodes are lost")
      .set(std::llround(100 * usage.share));
  context_.metrics
      .get_gauge("witnessed_group_remaining_seconds" + label,
                 "Estimated time until the witness log reaches its limit; -1 if it does not grow")
      .set(usage.share >= 1 ? 0
           : usage.share_per_second * kMaxRemainingSeconds > 1
               ? std::llround((1 - usage.share) / usage.share_per_second)
               : -1);
}

}  // namespace tessdb
