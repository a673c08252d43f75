#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "client/client_context.h"
#include "client/client_core.h"
#include "io/event_loop.h"

namespace tessdb {

// Returns a client's loop with the addresses and the credentials of `config`.
Result<std::unique_ptr<EventLoop>> create_configured_event_loop(const ClusterConfig& config);
Result<std::unique_ptr<EventLoop>> create_configured_event_loop(
    const ClusterConfig& config, const ClientCredentials& credentials);

// Lets a callback end the wait of a blocking call.
class CompletionEvent {
 public:
  void set() {
    // Notifying under the lock keeps the waiter from destroying the event too early.
    const std::scoped_lock lock(mutex_);
    is_set_ = true;
    condition_.notify_one();
  }
  [[nodiscard]] bool is_set() {
    const std::scoped_lock lock(mutex_);
    return is_set_;
  }
  void wait() {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [this] { return is_set_; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_set_ = false;
};

// Runs a ClientCore on an event loop. This class implements Threading::kCallerDriven.
class ClientDriver {
 public:
  using Task = std::function<void(ClientComponents&)>;

  // If `seed_nodes` are seed IDs, the addresses of the nodes come from the first view. See
  // ClientEnvironment for `refusal`.
  ClientDriver(std::unique_ptr<EventLoop> loop, const std::vector<NodeId>& seed_nodes,
               const ClientOptions& options, const Status& refusal);
  virtual ~ClientDriver() = default;

  // Returns true if another process created this driver, whose sockets that process still uses.
  [[nodiscard]] bool is_inherited() const;

  virtual void submit(const AsyncClient::Submission& submission, TransactionCallback&& callback);
  virtual void post(Task task);
  [[nodiscard]] bool is_in_callback() const;
  // Precondition: !is_in_callback().
  virtual void wait_for(CompletionEvent& event);
  // Cancels the unfinished calls. It is the last call before the destructor.
  virtual void shut_down();

  void poll(Duration max_wait);
  void flush();
  [[nodiscard]] TimePoint get_next_poll_time() const;
  [[nodiscard]] int get_descriptor() const { return loop_->get_descriptor(); }
  [[nodiscard]] const ClientOptions& get_options() const { return options_; }

 protected:
  const ClientOptions options_;
  const std::unique_ptr<EventLoop> loop_;
  MetricRegistry metrics_;
  ClientCore core_;

 private:
  const std::uint32_t fork_depth_;
};

}  // namespace tessdb
