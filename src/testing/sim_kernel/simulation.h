#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "testing/sim_kernel/disk.h"
#include "testing/sim_kernel/network.h"
#include "testing/sim_kernel/scheduler.h"
#include "testing/sim_kernel/thread.h"

namespace tessdb::sim {

// The context and the file system outlive the actor.
using ActorFactory = std::function<std::unique_ptr<Actor>(const ActorContext&, FileSystem&)>;
using MetricTotals = std::map<std::string, std::int64_t>;

// Machines, processes and threads that run actors deterministically on the calling thread: equal
// seeds and calls produce equal runs. It knows no particular actor. Faults may be injected between
// runs of the scheduler, from events, and from observers and interceptors.
class Simulation {
 public:
  using ExitHandler = std::function<void(NodeId, const Status&)>;

  // Fills in `config.processes` for the nodes that it lacks.
  Simulation(ClusterConfig config, std::uint64_t seed);
  ~Simulation();

  [[nodiscard]] const ClusterConfig& get_config() const { return configs_.back(); }
  // Sets the configuration of the processes that start from now on.
  void set_config(ClusterConfig config);
  [[nodiscard]] TimePoint get_time() const { return scheduler_.get_time(); }
  Scheduler& get_scheduler() { return scheduler_; }
  Network& get_network() { return network_; }
  Random& get_random() { return random_; }
  Disk& get_disk(NodeId host);

  // Starts a new incarnation with one actor for each of `actor_indexes`, and a multiplexer if it
  // has several workers. Its clock has a random offset and runs `clock_rate` times as fast as
  // simulated time. Precondition: `host` runs no process.
  void start_process(NodeId host, const std::vector<ActorIndex>& actor_indexes,
                     const ActorFactory& factory, double clock_rate = 1);
  // Starts one actor on a new host and returns its endpoint. Nodes see a client with Role::kAdmin.
  Endpoint start_client(const ActorFactory& factory);
  // SIGKILL: connections close, new ones are refused, and the page cache survives.
  void crash_process(NodeId host);
  // The host is silent until its next process starts, and its disk loses unsynced writes.
  void cut_power(NodeId host);
  // Otherwise a data node starts as in a new container, without its predecessor's shared memory.
  void set_keeps_shared_memory(bool keeps) { keeps_shared_memory_ = keeps; }
  // Crashes every process and destroys its actors. Not from an event.
  void destroy_processes();
  // Each replaces an earlier pause, so a `duration` of zero resumes. A stopped host is ignored.
  void pause_process(NodeId host, Duration duration, PauseKind kind = PauseKind::kStopped);
  void pause_thread(Endpoint endpoint, Duration duration, PauseKind kind = PauseKind::kStopped);
  // Sets the time between a thread's becoming runnable and its running, which determines batching.
  void set_wake_latency(DurationRange latency) { environment_.wake_latency = latency; }

  // From now on, each iteration of a thread without disk I/O lasts as long as its real CPU time,
  // and its frames leave afterwards. Runs are then no longer reproducible, so no test may call it.
  void charge_cpu_time() { environment_.charges_cpu_time = true; }

  // Applies to the workers of the host's current and later processes.
  void set_service_time(NodeId host, const ServiceTime& service_time) {
    environment_.service_times[host] = service_time;
  }
  [[nodiscard]] ServiceTime get_service_time(NodeId host) const {
    const auto entry = environment_.service_times.find(host);
    return entry == environment_.service_times.end() ? ServiceTime{} : entry->second;
  }

  [[nodiscard]] bool is_running(NodeId host) const { return running_processes_.contains(host); }
  // The next three functions require a running host.
  [[nodiscard]] Incarnation get_incarnation(NodeId host) const;
  // Also schedules a poll, so that the caller may call the actor directly.
  Actor& get_actor(Endpoint endpoint);
  // Delivers `message` without the network. A node as `sender` has its current incarnation.
  template <typename M>
  void inject_message(Endpoint sender, Endpoint receiver, const M& message) {
    Buffer frame;
    append_frame(frame, message);
    inject_frames(sender, receiver, frame.get_view());
  }

  void add_observer(FrameObserver observer);
  // `handler` is called after a process has ended through ProcessControl::request_exit.
  void set_exit_handler(ExitHandler handler) { exit_handler_ = std::move(handler); }
  // Returns nullptr outside an actor's call.
  [[nodiscard]] const Thread* get_running_thread() const { return environment_.running_thread; }

  // Sums each counter over all processes, including those that have ended.
  [[nodiscard]] MetricTotals sum_counters() const;
  // Sums each counter and gauge over the threads of the process on `host`, if there is one.
  [[nodiscard]] MetricTotals sum_metrics(NodeId host) const;

 private:
  struct Process;

  [[nodiscard]] Thread& get_thread(Endpoint endpoint) const;
  void inject_frames(Endpoint sender, Endpoint receiver, ByteView frames);
  void stop_process(NodeId host, bool flushes_frames);

  std::list<ClusterConfig> configs_;
  Random random_;
  Scheduler scheduler_;
  Network network_;
  ThreadEnvironment environment_;
  std::map<NodeId, Disk> disks_;
  std::vector<std::unique_ptr<Process>> processes_;  // Also ended ones: events point to them.
  std::map<NodeId, Process*> running_processes_;
  NodeId next_client_host_ = kFirstClientHost;
  ExitHandler exit_handler_;
  MetricTotals ended_process_counters_;
  bool keeps_shared_memory_ = false;
};

}  // namespace tessdb::sim
