#pragma once

#include <list>
#include <thread>
#include <unordered_map>

#include "gateway/protocol/client_stream.h"
#include "gateway/runtime/cluster_context.h"
#include "gateway/runtime/gateway_state.h"
#include "gateway/runtime/latency_metric.h"
#include "io/poller.h"
#include "io/socket.h"
#include "tessdb/client.h"

namespace tessdb::gateway {

// A thread that serves sessions, each on its own fiber, through one cluster client. So the requests
// of its sessions share batches, and no request changes threads.
class GatewayWorker {
 public:
  // `client` is caller-driven.
  GatewayWorker(GatewayState& gateway, std::unique_ptr<Client> client, Poller poller,
                bool is_first);
  // Cancels running statements, waits for commits in flight, and closes all connections.
  ~GatewayWorker();

  // Thread-safe.
  void add_connection(FileDescriptor socket, const SocketAddress& peer);
  // Thread-safe.
  [[nodiscard]] const MetricRegistry& get_metrics() const { return cluster_.metrics; }

 private:
  class Session;

  void run_loop(const std::stop_token& stop);
  // Thread-safe. The task may end before the request is served.
  void request_wake(SessionTask* task);
  void wake_requested_tasks();
  void start_new_sessions();
  void start_session(FileDescriptor& socket, const SocketAddress& peer);
  void run_ready_sessions();

  GatewayState& gateway_;
  std::unique_ptr<Client> client_;
  ClusterContext cluster_;
  LatencyMetric latency_{cluster_.metrics};
  Poller poller_;
  FileDescriptor wake_event_;
  std::vector<SessionTask*> ready_tasks_;
  std::vector<SessionTask*> running_tasks_;
  SessionTask lease_task_;
  std::list<ClientStream*> pending_logins_;  // The oldest first.
  std::unordered_map<SessionTask*, std::unique_ptr<Session>> sessions_;
  std::mutex mutex_;
  std::vector<std::pair<FileDescriptor, SocketAddress>> new_connections_;  // Guarded by `mutex_`.
  std::vector<SessionTask*> requested_wakes_;                              // Likewise.
  std::jthread thread_;
};

}  // namespace tessdb::gateway
