#include "engine/transaction/large_request_queue.h"

#include "common/errors.h"

namespace tessdb {
namespace {

// A pause is this many times the run time, and more while small transactions have a backlog. Those
// of several partitions wait for the large requests of each, so they need a time without any.
constexpr int kPauseFactor = 2;
constexpr int kBacklogPauseFactor = 16;
constexpr Duration kMaxPause = 500ms;
constexpr Duration kMaxBacklogPause = 2s;
// Each kind of pause ends after this long without a request or a backlog.
constexpr Duration kIdleTime = 10ms;
constexpr Duration kRecoveryTime = 50ms;
constexpr Duration kBlockedPollInterval = 2ms;

}  // namespace

LargeRequestQueue::Ticket::Ticket(LargeRequestQueue& queue, const Request& request, bool is_retry)
    : queue_(queue), request_(request) {
  std::list<Ticket*>& waiters = queue.waiters_[request.client];
  position_ = waiters.insert(is_retry ? waiters.begin() : waiters.end(), this);
  ++queue.waiter_count_;
  queue.waiter_bytes_ += request.byte_count;
}

LargeRequestQueue::Ticket::~Ticket() {
  start_time_ ? queue_.ended_attempt_start_times_.push_back(*start_time_) : leave_queue();
}

void LargeRequestQueue::Ticket::leave_queue() {
  const auto client = queue_.waiters_.find(request_.client);
  TESSDB_CHECK(client != queue_.waiters_.end());
  client->second.erase(position_);
  if (client->second.empty()) {
    queue_.waiters_.erase(client);
  }
  --queue_.waiter_count_;
  queue_.waiter_bytes_ -= request_.byte_count;
}

std::unique_ptr<LargeRequestQueue::Ticket> LargeRequestQueue::add_request(const Request& request,
                                                                          bool is_retry) {
  // The waiters count as running transactions, and must leave capacity for the small ones.
  const TransactionSettings& settings = context_.config.transaction;
  const bool is_full = waiter_count_ >= settings.max_running_transactions / 4 ||
                       waiter_bytes_ >= settings.running_transaction_bytes / 4;
  return is_full && !is_retry && has_waiter(request.client)
             ? nullptr
             : std::make_unique<Ticket>(*this, request, is_retry);
}

TimePoint LargeRequestQueue::poll(TimePoint now, const Traffic& traffic,
                                  absl::FunctionRef<void(Request)> start,
                                  RequestPredicate can_start) {
  for (const TimePoint start_time : ended_attempt_start_times_) {
    run_time_ += (now - start_time) / static_cast<int>(slot_count_);
    last_end_time_ = now;
    --used_slot_count_;
  }
  ended_attempt_start_times_.clear();
  while (used_slot_count_ < slot_count_ && !waiters_.empty()) {
    if (const TimePoint time = compute_pause_end(traffic); now < time) {
      return time;
    }
    Ticket* ticket = find_next_waiter(can_start);
    if (ticket == nullptr) {
      return now + kBlockedPollInterval;
    }
    ticket->leave_queue();
    ticket->start_time_ = now;
    run_time_ = {};
    ++used_slot_count_;
    start(ticket->request_);
  }
  return ended_attempt_start_times_.empty() ? kNever : now;
}

TimePoint LargeRequestQueue::compute_pause_end(const Traffic& traffic) const {
  const Duration pause = std::min(kPauseFactor * run_time_, kMaxPause);
  const Duration backlog_pause = std::min(kBacklogPauseFactor * run_time_, kMaxBacklogPause);
  return std::max(
      std::min(last_end_time_ + pause, traffic.last_completion_time + kIdleTime),
      std::min(last_end_time_ + backlog_pause, traffic.last_backlog_time + kRecoveryTime));
}

LargeRequestQueue::Ticket* LargeRequestQueue::find_next_waiter(RequestPredicate can_start) {
  auto client = waiters_.upper_bound(last_client_);
  for (std::size_t count = 0; count < waiters_.size(); ++count, ++client) {
    client = client == waiters_.end() ? waiters_.begin() : client;
    if (context_.transport.get_queued_bytes(client->first) <
            context_.config.network.client_send_buffer_bytes &&
        can_start(client->second.front()->request_)) {
      last_client_ = client->first;
      return client->second.front();
    }
  }
  return nullptr;
}

}  // namespace tessdb
