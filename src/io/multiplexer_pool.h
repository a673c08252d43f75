#pragma once

#include <poll.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "channel/multiplexer.h"
#include "io/epoll_event_loop.h"

namespace tessdb {

// Runs the event loops of a process's multiplexers, which have no threads of their own. Workers run
// them between their iterations and while they poll, so the least busy workers do most of the I/O.
// A fallback thread takes over while all workers sleep or are stalled. See
// journal/shared_connections.md. Thread-safe after the last add_loop.
class MultiplexerPool final : public SharedLoops {
 public:
  static Result<std::unique_ptr<MultiplexerPool>> create(NodeId node, std::uint32_t worker_count);

  // `loop` must outlive the pool.
  void add_loop(EpollEventLoop& loop);

  void run_due_loops(ActorIndex worker, TimePoint now, WorkerState state) override;
  void record_sleep(ActorIndex worker) override;

  // The body of the fallback thread. It returns after `is_stopping` is set and wake is called.
  void run_fallback_thread(const std::atomic<bool>& is_stopping);
  void wake();
  // Sends the queued frames for at most `timeout`. Ends the use of the pool.
  void send_remaining_frames(Duration timeout);

 private:
  static constexpr std::size_t kCacheLineSize = 64;

  struct Slot {
    Slot(EpollEventLoop& slot_loop, NodeId node, std::uint32_t worker_count)
        : loop(slot_loop), actor(slot_loop, node, worker_count) {}

    void record_visit(ActorIndex actor_index, TimePoint time, Duration run_duration);
    // Returns when `worker` should next look at the loop.
    [[nodiscard]] TimePoint get_due_time(ActorIndex worker, WorkerState state) const;
    // Returns when the loop has work, apart from the input of its sockets.
    [[nodiscard]] TimePoint get_work_time() const;

    EpollEventLoop& loop;
    Multiplexer actor;
    alignas(kCacheLineSize) std::mutex mutex;  // Guards `loop` and `actor`.
    std::atomic<TimePoint> deadline;
    // These describe the last visit. The fallback thread has kControlActor.
    std::atomic<ActorIndex> last_actor_index = kControlActor;
    std::atomic<TimePoint> end_time;
    std::atomic<Duration> duration;
  };

  struct alignas(kCacheLineSize) WorkerRecord {
    // When it last looked for due loops, unless it has slept or stopped polling since.
    std::atomic<TimePoint> poll_time = TimePoint::min();
    // Only the worker uses these, to check several loops in one system call.
    std::vector<Slot*> checked_slots;
    std::vector<pollfd> descriptors;
  };

  MultiplexerPool(NodeId node, std::uint32_t worker_count, FileDescriptor event)
      : node_(node), workers_(worker_count), event_(std::move(event)) {}

  // Returns false if another thread is running the loop.
  static bool try_run_loop(Slot& slot, ActorIndex actor_index);
  void run_loop_on_worker(Slot& slot, ActorIndex worker);
  [[nodiscard]] bool has_polling_worker(TimePoint now) const;
  // Waits for input or a timer of any loop, and runs the loops that have one.
  void serve_loops();

  NodeId node_;
  std::deque<Slot> slots_;
  std::vector<WorkerRecord> workers_;
  FileDescriptor event_;
  // While this is set, the fallback thread waits for input, and workers only send their output.
  std::atomic<bool> is_fallback_active_ = true;
  std::atomic<TimePoint> fallback_deadline_ = kNever;
};

// Returns the number of multiplexers of `node`.
std::uint32_t count_multiplexers(const Topology& topology, NodeId node);

}  // namespace tessdb
