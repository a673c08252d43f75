#include "client/dispatcher.h"

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr unsigned kSlotIndexBits = 24;
constexpr std::size_t kMaxSlotCount = std::size_t{1} << kSlotIndexBits;

constexpr Duration kFirstRetryDelay = 500us;
constexpr Duration kMaxRetryDelay = 200ms;
// A refusal does not save the link from carrying the request. So large requests of low priority,
// such as the batches of a load, are repeated less often.
constexpr std::size_t kMinBulkRequestSize = 4 * kKiB;
constexpr Duration kFirstBulkRetryDelay = 50ms;
constexpr Duration kMaxBulkRetryDelay = 2s;
// A partition with more pending requests has its retries suspended; see RetryQueue.
constexpr std::size_t kMaxIndependentRetryCount = 256;
// Each reply adds 1 to the budget, so retries add at most 10% to the load of an overloaded server.
constexpr std::uint32_t kRetryCost = 10;
constexpr std::uint32_t kMaxRetryBudget = 100 * kRetryCost;

// A larger read is resent only if its connection or its primary changes.
constexpr std::size_t kMaxSmallReadSize = 64 * kKiB;

// Deadlines are found by a scan of all slots, which costs nothing while none expires. These keep
// the scans below a few percent of the time while many do.
constexpr Duration kMinExpiryScanInterval = 1ms;
constexpr Duration kExpiryScanIntervalPerSlot = 100ns;

// A request may stay unread for this multiple of the time that the last Ping did.
constexpr int kReadDelayFactor = 3;

// The server gives up slightly earlier than the client, so that its refusal arrives in time to turn
// an unknown outcome into "not executed". Its timeout starts only after `read_delay`.
std::uint32_t compute_server_timeout_milliseconds(Duration remaining_time, Duration read_delay) {
  const Duration margin =
      std::clamp(kReadDelayFactor * read_delay, remaining_time / 8, remaining_time / 2);
  return std::clamp<std::int64_t>((remaining_time - margin) / 1ms, 1, UINT32_MAX);
}

RequestId peek_request_id(const Message& answer) {
  return Decoder(answer.payload).read<RequestId>();
}

// Returns true if `refusal` says nothing about the state of the partition's primary in `view`.
bool is_caused_by_failover(const Refusal& refusal, const View& view) {
  if (refusal.reason == RefusalReason::kNotPrimary ||
      refusal.reason == RefusalReason::kInterrupted) {
    return refusal.status.get_code() == ErrorCode::kUnavailable;
  }
  return refusal.reason == RefusalReason::kNotServing && refusal.view != view.number;
}

}  // namespace

Status make_malformed_reply_error(const Message& message) {
  return make_error(ErrorCode::kCorruption, "node {} sent a malformed reply of type {:#06x}",
                    message.sender.node, static_cast<unsigned>(message.type));
}

Dispatcher::Dispatcher(ClientContext& context, ViewTracker& views, Router& router)
    : context_(context), views_(views), router_(router), retry_budget_(kMaxRetryBudget) {}

void Dispatcher::submit(Request& request) {
  if (Slot* slot = allocate_slot(request)) {
    send_request(*slot);
  }
}

void Dispatcher::submit_owned(std::unique_ptr<Request> request) {
  if (Slot* slot = allocate_slot(*request)) {
    slot->owned_request = std::move(request);
    send_request(*slot);
  }
}

RequestId Dispatcher::hold(Request& request) {
  const Slot* slot = allocate_slot(request);
  return slot != nullptr ? get_request_id(*slot) : 0;
}

Request* Dispatcher::end_hold(RequestId id) {
  Slot* slot = find_slot(id);
  return slot != nullptr ? &release_slot(*slot) : nullptr;
}

Dispatcher::Load& Dispatcher::get_load(TargetPartition partition) {
  const std::size_t index = partition ? partition->value + 1 : 0;
  if (index >= loads_.size()) [[unlikely]] {
    loads_.resize(index + 1);
  }
  return loads_[index];
}

bool Dispatcher::exceeds_limits(const Request& request, const Load& load) const {
  if (free_slot_indexes_.empty() && slots_.size() == kMaxSlotCount) {
    return true;
  }
  const std::size_t weight = request.target.admission == Admission::kHalfLimit ? 2 : 1;
  // All new calls lack a partition while they wait for the catalog of a new generation.
  const std::size_t partition_count =
      request.target.partition ? 1 : std::max<std::size_t>(router_.get_partition_count(), 1);
  const auto exceeds = [&](std::size_t count, std::size_t limit) {
    return count * weight >= limit && count * weight / partition_count >= limit;
  };
  return (exceeds(load.request_count, context_.options.max_pending_per_partition) ||
          exceeds(load.byte_count, context_.options.max_pending_bytes_per_partition)) &&
         request.target.admission < Admission::kUnlimited && !request.has_open_send;
}

Dispatcher::Slot* Dispatcher::allocate_slot(Request& request) {
  if (context_.is_closing()) [[unlikely]] {
    request.handle_failure(context_.closing_error);
    return nullptr;
  }
  Load& load = get_load(request.target.partition);
  if (exceeds_limits(request, load)) [[unlikely]] {
    request.handle_failure(
        make_error(ErrorCode::kOverloaded,
                   "the client's queue for the partition is full: {} requests of {} bytes; "
                   "max_pending_per_partition is {} and max_pending_bytes_per_partition is {}",
                   load.request_count, load.byte_count, context_.options.max_pending_per_partition,
                   context_.options.max_pending_bytes_per_partition));
    return nullptr;
  }
  ++load.request_count;
  load.byte_count += request.target.size;

  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  Slot& slot = slots_[free_slot_indexes_.back()];
  free_slot_indexes_.pop_back();
  if (free_slot_indexes_.size() > Request::kPrefetchDistance) {
    prefetch_slot(free_slot_indexes_.rbegin()[Request::kPrefetchDistance]);
  }
  slot.request = &request;
  slot.first_send_number = ++slot.send_number;
  slot.deadline = request.target.deadline;
  slot.state = State::kHeld;
  slot.open_send_count = 0;
  slot.retry_count = 0;
  earliest_deadline_ = std::min(earliest_deadline_, slot.deadline);
  return &slot;
}

RequestId Dispatcher::get_request_id(const Slot& slot) const {
  return slot.send_number << kSlotIndexBits | (&slot - slots_.data());
}

Dispatcher::Slot* Dispatcher::find_slot(RequestId id) {
  const std::size_t index = id % kMaxSlotCount;
  if (index >= slots_.size()) {
    return nullptr;
  }
  Slot& slot = slots_[index];
  const std::uint64_t send_number = id >> kSlotIndexBits;
  const bool is_current = send_number >= slot.first_send_number && send_number <= slot.send_number;
  return slot.request != nullptr && is_current ? &slot : nullptr;
}

Request& Dispatcher::release_slot(Slot& slot) {
  mark_waiting(slot);
  Request& request = *slot.request;
  request.has_open_send = may_have_executed(slot);
  Load& load = get_load(request.target.partition);
  --load.request_count;
  load.byte_count -= request.target.size;
  slot.request = nullptr;
  slot.last_refusal.reset();
  free_slot_indexes_.push_back(&slot - slots_.data());
  return request;
}

Request& Dispatcher::release_answered_slot(Slot& slot) {
  if (slot.last_refusal) [[unlikely]] {
    retries_.release_after_answer(slot.partition);
  }
  return release_slot(slot);
}

void Dispatcher::fail_request(Slot& slot, Status status) {
  const std::unique_ptr<Request> owned_request = std::move(slot.owned_request);
  release_slot(slot).handle_failure(std::move(status));
}

bool Dispatcher::may_have_executed(const Slot& slot) {
  return slot.request->has_open_send || (slot.request->target.is_write && slot.open_send_count > 0);
}

void Dispatcher::mark_waiting(Slot& slot) {
  if (std::exchange(slot.state, State::kWaiting) == State::kSent) {
    router_.remove_unanswered_request(*slot.route.link);
  }
}

void Dispatcher::send_request(Slot& slot) {
  mark_waiting(slot);
  slot.route = {};
  slot.partition = {};
  const std::size_t partition_count = router_.get_partition_count();
  if (views_.is_unavailable() || context_.now >= slot.deadline) [[unlikely]] {
    was_unavailable_ |= views_.is_unavailable();  // The outage may end before the next poll.
    earliest_deadline_ = context_.now;
    return;
  }
  if (partition_count == 0) [[unlikely]] {
    return;
  }
  const TargetPartition target = slot.request->target.partition;
  slot.partition = target ? *target : router_.choose_online_partition();
  if (slot.partition.value >= partition_count) [[unlikely]] {
    slot.request->has_open_send = false;
    fail_request(slot, make_error(ErrorCode::kInvalidArgument,
                                  "the transaction ID's home is {}; expected a partition below {}",
                                  slot.partition, partition_count));
    return;
  }
  slot.route = router_.get_route(slot.partition);
  WorkerLink* link = slot.route.link;
  if (link == nullptr) [[unlikely]] {
    // The group may have returned while this client was idle or had no subscription.
    const bool expects_takeover =
        slot.route.is_offline &&
        views_.expects_takeover(views_.get_view()->topology.get_group(slot.partition));
    if (slot.route.is_offline && views_.confirm_view() && !expects_takeover) {
      fail_request(slot, make_offline_error(*views_.get_view(), slot.partition));
    } else if (slot.route.is_offline) {
      slot.last_refusal = std::make_unique<Refusal>(Refusal{
          get_request_id(slot), RefusalReason::kGroupOffline,
          make_offline_error(*views_.get_view(), slot.partition), views_.get_view()->number});
      retries_.add_retry(create_retry(slot));
    }
    return;
  }
  if (!link->window.is_open() && slot.request->target.admission != Admission::kUrgent)
      [[unlikely]] {
    return block_send(slot, *link);
  }
  slot.state = State::kSent;
  ++slot.send_number;
  ++slot.open_send_count;
  router_.add_unanswered_request(*link);
  const RequestHeader header{
      get_request_id(slot), slot.partition,
      compute_server_timeout_milliseconds(slot.deadline - context_.now,
                                          link->window.estimate_delay(context_.now))};
  if (const std::uint64_t batch_number = slot.request->prepare_send(slot.partition)) {
    slot.gated_id = header.request_id;
    slot.gated_batch = batch_number;
  }
  slot.request->append_frames(context_.transport.get_send_buffer(link->endpoint, Urgency::kPaced),
                              header, *link);
}

void Dispatcher::block_send(Slot& slot, WorkerLink& link) {
  std::deque<BlockedSend>& queue = blocked_sends_[&link];
  if (queue.size() >= link.window.get_size() / 2 && may_refuse_for_overload(slot) &&
      overload_.should_refuse_arrival(link.queue_history, context_.now)) {
    refuse_for_overload(slot);
  } else {
    queue.push_back({get_request_id(slot), context_.now});
  }
}

bool Dispatcher::may_refuse_for_overload(const Slot& slot) {
  return slot.request->target.admission < Admission::kUnlimited && !may_have_executed(slot);
}

void Dispatcher::refuse_for_overload(Slot& slot) {
  WorkerLink& link = *slot.route.link;
  if (link.overload_error.is_ok()) {
    link.overload_error =
        make_error(ErrorCode::kOverloaded, "node {} is offered more requests than it completes",
                   link.endpoint.node);
  }
  fail_request(slot, link.overload_error);
}

void Dispatcher::handle_answers() {
  for (std::span<const Message> answers = answers_; !answers.empty();
       answers = answers.subspan(1)) {
    prefetch_for_answers(answers);
    handle_answer(answers.front());
  }
  answers_.clear();
}

void Dispatcher::prefetch_slot(std::size_t index) const {
  if (index < slots_.size()) {
    prefetch_memory(&slots_[index], sizeof(Slot));
  }
}

// The request's address is in the slot, so the slot is fetched one stage earlier.
void Dispatcher::prefetch_for_answers(std::span<const Message> answers) {
  if (answers.size() > 2 * Request::kPrefetchDistance) {
    prefetch_slot(peek_request_id(answers[2 * Request::kPrefetchDistance]) % kMaxSlotCount);
  }
  if (answers.size() > Request::kPrefetchDistance) {
    if (const Slot* slot = find_slot(peek_request_id(answers[Request::kPrefetchDistance]))) {
      slot->request->prefetch();
    }
  }
}

void Dispatcher::handle_answer(const Message& message) {
  Slot* slot = find_slot(peek_request_id(message));
  if (slot == nullptr || slot->open_send_count == 0) {
    return;
  }
  if (message.type == Refusal::kType) [[unlikely]] {
    dispatch_message<Refusal>(message, [&](Refusal& refusal) { handle_refusal(*slot, refusal); });
    return;
  }
  if (slot->gated_id == peek_request_id(message) &&
      reply_gate_->hold_reply(message, slot->gated_batch)) {
    return;
  }
  retry_budget_ = std::min(retry_budget_ + 1, kMaxRetryBudget);
  if (slot->request->target.is_write) {
    retries_.record_accepted_write(
        message.sender.node, [this](RequestId id) { return find_unsent_slot(id) != nullptr; });
  }
  const std::unique_ptr<Request> owned_request = std::move(slot->owned_request);
  release_answered_slot(*slot).handle_reply(message);
}

// The refusal can arrive before the view that has taken the group offline.
bool Dispatcher::may_take_over(const Refusal& refusal) const {
  const View& view = views_.get_view().value();
  return views_.expects_takeover() || (refusal.view > view.number &&
                                       std::ranges::any_of(view.groups, [](const GroupView& group) {
                                         return !group.is_offline() && !group.suspended.empty();
                                       }));
}

void Dispatcher::handle_refusal(Slot& slot, Refusal& refusal) {
  context_.observe_epoch(refusal.epoch);
  if (refusal.reason != RefusalReason::kInterrupted) {
    --slot.open_send_count;
  }
  if (slot.state != State::kSent || refusal.request_id != get_request_id(slot)) {
    return;
  }
  if (refusal.status.is_ok()) {
    refusal.status = {ErrorCode::kUnavailable, "the request was refused"};
  }
  switch (refusal.reason) {
    case RefusalReason::kGroupOffline:
      // The refusing worker's view may be older than this client's, in which the group has
      // returned.
      if (slot.request->target.partition && refusal.view >= views_.get_view()->number &&
          !may_take_over(refusal)) {
        break;
      }
      [[fallthrough]];
    case RefusalReason::kNotPrimary:
    case RefusalReason::kNotServing:
    case RefusalReason::kInterrupted:
      views_.verify_subscriptions();
      return schedule_retry(slot, refusal);
    case RefusalReason::kOverloaded:
      // A retry that the worker reads too late would end with an unknown outcome.
      if (slot.request->target.admission == Admission::kWithoutRetry ||
          (kReadDelayFactor * slot.route.link->window.estimate_delay(context_.now) >=
               slot.deadline - context_.now &&
           !may_have_executed(slot))) {
        break;
      }
      if (retry_budget_ >= kRetryCost) {
        retry_budget_ -= kRetryCost;
        return schedule_retry(slot, refusal);
      }
      [[fallthrough]];
    case RefusalReason::kDeadlineExceeded:
      if (may_have_executed(slot)) {
        return schedule_retry(slot, refusal);
      }
      break;
    default:
      break;
  }
  const std::unique_ptr<Request> owned_request = std::move(slot.owned_request);
  release_answered_slot(slot).handle_refusal(refusal);
}

void Dispatcher::handle_connection_refusal(Endpoint worker, const Status& status) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.request == nullptr || slot.state == State::kHeld) {
      continue;
    }
    const WorkerLink* link = slot.route.link;
    if (link == nullptr) {
      link = &router_.get_primary_link(slot.partition);
      if (link->endpoint == worker && link->state == WorkerLink::State::kUnreachable &&
          !may_have_executed(slot)) {
        fail_request(slot, status);  // No other node forwards it either.
      }
    } else if (slot.state == State::kSent && link->endpoint == worker &&
               link->connection_number == slot.route.connection_number) {
      --slot.open_send_count;
      mark_waiting(slot);
    }
  }
}

RetryQueue::Retry Dispatcher::create_retry(Slot& slot) {
  const RequestTarget& target = slot.request->target;
  const bool is_bulk =
      target.admission == Admission::kHalfLimit && target.size >= kMinBulkRequestSize;
  const Duration max_delay = is_bulk ? std::clamp<Duration>((slot.deadline - context_.now) / 2,
                                                            kMaxRetryDelay, kMaxBulkRetryDelay)
                                     : kMaxRetryDelay;
  const Duration delay =
      compute_backoff(slot.retry_count++, is_bulk ? kFirstBulkRetryDelay : kFirstRetryDelay,
                      max_delay, context_.random());
  return {context_.now + delay, get_request_id(slot)};
}

void Dispatcher::schedule_retry(Slot& slot, const Refusal& refusal) {
  mark_waiting(slot);
  slot.last_refusal = std::make_unique<Refusal>(refusal);
  const RetryQueue::Retry retry = create_retry(slot);
  context_.count_event("client_retries_total", "Requests retried after a transient refusal");
  // An overloaded partition accepts some retries, so retry_budget_ limits those instead.
  if (refusal.reason != RefusalReason::kOverloaded &&
      get_load(slot.partition).request_count > kMaxIndependentRetryCount) {
    retries_.suspend_retry(slot.partition, retry);
  } else if (refusal.reason == RefusalReason::kNotServing && slot.request->target.is_write) {
    retries_.add_refused_write(slot.route.link->endpoint.node, retry, context_.now);
  } else {
    retries_.add_retry(retry);
  }
}

void Dispatcher::poll() {
  handle_answers();
  const bool is_unavailable = views_.is_unavailable();
  const bool has_availability_changed =
      std::exchange(was_unavailable_, is_unavailable) != is_unavailable;
  const bool is_cut_off = is_unavailable && views_.is_cut_off();
  if (std::exchange(was_cut_off_, is_cut_off) != is_cut_off || has_availability_changed) {
    earliest_deadline_ = context_.now;
  }
  if (router_.consume_route_change() || has_availability_changed) {
    resend_requests(has_availability_changed);
  }
  resume_blocked_sends();
  run_retries();
  if (context_.now >= std::max(earliest_deadline_, earliest_expiry_scan_time_)) {
    expire_requests();
  }
}

TimePoint Dispatcher::get_next_poll_time() const {
  return std::min(retries_.get_next_poll_time(),
                  std::max(earliest_deadline_, earliest_expiry_scan_time_));
}

// A read can keep its worker silent. It has no identity, so each resend would run it again and
// prolong the silence. The router closes the connection if the silence lasts.
bool Dispatcher::is_read_at_primary(const Slot& slot) const {
  const RequestTarget& target = slot.request->target;
  if (slot.state != State::kSent || target.is_write || target.admission == Admission::kUrgent) {
    return false;
  }
  const WorkerLink& link = *slot.route.link;
  return link.has_answered && link.connection_number == slot.route.connection_number &&
         link.endpoint.node == slot.route.primary.node &&
         router_.get_route(slot.partition).primary == slot.route.primary;
}

void Dispatcher::reroute_request(Slot& slot) {
  context_.count_event("client_rerouted_requests_total", "Requests whose route changed");
  slot.retry_count = 0;
  send_request(slot);
}

void Dispatcher::resend_requests(bool includes_all_waiting) {
  if (router_.get_partition_count() == 0) {
    return;
  }
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.request == nullptr || slot.state == State::kHeld ||
        (slot.route == router_.get_route(slot.partition) &&
         !(includes_all_waiting && slot.state == State::kWaiting))) {
      continue;
    }
    if (!is_read_at_primary(slot)) {
      reroute_request(slot);
    } else if (slot.request->target.size <= kMaxSmallReadSize &&
               probed_links_.insert(slot.route.link).second) {
      probe_primary(*slot.route.link, {slot.partition, slot.deadline, Admission::kUrgent});
    }
  }
}

// If the primary answers through another node while `link` stays silent, it is not busy.
void Dispatcher::probe_primary(const WorkerLink& link, const RequestTarget& target) {
  submit_query<CatalogReply>(target, CatalogRequest{}, [this, &link](const auto& /*reply*/) {
    probed_links_.erase(&link);
    for (std::size_t index = 0; index < slots_.size() && !context_.is_closing(); ++index) {
      Slot& slot = slots_[index];
      if (slot.request != nullptr && slot.state == State::kSent && slot.route.link == &link &&
          slot.request->target.size <= kMaxSmallReadSize &&
          slot.route != router_.get_route(slot.partition)) {
        reroute_request(slot);
      }
    }
  });
}

Dispatcher::Slot* Dispatcher::find_unsent_slot(RequestId id) {
  Slot* slot = find_slot(id);
  return slot != nullptr && get_request_id(*slot) == id ? slot : nullptr;
}

void Dispatcher::resume_blocked_sends() {
  for (auto& [link, queue] : blocked_sends_) {
    for (; !queue.empty() && link->window.is_open(); queue.pop_front()) {
      Slot* slot = find_unsent_slot(queue.front().id);
      if (slot == nullptr || slot->route.link != link) {
        continue;
      }
      // Sending it in the second half of its timeout would probably be wasted work.
      const Duration delay = context_.now - queue.front().start_time;
      const Duration min_remaining_time =
          std::max(delay, kReadDelayFactor * link->window.estimate_delay(context_.now));
      const bool is_late =
          min_remaining_time >= slot->deadline - context_.now && !may_have_executed(*slot);
      if ((overload_.should_refuse(slot->route.link->queue_history, delay, context_.now) &&
           may_refuse_for_overload(*slot)) ||
          is_late) {
        refuse_for_overload(*slot);
      } else {
        send_request(*slot);
      }
    }
  }
  std::erase_if(blocked_sends_, [](const auto& entry) { return entry.second.empty(); });
}

void Dispatcher::run_retries() {
  retries_.release_probes(context_.now,
                          [this](RequestId id) { return find_unsent_slot(id) != nullptr; });
  while (const std::optional<RequestId> id = retries_.take_due_request(context_.now)) {
    if (Slot* slot = find_unsent_slot(*id)) {
      send_request(*slot);
    }
  }
}

void Dispatcher::expire_requests() {
  earliest_deadline_ = kNever;
  earliest_expiry_scan_time_ =
      context_.now + kMinExpiryScanInterval + kExpiryScanIntervalPerSlot * std::ssize(slots_);
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (slot.request == nullptr) {
      continue;
    }
    if (was_cut_off_ || (was_unavailable_ && !may_have_executed(slot))) {
      fail_request(slot, views_.describe_unavailability());
    } else if (context_.now >= slot.deadline) {
      fail_request(slot, describe_timeout(slot));
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, slot.deadline);
    }
  }
}

Status Dispatcher::describe_timeout(const Slot& slot) const {
  if (slot.last_refusal) {
    const Refusal& refusal = *slot.last_refusal;
    return is_caused_by_failover(refusal, views_.get_view().value())
               ? make_error(ErrorCode::kDeadlineExceeded, "the timeout passed after a refusal: {}",
                            refusal.status.get_message())
               : refusal.status;
  }
  if (slot.state == State::kSent) {
    return make_error(ErrorCode::kDeadlineExceeded,
                      "node {} did not answer for partition {} before the timeout",
                      slot.route.link->endpoint.node, slot.partition);
  }
  return {ErrorCode::kDeadlineExceeded, "the partition could not be reached before the timeout"};
}

void Dispatcher::fail_requests(const Status& status) {
  // A callback may add slots.
  for (std::size_t index = 0, slot_count = slots_.size(); index < slot_count; ++index) {
    if (slots_[index].request != nullptr) {
      fail_request(slots_[index], status);
    }
  }
}

}  // namespace tessdb
