#pragma once

// The kSession family. The initiator sends Hello and Proof; the acceptor answers with Challenge and
// Welcome. Either side may send Rejection at any time, and then closes the connection. These
// messages precede the choice of a version, so their encodings are the same in every later one.

#include "protocol/actor.h"
#include "protocol/version.h"

namespace tessdb {

// The largest payload that is accepted from a peer that has not authenticated.
inline constexpr std::size_t kMaxHandshakePayloadSize = kKiB;

// What one side of a connection claims to be.
struct SessionIdentity {
  ClusterId cluster_id;
  Endpoint endpoint{kClientNodeId};
  Incarnation incarnation;
  std::string name;  // The user name of a client, or the configured HOST:PORT of a node.
};

struct SessionHello {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 0);
  VersionRange versions;
  SessionIdentity identity;
  std::uint64_t sequence = 0;  // Increases with each Hello and Welcome that an actor sends.
  std::string client_first;
};

struct SessionChallenge {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 1);
  ProtocolVersion version;  // The highest one that both sides support.
  SessionIdentity identity;
  std::string server_first;
};

struct SessionProof {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 2);
  std::string client_final;
};

struct SessionWelcome {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 3);
  std::uint64_t sequence = 0;
  std::string server_final;
};

struct SessionRejection {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 4);
  Status status;
};

// A node asks its peer to pace the connection, until the next such message. Clients may not send
// it.
struct SessionPacing {
  static constexpr MessageType kType = make_message_type(MessageFamily::kSession, 5);
  Duration flush_interval;
};

}  // namespace tessdb
