#include "replication/witness.h"

#include <algorithm>

namespace tessdb {

Witness::Witness(ReplicationContext& context, PartitionId partition, Term witness_term)
    : context_(context), partition_(partition), witness_term_(witness_term) {
  update_follower();
}

bool Witness::install_view() {
  const bool is_listed = std::ranges::any_of(
      context_.view.get_group(partition_).list_witness_sets(), [&](const WitnessSet& set) {
        return set.term == witness_term_ && contains_member(set.members, context_.get_self());
      });
  if (is_listed) {
    update_follower();
  }
  return is_listed;
}

void Witness::update_follower() {
  if (context_.view.get_group(partition_).witness_term != witness_term_) {
    follower_.reset();
  } else if (follower_ && follower_->can_continue()) {
    follower_->start_term();
  } else {
    follower_.emplace(context_, partition_, log_);
  }
}

void Witness::handle_message(Member sender, const Message& message, TimePoint now) {
  if (follower_) {
    follower_->handle_message(sender, message, now);
  }
  dispatch_message<FetchRequest>(
      message, [&](const FetchRequest& request) { answer_fetch_request(sender, request); });
}

void Witness::answer_fetch_request(Member sender, const FetchRequest& request) const {
  const GroupView& group = context_.view.get_group(partition_);
  // If the stream is ahead of the installed view, a later view has replaced the requester.
  if (request.witness_term != witness_term_ || request.term != group.term ||
      log_.get_tail().term > request.term || !contains_member(group.live, sender)) {
    return;
  }
  FetchResponse response{partition_, request.term, witness_term_, request.log.get_tail()};
  if (log_.is_complete() && log_.get_tail() > response.requester_tail) {
    if (const std::optional<Lsn> common_lsn = log_.get_buffer().find_common_prefix(request.log)) {
      response.common_lsn = *common_lsn;
      response.commit_lsn = log_.get_commit_lsn();
      response.records.bytes =
          log_.get_buffer()
              .read(*common_lsn, log_.get_tail().lsn, context_.settings.copy_piece_bytes)
              .bytes;
    } else if (follower_) {
      // A delayed duplicate: the promoted node has since started this log after its own records.
      // A former witness does answer, because a later commit may have superseded its last records.
      return;
    }
  }
  context_.send(sender.node, response);
}

}  // namespace tessdb
