#include "client/client_driver.h"

#include <pthread.h>

#include <random>

#include "client/hint_cache.h"
#include "common/errors.h"
#include "io/resolver.h"

namespace tessdb {
namespace {

// Marks the calling thread as running the callbacks of a driver. Scopes nest if a callback uses
// another client.
class CallbackScope {
 public:
  explicit CallbackScope(const ClientDriver& driver)
      : driver_(driver), outer_(std::exchange(innermost_, this)) {}
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;
  ~CallbackScope() { innermost_ = outer_; }

  static bool is_active(const ClientDriver& driver) {
    const CallbackScope* scope = innermost_;
    while (scope != nullptr && &scope->driver_ != &driver) {
      scope = scope->outer_;
    }
    return scope != nullptr;
  }

 private:
  static inline thread_local const CallbackScope* innermost_ = nullptr;

  const ClientDriver& driver_;
  const CallbackScope* outer_;
};

// Only the single thread of a new child process changes it.
std::uint32_t process_fork_depth = 0;

std::uint32_t start_counting_forks() {
  static const int error = pthread_atfork(nullptr, nullptr, [] { ++process_fork_depth; });
  TESSDB_CHECK(error == 0, "pthread_atfork failed with error {}", error);
  return process_fork_depth;
}

ClientEnvironment make_environment(EventLoop& loop, MetricRegistry& metrics,
                                   const std::vector<NodeId>& seed_nodes,
                                   const ClientOptions& options, const Status& refusal) {
  std::random_device entropy;
  ClientEnvironment environment{loop.get_transport(),
                                metrics,
                                std::uint64_t{entropy()} << 32 | entropy(),
                                seed_nodes,
                                HintCache::get_shared_instance(options.hint_cache_bytes),
                                refusal,
                                loop.get_user_name()};
  return environment;
}

}  // namespace

Result<std::unique_ptr<EventLoop>> create_configured_event_loop(const ClusterConfig& config) {
  TESSDB_ASSIGN_OR_RETURN(credentials, load_client_credentials(config.security));
  return create_configured_event_loop(config, credentials);
}

Result<std::unique_ptr<EventLoop>> create_configured_event_loop(
    const ClusterConfig& config, const ClientCredentials& credentials) {
  TESSDB_ASSIGN_OR_RETURN(loop, create_client_event_loop(credentials, config.network));
  std::set<std::string> hosts;
  for (const ProcessConfig& process : config.processes) {
    loop->set_address(process.id, process.host, process.port);
    hosts.insert(process.host);
  }
  prefetch_addresses(hosts);
  return std::move(loop);
}

ClientDriver::ClientDriver(std::unique_ptr<EventLoop> loop, const std::vector<NodeId>& seed_nodes,
                           const ClientOptions& options, const Status& refusal)
    : options_(options),
      loop_(std::move(loop)),
      core_(make_environment(*loop_, metrics_, seed_nodes, options, refusal), options),
      fork_depth_(start_counting_forks()) {}

bool ClientDriver::is_inherited() const { return fork_depth_ != process_fork_depth; }

void ClientDriver::submit(const AsyncClient::Submission& submission,
                          TransactionCallback&& callback) {
  core_.submit(submission, std::move(callback));
}

void ClientDriver::post(Task task) { core_.post(std::move(task)); }

bool ClientDriver::is_in_callback() const { return CallbackScope::is_active(*this); }

void ClientDriver::wait_for(CompletionEvent& event) {
  while (!event.is_set()) {
    poll(Duration::max());
  }
}

void ClientDriver::shut_down() {
  const CallbackScope scope(*this);
  core_.cancel_calls();
  loop_->flush();
}

void ClientDriver::poll(Duration max_wait) {
  TESSDB_CHECK(!is_in_callback(), "Client::poll was called from a callback");
  // The loop does not know of the calls and flushes since its last iteration.
  if (const TimePoint poll_time = core_.get_next_poll_time();
      poll_time != kNever && max_wait > 0ns) {
    max_wait = std::clamp(poll_time - loop_->get_time(), 0ns, max_wait);
  }
  const CallbackScope scope(*this);
  loop_->run_once(core_, std::max(max_wait, 0ns));
}

void ClientDriver::flush() {
  TESSDB_CHECK(!is_in_callback(), "Client::flush was called from a callback");
  const CallbackScope scope(*this);
  core_.start_calls(loop_->get_time());
  loop_->flush();
}

TimePoint ClientDriver::get_next_poll_time() const {
  return std::min(loop_->get_next_deadline(), core_.get_next_poll_time());
}

}  // namespace tessdb
