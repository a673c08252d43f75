#pragma once

#include <memory>

#include "partition/replicated_state.h"
#include "protocol/actor.h"
#include "replication/primary_log.h"

namespace tessdb {

// The transaction layer of one worker. It handles the families kClient, kTransaction and kLocal,
// and owns the state of the worker's partitions in its own group.
//
// handle_message queues client requests, and poll executes them as a batch. Poll also releases the
// results whose barrier is confirmed, so the worker polls again if replication confirms a barrier
// in its own poll.
class TransactionService final : public Actor, public PrimaryObserver {
 public:
  explicit TransactionService(const ActorContext& context);
  ~TransactionService() override;

  // Precondition: this worker owns `partition` in its own group.
  ReplicatedState& get_state(PartitionId partition);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Precondition: the service has received the InstallView that makes this worker the primary.
  void start_primary(PartitionId partition, PrimaryLog& log, TimePoint now) override;
  void stop_primary(PartitionId partition, TimePoint now) override;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace tessdb
