#include "replication/promotion.h"

namespace tessdb {

bool Promotion::handle_fetch_response(Member sender, const FetchResponse& response) {
  const GroupView& group = context_.view.get_group(partition_);
  const WitnessSet& set = remaining_sets_.front();
  if (response.term != group.term || response.witness_term != set.term ||
      !contains_member(set.members, sender) || response.requester_tail != log_.get_tail()) {
    return false;
  }
  request_time_ = TimePoint::min();
  if (response.records.bytes.empty()) {
    remaining_sets_.erase(remaining_sets_.begin());
    if (remaining_sets_.empty()) {
      context_.count_event("replication_promotions_total",
                           "Partitions promoted from a witness's log");
    }
    return remaining_sets_.empty();
  }
  if (remaining_sets_.size() > 1) {
    context_.count_event("replication_former_witness_fetches_total",
                         "Log pieces that a promoted node fetched from a former witness");
  }
  log_.truncate_after(response.common_lsn);
  log_.append_encoded(response.records.bytes);
  log_.advance_commit(response.commit_lsn);
  return false;
}

TimePoint Promotion::poll(TimePoint now) {
  if (now >= request_time_) {
    const GroupView& group = context_.view.get_group(partition_);
    const WitnessSet& set = remaining_sets_.front();
    for (const Member witness : set.members) {
      context_.send_unless_backlogged(
          witness.node, FetchRequest{partition_, group.term, set.term, log_.summarize()});
    }
    request_time_ = now + context_.settings.retransmit_interval;
  }
  return request_time_;
}

}  // namespace tessdb
