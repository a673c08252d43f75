#include "replication/replication_service.h"

#include <algorithm>

namespace tessdb {

ReplicationService::ReplicationService(const ActorContext& context, PrimaryObserver& observer,
                                       AckDelayObserver record_ack_delay)
    : context_{context, context.config.replication, std::move(record_ack_delay)},
      observer_(observer) {
  // Frames for an earlier incarnation can reach this one, so they must not share stream IDs.
  context_.last_stream = context.incarnation.value >> 1;
}

void ReplicationService::add_partition(PartitionId partition, ReplicatedState& state,
                                       ReplicaStore& store) {
  replicas_.push_back(
      std::make_unique<PartitionReplica>(context_, partition, state, store, observer_));
}

void ReplicationService::handle_message(const Message& message, TimePoint now) {
  if (get_family(message.type) == MessageFamily::kReplication) {
    route_message(message, now);
    return;
  }
  dispatch_message<InstallView>(
      message, [&](InstallView& install) { install_view(std::move(install.view), now); });
  dispatch_message<LearnerHold>(
      message, [&](LearnerHold& hold) { context_.held_learners = std::move(hold.nodes); });
}

void ReplicationService::route_message(const Message& message, TimePoint now) {
  const auto partition = Decoder(message.payload).read<PartitionId>();
  const Member sender{message.sender.node, message.incarnation};
  for (const auto& replica : replicas_) {
    if (replica->get_partition() == partition) {
      replica->handle_message(sender, message, now);
      return;
    }
  }
  for (auto witness = witnesses_.lower_bound({partition, Term{}});
       witness != witnesses_.end() && witness->first.first == partition; ++witness) {
    witness->second.handle_message(sender, message, now);
  }
}

void ReplicationService::install_view(View view, TimePoint now) {
  context_.view = std::move(view);
  for (const auto& replica : replicas_) {
    replica->install_view(now);
  }
  for (auto witness = witnesses_.begin(); witness != witnesses_.end();) {
    witness = witness->second.install_view() ? std::next(witness) : witnesses_.erase(witness);
  }
  for (GroupId group; group.value < context_.view.topology.group_count; ++group.value) {
    add_witnesses(group);
  }
}

void ReplicationService::add_witnesses(GroupId group) {
  for (const WitnessSet& set : context_.view.groups[group.value].list_witness_sets()) {
    if (contains_member(set.members, context_.get_self())) {
      for (const PartitionId partition :
           context_.view.topology.get_partitions(group, context_.actor.get_worker_index())) {
        witnesses_.try_emplace({partition, set.term}, context_, partition, set.term);
      }
    }
  }
}

void ReplicationService::handle_link_failure(Endpoint peer, LinkFailure /*failure*/,
                                             std::string_view /*reason*/, TimePoint now) {
  for (const auto& replica : replicas_) {
    replica->handle_link_failure(peer.node, now);
  }
}

TimePoint ReplicationService::poll(TimePoint now) {
  if (!has_view()) {
    return kNever;
  }
  context_.is_admissible = !context_.is_held(context_.actor.self.node) &&
                           std::all_of(replicas_.begin(), replicas_.end(), [](const auto& replica) {
                             return replica->is_current_follower();
                           });
  TimePoint deadline = kNever;
  for (const auto& replica : replicas_) {
    deadline = std::min(deadline, replica->poll(now));
  }
  for (auto& [partition, witness] : witnesses_) {
    deadline = std::min(deadline, witness.poll(now));
  }
  send_report(now);
  return deadline;
}

void ReplicationService::send_report(TimePoint now) {
  constexpr Duration kProgressInterval = 100ms;
  WorkerReport report{.term = context_.view.get_group(context_.actor.self.node).term,
                      .is_started = true};
  for (const auto& replica : replicas_) {
    replica->add_to_report(report);
  }
  if (now < next_progress_time_) {
    report.copied_bytes = sent_report_.copied_bytes;
    report.copy_total_bytes = sent_report_.copy_total_bytes;
  }
  if (report != sent_report_) {
    context_.actor.transport.send(get_control_endpoint(context_.actor.self.node), report);
    sent_report_ = std::move(report);
    next_progress_time_ = now + kProgressInterval;
  }
}

}  // namespace tessdb
