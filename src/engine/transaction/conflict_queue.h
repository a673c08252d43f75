#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "common/settings/transaction.h"
#include "common/topology.h"
#include "engine/records/state_records.h"

namespace tessdb {

// Orders the contended writes whose home is on one worker. Under wait-die alone, all of them would
// keep preparing and aborting, until none finishes before its deadline. Here a write waits, without
// a lock or a message, while an older one of the queue needs a conflicting lock. So of the writes
// that conflict with each other, each worker runs one at a time, whatever the load.
//
// It grants no lock, and safety does not depend on it. See journal/conflict_queue.md.
class ConflictQueue {
  using ListHook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  class Ticket;
  using TicketList = boost::intrusive::list<Ticket, boost::intrusive::constant_time_size<false>>;

  struct Request {
    PartitionId home;
    std::uint64_t transaction_number = 0;
    TransactionAge age;
    std::size_t byte_count = 0;
    LockList locks;  // One for each key.
    // Returns the partitions whose votes have been pending since the given time or longer.
    std::function<std::vector<PartitionId>(TimePoint)> list_stalled_partitions{};
  };

  enum class State : std::uint8_t {
    kWaiting,
    kRunning,
    kExpired,  // It has run for too long, and delays no other write any more.
    kEvicted,  // It has left the queue, because it needs a stalled partition.
  };

  // A position in the queue. Its destruction lets the writes behind it proceed.
  class Ticket : public ListHook {
   public:
    Ticket(ConflictQueue& queue, Request request);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { leave_queue(State::kExpired); }

    // Precedes the end of the transaction, if the ticket outlives it.
    void detach_transaction() { request_.list_stalled_partitions = nullptr; }

    [[nodiscard]] State get_state() const { return state_; }
    [[nodiscard]] std::size_t get_lock_count() const { return request_.locks.size(); }
    // Precondition: the state is kEvicted.
    [[nodiscard]] PartitionId get_stalled_partition() const { return stalled_partition_; }

   private:
    friend class ConflictQueue;

    void set_state(State state);
    void leave_queue(State state);

    ConflictQueue& queue_;
    Request request_;
    State state_ = State::kWaiting;
    TimePoint start_time_;  // Of the run.
    PartitionId stalled_partition_;
    TicketList successors_;  // They wait for this ticket.
  };

  // Receives the home and the number of a transaction that has stopped waiting.
  using Resume = absl::FunctionRef<void(PartitionId, std::uint64_t)>;

  // The arguments must outlive this object, and this object its tickets.
  ConflictQueue(const TransactionSettings& settings, const Topology& topology)
      : settings_(settings), topology_(topology) {}

  // Returns a running or a waiting ticket. Returns null if the queue is full, and the request would
  // wait for another waiter.
  std::unique_ptr<Ticket> add_request(Request request, TimePoint now);
  // Returns the time of the next call.
  TimePoint poll(TimePoint now, Resume resume);

  [[nodiscard]] bool is_empty() const { return tickets_.empty(); }
  [[nodiscard]] bool has_older_conflict(const LockList& locks, const TransactionAge& age) const {
    return find_predecessor(locks, age) != nullptr;
  }

 private:
  // Returns the youngest ticket that is older than `age` and conflicts with one of `locks`.
  [[nodiscard]] Ticket* find_predecessor(const LockList& locks, const TransactionAge& age) const;
  void start_run(Ticket& ticket, TimePoint now);
  void evict_waiters(const std::vector<PartitionId>& stalled_partitions, Resume resume);

  const TransactionSettings& settings_;
  const Topology& topology_;
  absl::btree_multimap<std::pair<Lock, TransactionAge>, Ticket*> tickets_;
  // A waiting ticket is in `unblocked_` or in the successors of another ticket.
  TicketList unblocked_;
  TicketList running_;  // In the order of their start.
  std::size_t waiter_count_ = 0;
  std::size_t waiter_bytes_ = 0;
};

}  // namespace tessdb
