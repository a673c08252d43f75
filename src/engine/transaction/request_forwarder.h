#pragma once

#include <map>

#include "engine/transaction/worker_environment.h"

namespace tessdb {

// Sends clients' requests on to their primary, under request IDs of its own, and relays the
// answers. It interrupts a request whose answer can no longer be expected.
class RequestForwarder {
 public:
  explicit RequestForwarder(WorkerEnvironment& environment);

  // `payload` starts with `header`. Precondition: the worker has a view.
  void forward_request(const Requester& requester, const RequestHeader& header, MessageType type,
                       ByteView payload);
  // Ignores a message that answers no forwarded request.
  void relay_answer(const Message& message);

  void handle_link_failure(Endpoint peer);
  void handle_view_change();
  void interrupt_all(const Status& status);
  // Returns the time of the next call.
  TimePoint poll();

 private:
  struct ForwardedRequest {
    Requester requester;
    PartitionId partition;
    Endpoint primary;
    TimePoint deadline;
  };

  // Sends `payload` with its leading request ID replaced.
  void send_with_id(Endpoint receiver, MessageType type, RequestId request_id, ByteView payload);
  template <typename Predicate>
  void interrupt_requests_if(const Status& status, Predicate&& is_interrupted);

  WorkerEnvironment& environment_;
  RequestId next_request_id_;  // Starts at random, because an answer may reach a restarted process.
  std::map<RequestId, ForwardedRequest> requests_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace tessdb
