#pragma once

#include <memory>
#include <optional>

#include "security/authenticator.h"

namespace tessdb {

// One side of the mutual authentication of a connection: a SCRAM exchange that is bound to both
// identities. Nodes use the cluster key as the password. Performs no I/O. Not thread-safe.
class Handshake {
 public:
  virtual ~Handshake() = default;

  // Appends the answer to `output`, and returns the peer once it has authenticated. `sequence`
  // exceeds every value that the actor has passed to any handshake before.
  // Precondition: no earlier call has returned a peer or an error.
  virtual Result<std::optional<AuthenticatedPeer>> handle_frame(const Frame& frame,
                                                                std::uint64_t sequence,
                                                                Buffer& output) = 0;
};

// Appends the first frame to `output`. Without an `expected_peer`, any server is accepted.
// `authenticator` must outlive the result of both functions.
std::unique_ptr<Handshake> initiate_handshake(Authenticator& authenticator, ActorIndex actor_index,
                                              std::optional<Endpoint> expected_peer,
                                              std::uint64_t sequence, Buffer& output);
std::unique_ptr<Handshake> accept_handshake(const Authenticator& authenticator,
                                            ActorIndex actor_index, std::string peer_host = "");

// Returns the error in the payload of a SessionRejection, with a printable message.
Status decode_rejection(ByteView payload);

}  // namespace tessdb
