#include "replication/witness.h"

#include "replication/promotion.h"

namespace tessdb {

Witness::Witness(ReplicationContext& context, PartitionId partition)
    : context_(context),
      partition_(partition),
      witness_term_(context.view.get_group(partition).witness_term),
      follower_(std::in_place, context, partition, log_) {}

bool Witness::install_view() {
  const GroupView& group = context_.view.get_group(partition_);
  if (group.witness_term != witness_term_ ||
      !contains_member(group.witnesses, context_.get_self())) {
    return false;
  }
  if (follower_->can_continue()) {
    follower_->start_term();
  } else {
    follower_.emplace(context_, partition_, log_);
  }
  return true;
}

void Witness::handle_message(Member sender, const Message& message, TimePoint now) {
  follower_->handle_message(sender, message, now);
  dispatch_message<FetchRequest>(message, [&](const FetchRequest& request) {
    // If the stream is ahead of the installed view, a later view has replaced the requester.
    if (log_.get_tail().term <= request.term) {
      answer_fetch_request(context_, log_, sender, request);
    }
  });
}

}  // namespace tessdb
