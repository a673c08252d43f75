#include "cluster/node/worker.h"

#include "protocol/client_messages.h"

namespace tessdb {

Worker::Worker(const ActorContext& context)
    : context_(context),
      malformed_messages_(context.metrics),
      transactions_(context),
      durability_(context),
      monitor_(context),
      replication_(context, transactions_, [this](NodeId node, Duration delay, TimePoint now) {
        monitor_.record_ack_delay(node, delay, now);
      }) {
  transactions_.set_log_checks(
      [this] { return replication_.has_log_backlog() || mirror_.is_full(); },
      [this] { return replication_.is_log_full(); });
  transactions_.set_release_condition(guard_condition_);
  transactions_.set_view_dependencies(replication_.get_view_dependencies());
}

void Worker::handle_message(const Message& message, TimePoint now) {
  // A closed worker is silent to its peers, and only redirects clients.
  if (replication_.is_closed() && !is_from_disk_actor(message) &&
      (get_family(message.type) != MessageFamily::kClient ||
       message.type == TermConfirmationRequest::kType)) [[unlikely]] {
    return;
  }
  site_.check_lease(now);
  switch (get_family(message.type)) {
    case MessageFamily::kClient:
    case MessageFamily::kTransaction:
      // A confirmation of the term stands for an acknowledgement.
      if (message.type != TermConfirmationRequest::kType || !monitor_.is_fenced()) {
        transactions_.handle_message(message, now);
      }
      break;
    case MessageFamily::kReplication:
      monitor_.record_contact(message.sender, now);
      // A node that has voted for a cluster recovery acknowledges nothing more. A fetch only
      // moves records that exist, and may give the recovery a disk that it lacks.
      if (!monitor_.is_fenced() || message.type == FetchRequest::kType ||
          message.type == FetchResponse::kType || message.type == BackfillRequest::kType ||
          message.type == BackfillResponse::kType) {
        replication_.handle_message(message, now);
      }
      break;
    case MessageFamily::kMembership:
      if (!replication_.handle_guard_message(message, now)) {
        monitor_.handle_message(message, now);
      }
      break;
    case MessageFamily::kDurability:
      durability_.handle_message(message, now);
      break;
    case MessageFamily::kLocal:
      if (dispatch_message<EpochUpdate>(message, [&](const EpochUpdate& update) {
            handle_epoch_update(message, update, now);
          })) {
        break;
      }
      visit_components([&](auto& component) {
        component.handle_message(message, now);
        if constexpr (std::is_same_v<decltype(component), TransactionService&>) {
          dispatch_message<InstallView>(message, [&](const InstallView& install) {
            mirror_.start_generation(install.view.get_generation(),
                                     install.view.topology.get_partition_count());
            install_topology(install.view.topology, now);
          });
        }
      });
      [[fallthrough]];
    case MessageFamily::kAdmin:
      site_.handle_message(message, now);
      break;
    case MessageFamily::kSession:
      break;
  }
  malformed_messages_.record_if_malformed(message, now);
}

void Worker::handle_epoch_update(const Message& message, const EpochUpdate& update, TimePoint now) {
  replication_.handle_message(message, now);
  mirror_.record_epochs(update.announced, update.durable, now);
  const Status memory_status =
      update.write_refusal.is_ok() ? replication_.check_log_memory() : Status();
  const Status disk_status = durability_.check_log_backlog(update);
  log_refusal_ = memory_status.is_ok() ? disk_status : memory_status;
  update_backlog_refusal();
  transactions_.handle_message(message, now);
}

void Worker::update_backlog_refusal() {
  transactions_.set_backlog_refusal(
      log_refusal_.is_ok() ? replication_.get_mirror_throttle().get_refusal() : log_refusal_);
}

void Worker::install_topology(const Topology& topology, TimePoint now) {
  context_.learn_addresses(topology);
  std::vector<PartitionId> partitions = topology.list_stored_partitions(context_.self.node);
  std::erase_if(partitions, [&](PartitionId partition) {
    return get_partition_endpoint(topology, partition, context_.self.node) != context_.self;
  });
  for (const PartitionId partition : partitions_) {
    if (!std::ranges::binary_search(partitions, partition)) {
      replication_.remove_partition(partition, now);
      durability_.remove_partition(partition);
      mirror_.record_end(partition, std::nullopt);
    }
  }
  for (const PartitionId partition : partitions) {
    if (!std::ranges::binary_search(partitions_, partition)) {
      ReplicatedState& state = transactions_.get_state(partition);
      replication_.add_partition(partition, state, durability_.add_partition(partition, state));
    }
  }
  partitions_ = std::move(partitions);
}

void Worker::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                 TimePoint now) {
  if (site_.handle_link_failure(peer, reason, now)) {
    return;
  }
  visit_components(
      [&](auto& component) { component.handle_link_failure(peer, failure, reason, now); });
}

// No frame leaves before this returns, so the mirror precedes each acknowledgement and reply.
TimePoint Worker::poll(TimePoint now) {
  const TimePoint deadline = poll_components(now);
  if (mirror_.is_active()) {
    replication_.update_mirror(mirror_);
  }
  MirrorThrottle& throttle = replication_.get_mirror_throttle();
  if ((mirror_.is_full() || !throttle.is_idle()) && !replication_.is_closed()) [[unlikely]] {
    if (throttle.update_logs(
            mirror_.is_full() ? mirror_.list_full_logs() : std::vector<PartitionId>(), now)) {
      update_backlog_refusal();
    }
  }
  return deadline;
}

TimePoint Worker::poll_components(TimePoint now) {
  if (replication_.is_closed()) [[unlikely]] {
    return std::min({transactions_.poll(now), replication_.poll(now), durability_.poll(now)});
  }
  monitor_.set_restoring(replication_.is_restoring());
  replication_.set_fenced(monitor_.is_fenced());
  if (transactions_.has_done_long_work()) [[unlikely]] {
    monitor_.record_long_work();
  }
  site_.check_lease(now);
  TimePoint deadline = site_.poll(now);
  visit_components([&](auto& component) { deadline = std::min(deadline, component.poll(now)); });
  return deadline;
}

}  // namespace tessdb
