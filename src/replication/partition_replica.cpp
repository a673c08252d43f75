#include "replication/partition_replica.h"

#include <spdlog/spdlog.h>

namespace tessdb {

void PartitionReplica::install_view(TimePoint now) {
  const bool is_new_term = std::exchange(term_, get_group().term) != get_group().term;
  if (std::exchange(generation_, context_.view.get_generation()) !=
      context_.view.get_generation()) {
    // Memory of an earlier generation is never reused. A node that is live in the first view that
    // it sees of a generation cannot have been a learner, so it is one of the initial replicas.
    clear_role(now);
    log_.start_restore(context_.view,
                       is_live() ? RestoreTarget::kRestartEpoch : RestoreTarget::kEndOfLog);
  } else if (is_new_term && !is_restoring()) {
    assign_role(now);
  }
}

void PartitionReplica::poll_restore(TimePoint now) {
  const std::optional<Status> status = log_.poll_restore();
  if (!status) {
    return;
  }
  if (status->is_ok()) {
    spdlog::info("partition {}: restored up to LSN {}", partition_, log_.get_tail().lsn);
  } else {
    spdlog::warn("partition {}: not restored from disk: {}", partition_, *status);
  }
  assign_role(now);
}

void PartitionReplica::assign_role(TimePoint now) {
  const GroupView& group = get_group();
  if (log_.get_tail().term > group.term || (is_live() && !log_.is_complete())) {
    // The stream is ahead of this view, or add_to_report asks for a view without this node.
    return;
  }
  catch_up_lsn_.reset();
  if (group.live.size() < context_.view.topology.replica_count) {
    catch_up_lsn_ = log_.get_buffer().get_base().lsn;
  }
  const Member primary = context_.get_primary(partition_);
  if (primary != context_.get_self()) {
    if (follower_ && follower_->can_continue()) {
      follower_->start_term();
    } else {
      clear_role(now);
      // A restarted node can see a view whose primary is its own earlier incarnation.
      if (primary.node != context_.get_self().node) {
        follower_.emplace(context_, partition_, log_);
      }
    }
  } else if (group.is_promoting && !(primary_ && group.witnesses.empty())) {
    // A primary fetches again too: another node may have committed in a view that it skipped.
    clear_role(now);
    promotion_.emplace(context_, partition_, log_);
  } else if (primary_) {
    primary_->start_term();
  } else {
    start_primary(now);
  }
}

void PartitionReplica::start_primary(TimePoint now) {
  clear_role(now);
  context_.count_event("replication_takeovers_total", "Times that a replica became primary");
  observer_.start_primary(partition_, primary_.emplace(context_, partition_, log_), now);
}

void PartitionReplica::clear_role(TimePoint now) {
  if (primary_) {
    observer_.stop_primary(partition_, now);
    primary_.reset();
    if (log_.revoke_uncommitted_records() > 0) {
      context_.count_event("replication_revocations_total",
                           "Times that a deposed primary revoked uncommitted records");
    }
  }
  follower_.reset();
  promotion_.reset();
}

void PartitionReplica::handle_message(Member sender, const Message& message, TimePoint now) {
  if (follower_) {
    follower_->handle_message(sender, message, now);
  } else if (primary_) {
    dispatch_message<StreamAck>(
        message, [&](const StreamAck& ack) { primary_->handle_stream_ack(sender, ack, now); });
    dispatch_message<StreamRequest>(message, [&](const StreamRequest& request) {
      primary_->handle_stream_request(sender, request, now);
    });
  } else if (promotion_) {
    dispatch_message<FetchResponse>(message, [&](const FetchResponse& response) {
      if (promotion_->handle_fetch_response(sender, response)) {
        start_primary(now);
      }
    });
  }
}

void PartitionReplica::handle_link_failure(NodeId node, TimePoint now) {
  if (primary_) {
    primary_->handle_link_failure(node, now);
  }
}

TimePoint PartitionReplica::poll(TimePoint now) {
  if (is_restoring()) {
    poll_restore(now);
  }
  trim_log();
  if (primary_) {
    return primary_->poll(now);
  }
  if (follower_) {
    return follower_->poll(now);
  }
  return promotion_ ? promotion_->poll(now) : kNever;
}

void PartitionReplica::trim_log() {
  const auto get_limit = [this](bool is_required_only) {
    return primary_ ? primary_->get_trim_limit(is_required_only) : log_.get_commit_lsn();
  };
  const ReplicationSettings& settings = context_.settings;
  // A primary without backups commits a whole burst at once. That alone must not end a stream.
  log_.trim(std::max(settings.catch_up_log_bytes, settings.uncommitted_log_bytes),
            get_limit(/*is_required_only=*/true));
  const bool awaits_catch_up = catch_up_lsn_ == log_.get_buffer().get_base().lsn;
  log_.trim(awaits_catch_up ? settings.catch_up_log_bytes : settings.retained_log_bytes,
            get_limit(/*is_required_only=*/false));
}

void PartitionReplica::add_to_report(WorkerReport& report) const {
  const bool is_listed = is_live();
  report.is_started &= is_listed && log_.is_complete() &&
                       log_.get_buffer().get_position(log_.get_commit_lsn()).term >= term_;
  report.has_lost_data |= is_listed && !log_.is_complete() && !is_restoring();
  if (primary_) {
    primary_->add_to_report(report);
  } else if (follower_ && !is_listed) {
    follower_->add_to_report(report);
  }
}

}  // namespace tessdb
