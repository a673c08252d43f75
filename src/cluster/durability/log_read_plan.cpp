#include "cluster/durability/log_read_plan.h"

namespace tessdb {

LogReadPlanned plan_log_read(PlanLogRead read, const PartitionFileIndex& images) {
  Result<RestorePlan> plan = RestorePlan{};
  bool is_earlier_log = false;
  if (read.request.kind == LogReadKind::kRecords) {
    plan = images.plan_record_read(read.request.position);
    is_earlier_log = !plan.is_ok() || !read.is_replica;
    if (is_earlier_log) {
      plan = images.plan_earlier_read(read.request.position, read.first_trusted_generation);
    }
  } else if (read.request.kind == LogReadKind::kRecentRecords) {
    plan = images.plan_recent_read(read.durable);
  } else if (read.request.kind == LogReadKind::kRetainedRecords) {
    plan = images.plan_retained_read(read.request.complete_epoch, read.first_trusted_generation);
  } else if (read.request.kind == LogReadKind::kBaseImage) {
    plan = images.plan_base_read(read.durable, read.restart_epochs);
  }
  const auto [first_lsn, last_lsn] = images.get_lsn_range();
  return {std::move(read),
          plan.get_status(),
          {first_lsn, last_lsn, images.get_closed_epoch()},
          plan.is_ok() ? *std::move(plan) : RestorePlan{},
          is_earlier_log};
}

void send_log_reply(const ActorContext& context, Endpoint consumer, const ReadLogReply& reply) {
  Buffer& output = context.transport.get_send_buffer(get_control_endpoint(context.self.node),
                                                     Urgency::kImmediate);
  const std::size_t offset = begin_frame(output, LogReadCompleted::kType);
  encode(output, consumer, reply);
  finish_frame(output, offset);
  context.metrics
      .get_counter("log_read_bytes_total", "Log records and base images sent to consumers")
      .add(static_cast<std::int64_t>(output.size() - offset));
}

}  // namespace tessdb
