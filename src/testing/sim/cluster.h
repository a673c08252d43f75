#pragma once

#include <vector>

#include "testing/history/checker.h"
#include "testing/sim/cluster_monitor.h"
#include "testing/sim/expiry_workload.h"
#include "testing/sim/load_client.h"
#include "testing/sim/operator_client.h"
#include "testing/sim/range_workload.h"
#include "testing/sim/slice_workload.h"
#include "testing/sim/tracer.h"

namespace tessdb::sim {

struct ClusterOptions {
  std::uint64_t seed = 1;
  UniformShape shape;
  ClusterConfig config;  // Its topology is replaced by that of `shape`.
  std::size_t client_count = 2;
  ClientOptions client{.hint_cache_bytes = 16 * kKiB};
  history::WorkloadOptions workload{.key_count = 16};
  history::Key reserved_key_count = 0;  // Keys after the workload's, for scripted operations.
  double max_clock_error = 0;           // The largest relative error of a process's clock rate.
  bool has_expiry_workload = false;
  bool has_range_workload = false;
  bool has_slice_workload = false;
  TraceLevel trace_level = TraceLevel::kNone;
};

// A simulated tessdb cluster with its clients and their history.
class Cluster {
 public:
  explicit Cluster(const ClusterOptions& options);
  ~Cluster() { simulation_.destroy_processes(); }

  Simulation& get_simulation() { return simulation_; }
  ClusterMonitor& get_monitor() { return monitor_; }
  OperatorClient& get_operator() { return operator_; }
  [[nodiscard]] const history::History& get_history() const { return history_; }
  // Returns that of the latest view.
  [[nodiscard]] const Topology& get_topology() const;
  [[nodiscard]] const std::vector<NodeId>& get_client_hosts() const { return client_hosts_; }
  [[nodiscard]] bool has_short_outcome_retention() const {
    return options_.config.transaction.outcome_retention < 1h;
  }
  // The client is polled after the current event, so calls on it take effect.
  LoadClient& get_client(NodeId host);

  [[nodiscard]] std::vector<NodeId> list_processes() const;  // The arbitrator and the data nodes.
  [[nodiscard]] std::vector<NodeId> list_group(GroupId group) const;
  [[nodiscard]] std::vector<NodeId> list_peers(NodeId node) const;  // The rest of its group.

  // Starts all processes and clients, initializes the cluster and creates the workload's tables.
  Status start();
  // Starts a client without random operations. `observe` receives whatever it records.
  NodeId add_client(const ClientOptions& client_options,
                    const history::OperationCallback& observe = nullptr);
  [[nodiscard]] bool is_retired(NodeId node) const;
  // Does nothing if the process runs, is retired or is disabled.
  void start_process(NodeId node);
  void set_disabled_nodes(std::vector<NodeId> nodes) { disabled_nodes_ = std::move(nodes); }
  // Sets the total rate of random operations, in operations per second.
  void set_load(double rate);

  // Returns false after `timeout`, and at once after the monitor has found a violation.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);
  // Returns true if `node` is live, serves, and has a complete memory and disk. Takes a round trip.
  bool is_complete(NodeId node);
  // Waits until that holds for every process the primaries are balanced and nothing moves. A move
  // extends `timeout` by the time that its minimum copy rate needs.
  Status wait_until_healthy(Duration timeout = 30s);

  // Requires a new client to commit one durable transaction that locks every key and partition.
  Status write_all_keys(Duration unavailable_timeout = ClientOptions{}.unavailable_timeout);

  // Requires the discarded commits of `generation` to lie in at most that many epoch intervals.
  [[nodiscard]] Status check_lost_commits(std::uint32_t generation,
                                          std::size_t max_epoch_count) const;
  // Makes the final check require that the commits acknowledged so far in `generation` survive.
  void require_durability(std::uint32_t generation);
  // Call before a declaration of processes that have served by themselves since that view and
  // epoch.
  void discard_history(ViewNumber last_common_view, Epoch last_common_epoch);
  // Partitions the network. The final check forbids `sides` to commit in turn until end_split.
  void start_split(const std::array<std::vector<NodeId>, 2>& sides);
  void end_split();
  void heal_network();  // Also calls end_split.
  // Heals the network, repairs disks, resumes threads and starts the stopped processes.
  void end_faults();
  // Ends the faults and the load. Then checks that the cluster recovers, that no lock remains, that
  // the replicas are identical and that the history keeps every promise.
  Status finish();

 private:
  [[nodiscard]] history::Key get_key_count() const {
    return options_.workload.key_count + options_.reserved_key_count;
  }
  [[nodiscard]] bool is_view_balanced() const;
  // Returns the time in which the minimum copy rate sends the last copy of `partition` to `target`.
  [[nodiscard]] Duration get_max_move_duration(PartitionId partition, GroupId target) const;
  Status describe_unhealthy_processes();
  // Aborts the program if a call on a client does not complete long after its timeout.
  void wait_for_client(const std::function<bool()>& condition);

  Status create_tables();
  Status run_final_checks();
  Status wait_until_quiescent();
  Status check_replicas(NodeId verifier);
  Status check_history(NodeId verifier);

  ClusterOptions options_;
  history::History history_;
  Simulation simulation_;
  Tracer tracer_;
  ClusterMonitor monitor_;
  OperatorClient operator_;
  std::vector<NodeId> client_hosts_;
  std::vector<NodeId> disabled_nodes_;
  std::vector<history::Split> splits_;
  std::optional<history::Split> current_split_;
  std::optional<history::Timestamp> discard_time_;
  std::optional<ExpiryWorkload> expiry_workload_;
  std::optional<RangeWorkload> range_workload_;
  std::optional<SliceWorkload> slice_workload_;
};

}  // namespace tessdb::sim
