#include "cluster/membership/witness_room.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr double kMaxUsage = 0.5;
constexpr double kMaxAmpleUsage = 0.25;
constexpr double kMaxReliefRatio = 0.75;

struct LogSize {
  std::uint64_t bytes = 0;
  std::uint64_t max_bytes = 0;  // 0 until a witness has reported the log.
};

LogSize find_log_size(const PeerReportSet& peer_reports, GroupId group) {
  LogSize size;
  if (group.value >= peer_reports.get_view().groups.size()) {
    return size;
  }
  for (const Member holder : peer_reports.get_view().groups[group.value].list_log_holders()) {
    if (const NodeReport* report = peer_reports.find_report(holder)) {
      const WitnessSpace& space = report->witness_space;
      if (const auto entry = space.group_bytes.find(group); entry != space.group_bytes.end()) {
        size = {std::max(size.bytes, entry->second),
                std::max(size.max_bytes, space.max_group_bytes)};
      }
    }
  }
  return size;
}

}  // namespace

bool WitnessRoom::has_room(const std::vector<Member>& witnesses) const {
  return estimate_usage(witnesses) < kMaxUsage;
}

bool WitnessRoom::has_ample_room(const std::vector<Member>& witnesses) const {
  return estimate_usage(witnesses) < kMaxAmpleUsage;
}

bool WitnessRoom::is_relief(const std::vector<Member>& source,
                            const std::vector<Member>& target) const {
  const double usage = estimate_usage(source);
  return usage >= kMaxUsage && estimate_usage(target) < kMaxReliefRatio * std::min(usage, 1.0);
}

double WitnessRoom::estimate_usage(const std::vector<Member>& witnesses) const {
  double usage = 0;
  for (const Member witness : witnesses) {
    const NodeReport* report = peer_reports_.find_report(witness);
    if (report == nullptr) {
      continue;
    }
    // The extra byte makes a disk without any capacity full.
    double bytes = 1;
    double max_bytes = 1;
    for (GroupId group; group.value < next_.groups.size(); ++group.value) {
      if (group == group_ || contains_member(next_.groups[group.value].witnesses, witness)) {
        const LogSize size = find_log_size(peer_reports_, group);
        bytes += static_cast<double>(size.bytes);
        max_bytes += static_cast<double>(std::max(size.max_bytes, size.bytes));
      }
    }
    if (const auto capacity = static_cast<double>(report->witness_space.capacity_bytes);
        max_bytes > capacity) {
      usage = std::max(usage, bytes / std::max(capacity, 1.0));
    }
  }
  return usage;
}

}  // namespace tessdb
