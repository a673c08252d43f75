#pragma once

#include <set>

#include "engine/transaction/grant_checker.h"
#include "engine/transaction/replica_registry.h"
#include "engine/transaction/request_forwarder.h"

namespace tessdb {

// Checks the requests that one worker receives, and passes each to the server of its partition, to
// the forwarder, or back with a refusal.
class RequestRouter {
 public:
  RequestRouter(WorkerEnvironment& environment, const ReplicaRegistry& registry,
                RequestForwarder& forwarder)
      : environment_(environment), registry_(registry), forwarder_(forwarder) {}

  // Adds the request to a batch.
  void handle_execute_request(const Message& message);
  // Handles any other message of the family kClient that has a reply, registers a program or
  // answers a forwarded request.
  void handle_message(const Message& message);
  // Returns true if the sender's role or grants permit some write.
  bool is_from_writer(const Message& message) { return grants_.check_writer(message).is_ok(); }
  void set_users_confirmed(bool is_confirmed) { are_users_confirmed_ = is_confirmed; }
  void remove_client(Endpoint client) { pinging_clients_.erase(client); }
  // Call it while the input of clients is paused. Their Pings then stay unread, so they would take
  // this worker for unreachable and send all requests again through a forwarder, which no pause
  // stops. This sends them a message that they ignore, a few times in each `link_timeout`.
  void send_keepalives();

 private:
  void handle_partition_request(const Message& message, Role required_role);
  void handle_page_request(const Message& message, const Requester& requester);
  // Returns true if the request may go on. Otherwise refuses it.
  bool admit_request(const Message& message, const Requester& requester,
                     const RequestHeader& header, Role required_role);
  // Returns true if the node that has checked the user of `message` has all changes of the users.
  [[nodiscard]] bool has_current_users(const Message& message) const;
  // Like admit_request, for a request that the sender's role does not permit.
  bool admit_by_grants(const Message& message, const Requester& requester,
                       const RequestHeader& header);
  bool admit_session_owner(const Message& message, const Requester& requester,
                           const SessionId& session);
  bool admit_if_permitted(const Requester& requester, const Status& permission);
  // Counts a request for `partition`. Returns nullptr unless this worker is its primary.
  PartitionServer* find_server(PartitionId partition);
  // For a request whose primary is not this worker.
  void forward_request(const Requester& requester, const RequestHeader& header, MessageType type,
                       ByteView payload);
  void refuse_malformed_request(const Message& message, const Requester& requester);

  WorkerEnvironment& environment_;
  const ReplicaRegistry& registry_;
  RequestForwarder& forwarder_;
  GrantChecker grants_{environment_.context.process};
  bool are_users_confirmed_ = true;     // A simulated process has no users.
  std::set<Endpoint> pinging_clients_;  // A client with many requests is among them.
  TimePoint next_keepalive_time_ = TimePoint::min();
};

}  // namespace tessdb
