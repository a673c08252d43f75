#pragma once

#include "cluster/replication/replication_context.h"

namespace tessdb {

// Makes a primary refuse writes while the mirror of any member of its ack set has no room for them.
// The writes then continue at the rate of that member's disk. Each worker has one.
class MirrorThrottle {
 public:
  explicit MirrorThrottle(const ReplicationContext& context) : context_(context) {}

  void handle_pressure(Member sender, const MirrorPressure& pressure, TimePoint now);
  // `full_logs` are those that fill this worker's mirror, in ascending order. Returns true if
  // get_refusal() has changed. It may be skipped while is_idle() holds and `full_logs` is empty.
  bool update_logs(std::vector<PartitionId> full_logs, TimePoint now);

  [[nodiscard]] bool is_idle() const {
    return full_logs_.empty() && expiry_times_.empty() && refusal_.is_ok();
  }
  [[nodiscard]] const Status& get_refusal() const { return refusal_; }

 private:
  void send_pressure(const MirrorPressure& pressure, TimePoint now);

  const ReplicationContext& context_;
  std::vector<PartitionId> full_logs_;
  TimePoint repeat_time_;
  // The full mirrors of the partitions that this worker leads. A repeated message extends an entry.
  std::map<std::pair<PartitionId, Member>, TimePoint> expiry_times_;
  Status refusal_;
  Metric& refusal_counter_ = context_.actor.metrics.get_counter(
      "mirror_refusals_total", "Times that a worker refused writes until a mirror had room");
};

}  // namespace tessdb
