#pragma once

#include <span>
#include <vector>

#include "io/connection.h"

namespace tessdb {

// Decides which ready connections one iteration of an event loop reads, and how much of each. This
// bounds the iteration's duration, and so the delay of heartbeats and acknowledgements.
//
// Input from nodes completes admitted work, and has a far larger budget than new requests. So the
// backlog of an overloaded worker stays in its clients' connections, where it holds no locks and
// the clients' send windows see it. Not thread-safe.
class ReadScheduler {
 public:
  void add_ready_connection(Connection& connection, bool is_client) {
    (is_client ? clients_ : nodes_).push_back(&connection);
  }

  void set_clients_paused(bool are_paused) { are_clients_paused_ = are_paused; }

  // Starts the reads and forgets the added connections. Returns the number of clients that must
  // wait for a later iteration; the one that has waited longest is read first.
  std::size_t start_reads(SocketBatch& batch, InputArena& arena);

 private:
  std::span<Connection*> select_clients();

  std::vector<Connection*> nodes_;
  std::vector<Connection*> clients_;
  std::uint64_t client_read_count_ = 0;
  bool are_clients_paused_ = false;
};

}  // namespace tessdb
