#include "transaction/coordinator.h"

#include <algorithm>

#include "common/errors.h"
#include "transaction/planned_read.h"
#include "transaction/planned_write.h"
#include "transaction/schema_change.h"

namespace tessdb {
namespace {

std::unique_ptr<RunningTransaction> create_transaction(const HomeServices& home,
                                                       std::uint64_t number,
                                                       TransactionRequest request) {
  if (request.changes_catalog()) {
    return std::make_unique<SchemaChange>(home, number, std::move(request));
  }
  if (request.get_fields().identity) {
    return std::make_unique<PlannedWrite>(home, number, std::move(request));
  }
  return std::make_unique<PlannedRead>(home, number, std::move(request));
}

}  // namespace

Coordinator::Coordinator(const HomeServices& home)
    : home_(home), next_number_(home.primary.environment.random() / 2) {}

template <typename Update>
void Coordinator::update_transaction(std::uint64_t number, Update&& update) {
  Entry& entry = entries_.at(number);
  RunningTransaction& transaction = *entry.transaction;
  update(transaction);
  if (!transaction.is_finished() && transaction.get_wake_time() >= entry.timer_time) {
    return;
  }
  timers_.erase({entry.timer_time, number});
  if (!transaction.is_finished()) {
    entry.timer_time = transaction.get_wake_time();
    timers_.emplace(entry.timer_time, number);
    return;
  }
  if (const auto& identity = transaction.get_request().get_fields().identity) {
    numbers_by_id_.erase(get_id(*identity));
  }
  request_bytes_ -= transaction.get_request().get_payload().size();
  entries_.erase(number);
}

template <typename Update>
void Coordinator::update_all_transactions(Update&& update) {
  std::vector<std::uint64_t> numbers;
  numbers.reserve(entries_.size());
  for (const auto& entry : entries_) {
    numbers.push_back(entry.first);
  }
  std::sort(numbers.begin(), numbers.end());
  for (const std::uint64_t number : numbers) {
    update_transaction(number, update);
  }
}

void Coordinator::start_transaction(const Requester* requester, TransactionRequest stored_request) {
  const ExecuteRequest& request = stored_request.get_fields();
  if (requester != nullptr && request.identity && is_running(*request.identity)) {
    home_.primary.environment.count_event("joined_resends_total",
                                          "Resent writes that joined their running transaction");
    update_transaction(numbers_by_id_.at(get_id(*request.identity)),
                       [&](RunningTransaction& joined) {
                         if (joined.add_requester(*requester)) {
                           joined.extend_deadline(request.header.timeout_milliseconds);
                         } else {
                           refuse_as_overloaded(requester);
                         }
                       });
    return;
  }
  if (!has_capacity(request)) {
    refuse_as_overloaded(requester);
    return;
  }
  const std::uint64_t number = next_number_++;
  if (request.identity) {
    numbers_by_id_.emplace(get_id(*request.identity), number);
  }
  request_bytes_ += stored_request.get_payload().size();
  entries_[number].transaction = create_transaction(home_, number, std::move(stored_request));
  update_transaction(number, [&](RunningTransaction& transaction) {
    if (requester != nullptr) {
      transaction.add_requester(*requester);
    }
    transaction.handle_timer();
  });
}

void Coordinator::handle_vote(const Vote& vote) {
  // A late vote needs no answer: an abort follows its step, or the participant will ask.
  if (is_running(vote.id.attempt)) {
    update_transaction(vote.id.attempt.transaction_number,
                       [&](RunningTransaction& transaction) { transaction.handle_vote(vote); });
  }
}

void Coordinator::handle_resolution_request(const ResolutionRequest& request) {
  if (request.contention != LockContention::kNone) {
    home_.decisions.handle_contention();
  }
  if (!is_running(request.attempt)) {
    home_.decisions.answer_participant(request);
  } else if (request.contention == LockContention::kPersistent) {
    update_transaction(request.attempt.transaction_number,
                       std::mem_fn(&RunningTransaction::handle_blocking_report));
  }
}

void Coordinator::handle_lock_release(const AttemptId& attempt) {
  if (is_running(attempt)) {
    update_transaction(attempt.transaction_number,
                       std::mem_fn(&RunningTransaction::handle_lock_release));
  }
}

void Coordinator::handle_route_change(std::optional<Endpoint> failed_peer) {
  update_all_transactions(
      [&](RunningTransaction& transaction) { transaction.handle_route_change(failed_peer); });
}

void Coordinator::refuse_all(RefusalReason reason, const Status& status) {
  update_all_transactions(
      [&](RunningTransaction& transaction) { transaction.refuse(reason, status); });
}

TimePoint Coordinator::poll() {
  const TimePoint now = home_.primary.environment.now;
  while (!timers_.empty() && timers_.begin()->first <= now) {
    const std::uint64_t number = timers_.extract(timers_.begin()).value().second;
    entries_.at(number).timer_time = kNever;
    update_transaction(number, [&](RunningTransaction& transaction) {
      if (transaction.get_wake_time() <= now) {
        transaction.handle_timer();
      }
    });
  }
  return timers_.empty() ? kNever : timers_.begin()->first;
}

bool Coordinator::is_running(const AttemptId& attempt) const {
  const auto entry = entries_.find(attempt.transaction_number);
  return entry != entries_.end() && entry->second.transaction->is_running(attempt);
}

bool Coordinator::has_capacity(const ExecuteRequest& request) const {
  const TransactionSettings& settings = home_.primary.environment.settings;
  return is_below_limit(entries_.size(), settings.max_running_transactions, request) &&
         is_below_limit(request_bytes_, settings.running_transaction_bytes, request);
}

void Coordinator::refuse_as_overloaded(const Requester* requester) {
  const TransactionSettings& settings = home_.primary.environment.settings;
  if (requester != nullptr) {
    home_.primary.environment.refuse_request(
        *requester, RefusalReason::kOverloaded,
        make_error(ErrorCode::kOverloaded,
                   "partition {} has {} transactions of {} bytes that wait for locks or votes; "
                   "max_running_transactions is {} and running_transaction_bytes is {}",
                   home_.primary.id, entries_.size(), request_bytes_,
                   settings.max_running_transactions, settings.running_transaction_bytes));
  }
}

}  // namespace tessdb
