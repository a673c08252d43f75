#pragma once

#include "protocol/actor.h"

namespace tessdb {

// The fast failure detector. It is a component of each worker.
class WorkerMonitor final : public Actor {
 public:
  explicit WorkerMonitor(const ActorContext& context);

  // Records that a replication message from `node` arrived.
  void record_contact(NodeId node, TimePoint now);
  // Records that `node` acknowledged a batch `delay` after it was sent.
  void record_ack_delay(NodeId node, Duration delay, TimePoint now);
  // Returns true while the worker must drop all replication messages: the node is voting for a
  // cluster recovery. The next view ends this.
  [[nodiscard]] bool is_fenced() const;

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;
};

}  // namespace tessdb
