#pragma once

#include <deque>
#include <map>

#include "common/send_window.h"
#include "engine/transaction/worker_environment.h"

namespace tessdb {

// Sends clients' requests on to their primary, under request IDs of its own, and relays the
// answers. It interrupts a request whose answer can no longer be expected.
//
// Clients also use it when a primary is merely slow. Its links carry steps and logs too, so a
// SendWindow bounds the requests in each by what the primary reads. The others wait here.
class RequestForwarder {
 public:
  explicit RequestForwarder(WorkerEnvironment& environment);

  // `payload` starts with `header`. Without `replica`, the primary receives it.
  // Precondition: the worker has a view.
  void forward_request(const Requester& requester, const RequestHeader& header, MessageType type,
                       ByteView payload, std::optional<Endpoint> replica = std::nullopt);
  // Ignores a message that answers neither a forwarded request nor a Ping.
  void relay_answer(const Message& message);

  void handle_link_failure(Endpoint peer);
  void handle_view_change();
  void interrupt_all(const Status& status);
  // Returns the time of the next call.
  TimePoint poll();

 private:
  // Nothing is known about the primary at first, except that a client does not hear from it.
  static constexpr std::uint32_t kMinWindowSize = 8;

  struct ForwardedRequest {
    Requester requester;
    PartitionId partition;
    Endpoint primary;  // Or the given replica. Each view then interrupts the request.
    TimePoint deadline;
  };

  struct WaitingRequest : ForwardedRequest {
    TimePoint refusal_time;
    MessageType type{};
    std::string body;  // What follows the RequestHeader.
  };

  struct PrimaryLink {
    SendWindow window{kMinWindowSize, kMinWindowSize};
    std::deque<WaitingRequest> waiters;
    std::size_t waiter_bytes = 0;
    std::uint32_t unanswered_count = 0;
  };

  void send_request(PrimaryLink& link, const ForwardedRequest& request, MessageType type,
                    ByteView body);
  // Sends the waiters that fit into the window, and refuses those that have waited too long.
  void resume_waiters(PrimaryLink& link);
  void refuse_unsent_request(const Requester& requester, const Status& status);
  template <typename Predicate>
  void interrupt_requests_if(const Status& status, Predicate&& is_interrupted);

  WorkerEnvironment& environment_;
  RequestId next_request_id_;  // Starts at random, because an answer may reach a restarted process.
  std::map<RequestId, ForwardedRequest> requests_;
  std::map<Endpoint, PrimaryLink> links_;  // Has the primary of each of `requests_`.
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace tessdb
