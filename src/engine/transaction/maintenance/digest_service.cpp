#include "engine/transaction/maintenance/digest_service.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr Duration kDigestRequestInterval = 5ms;

}  // namespace

void DigestService::add_request(const Requester& requester) {
  if (requesters_.size() >= primary_.environment.settings.max_running_transactions) {
    primary_.environment.refuse_request(
        requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} has max_running_transactions ({}) waiting digest requests",
                   primary_.id, requesters_.size()));
    return;
  }
  if (requesters_.empty()) {
    position_ = primary_.log.append_record(DigestRecord::kType, {});
    digests_.clear();
    next_query_time_ = primary_.environment.now;
  }
  requesters_.push_back(requester);
}

void DigestService::handle_reply(NodeId sender, const ReplicaDigestReply& reply) {
  if (reply.lsn == position_.lsn) {
    digests_[sender] = reply.digest;
  }
}

void DigestService::refuse_all(RefusalReason reason, const Status& status) {
  primary_.environment.refuse_requests(std::exchange(requesters_, {}), reason, status);
}

TimePoint DigestService::poll() {
  WorkerEnvironment& environment = primary_.environment;
  if (requesters_.empty() || environment.now < next_query_time_) {
    return requesters_.empty() ? kNever : next_query_time_;
  }
  if (primary_.log.get_term() != position_.term || !primary_.state.has_digest(position_.lsn)) {
    refuse_all(RefusalReason::kInterrupted,
               make_error(ErrorCode::kUnavailable,
                          "the view or the catalog changed during the digest of partition {}",
                          primary_.id));
    return kNever;
  }
  if (const std::optional<StateDigest> digest = primary_.state.get_digest(position_.lsn)) {
    digests_[environment.context.self.node] = *digest;
  }
  const std::vector<Member>& replicas = environment.view.get_group(primary_.id).live;
  DigestReply reply{.lsn = position_.lsn};
  for (const Member& replica : replicas) {
    if (const auto digest = digests_.find(replica.node); digest != digests_.end()) {
      reply.replicas.push_back({replica.node, digest->second});
    } else if (replica.node != environment.context.self.node) {
      environment.context.transport.send(
          get_partition_endpoint(environment.topology, primary_.id, replica.node),
          ReplicaDigestRequest{primary_.id, position_.lsn});
    }
  }
  if (reply.replicas.size() == replicas.size()) {
    for (const Requester& requester : std::exchange(requesters_, {})) {
      reply.request_id = requester.request_id;
      primary_.replies.queue_reply(requester, reply);
    }
  }
  next_query_time_ = environment.now + kDigestRequestInterval;
  return next_query_time_;
}

}  // namespace tessdb
