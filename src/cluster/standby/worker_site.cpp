#include "cluster/standby/worker_site.h"

#include "cluster/standby/standby_view.h"

namespace tessdb {

template <typename M>
void WorkerSite::send_to_transactions(const M& message, TimePoint now) {
  const std::string payload = encode_to_string(message);
  transactions_.handle_message({.sender = get_control_endpoint(context_.self.node),
                                .incarnation = context_.incarnation,
                                .type = M::kType,
                                .payload = payload},
                               now);
}

void WorkerSite::handle_message(const Message& message, TimePoint now) {
  if (message.sender.is_client()) {
    return;
  }
  dispatch_message<ReadLogReply>(message, [&](const ReadLogReply& reply) {
    SubscriptionSummary& known = follower_context_.subscriptions;
    if (known.merge(reply.subscriptions)) {
      context_.transport.send(get_control_endpoint(context_.self.node), known);
    }
    for (PartitionFollower& follower : followers_) {
      follower.handle_reply(message.sender, reply, now);
    }
  });
  dispatch_message<ServiceLease>(message,
                                 [&](const ServiceLease& lease) { handle_lease(lease, now); });
  dispatch_message<ServingUpdate>(message, [&](ServingUpdate& update) {
    serving_ = std::move(update);
    if (has_lease_ended_) {
      end_lease(now);
    }
  });
  dispatch_message<FollowPrimary>(
      message, [&](const FollowPrimary& request) { follow_primary(request.description, now); });
  dispatch_message<ProtectionUpdate>(
      message, [&](const ProtectionUpdate& update) { follower_context_.protection = update; });
  if (!followers_.empty()) {
    dispatch_message<InstallView>(
        message, [&](const InstallView& install) { stop_following(install.view); });
  }
}

void WorkerSite::handle_lease(const ServiceLease& lease, TimePoint now) {
  const bool is_same_refusal = std::exchange(refusal_, lease.reason) == lease.reason;
  if (now < TimePoint(lease.deadline)) {
    lease_deadline_ = TimePoint(lease.deadline);
    if (std::exchange(has_lease_ended_, false)) {
      send_to_transactions(serving_, now);
    }
  } else if (!has_lease_ended_ || !is_same_refusal) {
    end_lease(now);
  }
}

void WorkerSite::end_lease(TimePoint now) {
  lease_deadline_ = kNever;
  has_lease_ended_ = true;
  send_to_transactions(ServingUpdate{false, refusal_}, now);
}

void WorkerSite::follow_primary(const StandbyDescription& description, TimePoint now) {
  const bool is_first = follower_context_.standby_view.number == ViewNumber{};
  const bool is_new_generation =
      description.primary_view.restart_epochs != follower_context_.standby_view.restart_epochs;
  const View& view = follower_context_.standby_view =
      make_standby_view(description, {context_.self.node, context_.incarnation});
  follower_context_.primary_view = description.primary_view;
  connect_to_primary(context_.transport, description);
  if (is_first) {
    // The view gives the partitions their memory limit, without which no index is built.
    send_to_transactions(InstallView{view}, now);
    send_to_transactions(ServingUpdate{false, "this cluster is a standby"}, now);
    for (const PartitionId partition : view.topology.list_stored_partitions(context_.self.node)) {
      if (get_partition_endpoint(view.topology, partition, context_.self.node) == context_.self) {
        ReplicatedState& state = get_state_(partition);
        followers_.emplace_back(
            follower_context_,
            static_cast<PartitionStore&>(durability_.add_partition(partition, state)), state);
      }
    }
    send_report();
  } else if (is_new_generation) {
    std::ranges::for_each(followers_, &PartitionFollower::start_restore);
  }
}

// Replication has taken over the partitions that `view` places on this node.
void WorkerSite::stop_following(const View& view) {
  const std::vector<PartitionId> stored = view.topology.list_stored_partitions(context_.self.node);
  for (const PartitionFollower& follower : followers_) {
    if (!std::ranges::binary_search(stored, follower.get_partition())) {
      durability_.remove_partition(follower.get_partition());
    }
  }
  followers_.clear();
  for (const NodeId node : follower_context_.primary_view.topology.list_members()) {
    context_.transport.close_link(get_remote_endpoint(node));
  }
}

bool WorkerSite::handle_link_failure(Endpoint peer, std::string_view reason, TimePoint now) {
  for (PartitionFollower& follower : followers_) {
    follower.handle_link_failure(peer, reason, now);
  }
  return peer.is_seed();
}

TimePoint WorkerSite::poll_followers(TimePoint now) {
  TimePoint deadline = kNever;
  for (PartitionFollower& follower : followers_) {
    deadline = std::min(deadline, follower.poll(now));
  }
  send_report();
  return deadline;
}

void WorkerSite::send_report() {
  FollowerReport report{.is_complete = true};
  for (const PartitionFollower& follower : followers_) {
    follower.add_to_report(report);
  }
  if (std::exchange(last_report_, report) != report) {
    context_.transport.send(get_control_endpoint(context_.self.node), report);
  }
}

}  // namespace tessdb
