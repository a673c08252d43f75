#include "server/actor_host.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "common/cpu_affinity.h"
#include "common/resource_limits.h"
#include "server/descriptor_limit.h"

namespace tessdb {
namespace {

constexpr Duration kFinalFlushTimeout = 50ms;

std::uint64_t generate_nonzero_random() {
  return load_unaligned<std::uint64_t>(generate_random_bytes(sizeof(std::uint64_t)).data()) | 1;
}

}  // namespace

std::string get_actor_name(ActorIndex actor_index) {
  if (actor_index == kControlActor) {
    return "control";
  }
  if (is_worker_actor(actor_index)) {
    return fmt::format("worker-{}", actor_index - kFirstWorkerActor);
  }
  if (is_multiplexer_actor(actor_index)) {
    return fmt::format("multiplexer-{}", actor_index - kFirstMultiplexerActor);
  }
  if (actor_index == kWitnessStoreActor) {
    return "witness-store";
  }
  return actor_index == kVoterStoreActor
             ? "voter-store"
             : fmt::format("disk-{}", actor_index - kFirstDurabilityActor);
}

Result<SocketAddress> resolve_listen_address(const ClusterConfig& config, NodeId node) {
  const std::string& address = config.network.listen_address;
  return resolve_address(address.empty() ? config.get_process(node).host : address, 0);
}

ActorHost::ActorHost(const ClusterConfig& config, NodeId node,
                     std::function<void()> on_exit_request)
    : config_(config),
      node_(node),
      incarnation_{generate_nonzero_random()},
      on_exit_request_(std::move(on_exit_request)),
      running_workers_(config.topology.get_worker_count(node)) {}

ActorHost::~ActorHost() {
  stop(0s);
  threads_.clear();
}

void ActorHost::start(const ActorFactory& factory, const std::vector<int>& worker_cpus) {
  for (const auto& [actor_index, context] : contexts_) {
    threads_.push_back(
        std::async(std::launch::async, &ActorHost::run_actor, this, actor_index, factory));
  }
  if (multiplexers_) {
    threads_.push_back(std::async(std::launch::async, [this, worker_cpus] {
      run_multiplexers(worker_cpus);
      return std::unique_ptr<Actor>();
    }));
  }
}

Status ActorHost::listen(std::vector<ActorIndex> actor_indexes, FileSystem* shared_memory) {
  TESSDB_ASSIGN_OR_RETURN(address, resolve_listen_address(config_, node_));
  const bool needs_tls = config_.security.tls.requires_tls(address.is_loopback());
  TESSDB_ASSIGN_OR_RETURN(authenticator,
                          Authenticator::create_for_node(config_, node_, incarnation_, needs_tls));
  authenticator_ = authenticator;
  const std::uint32_t multiplexer_count = count_multiplexers(config_.topology, node_);
  for (std::uint32_t index = 0; index < multiplexer_count; ++index) {
    actor_indexes.push_back(kFirstMultiplexerActor + index);
  }
  if (multiplexer_count > 0) {
    TESSDB_ASSIGN_OR_RETURN(
        pool, MultiplexerPool::create(node_, config_.topology.get_worker_count(node_)));
    multiplexers_ = std::move(pool);
  }
  for (const ActorIndex actor_index : actor_indexes) {
    TESSDB_ASSIGN_OR_RETURN(mailbox, Mailbox::create());
    mailboxes_[actor_index] = mailbox;
    thread_ids_[actor_index] = 0;
    usage_meters_.try_emplace(actor_index);
  }
  NetworkSettings settings = fit_connection_limits(config_, get_descriptor_limit());
  if (const double cpu_count = apply_cgroup_limits({.cpu_count = HUGE_VAL}, "/").cpu_count;
      cpu_count < config_.topology.get_worker_count(node_) + 1) {
    // Polling would use up the quota, and the kernel would then stop all threads until its next
    // period.
    spdlog::info("workers do not poll: the CPU quota is {} cores", cpu_count);
    settings.busy_poll_duration = 0ns;
  }
  const std::uint16_t port = config_.get_process(node_).port;
  for (const ActorIndex actor_index : actor_indexes) {
    EventLoopOptions options{actor_index, settings, authenticator_, mailboxes_};
    options.multiplexer_count = multiplexer_count;
    if (is_multiplexer_actor(actor_index) || actor_index < kFirstDiskActor) {
      options.congestion_pacer = &congestion_pacer_;
    }
    if (is_multiplexer_actor(actor_index)) {
      // Together they admit as many clients as one worker does.
      for (std::uint32_t* limit : {&options.settings.max_client_connections,
                                   &options.settings.max_unauthenticated_connections}) {
        *limit = (*limit + multiplexer_count - 1) / multiplexer_count;
      }
    } else if (actor_index < kFirstDiskActor) {
      address.set_port(port + actor_index);
      TESSDB_ASSIGN_OR_RETURN(listener, open_listener(address));
      options.listener = std::move(listener);
      options.is_worker = actor_index != kControlActor;
      options.shared_loops = options.is_worker ? multiplexers_.get() : nullptr;
    }
    TESSDB_ASSIGN_OR_RETURN(loop, EpollEventLoop::create(std::move(options)));
    for (const ProcessConfig& process : config_.processes) {
      loop->set_address(process.id, process.host, process.port);
    }
    if (is_multiplexer_actor(actor_index)) {
      multiplexers_->add_loop(*loop);
    } else {
      contexts_.emplace(actor_index, ActorContext{config_,
                                                  {node_, actor_index},
                                                  incarnation_,
                                                  generate_nonzero_random(),
                                                  loop->get_transport(),
                                                  loop->get_metrics(),
                                                  *this,
                                                  shared_memory});
    }
    loops_[actor_index] = std::move(loop);
  }
  address.set_port(port);
  spdlog::info("listening on {} {} TLS: pid {}, incarnation {:016x}, max_client_connections {}",
               to_string(address), needs_tls ? "with" : "without", get_pid(), incarnation_,
               settings.max_client_connections);
  return {};
}

// Returns the actor, so that the timeout of stop does not include freeing its memory. An exception
// must end the process instead of being stored in the future.
std::unique_ptr<Actor> ActorHost::run_actor(ActorIndex actor_index,
                                            const ActorFactory& factory) noexcept {
  pthread_setname_np(pthread_self(), get_actor_name(actor_index).c_str());
  thread_ids_.at(actor_index) = gettid();
  EpollEventLoop& loop = *loops_.at(actor_index);
  std::unique_ptr<Actor> actor = factory(contexts_.at(actor_index));
  while (!is_stopping_.load(std::memory_order_relaxed)) {
    loop.run_once(*actor, Duration::max());
  }
  loop.send_remaining_frames(kFinalFlushTimeout);
  if (is_worker_actor(actor_index)) {
    running_workers_.count_down();
  }
  return actor;
}

void ActorHost::run_multiplexers(const std::vector<int>& cpus) noexcept {
  pthread_setname_np(pthread_self(), "multiplexers");
  set_allowed_cpus(cpus);
  multiplexers_->run_fallback_thread(is_stopping_);
  running_workers_.wait();
  multiplexers_->send_remaining_frames(kFinalFlushTimeout);
}

bool ActorHost::stop(Duration timeout) {
  is_stopping_ = true;
  for (const auto& [actor_index, loop] : loops_) {
    loop->wake();
  }
  if (multiplexers_) {
    multiplexers_->wake();
  }
  const TimePoint deadline = read_clock() + timeout;
  return std::all_of(threads_.begin(), threads_.end(), [&](const auto& thread) {
    return thread.wait_for(deadline - read_clock()) == std::future_status::ready;
  });
}

void ActorHost::post_frames(ActorIndex actor_index, Buffer frames) {
  mailboxes_.at(actor_index)->post_batch({actor_index, std::move(frames)});
}

Status ActorHost::check_responsiveness(Duration timeout) const {
  const TimePoint deadline = read_clock() + timeout;
  for (const auto& [actor_index, loop] : loops_) {
    const std::int64_t iteration_count = loop->get_iteration_count();
    while (actor_index < kFirstDiskActor && loop->get_iteration_count() == iteration_count) {
      if (read_clock() >= deadline) {
        return make_error(ErrorCode::kUnavailable, "thread {} did not respond within {} ms",
                          get_actor_name(actor_index), timeout / 1ms);
      }
      loop->wake();
      std::this_thread::sleep_for(1ms);
    }
  }
  return {};
}

void ActorHost::request_exit(Status status) {
  const std::lock_guard lock(exit_mutex_);
  if (!exit_status_) {
    exit_status_ = std::move(status);
    is_stopping_ = true;
    on_exit_request_();
  }
}

std::optional<Status> ActorHost::get_exit_status() const {
  const std::lock_guard lock(exit_mutex_);
  return exit_status_;
}

std::map<std::string, const MetricRegistry*> ActorHost::get_registries() const {
  std::map<std::string, const MetricRegistry*> registries;
  for (const auto& [actor_index, loop] : loops_) {
    registries[get_actor_name(actor_index)] = &loop->get_metrics();
  }
  return registries;
}

std::map<std::string, std::int64_t> ActorHost::collect_metrics() const {
  std::map<std::string, std::int64_t> sums;
  for (const auto& [actor_index, loop] : loops_) {
    loop->get_metrics().visit_metrics(
        [&](const std::string& name, const MetricRegistry::Entry& entry) {
          sums[name] += entry.metric.get();
        });
  }
  return sums;
}

std::optional<ThreadProgress> ActorHost::get_thread_progress(ActorIndex actor_index) const {
  const std::optional<ThreadUsage> usage =
      thread_ids_.contains(actor_index)
          ? usage_meters_.at(actor_index).read_usage(thread_ids_.at(actor_index), read_clock())
          : std::nullopt;
  if (!usage) {
    return std::nullopt;
  }
  const EpollEventLoop& loop = *loops_.at(actor_index);
  return ThreadProgress{usage->cpu_time, loop.get_iteration_count(), loop.get_busy_time(),
                        usage->descheduled_time};
}

Duration ActorHost::get_unix_time(TimePoint /*now*/) const {
  return std::chrono::system_clock::now().time_since_epoch();
}

}  // namespace tessdb
