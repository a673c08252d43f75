#pragma once

#include <thread>

#include "client/client_driver.h"

namespace tessdb {

// Implements Threading::kInternalThread. Other threads pass their calls through a bounded queue.
// Callbacks run without a lock, so they may take the locks under which calls are made.
class ThreadedDriver final : public ClientDriver {
 public:
  ThreadedDriver(std::unique_ptr<EventLoop> loop, const std::vector<NodeId>& seed_nodes,
                 const ClientOptions& options, const Status& refusal);

  void submit(const AsyncClient::Submission& submission, TransactionCallback&& callback) override;
  void post(Task task) override;
  void wait_for(CompletionEvent& event) override { event.wait(); }
  void shut_down() override;

 private:
  struct QueuedSubmission {
    PreparedTransaction transaction;
    TransactionOptions options;
    TransactionCallback callback;
    std::size_t parameters_end = 0;  // An offset in Queue::parameters.
  };

  struct Queue {
    [[nodiscard]] bool is_full() const;

    std::vector<QueuedSubmission> submissions;
    Buffer parameters;
    std::vector<Task> tasks;
  };

  void run_thread();
  // Moves the queued calls into the core. Returns false after shut_down.
  bool drain_queue();

  std::mutex mutex_;
  std::condition_variable queue_drained_;
  Queue queue_;               // Guarded by `mutex_`.
  bool is_stopping_ = false;  // Guarded by `mutex_`.
  Queue draining_queue_;
  std::thread thread_;
};

}  // namespace tessdb
