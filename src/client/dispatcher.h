#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/request.h"
#include "client/retry_queue.h"
#include "tessdb/async_client.h"

namespace tessdb {

// Holds back the replies to some sends. See Request::prepare_send.
class ReplyGate {
 public:
  virtual ~ReplyGate() = default;
  // Returns true if it has copied `message`, to pass it or a refusal to the dispatcher later.
  virtual bool hold_reply(const Message& message, std::uint64_t batch_number) = 0;
};

// Sends requests and resends them after route changes and transient refusals, until an answer or
// the deadline. Bounds the requests of each partition, and tracks which writes may have executed.
class Dispatcher {
 public:
  Dispatcher(ClientContext& context, ViewTracker& views, Router& router);

  void set_reply_gate(ReplyGate& gate) { reply_gate_ = &gate; }

  // `request` must stay alive until its submission ends, which may happen within this call.
  void submit(Request& request);
  // Submits a Query message, whose header is filled in for each send, and decodes its Reply.
  template <typename Reply, typename Query>
  void submit_query(const RequestTarget& target, Query query, ResultCallback<Reply> callback);

  // Like submit, but only applies the limits and the deadline, and never sends the request. Returns
  // an ID for end_hold.
  RequestId hold(Request& request);
  // Returns nullptr if the request has failed meanwhile.
  Request* end_hold(RequestId id);
  [[nodiscard]] bool is_pending(RequestId id) { return find_slot(id) != nullptr; }

  // The next poll handles the answer, as part of a batch whose state it prefetches.
  void handle_message(const Message& message) { answers_.push_back(message); }
  // `worker` did not admit the connection. Call before the router learns of the failure.
  void handle_connection_refusal(Endpoint worker, const Status& status);
  void poll();
  [[nodiscard]] TimePoint get_next_poll_time() const;
  void fail_requests(const Status& status);
  [[nodiscard]] bool is_idle() const { return free_slot_indexes_.size() == slots_.size(); }

 private:
  enum class State : std::uint8_t { kHeld, kWaiting, kSent };

  // A RequestId is a slot's index and one of its send numbers.
  struct Slot {
    Request* request = nullptr;  // Null in a free slot.
    std::uint64_t send_number = 0;
    std::uint64_t first_send_number = 0;  // Answers with lower ones are for earlier requests.
    RequestId gated_id = 0;               // At most one send of a request is gated.
    std::uint64_t gated_batch = 0;
    TimePoint deadline;
    Route route;            // Of the last send or attempt to send.
    PartitionId partition;  // Of `route`.
    State state{};
    std::uint32_t open_send_count = 0;
    std::uint32_t retry_count = 0;
    std::unique_ptr<Refusal> last_refusal;
    std::unique_ptr<Request> owned_request;
  };

  struct Load {
    std::size_t request_count = 0;
    std::size_t byte_count = 0;
  };

  // A request that waits for the send window of its link.
  struct BlockedSend {
    RequestId id = 0;
    TimePoint start_time;
  };

  template <typename Reply, typename Query>
  class QueryRequest;

  void submit_owned(std::unique_ptr<Request> request);
  Slot* allocate_slot(Request& request);
  [[nodiscard]] bool exceeds_limits(const Request& request, const Load& load) const;
  Load& get_load(TargetPartition partition);
  Slot* find_slot(RequestId id);
  [[nodiscard]] RequestId get_request_id(const Slot& slot) const;
  Request& release_slot(Slot& slot);
  Request& release_answered_slot(Slot& slot);
  void fail_request(Slot& slot, Status status);

  void send_request(Slot& slot);
  void block_send(Slot& slot, WorkerLink& link);
  [[nodiscard]] static bool may_refuse_for_overload(const Slot& slot);
  void refuse_for_overload(Slot& slot);
  void mark_waiting(Slot& slot);
  void handle_answers();
  void prefetch_slot(std::size_t index) const;
  void prefetch_for_answers(std::span<const Message> answers);
  void handle_answer(const Message& message);
  [[nodiscard]] bool may_take_over(const Refusal& refusal) const;
  void handle_refusal(Slot& slot, Refusal& refusal);
  RetryQueue::Retry create_retry(Slot& slot);
  void schedule_retry(Slot& slot, const Refusal& refusal);
  [[nodiscard]] static bool may_have_executed(const Slot& slot);
  // Returns true for a read that waits on an open connection to its current primary.
  [[nodiscard]] bool is_read_at_primary(const Slot& slot) const;
  void reroute_request(Slot& slot);
  // Resends the small reads of `link` once its worker has answered on the route of `target`.
  void probe_primary(const WorkerLink& link, const RequestTarget& target);
  void resend_requests(bool includes_all_waiting);
  void run_retries();
  void resume_blocked_sends();
  // Returns nullptr if the request has ended, or was sent again since `id` was taken.
  Slot* find_unsent_slot(RequestId id);
  void expire_requests();
  [[nodiscard]] Status describe_timeout(const Slot& slot) const;

  ClientContext& context_;
  ViewTracker& views_;
  Router& router_;
  ReplyGate* reply_gate_ = nullptr;
  std::vector<Slot> slots_;  // May grow during any call of a Request's handle_ methods.
  std::vector<std::uint32_t> free_slot_indexes_;
  std::vector<Load> loads_;
  std::vector<Message> answers_;
  RetryQueue retries_;
  std::map<const WorkerLink*, std::deque<BlockedSend>>
      blocked_sends_;  // The keys are in one array.
  std::set<const WorkerLink*> probed_links_;
  OverloadDetector overload_;
  std::uint32_t retry_budget_;
  bool was_cut_off_ = false;
  bool was_unavailable_ = false;
  TimePoint earliest_deadline_ = kNever;  // A lower bound.
  TimePoint earliest_expiry_scan_time_ = TimePoint::min();
};

template <typename Reply, typename Query>
class Dispatcher::QueryRequest final : public Request {
 public:
  QueryRequest(Query query, ResultCallback<Reply> callback)
      : query_(std::move(query)), callback_(std::move(callback)) {}

  void append_frames(Buffer& output, const RequestHeader& header, WorkerLink& /*link*/) override {
    query_.header = header;
    append_frame(output, query_);
  }
  void handle_reply(const Message& message) override {
    if (!dispatch_message<Reply>(message, [this](Reply& reply) { callback_(std::move(reply)); })) {
      callback_(make_malformed_reply_error(message));
    }
  }
  void handle_failure(Status status) override { callback_(std::move(status)); }

 private:
  Query query_;
  ResultCallback<Reply> callback_;
};

template <typename Reply, typename Query>
void Dispatcher::submit_query(const RequestTarget& target, Query query,
                              ResultCallback<Reply> callback) {
  auto request =
      std::make_unique<QueryRequest<Reply, Query>>(std::move(query), std::move(callback));
  request->target = target;
  submit_owned(std::move(request));
}

}  // namespace tessdb
