#include "testing/sim_kernel/simulation.h"

#include "channel/multiplexer.h"
#include "common/errors.h"

namespace tessdb::sim {

struct Simulation::Process final : ProcessControl {
  Process(Simulation& owner, NodeId process_host) : simulation(owner), host(process_host) {}

  void set_cluster_id(ClusterId cluster_id) override { state.cluster_id = cluster_id; }

  void request_exit(Status status) override {
    simulation.scheduler_.schedule_after({}, [this, status = std::move(status)] {
      if (has_ended) {
        return;
      }
      simulation.stop_process(host, /*flushes_frames=*/true);
      if (simulation.exit_handler_) {
        simulation.exit_handler_(host, status);
      }
    });
  }

  [[nodiscard]] std::optional<ThreadProgress> get_thread_progress(
      ActorIndex actor_index) const override {
    return threads.contains(actor_index) ? threads.at(actor_index).get_progress() : std::nullopt;
  }

  void add_metrics(MetricTotals& totals, bool includes_gauges) {
    for (auto& [actor_index, thread] : threads) {
      thread.get_metrics().visit_metrics(
          [&](const std::string& name, const MetricRegistry::Entry& entry) {
            if (includes_gauges || entry.kind == MetricKind::kCounter) {
              totals[name] += entry.metric.get();
            }
          });
    }
  }

  void destroy_actors() {
    for (auto& [actor_index, thread] : threads) {
      thread.destroy_actor();
    }
  }

  Simulation& simulation;
  NodeId host;
  ProcessState state;
  bool has_ended = false;
  std::unique_ptr<FileSystem> file_system;
  std::list<ActorContext> contexts;
  std::map<ActorIndex, Thread> threads;
};

Simulation::Simulation(ClusterConfig config, std::uint64_t seed)
    : random_(seed),
      network_(scheduler_, random_.draw_bits()),
      environment_{scheduler_, network_, random_} {
  set_config(std::move(config));
}

void Simulation::set_config(ClusterConfig config) {
  for (auto id = config.processes.size(); id < config.topology.nodes.size(); ++id) {
    config.processes.push_back(
        {.id = {static_cast<std::uint16_t>(id)}, .host = fmt::format("host{}", id)});
  }
  configs_.push_back(std::move(config));
}

Simulation::~Simulation() { destroy_processes(); }

void Simulation::destroy_processes() {
  while (!running_processes_.empty()) {
    crash_process(running_processes_.begin()->first);
  }
  for (const auto& process : processes_) {
    process->destroy_actors();
  }
}

Disk& Simulation::get_disk(NodeId host) {
  if (!disks_.contains(host)) {
    const auto block = [this](Duration latency, TimePoint earliest_completion) {
      // Calls from constructors and from tests complete immediately.
      if (Thread* thread = environment_.running_thread) {
        thread->block_until(std::max(get_time() + latency, earliest_completion));
      }
    };
    disks_.try_emplace(host, random_.draw_bits(), block);
  }
  return disks_.at(host);
}

void Simulation::start_process(NodeId host, const std::vector<ActorIndex>& actor_indexes,
                               const ActorFactory& factory, double clock_rate) {
  TESSDB_CHECK(!is_running(host), "host {} already runs a process", host);
  Thread* const calling_thread = std::exchange(environment_.running_thread, nullptr);
  Process& process = *processes_.emplace_back(std::make_unique<Process>(*this, host));
  running_processes_[host] = &process;
  process.state = {.incarnation = {host < kFirstClientHost ? random_.draw_bits() | 1 : 0},
                   .clock_offset = random_.draw_duration({1min, 100h}),
                   .clock_rate = clock_rate};
  if (host != kArbitratorId && !keeps_shared_memory_) {
    get_disk(host).get_shared_memory().set_image({});
  }
  process.file_system = get_disk(host).mount();
  const auto add_thread = [&](ActorIndex actor_index) -> Thread& {
    return process.threads
        .try_emplace(actor_index, environment_, process.state, Endpoint{host, actor_index})
        .first->second;
  };
  const bool is_client = host >= kFirstClientHost;
  const bool has_multiplexer = has_multiplexers(get_config().topology, host);
  for (const ActorIndex actor_index : actor_indexes) {
    const Endpoint endpoint{host, actor_index};
    Thread& thread = add_thread(actor_index);
    if (is_client) {
      thread.enable_channels({{kClientNodeId}, 0, 0, get_config().network});
    } else if (has_multiplexer && is_worker_actor(actor_index)) {
      thread.enable_channels({endpoint, 1,
                              static_cast<std::uint32_t>(process.state.incarnation.value),
                              get_config().network});
    }
    process.contexts.push_back({get_config(), endpoint, process.state.incarnation,
                                random_.draw_bits(), thread.get_transport(), thread.get_metrics(),
                                process, process.file_system->get_shared_memory()});
    thread.start_actor(factory(process.contexts.back(), *process.file_system));
  }
  if (has_multiplexer) {
    Thread& thread = add_thread(kFirstMultiplexerActor);
    thread.start_actor(
        std::make_unique<Multiplexer>(thread, host, get_config().topology.get_worker_count(host)));
  }
  environment_.running_thread = calling_thread;
}

Endpoint Simulation::start_client(const ActorFactory& factory) {
  const NodeId host{next_client_host_.value++};
  start_process(host, {kControlActor}, factory);
  return get_control_endpoint(host);
}

void Simulation::crash_process(NodeId host) { stop_process(host, /*flushes_frames=*/false); }

void Simulation::cut_power(NodeId host) {
  network_.power_off_host(host);
  crash_process(host);
  get_disk(host).lose_power();
}

void Simulation::pause_process(NodeId host, Duration duration, PauseKind kind) {
  if (is_running(host)) {
    for (auto& [actor_index, thread] : running_processes_.at(host)->threads) {
      thread.pause_until(get_time() + duration, kind);
    }
  }
}

void Simulation::pause_thread(Endpoint endpoint, Duration duration, PauseKind kind) {
  if (is_running(endpoint.node)) {
    get_thread(endpoint).pause_until(get_time() + duration, kind);
  }
}

Incarnation Simulation::get_incarnation(NodeId host) const {
  return running_processes_.at(host)->state.incarnation;
}

Actor& Simulation::get_actor(Endpoint endpoint) {
  Thread& thread = get_thread(endpoint);
  thread.wake_up();
  return thread.get_actor();
}

void Simulation::add_observer(FrameObserver observer) {
  environment_.observers.push_back(std::move(observer));
}

MetricTotals Simulation::sum_counters() const {
  MetricTotals totals = ended_process_counters_;
  for (const auto& [host, process] : running_processes_) {
    process->add_metrics(totals, /*includes_gauges=*/false);
  }
  return totals;
}

MetricTotals Simulation::sum_metrics(NodeId host) const {
  MetricTotals totals;
  if (is_running(host)) {
    running_processes_.at(host)->add_metrics(totals, /*includes_gauges=*/true);
  }
  return totals;
}

Thread& Simulation::get_thread(Endpoint endpoint) const {
  return running_processes_.at(endpoint.node)->threads.at(endpoint.actor_index);
}

void Simulation::inject_frames(Endpoint sender, Endpoint receiver, ByteView frames) {
  const Incarnation incarnation =
      is_running(sender.node) ? get_incarnation(sender.node) : Incarnation{};
  get_thread(receiver).push_event({sender, sender, incarnation, std::string(frames), std::nullopt});
}

void Simulation::stop_process(NodeId host, bool flushes_frames) {
  const auto entry = running_processes_.extract(host);
  if (entry.empty()) {
    return;
  }
  Process& process = *entry.mapped();
  process.has_ended = true;
  process.add_metrics(ended_process_counters_, /*includes_gauges=*/false);
  get_disk(host).unmount();
  for (auto& [actor_index, thread] : process.threads) {
    thread.stop_actor(flushes_frames);
  }
  // One of the actors may be on the call stack.
  scheduler_.schedule_after({}, [&process] { process.destroy_actors(); });
}

}  // namespace tessdb::sim
