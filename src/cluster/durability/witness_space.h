#pragma once

#include <map>

#include "common/file_system.h"
#include "protocol/actor.h"
#include "protocol/local_messages.h"

namespace tessdb {

struct WitnessLogSize {
  std::uint64_t record_bytes = 0;
  bool has_overflowed = false;  // Records were dropped since the log was last empty.
};

// Decides how much of its disk a process uses for witness logs, and tells the control thread and
// the operator how close they are to their limits. Performs no I/O. Not thread-safe.
class WitnessSpaceMeter {
 public:
  explicit WitnessSpaceMeter(const ActorContext& context);

  // `file_bytes` is the size of the witness files at the time of `space`, and `promised_bytes` the
  // sum of the size limits of their logs.
  void record_disk_space(DiskSpace space, std::uint64_t file_bytes, std::uint64_t promised_bytes,
                         TimePoint now);
  // The limit does not fall below `file_bytes` before an operator has had time to react.
  void record_earlier_files(std::uint64_t file_bytes);
  // Returns the size of the witness files above which their oldest records are dropped.
  [[nodiscard]] std::uint64_t get_limit_bytes() const;

  // Updates the gauges, and sends WitnessSpace if it has changed noticeably. `logs` are those
  // that are not empty, and `max_group_bytes` is the limit of each.
  void publish_usage(std::uint64_t file_bytes, std::uint64_t max_group_bytes,
                     const std::map<GroupId, WitnessLogSize>& logs, TimePoint now);

 private:
  struct GroupUsage {
    double share = 0;  // Of the limit that the log will reach first.
    double share_per_second = 0;
  };

  void update_gauges(GroupId group, const GroupUsage& usage);

  ActorContext context_;
  std::uint64_t capacity_bytes_ = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t min_limit_bytes_ = 0;
  double peak_capacity_bytes_ = 0;  // It decays.
  std::optional<TimePoint> measurement_time_;
  TimePoint usage_time_;
  std::map<GroupId, GroupUsage> usages_;
  WitnessSpace sent_space_;
  Metric& limit_gauge_;
  Metric& usage_gauge_;
};

}  // namespace tessdb
