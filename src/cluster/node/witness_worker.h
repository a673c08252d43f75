#pragma once

#include "cluster/membership/worker_monitor.h"
#include "cluster/node/malformed_message_log.h"
#include "cluster/replication/replication_service.h"

namespace tessdb {

// The actor of a worker thread of the arbitrator. It has no partition, and keeps the logs of the
// groups for which the arbitrator witnesses.
class WitnessWorker final : public Actor {
 public:
  // `shared_memory` may be nullptr. Otherwise it must outlive the worker.
  WitnessWorker(const ActorContext& context, FileSystem* shared_memory);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  ActorContext context_;
  MalformedMessageLog malformed_messages_;
  WorkerMonitor monitor_;
  ReplicationService replication_;
};

}  // namespace tessdb
