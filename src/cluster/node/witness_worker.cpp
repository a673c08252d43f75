#include "cluster/node/witness_worker.h"

namespace tessdb {

WitnessWorker::WitnessWorker(const ActorContext& context, FileSystem* shared_memory)
    : context_(context),
      malformed_messages_(context.metrics),
      monitor_(context),
      replication_(context, shared_memory) {}

void WitnessWorker::handle_message(const Message& message, TimePoint now) {
  if (message.sender.is_client() || (replication_.is_closed() && !is_from_disk_actor(message)) ||
      replication_.handle_guard_message(message, now)) {
    return;
  }
  if (get_family(message.type) == MessageFamily::kReplication) {
    monitor_.record_contact(message.sender, now);
  } else {
    dispatch_message<InstallView>(message, [&](const InstallView& install) {
      context_.learn_addresses(install.view.topology);
    });
    monitor_.handle_message(message, now);
  }
  replication_.handle_message(message, now);
  malformed_messages_.record_if_malformed(message, now);
}

void WitnessWorker::handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                                        TimePoint now) {
  monitor_.handle_link_failure(peer, failure, reason, now);
}

TimePoint WitnessWorker::poll(TimePoint now) {
  const TimePoint deadline = replication_.poll(now);
  return replication_.is_closed() ? deadline : std::min(deadline, monitor_.poll(now));
}

}  // namespace tessdb
