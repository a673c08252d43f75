#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>
#include <vector>

#include "protocol/actor.h"

namespace tessdb {

// The attempts of one RequestClass whose home is on one worker. A few run at a time, which bounds
// their memory, and the others wait without locks. Clients take turns. While the worker has other
// traffic, a slot stays unused for a multiple of the time for which its last attempt has run.
class LargeRequestQueue {
 public:
  struct Request {
    PartitionId home;
    std::uint64_t transaction_number = 0;
    Endpoint client;
    std::size_t byte_count = 0;
    bool is_write = false;
  };

  using RequestPredicate = absl::FunctionRef<bool(const Request&)>;

  // The worker's other transactions.
  struct Traffic {
    TimePoint last_completion_time;  // At which a small one was completed.
    TimePoint last_backlog_time;     // At which AdmissionControl delayed some of them.
  };

  // A position in the queue, and later a slot. Its destruction releases either.
  class Ticket {
   public:
    Ticket(LargeRequestQueue& queue, const Request& request, bool is_retry);
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

   private:
    friend class LargeRequestQueue;

    void leave_queue();

    LargeRequestQueue& queue_;
    const Request request_;
    std::list<Ticket*>::iterator position_;
    std::optional<TimePoint> start_time_;
  };

  // `context` must outlive this object, and this object its tickets.
  LargeRequestQueue(const ActorContext& context, std::size_t slot_count)
      : context_(context), slot_count_(slot_count) {}

  // Returns null if the queue is full and already has a request of that client. A retry is never
  // refused, and precedes the other requests of its client.
  std::unique_ptr<Ticket> add_request(const Request& request, bool is_retry);

  // Calls `start` for each request that gets a slot. A client is skipped while `can_start` is false
  // for its next request. Returns the time of the next call.
  TimePoint poll(TimePoint now, const Traffic& traffic, absl::FunctionRef<void(Request)> start,
                 RequestPredicate can_start);

  [[nodiscard]] bool has_waiter(Endpoint client) const { return waiters_.contains(client); }
  [[nodiscard]] bool is_idle() const { return used_slot_count_ == 0 && waiters_.empty(); }

 private:
  [[nodiscard]] TimePoint compute_pause_end(const Traffic& traffic) const;
  // Returns null if each waiting client has too many unread replies, or cannot start.
  Ticket* find_next_waiter(RequestPredicate can_start);

  const ActorContext& context_;
  const std::size_t slot_count_;
  std::map<Endpoint, std::list<Ticket*>> waiters_;  // No list is empty.
  std::size_t waiter_count_ = 0;
  std::size_t waiter_bytes_ = 0;
  Endpoint last_client_;
  // The end time of an attempt is known only at the next poll, so it uses its slot until then.
  std::size_t used_slot_count_ = 0;
  std::vector<TimePoint> ended_attempt_start_times_;
  TimePoint last_end_time_;
  Duration run_time_{};  // Of the attempts that ended after the last start, for each slot.
};

}  // namespace tessdb
