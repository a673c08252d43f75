#pragma once

#include "gateway/protocol/client_stream.h"
#include "gateway/runtime/gateway_state.h"
#include "gateway/session/sql_session.h"
#include "io/socket.h"

namespace tessdb::gateway {

struct StartupRequest {
  SessionIdentity identity;
  User user;
  std::vector<std::pair<std::string, std::string>> settings;
};

// Sends `error` on a new connection that gets no session. Does not wait.
void refuse_connection(const FileDescriptor& socket, GatewayState& gateway, const SqlError& error);

// Negotiates TLS, reads the startup message and authenticates the user with SCRAM-SHA-256.
// Throws SqlError, or ConnectionEnd, as it does after serving a CancelRequest.
StartupRequest run_startup(ClientStream& stream, GatewayState& gateway, const SocketAddress& peer);

// Call it before refuse_connection, because libpq discards an error that answers its request for
// TLS. It waits up to 40 ms for the client.
void decline_encryption(const FileDescriptor& socket);

}  // namespace tessdb::gateway
