#include "io/multiplexer_pool.h"

#include <sys/eventfd.h>

#include <thread>

namespace tessdb {
namespace {

// A busy worker leaves a loop alone for this multiple of the duration of its last run. So batches
// grow with the number of connections, and packets take a bounded share of the workers' time.
constexpr int kBusyPauseFactor = 4;
constexpr Duration kMaxPause = 1ms;
// A loop stays with one worker, whose caches have its sockets, unless that worker is this late.
constexpr Duration kTakeoverDelay = 50us;
// A polling worker that has not looked for due loops for this long is stalled.
constexpr Duration kMaxPollAge = 500us;
constexpr Duration kStallCheckInterval = 1ms;
constexpr Duration kContentionSleep = 20us;

void wait_for_descriptors(std::span<pollfd> descriptors, Duration timeout) {
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  ppoll(descriptors.data(), descriptors.size(), &limit, nullptr);
  if (descriptors.front().revents != 0) {
    eventfd_t count = 0;
    eventfd_read(descriptors.front().fd, &count);
  }
}

}  // namespace

std::uint32_t count_multiplexers(const Topology& topology, NodeId node) {
  return has_multiplexers(topology, node) ? topology.get_worker_count(node) : 0;
}

Result<std::unique_ptr<MultiplexerPool>> MultiplexerPool::create(NodeId node,
                                                                 std::uint32_t worker_count) {
  FileDescriptor event(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!event.is_open()) {
    return make_system_error("create", "an eventfd");
  }
  return std::unique_ptr<MultiplexerPool>(
      new MultiplexerPool(node, worker_count, std::move(event)));
}

void MultiplexerPool::add_loop(EpollEventLoop& loop) {
  // The worker that posts a batch sees to it that the loop runs.
  loop.get_mailbox().set_receiver_waiting(false);
  slots_.emplace_back(loop, node_, workers_.size());
}

bool MultiplexerPool::try_run_loop(Slot& slot, ActorIndex actor_index) {
  const std::unique_lock lock(slot.mutex, std::try_to_lock);
  if (!lock.owns_lock()) {
    return false;
  }
  const TimePoint start_time = read_clock();
  slot.loop.run_once(slot.actor, 0ns);
  const TimePoint end_time = read_clock();
  slot.record_visit(actor_index, end_time, end_time - start_time);
  slot.deadline = slot.loop.get_next_deadline();
  return true;
}

void MultiplexerPool::Slot::record_visit(ActorIndex actor_index, TimePoint time,
                                         Duration run_duration) {
  last_actor_index.store(actor_index, std::memory_order_relaxed);
  end_time.store(time, std::memory_order_relaxed);
  duration.store(run_duration, std::memory_order_relaxed);
}

TimePoint MultiplexerPool::Slot::get_due_time(ActorIndex worker, WorkerState state) const {
  const int factor = state == WorkerState::kIdle ? 0 : kBusyPauseFactor;
  const ActorIndex actor_index = last_actor_index.load(std::memory_order_relaxed);
  return end_time.load(std::memory_order_relaxed) +
         std::min(duration.load(std::memory_order_relaxed) * factor, kMaxPause) +
         (actor_index == worker || actor_index == kControlActor ? 0ns : kTakeoverDelay);
}

TimePoint MultiplexerPool::Slot::get_work_time() const {
  return loop.get_mailbox().is_signaled() ? TimePoint::min() : deadline.load();
}

void MultiplexerPool::run_loop_on_worker(Slot& slot, ActorIndex worker) {
  const bool has_run = try_run_loop(slot, worker);
  if (is_fallback_active_ && (!has_run || slot.deadline.load() < fallback_deadline_.load())) {
    wake();
  }
}

// A worker locks a loop only for work that is ready, so an idle one that stalls blocks no other.
void MultiplexerPool::run_due_loops(ActorIndex worker, TimePoint now, WorkerState state) {
  WorkerRecord& record = workers_[worker - kFirstWorkerActor];
  record.poll_time.store(state == WorkerState::kSleepsWhenIdle ? TimePoint::min() : now,
                         std::memory_order_release);
  record.checked_slots.clear();
  record.descriptors.clear();
  for (Slot& slot : slots_) {
    if (is_fallback_active_) {
      if (slot.loop.get_mailbox().is_signaled()) {
        run_loop_on_worker(slot, worker);
      }
    } else if (now < slot.get_due_time(worker, state)) {
      continue;
    } else if (now >= slot.get_work_time()) {
      run_loop_on_worker(slot, worker);
    } else {
      slot.record_visit(worker, now, 0ns);
      record.checked_slots.push_back(&slot);
      record.descriptors.push_back({slot.loop.get_descriptor(), POLLIN, 0});
    }
  }
  if (!record.descriptors.empty() &&
      poll(record.descriptors.data(), record.descriptors.size(), 0) > 0) {
    for (std::size_t index = 0; index < record.descriptors.size(); ++index) {
      if (record.descriptors[index].revents != 0) {
        run_loop_on_worker(*record.checked_slots[index], worker);
      }
    }
  }
}

void MultiplexerPool::record_sleep(ActorIndex worker) {
  if (workers_[worker - kFirstWorkerActor].poll_time.exchange(TimePoint::min()) !=
          TimePoint::min() &&
      !is_fallback_active_ && !has_polling_worker(read_clock())) {
    wake();
  }
}

bool MultiplexerPool::has_polling_worker(TimePoint now) const {
  return std::ranges::any_of(workers_, [&](const WorkerRecord& worker) {
    return worker.poll_time.load() > now - kMaxPollAge;
  });
}

void MultiplexerPool::wake() { eventfd_write(event_.get(), 1); }

void MultiplexerPool::run_fallback_thread(const std::atomic<bool>& is_stopping) {
  while (!is_stopping) {
    if (has_polling_worker(read_clock())) {
      is_fallback_active_ = false;
      // The last worker may have gone to sleep without seeing that.
      if (has_polling_worker(read_clock())) {
        std::array descriptors{pollfd{event_.get(), POLLIN, 0}};
        wait_for_descriptors(descriptors, kStallCheckInterval);
      }
    } else {
      is_fallback_active_ = true;
      serve_loops();
    }
  }
}

void MultiplexerPool::serve_loops() {
  std::vector<pollfd> descriptors{{event_.get(), POLLIN, 0}};
  fallback_deadline_ = kNever;  // A worker that sets a timer during this scan calls wake.
  TimePoint deadline = kNever;
  for (Slot& slot : slots_) {
    descriptors.push_back({slot.loop.get_descriptor(), POLLIN, 0});
    deadline = std::min(deadline, slot.get_work_time());
  }
  fallback_deadline_ = deadline;
  const TimePoint start_time = read_clock();
  wait_for_descriptors(descriptors, std::max(deadline, start_time) - start_time);

  const TimePoint now = read_clock();
  bool is_contended = false;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (descriptors[index + 1].revents != 0 || now >= slots_[index].get_work_time()) {
      is_contended |= !try_run_loop(slots_[index], kControlActor);
    }
  }
  if (is_contended) {
    std::this_thread::sleep_for(kContentionSleep);
  }
}

void MultiplexerPool::send_remaining_frames(Duration timeout) {
  const TimePoint deadline = read_clock() + timeout;
  for (Slot& slot : slots_) {
    const std::lock_guard lock(slot.mutex);
    slot.loop.run_once(slot.actor, 0ns);
  }
  for (Slot& slot : slots_) {
    const std::lock_guard lock(slot.mutex);
    slot.loop.send_remaining_frames(deadline - read_clock());
  }
}

}  // namespace tessdb
