#include "client/threaded_driver.h"

#include <pthread.h>

#include "client/program_call.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// A caller waits while the client's thread is this far behind.
constexpr std::size_t kMaxQueuedSubmissionCount = 65536;
constexpr std::size_t kMaxQueuedParameterSize = 64 * kMiB;
constexpr std::size_t kMaxRetainedBufferSize = 4 * kMiB;

}  // namespace

bool ThreadedDriver::Queue::is_full() const {
  return submissions.size() >= kMaxQueuedSubmissionCount ||
         parameters.size() >= kMaxQueuedParameterSize;
}

ThreadedDriver::ThreadedDriver(std::unique_ptr<EventLoop> loop,
                               const std::vector<NodeId>& seed_nodes, const ClientOptions& options,
                               const Status& refusal)
    : ClientDriver(std::move(loop), seed_nodes, options, refusal),
      thread_([this] { run_thread(); }) {}

void ThreadedDriver::submit(const AsyncClient::Submission& submission,
                            TransactionCallback&& callback) {
  if (is_in_callback()) {
    return core_.submit(submission, std::move(callback));
  }
  // Optimistic transactions submit from tasks.
  TESSDB_CHECK(submission.read_set.empty() && !submission.is_optimistic_read &&
               submission.extension.empty());
  {
    std::unique_lock lock(mutex_);
    queue_drained_.wait(lock, [this] { return !queue_.is_full(); });
    append_parameters(queue_.parameters, submission.parameters);
    queue_.submissions.push_back({submission.transaction, submission.options, std::move(callback),
                                  queue_.parameters.size()});
  }
  loop_->wake();
}

void ThreadedDriver::post(Task task) {
  if (is_in_callback()) {
    return core_.post(std::move(task));
  }
  {
    const std::scoped_lock lock(mutex_);
    queue_.tasks.push_back(std::move(task));
  }
  loop_->wake();
}

void ThreadedDriver::shut_down() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  loop_->wake();
  thread_.join();
}

void ThreadedDriver::run_thread() {
  pthread_setname_np(pthread_self(), "tessdb-client");
  while (drain_queue()) {
    poll(Duration::max());
  }
  ClientDriver::shut_down();
}

bool ThreadedDriver::drain_queue() {
  std::unique_lock lock(mutex_);
  std::swap(queue_, draining_queue_);
  const bool is_stopping = is_stopping_;
  lock.unlock();
  if (draining_queue_.is_full()) {
    queue_drained_.notify_all();
  }

  std::size_t offset = 0;
  for (QueuedSubmission& queued : draining_queue_.submissions) {
    core_.submit_encoded(
        {queued.transaction, {}, queued.options},
        draining_queue_.parameters.get_view().substr(offset, queued.parameters_end - offset),
        std::move(queued.callback));
    offset = queued.parameters_end;
  }
  for (Task& task : draining_queue_.tasks) {
    core_.post(std::move(task));
  }
  draining_queue_.submissions.clear();
  draining_queue_.tasks.clear();
  draining_queue_.parameters.clear();
  if (draining_queue_.parameters.capacity() > kMaxRetainedBufferSize) {
    draining_queue_.parameters = {};
  }
  return !is_stopping;
}

}  // namespace tessdb
