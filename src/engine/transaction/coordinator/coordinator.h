#pragma once

#include <absl/container/btree_set.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "engine/transaction/coordinator/running_transaction.h"

namespace tessdb {

// Owns the running transactions of one home and routes events to them.
class Coordinator {
 public:
  explicit Coordinator(const HomeServices& home);

  // Runs the request, or joins `requester` to the running transaction that has the same ID.
  // `requester` is null for a transaction that the server starts.
  void start_transaction(const Requester* requester, TransactionRequest&& stored_request,
                         TransactionKind kind = TransactionKind::kUnknown,
                         RequestClass request_class = RequestClass::kSmall);
  // Runs the attempt unless it is closed. Precondition: its term is not above this primary's.
  void handle_handoff(const Handoff& handoff);
  // Tells the transaction that has handed off the attempt, if there is one.
  void handle_resolution(const Resolution& resolution);

  void handle_vote(const Vote& vote);
  void handle_unknown_step(const PendingStep& step);
  void handle_resolution_request(const ResolutionRequest& request);
  void handle_overdue_prepare(const OverduePrepare& prepare, PartitionId participant);
  // See RunningTransaction::release_permits.
  void release_permits(const AttemptId& attempt, PartitionId partition);
  void handle_admission(std::uint64_t number, bool is_admitted);
  void handle_lock_release(const AttemptId& attempt);
  // Reports a link failure, or a new view if `failed_peer` is absent.
  void handle_route_change(std::optional<Endpoint> failed_peer);
  // Aborts all attempts. None of them has an outcome, so their sends did not execute.
  void refuse_all(RefusalReason reason, const Status& status);
  // Starts loading the transaction that runs `attempt` or has handed it off.
  void prefetch_transaction(const AttemptId& attempt) const;

  // Runs the timers that are due. Returns the time of the next one.
  TimePoint poll();

  [[nodiscard]] bool is_running(const WriteIdentity& identity) const {
    return numbers_by_id_.contains(get_id(identity));
  }
  [[nodiscard]] bool is_running(const AttemptId& attempt) const {
    return find_running(attempt).has_value();
  }
  [[nodiscard]] std::size_t get_transaction_count() const {
    return own_load_.transaction_count + delegated_load_.transaction_count;
  }
  // Visits the steps without a vote that were sent at or before `send_time`.
  void visit_pending_steps(TimePoint send_time, PendingStepVisitor visit) const;

 private:
  // It repeats the times of its transaction, so that a sweep reads only this array.
  struct Entry {
    std::unique_ptr<RunningTransaction> transaction;  // Null in a free entry.
    TimePoint wake_time = kNever;
    TimePoint step_send_time = kNever;
    TimePoint timer_time = kNever;  // Its key in `timers_`, if it has one.
  };

  struct Load {
    std::size_t transaction_count = 0;
    std::size_t request_bytes = 0;
  };

  Load& get_load(const TransactionRequest& request) {
    return request.get_delegated_identity() ? delegated_load_ : own_load_;
  }
  std::size_t& get_byte_counter(const TransactionRequest& request) {
    return request.get_payload().size() > kMaxSmallMessageSize && !request.get_delegated_identity()
               ? home_.primary.environment.large_request_bytes
               : get_load(request).request_bytes;
  }
  [[nodiscard]] TransactionId get_id(const WriteIdentity& identity) const {
    return {identity.session, home_.primary.id, identity.sequence};
  }
  // Returns the transaction in the entry that `attempt` names, which may be a later one, or
  // nullptr.
  [[nodiscard]] const RunningTransaction* find_transaction(const AttemptId& attempt) const;
  // Returns the number of the transaction that runs `attempt` here.
  [[nodiscard]] std::optional<std::uint64_t> find_running(const AttemptId& attempt) const;
  // Returns an unused transaction number, whose low bits are the index of a free entry.
  std::uint64_t create_number();
  void record_times(Entry& entry);
  void schedule_timer(Entry& entry);
  void sweep_entries();
  // Does nothing if `transaction` has finished.
  void add_transaction(std::uint64_t number, std::unique_ptr<RunningTransaction> transaction);
  [[nodiscard]] bool has_capacity(const ExecuteRequest& request, const Load& load) const;
  void refuse_as_overloaded(const Requester* requester);
  // Calls `update` with the transaction, and then reschedules or removes it.
  template <typename Update>
  void update_transaction(std::uint64_t number, Update&& update);
  template <typename Update>
  void update_all_transactions(Update&& update);

  HomeServices home_;
  std::uint64_t next_serial_number_;
  std::vector<Entry> entries_;
  std::vector<std::uint32_t> free_indexes_;  // The last one is used next.
  boost::unordered_flat_map<TransactionId, std::uint64_t> numbers_by_id_;  // Of writes.
  absl::btree_set<std::pair<TimePoint, std::uint64_t>> timers_;
  TimePoint next_sweep_time_;
  // Handoffs have their own limits. If waiting transactions could exclude them, every partition
  // would wait for decisions that none admits.
  Load own_load_;
  Load delegated_load_;
};

}  // namespace tessdb
