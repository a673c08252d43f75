#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>

namespace tessdb {

enum class Threading : std::uint8_t {
  // The client is thread-safe. It performs I/O and runs callbacks on a thread of its own.
  kInternalThread,
  // The client has no thread and no lock. One thread at a time uses it and calls Client::poll.
  kCallerDriven,
};

struct ClientOptions {
  using Duration = std::chrono::nanoseconds;

  Threading threading = Threading::kInternalThread;
  // The timeout of Client::connect and of every call that has none of its own.
  Duration default_timeout = std::chrono::seconds(10);

  // While one partition has this many unfinished transactions, or bytes of parameters, further ones
  // fail with kOverloaded. Those of Priority::kLow fail at half of these limits.
  std::size_t max_pending_per_partition = 16384;
  std::size_t max_pending_bytes_per_partition = std::size_t{64} << 20;

  // A batch of transactions is sent once `batch_delay_per_request` for each unanswered request, or
  // `max_batch_delay`, has passed since the previous batch. So an idle client sends at once.
  Duration batch_delay_per_request = std::chrono::microseconds(4);
  Duration max_batch_delay = std::chrono::microseconds(250);

  // A client whose batches have this many calls for each group, on average, itself confirms for its
  // writes that every group is live, which saves them a round trip. Smaller batches would need
  // extra packets for that.
  double confirming_calls_per_group = 1;

  // The size of the cache from unique keys to primary keys; 0 disables it. The clients of a process
  // that ask for the same size share one cache.
  std::size_t hint_cache_bytes = std::size_t{64} << 20;

  // A node that leaves requests unanswered for `probe_delay` is probed. After `link_timeout`
  // without any answer, its requests are forwarded through another node.
  Duration probe_delay = std::chrono::milliseconds(15);
  Duration link_timeout = std::chrono::milliseconds(400);
  // After no reachable node has served for this long, calls fail with kUnavailable. Writes that may
  // have executed and waits for durability end a second later, and only if a node reports that it
  // does not serve, or the arbitrator that it has no quorum.
  Duration unavailable_timeout = std::chrono::milliseconds(250);
};

struct Credentials {
  std::string user;
  std::string password;
  std::string ca_file{};  // Empty selects the system's trust store.
  // These two must equal security.tls and security.tls_on_loopback of the cluster.
  bool uses_tls = true;
  bool uses_tls_on_loopback = false;
};

}  // namespace tessdb
