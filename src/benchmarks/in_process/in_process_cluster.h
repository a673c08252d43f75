#pragma once

#include <deque>

#include "benchmarks/in_process/discarding_file_system.h"
#include "protocol/actor.h"
#include "tessdb/client.h"

namespace tessdb::bench {

// The program's operator new increments it.
inline std::uint64_t process_allocation_count = 0;

// What a kind of actor has consumed and sent.
struct ActorCost {
  Duration cpu_time{};
  std::uint64_t allocation_count = 0;
  std::uint64_t frame_count = 0;  // To other processes, like `frame_bytes`.
  std::uint64_t frame_bytes = 0;
};

struct ClusterCost {
  ActorCost workers;
  ActorCost log_actors;
  ActorCost other_actors;
  ActorCost clients;  // Includes their callers.
  std::uint64_t disk_bytes = 0;
};

// Runs all actors of a cluster on the calling thread, without sockets or disks. Each poll of a
// client is one step, in which every actor handles its input once. Time advances by a constant with
// each step, so batch sizes and timers do not depend on the speed of the machine.
class InProcessCluster final : private ProcessControl {
 public:
  static constexpr Duration kStepDuration = 250us;

  // Returns once the cluster is initialized. It writes no periodic checkpoints.
  explicit InProcessCluster(const UniformShape& shape);
  ~InProcessCluster() override;

  // Returns a caller-driven client, which must not outlive the cluster.
  Result<std::unique_ptr<Client>> connect_client(ClientOptions options);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  // Returns the cost since the previous call.
  ClusterCost take_cost();

 private:
  class ActorHost;
  class ClientLoop;

  void set_cluster_id(ClusterId /*cluster_id*/) override {}
  void request_exit(Status status) override;
  [[nodiscard]] Duration get_unix_time(TimePoint now) const override;

  ActorHost& add_host(Endpoint endpoint);
  ActorCost& get_cost(Endpoint endpoint);
  void run_step();
  // Adds the CPU time and the allocations since the previous call to `cost`.
  void attribute_usage(ActorCost& cost);

  ClusterConfig config_;
  TimePoint now_ = std::chrono::steady_clock::now();
  const Duration wall_clock_offset_;
  ClusterCost cost_;
  ActorCost attributed_usage_;
  std::deque<DiscardingFileSystem> file_systems_;
  std::map<Endpoint, std::unique_ptr<ActorHost>> hosts_;
};

}  // namespace tessdb::bench
