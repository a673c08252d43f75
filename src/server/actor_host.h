#pragma once

#include <functional>
#include <future>
#include <latch>
#include <mutex>

#include "io/multiplexer_pool.h"
#include "server/thread_usage.h"

namespace tessdb {

// Returns "control", "worker-N", "multiplexer-N", "voter-store" or "disk-N".
std::string get_actor_name(ActorIndex actor_index);

// Returns the address, without a port, on which `node` listens.
Result<SocketAddress> resolve_listen_address(const ClusterConfig& config, NodeId node);

// Runs the actors of one process, each on its own thread and event loop. After listen, all methods
// but start and stop are thread-safe.
class ActorHost final : public ProcessControl {
 public:
  using ActorFactory = std::function<std::unique_ptr<Actor>(const ActorContext&)>;

  // `config` must outlive the host. `on_exit_request` is called on an actor's thread.
  ActorHost(const ClusterConfig& config, NodeId node, std::function<void()> on_exit_request);
  // Waits for the threads without a timeout.
  ~ActorHost() override;

  // Loads the credentials and opens the listeners. The host adds the actors of the multiplexers.
  // `shared_memory` is for ActorContext, and outlives the host.
  Status listen(std::vector<ActorIndex> actor_indexes, FileSystem* shared_memory);
  // Starts the threads, each of which calls `factory` once. The multiplexers' fallback thread runs
  // on `worker_cpus`, if there are any. Precondition: listen succeeded.
  void start(const ActorFactory& factory, const std::vector<int>& worker_cpus);
  // Returns false if a thread still runs after `timeout`.
  bool stop(Duration timeout);

  // Delivers `frames` to `actor_index`, with that actor as their sender.
  void post_frames(ActorIndex actor_index, Buffer frames);
  [[nodiscard]] Authenticator& get_authenticator() const { return *authenticator_; }
  [[nodiscard]] Incarnation get_incarnation() const { return incarnation_; }
  // Returns an error that names a network thread that completed no iteration within `timeout`.
  Status check_responsiveness(Duration timeout) const;
  // Returns the status of the first exit request.
  [[nodiscard]] std::optional<Status> get_exit_status() const;
  // Blocks until the next call of request_char_migration.
  void wait_for_char_migration_request() {
    is_char_migration_requested_ = false;
    is_char_migration_requested_.wait(false);
  }
  // Returns the registries by thread name.
  [[nodiscard]] std::map<std::string, const MetricRegistry*> get_registries() const;

  void set_cluster_id(ClusterId cluster_id) override { authenticator_->set_cluster_id(cluster_id); }
  void request_exit(Status status) override;
  void request_restart() override {
    is_restart_requested_ = true;
    request_exit({});
  }
  [[nodiscard]] bool is_restart_requested() const { return is_restart_requested_; }
  void request_char_migration() override {
    is_char_migration_requested_ = true;
    is_char_migration_requested_.notify_one();
  }
  [[nodiscard]] std::int32_t get_pid() const override { return getpid(); }
  [[nodiscard]] std::map<std::string, std::int64_t> collect_metrics() const override;
  [[nodiscard]] std::optional<ThreadProgress> get_thread_progress(
      ActorIndex actor_index) const override;
  [[nodiscard]] std::uint64_t get_users_revision() const override {
    return authenticator_->get_revision();
  }
  [[nodiscard]] Grants get_grants(std::string_view user) const override {
    return authenticator_->get_grants(user);
  }
  [[nodiscard]] Duration get_unix_time(TimePoint now) const override;

 private:
  std::unique_ptr<Actor> run_actor(ActorIndex actor_index, const ActorFactory& factory) noexcept;
  void run_multiplexers(const std::vector<int>& cpus) noexcept;

  const ClusterConfig& config_;
  NodeId node_;
  Incarnation incarnation_;
  std::function<void()> on_exit_request_;
  std::shared_ptr<Authenticator> authenticator_;
  MailboxMap mailboxes_;
  CongestionPacer congestion_pacer_{config_.network};
  std::map<ActorIndex, std::unique_ptr<EpollEventLoop>> loops_;
  std::unique_ptr<MultiplexerPool> multiplexers_;  // Null with one worker.
  std::latch running_workers_;
  std::map<ActorIndex, ActorContext> contexts_;
  std::map<ActorIndex, std::atomic<pid_t>> thread_ids_;  // 0 until the thread runs.
  mutable std::map<ActorIndex, ThreadUsageMeter> usage_meters_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_restart_requested_ = false;
  std::atomic<bool> is_char_migration_requested_ = false;
  mutable std::mutex exit_mutex_;
  std::optional<Status> exit_status_;
  std::vector<std::future<std::unique_ptr<Actor>>> threads_;
};

}  // namespace tessdb
