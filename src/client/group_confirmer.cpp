#include "client/group_confirmer.h"

namespace tessdb {
namespace {

// After a reply has waited this long, all replicas of the late groups are asked.
constexpr Duration kReplicaTimeout = 1ms;
constexpr Duration kPauseAfterTimeout = 1s;
// With fewer groups, the primary probes them while it replicates, which takes no longer.
constexpr std::size_t kMinGroupCount = 4;
// A slow last replica delays the confirmation, while the guard can ask its witnesses. But the guard
// takes two more intervals on paced links, so there one group in this many may have one replica.
constexpr std::size_t kGroupsPerLastReplica = 4;
// The ReadConfirmer ignores confirmations with this index.
constexpr std::uint32_t kNoBackupIndex = UINT32_MAX;

}  // namespace

void GroupConfirmer::handle_view_change() {
  const View& view = *views_.get_view();
  // Only the WriteGuard knows the rules for promotions and seals.
  const bool can_confirm = std::ranges::none_of(view.groups, [](const GroupView& group) {
    return must_be_live(group) && (group.is_promoting || group.is_offline());
  });
  if (std::exchange(generation_, view.get_generation()) != generation_ || !can_confirm) {
    first_confirmable_batch_ = batch_number_ + 1;
  }
  groups_.assign(can_confirm ? view.groups.size() : 0, {});
  group_count_ = 0;
  last_replica_count_ = 0;
  for (std::size_t index = 0; index < groups_.size(); ++index) {
    const GroupView& group = view.groups[index];
    if (!must_be_live(group)) {
      continue;
    }
    ++group_count_;
    last_replica_count_ += group.live.size() > 1 ? 0 : 1;
    groups_[index].term = group.term;
    for (const auto& [node, incarnation] : group.live) {
      std::vector<WorkerLink*>& links = groups_[index].replicas.emplace_back();
      for (std::uint32_t worker = 0; worker < view.topology.get_worker_count(node); ++worker) {
        links.push_back(router_.find_link(get_worker_endpoint(node, worker)));
      }
    }
  }
  // The answers in flight may have the terms of the last view.
  if (last_ticket_batch_ > confirmed_batch_) {
    probe_late_groups();
  }
}

void GroupConfirmer::start_batch(std::uint64_t batch_number, std::size_t call_count) {
  batch_number_ = batch_number;
  if (call_count > 0) {
    mean_call_count_ += (static_cast<double>(call_count) - mean_call_count_) / 16;
    const Duration interval = context_.now - std::exchange(last_batch_time_, context_.now);
    mean_batch_interval_ += (std::clamp<Duration>(interval, 1us, 1s) - mean_batch_interval_) / 16;
  }
  // The batches of one pacing interval share their packets.
  const Duration pacing_delay = context_.transport.get_pacing_delay();
  const double packet_call_count =
      mean_call_count_ * std::max(1.0, 1.0 * pacing_delay / mean_batch_interval_);
  const double threshold = context_.options.confirming_calls_per_group;
  const bool is_worthwhile =
      threshold == 0 || (group_count_ >= kMinGroupCount &&
                         packet_call_count >= threshold * static_cast<double>(group_count_));
  const std::size_t max_last_replica_count =
      pacing_delay > 0ns ? group_count_ / kGroupsPerLastReplica : 0;
  issues_tickets_ = is_worthwhile && group_count_ > 1 &&
                    last_replica_count_ <= max_last_replica_count && context_.now >= resume_time_;
}

std::optional<ReadTicket> GroupConfirmer::issue_ticket() {
  if (!issues_tickets_) {
    return std::nullopt;
  }
  last_ticket_batch_ = batch_number_;
  return ReadTicket{views_.get_view()->number, kNoBackupIndex, batch_number_};
}

void GroupConfirmer::finish_batch() {
  if (std::exchange(issues_tickets_, false) && last_ticket_batch_ == batch_number_) {
    for (const Group& group : groups_) {
      probe_group(group);
    }
  }
}

// Asks each replica to which the batch sends a packet anyway, and otherwise one in rotation.
void GroupConfirmer::probe_group(const Group& group) {
  bool has_request = false;
  for (const std::vector<WorkerLink*>& links : group.replicas) {
    if (std::ranges::count(links, batch_number_, &WorkerLink::confirmation_batch) > 0) {
      has_request = true;
    } else if (const auto link = std::ranges::find(links, context_.now, &WorkerLink::send_time);
               link != links.end()) {
      request_confirmation(**link);
      has_request = true;
    }
  }
  if (!has_request && !group.replicas.empty()) {
    const std::vector<WorkerLink*>& links = group.replicas[batch_number_ % group.replicas.size()];
    request_confirmation(*links[batch_number_ / group.replicas.size() % links.size()]);
  }
}

void GroupConfirmer::probe_late_groups() {
  fully_probed_batch_ = batch_number_;
  for (const Group& group : groups_) {
    for (const std::vector<WorkerLink*>& links : group.replicas) {
      if (group.confirmed_batch < last_ticket_batch_) {
        request_confirmation(*links[batch_number_ % links.size()]);
      }
    }
  }
}

void GroupConfirmer::request_confirmation(WorkerLink& link) {
  link.confirmation_batch = batch_number_;
  context_.transport.send(link.endpoint,
                          TermConfirmationRequest{{{}, kNoBackupIndex, batch_number_}});
}

void GroupConfirmer::handle_confirmation(NodeId sender, const ReadTicket& ticket) {
  if (groups_.empty() || !views_.get_view()->topology.is_member(sender)) {
    return;
  }
  Group& group = groups_[views_.get_view()->topology.get_group(sender).value];
  if (ticket.term == group.term) {
    group.confirmed_batch = std::max(group.confirmed_batch, ticket.batch_number);
  }
}

bool GroupConfirmer::hold_reply(const Message& message, std::uint64_t batch_number) {
  if (is_confirmed(batch_number)) {
    return false;
  }
  HeldReplies& replies =
      held_replies_.try_emplace(batch_number, HeldReplies{context_.now}).first->second;
  encode(replies.messages, message.sender, message.payload);
  return true;
}

TimePoint GroupConfirmer::get_next_poll_time() const {
  if (held_replies_.empty()) {
    return kNever;
  }
  const auto& [batch_number, replies] = *held_replies_.begin();
  if (batch_number < first_confirmable_batch_) {
    return context_.now;
  }
  const Duration timeout = context_.options.probe_delay;
  return replies.start_time + context_.get_pacing_allowance() +
         (batch_number > fully_probed_batch_ ? std::min(kReplicaTimeout, timeout) : timeout);
}

void GroupConfirmer::poll() {
  if (last_ticket_batch_ > confirmed_batch_ && !groups_.empty()) {
    std::uint64_t batch_number = batch_number_;
    for (const Group& group : groups_) {
      batch_number =
          std::min(batch_number, group.replicas.empty() ? UINT64_MAX : group.confirmed_batch);
    }
    confirmed_batch_ = std::max(confirmed_batch_, batch_number);
  }
  while (!held_replies_.empty()) {
    const std::uint64_t batch_number = held_replies_.begin()->first;
    const bool are_confirmed = is_confirmed(batch_number);
    if (!are_confirmed && context_.now < get_next_poll_time()) {
      return;
    }
    if (!are_confirmed && batch_number >= first_confirmable_batch_) {
      if (batch_number > fully_probed_batch_) {
        probe_late_groups();
        continue;
      }
      resume_time_ = context_.now + kPauseAfterTimeout;
    }
    release_replies(std::move(held_replies_.extract(held_replies_.begin()).mapped().messages),
                    are_confirmed);
  }
}

// Passes the replies on if they are confirmed, and otherwise refusals that make the dispatcher send
// the writes again. The caller sees their status only if the timeout ends the retries.
void GroupConfirmer::release_replies(Buffer messages, bool are_confirmed) {
  Decoder decoder(released_replies_.emplace_back(std::move(messages)).get_view());
  while (!decoder.is_complete()) {
    Message message{.sender = decoder.read<Endpoint>(), .type = ExecuteReply::kType};
    message.payload = decoder.read<ByteView>();
    if (!are_confirmed) {
      context_.count_event("client_unconfirmed_writes_total",
                           "Writes that were sent again because a group did not confirm its term");
      Buffer& refusal = released_replies_.emplace_back();
      encode(refusal, Refusal{Decoder(message.payload).read<RequestId>(),
                              RefusalReason::kInterrupted,
                              {ErrorCode::kDeadlineExceeded,
                               "a group did not confirm its term before the timeout"}});
      message.type = Refusal::kType;
      message.payload = refusal.get_view();
    }
    dispatcher_.handle_message(message);
  }
}

}  // namespace tessdb
