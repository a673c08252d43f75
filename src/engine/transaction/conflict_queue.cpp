#include "engine/transaction/conflict_queue.h"

#include <algorithm>

namespace tessdb {
namespace {

// A running write may wait for something that its successors do not need, such as a stalled
// partition or a lease. So it delays them for at most this multiple of `stall_timeout`.
constexpr int kMaxRunTimeFactor = 25;

}  // namespace

ConflictQueue::Ticket::Ticket(ConflictQueue& queue, Request request)
    : queue_(queue), request_(std::move(request)) {
  for (const Lock lock : request_.locks) {
    queue_.tickets_.emplace(std::pair(lock, request_.age), this);
  }
  ++queue_.waiter_count_;
  queue_.waiter_bytes_ += request_.byte_count;
}

void ConflictQueue::Ticket::set_state(State state) {
  unlink();
  if (std::exchange(state_, state) == State::kWaiting) {
    --queue_.waiter_count_;
    queue_.waiter_bytes_ -= request_.byte_count;
  }
}

void ConflictQueue::Ticket::leave_queue(State state) {
  if (state_ > State::kRunning) {
    return;
  }
  set_state(state);
  for (const Lock lock : request_.locks) {
    auto entry = queue_.tickets_.lower_bound({lock, request_.age});
    while (entry->second != this) {
      ++entry;
    }
    queue_.tickets_.erase(entry);
  }
  queue_.unblocked_.splice(queue_.unblocked_.end(), successors_);
}

std::unique_ptr<ConflictQueue::Ticket> ConflictQueue::add_request(Request request, TimePoint now) {
  Ticket* predecessor = find_predecessor(request.locks, request.age);
  // The waiters count as running transactions, and must leave capacity for the others.
  if (predecessor != nullptr && predecessor->state_ == State::kWaiting &&
      (waiter_count_ >= settings_.max_running_transactions / 4 ||
       waiter_bytes_ >= settings_.running_transaction_bytes / 4)) {
    return nullptr;
  }
  auto ticket = std::make_unique<Ticket>(*this, std::move(request));
  predecessor != nullptr ? predecessor->successors_.push_back(*ticket) : start_run(*ticket, now);
  return ticket;
}

ConflictQueue::Ticket* ConflictQueue::find_predecessor(const LockList& locks,
                                                       const TransactionAge& age) const {
  Ticket* predecessor = nullptr;
  const auto check_lock = [&](Lock lock) {
    auto entry = tickets_.lower_bound({lock, age});
    if (entry != tickets_.begin() && (--entry)->first.first == lock &&
        (predecessor == nullptr || predecessor->request_.age < entry->first.second)) {
      predecessor = entry->second;
    }
  };
  for (const Lock lock : locks) {
    check_lock({lock.key_hash, true});
    if (lock.is_exclusive) {
      check_lock({lock.key_hash, false});
    }
  }
  return predecessor;
}

void ConflictQueue::start_run(Ticket& ticket, TimePoint now) {
  ticket.set_state(State::kRunning);
  ticket.start_time_ = now;
  running_.push_back(ticket);
}

TimePoint ConflictQueue::poll(TimePoint now, Resume resume) {
  const Duration max_run_time = kMaxRunTimeFactor * settings_.stall_timeout;
  while (!running_.empty() && running_.front().start_time_ + max_run_time <= now) {
    Ticket& ticket = running_.front();
    ticket.leave_queue(State::kExpired);
    if (ticket.request_.list_stalled_partitions) {
      evict_waiters(ticket.request_.list_stalled_partitions(now - max_run_time / 2), resume);
    }
  }
  while (!unblocked_.empty()) {
    Ticket& ticket = unblocked_.front();
    unblocked_.pop_front();
    if (Ticket* predecessor = find_predecessor(ticket.request_.locks, ticket.request_.age)) {
      predecessor->successors_.push_back(ticket);
    } else {
      start_run(ticket, now);
      resume(ticket.request_.home, ticket.request_.transaction_number);
    }
  }
  return running_.empty() ? kNever : running_.front().start_time_ + max_run_time;
}

// Otherwise each of them would stall in turn, and delay the writes that need other partitions.
void ConflictQueue::evict_waiters(const std::vector<PartitionId>& stalled_partitions,
                                  Resume resume) {
  if (stalled_partitions.empty()) {
    return;
  }
  TicketList evicted;
  for (const auto& [key, ticket] : tickets_) {
    const PartitionId partition = topology_.get_partition(key.first.key_hash);
    if (ticket->state_ == State::kWaiting &&
        std::ranges::count(stalled_partitions, partition) > 0) {
      ticket->stalled_partition_ = partition;
      ticket->unlink();
      evicted.push_back(*ticket);
    }
  }
  while (!evicted.empty()) {
    Ticket& ticket = evicted.front();
    ticket.leave_queue(State::kEvicted);
    resume(ticket.request_.home, ticket.request_.transaction_number);
  }
}

}  // namespace tessdb
