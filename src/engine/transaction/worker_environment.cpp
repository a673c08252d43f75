#include "engine/transaction/worker_environment.h"

#include "common/errors.h"
#include "engine/transaction/coordinator/attempt.h"

namespace tessdb {

WorkerEnvironment::WorkerEnvironment(const ActorContext& actor_context)
    : context(actor_context),
      settings(context.config.transaction),
      metrics(context.metrics),
      programs(context.random_seed ^ context.incarnation.value),
      random(context.random_seed),
      serving_status(make_error(ErrorCode::kUnavailable, "node {} has not joined a cluster yet",
                                context.self.node)) {}

WorkerEnvironment::~WorkerEnvironment() = default;

std::optional<Timestamp> WorkerEnvironment::get_cluster_time() const {
  if (!cluster_time_offset) {
    return std::nullopt;
  }
  return Timestamp(std::chrono::floor<Timestamp::duration>(now.time_since_epoch()) +
                   *cluster_time_offset);
}

Term WorkerEnvironment::find_own_term() const {
  if (!has_view() || !view.topology.is_member(context.self.node)) {
    return {};
  }
  const GroupView& group = view.get_group(context.self.node);
  return contains_member(group.live, {context.self.node, context.incarnation}) ? group.term
                                                                               : Term();
}

void WorkerEnvironment::refuse_request(const Requester& requester, RefusalReason reason,
                                       const Status& status, std::uint32_t operation_index) {
  metrics.count_refusal(reason);
  const Epoch epoch = has_view() ? std::max(epochs.announced, {view.get_generation(), 1}) : Epoch();
  context.transport.send(requester.endpoint, Refusal{requester.request_id, reason, status,
                                                     view.number, epoch, operation_index});
}

void WorkerEnvironment::refuse_requests(Requesters requesters, RefusalReason reason,
                                        const Status& status, std::uint32_t operation_index) {
  for (const Requester& requester : requesters) {
    refuse_request(requester, reason, status, operation_index);
  }
}

}  // namespace tessdb
