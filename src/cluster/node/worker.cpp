#include "cluster/node/worker.h"

#include "protocol/client_messages.h"

namespace tessdb {

Worker::Worker(const ActorContext& context)
    : context_(context),
      malformed_messages_(context.metrics),
      liveness_guard_(context),
      transactions_(context),
      durability_(context),
      monitor_(context),
      replication_(context, transactions_, [this](NodeId node, Duration delay, TimePoint now) {
        monitor_.record_ack_delay(node, delay, now);
      }) {
  transactions_.set_log_checks([this] { return replication_.has_log_backlog(); },
                               [this] { return replication_.is_log_full(); });
  transactions_.set_liveness_guard(liveness_guard_);
}

void Worker::handle_message(const Message& message, TimePoint now) {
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
      if (!answer_split_probe(context_.transport, message) &&
          !replication_.handle_liveness_probe(message) &&
          !liveness_guard_.handle_message(message, now) &&
          !dispatch_message<SplitProbeReply>(message, [&](const SplitProbeReply& reply) {
            replication_.handle_split_reply(message.sender, reply, now);
          })) {
        monitor_.handle_message(message, now);
      }
      break;
    case MessageFamily::kDurability:
      durability_.handle_message(message, now);
      break;
    case MessageFamily::kLocal:
      if (dispatch_message<EpochUpdate>(
              message, [&](EpochUpdate& update) { handle_epoch_update(message, update, now); })) {
        break;
      }
      visit_components([&](auto& component) {
        component.handle_message(message, now);
        if constexpr (std::is_same_v<decltype(component), TransactionService&>) {
          dispatch_message<InstallView>(message, [&](const InstallView& install) {
            install_topology(install.view.topology, now);
            liveness_guard_.install_view(install.view, now);
          });
        }
      });
      break;
    case MessageFamily::kSession:
    case MessageFamily::kAdmin:
      break;
  }
  malformed_messages_.record_if_malformed(message, now);
}

void Worker::handle_epoch_update(Message message, EpochUpdate& update, TimePoint now) {
  replication_.handle_message(message, now);
  update.is_refusal_for_backlog = update.write_refusal.is_ok();
  if (update.write_refusal.is_ok()) {
    update.write_refusal = replication_.check_log_memory();
  }
  if (Status status = durability_.check_log_backlog(update); update.write_refusal.is_ok()) {
    update.write_refusal = std::move(status);
  }
  const std::string payload = encode_to_string(update);
  message.payload = payload;
  transactions_.handle_message(message, now);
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
  visit_components(
      [&](auto& component) { component.handle_link_failure(peer, failure, reason, now); });
}

TimePoint Worker::poll(TimePoint now) {
  monitor_.set_restoring(replication_.is_restoring());
  replication_.set_fenced(monitor_.is_fenced());
  if (transactions_.has_done_long_work()) [[unlikely]] {
    monitor_.record_long_work();
  }
  TimePoint deadline = kNever;
  visit_components([&](auto& component) { deadline = std::min(deadline, component.poll(now)); });
  return std::min(deadline, liveness_guard_.poll(now));
}

}  // namespace tessdb
