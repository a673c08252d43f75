#pragma once

#include <cstdint>
#include <string>

#include "common/buffer.h"
#include "common/settings/zero_allowed.h"
#include "common/time.h"

namespace tessdb {

// The [network] table of the configuration file. Limits apply to each thread.
struct NetworkSettings {
  std::string listen_address;
  std::string other_site_addresses;
  Duration connect_timeout = 250ms;
  Duration handshake_timeout = 5s;
  Duration reconnect_interval = 20ms;
  Duration send_timeout = 30s;
  Duration deferred_flush_delay = 10ms;
  Duration max_flush_interval = 50ms;
  std::uint32_t min_flush_rate = 5000;
  std::uint32_t congested_flush_rate = 2000;
  Duration busy_poll_duration = 300us;
  // 100us saves half of the CPU time at 10,000 tx/s for each worker. It is off because it adds
  // latency, and clients that wait for each answer lose up to 40% of their throughput. Use it where
  // cores are shared. See journal/idle_polling.md.
  Duration batch_interval = 0us;
  bool use_io_uring = true;
  bool share_connections = true;
  std::uint32_t max_client_connections = 8192;
  std::uint32_t max_unauthenticated_connections = 2048;
  std::size_t client_send_buffer_bytes = 4 * kMiB;
  std::size_t total_client_buffer_bytes = 512 * kMiB;
  std::size_t peer_send_buffer_bytes = 512 * kMiB;

  // Calls visit(key, field, description) for each setting.
  template <typename Visitor>
  void visit_fields(Visitor&& visit) {
    visit("listen_address", listen_address,
          "Local address of the listeners, such as 0.0.0.0; empty means the process's host");
    visit("other_site_addresses", other_site_addresses,
          "HOST:PORT of some nodes at the other site, with commas, for clients that start later");
    visit("connect_timeout", connect_timeout,
          "Time after which an unanswered TCP connection attempt fails");
    visit("handshake_timeout", handshake_timeout, "Time within which a peer must authenticate");
    visit("reconnect_interval", reconnect_interval,
          "Longest backoff between connection attempts to one peer");
    visit("send_timeout", send_timeout,
          "Time after which a connection whose peer accepts no data is closed");
    visit("deferred_flush_delay", deferred_flush_delay,
          "Longest time for which a background message waits to share a packet");
    visit("max_flush_interval", max_flush_interval,
          "Longest time between writes to a connection of a saturated worker; 0 disables "
          "pacing",
          ZeroAllowed::kYes);
    visit("min_flush_rate", min_flush_rate,
          "Writes per second below which a worker paces no further");
    visit("congested_flush_rate", congested_flush_rate,
          "Paced writes per second of a busy node whose packets queue at its host; an idle one "
          "makes four times as many; 0 sets no limit",
          ZeroAllowed::kYes);
    visit("busy_poll_duration", busy_poll_duration,
          "Longest time for which a busy worker polls for input; 0 disables polling",
          ZeroAllowed::kYes);
    visit("batch_interval", batch_interval,
          "Time between two batches of a worker whose requests are concurrent; 0 handles each at "
          "once",
          ZeroAllowed::kYes);
    visit("use_io_uring", use_io_uring, "Batches socket calls if io_uring is available");
    visit("share_connections", share_connections,
          "Uses one connection to each node with several workers, instead of one to each worker");
    visit("max_client_connections", max_client_connections,
          "Authenticated client connections above which new ones are rejected");
    visit("max_unauthenticated_connections", max_unauthenticated_connections,
          "Unauthenticated connections above which the oldest one is closed");
    visit("client_send_buffer_bytes", client_send_buffer_bytes,
          "Unsent replies above which a client's requests are not read");
    visit("total_client_buffer_bytes", total_client_buffer_bytes,
          "Buffers of all clients above which the client with the largest ones is disconnected");
    visit("peer_send_buffer_bytes", peer_send_buffer_bytes,
          "Unsent data above which the connection to a node is closed");
  }
};

}  // namespace tessdb
