#include "replication/promotion.h"

namespace tessdb {

bool Promotion::handle_fetch_response(Member sender, const FetchResponse& response) {
  const GroupView& group = context_.view.get_group(partition_);
  if (response.term != group.term || !contains_member(group.witnesses, sender) ||
      response.requester_tail != log_.get_tail()) {
    return false;
  }
  if (response.records.bytes.empty()) {
    context_.count_event("replication_promotions_total",
                         "Partitions promoted from a witness's log");
    return true;
  }
  log_.truncate_after(response.common_lsn);
  log_.append_encoded(response.records.bytes);
  log_.advance_commit(response.commit_lsn);
  request_time_ = TimePoint::min();
  return false;
}

TimePoint Promotion::poll(TimePoint now) {
  if (now >= request_time_) {
    const GroupView& group = context_.view.get_group(partition_);
    for (const Member witness : group.witnesses) {
      context_.send_unless_backlogged(witness.node,
                                      FetchRequest{partition_, group.term, log_.summarize()});
    }
    request_time_ = now + context_.settings.retransmit_interval;
  }
  return request_time_;
}

void answer_fetch_request(const ReplicationContext& context, const ReplicaLog& log, Member sender,
                          const FetchRequest& request) {
  const GroupView& group = context.view.get_group(request.partition);
  if (request.term != group.term || !contains_member(group.live, sender)) {
    return;
  }
  FetchResponse response{request.partition, request.term, request.log.get_tail()};
  if (log.is_complete() && log.get_tail() > response.requester_tail) {
    const std::optional<Lsn> common_lsn = log.get_buffer().find_common_prefix(request.log);
    if (!common_lsn) {
      // A delayed duplicate: the promoted node has since started this log after its own records.
      return;
    }
    response.common_lsn = *common_lsn;
    response.commit_lsn = log.get_commit_lsn();
    response.records.bytes =
        log.get_buffer()
            .read(*common_lsn, log.get_tail().lsn, context.settings.copy_piece_bytes)
            .bytes;
  }
  context.send(sender.node, response);
}

}  // namespace tessdb
