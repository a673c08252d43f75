#pragma once

#include <memory>
#include <vector>

#include "partition/replicated_state.h"
#include "protocol/actor.h"
#include "replication/primary_log.h"

namespace tessdb {

class PartitionServer;
class RequestForwarder;
struct Requester;
struct RequestHeader;
struct View;
struct WorkerEnvironment;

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
  struct Replica;

  // Returns nullptr if this worker does not own `partition`.
  Replica* find_replica(PartitionId partition);
  template <typename Visitor>
  void visit_servers(Visitor&& visit);

  void handle_execute_request(const Message& message);
  void handle_other_request(const Message& message, Role required_role);
  // Returns true if the request may go on. Otherwise refuses it.
  bool admit_request(const Message& message, const Requester& requester,
                     const RequestHeader& header, Role required_role);
  // Returns nullptr unless this worker is the primary of `partition`.
  PartitionServer* find_server(PartitionId partition);
  // For a request whose primary is not this worker.
  void forward_request(const Requester& requester, const RequestHeader& header, MessageType type,
                       ByteView payload);
  void refuse_malformed_request(const Message& message, const Requester& requester);
  void handle_notification(const Message& message);
  void handle_local_message(const Message& message);
  void install_view(const View& view);
  void update_gauges();

  std::unique_ptr<WorkerEnvironment> environment_;
  std::unique_ptr<RequestForwarder> forwarder_;
  PartitionId first_partition_;
  std::vector<std::unique_ptr<Replica>> replicas_;  // Of consecutive partitions.
  TimePoint next_gauge_time_ = TimePoint::min();
};

}  // namespace tessdb
