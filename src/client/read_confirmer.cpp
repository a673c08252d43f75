#include "client/read_confirmer.h"

namespace tessdb {
namespace {

constexpr Duration kProbeInterval = 100ms;

}  // namespace

void ReadConfirmer::handle_view_change() {
  const View& view = *views_.get_view();
  partitions_.assign(view.topology.get_partition_count(), {});
  for (PartitionId partition; partition.value < partitions_.size(); ++partition.value) {
    const GroupView& group = view.get_group(partition);
    if (group.live.size() != 2 || !group.witnesses.empty()) {
      continue;
    }
    const NodeId node = group.live[group.live[0].node == view.get_primary(partition) ? 1 : 0].node;
    WorkerLink* link = router_.find_link(get_partition_endpoint(view.topology, partition, node));
    const std::uint32_t index = std::ranges::find(backups_, link, &Backup::link) - backups_.begin();
    if (index == backups_.size()) {
      backups_.push_back({link});
    }
    partitions_[partition.value] = {group.term, index};
  }
}

std::optional<ReadTicket> ReadConfirmer::issue_ticket(PartitionId partition) {
  const auto [term, backup_index] = partitions_[partition.value];
  if (term == Term()) {
    return {};
  }
  Backup& backup = backups_[backup_index];
  if (!backup.link->has_answered || backup.link->state != WorkerLink::State::kReachable) {
    return {};
  }
  if (backup.probe_time) [[unlikely]] {
    if (context_.now >= *backup.probe_time) {
      backup.probe_time = context_.now + kProbeInterval;
      request_confirmation(backup_index);
    }
    return {};
  }
  if (backup.requested_batch != batch_number_) {
    request_confirmation(backup_index);
  }
  return ReadTicket{term, backup_index, batch_number_};
}

void ReadConfirmer::request_confirmation(std::uint32_t backup_index) {
  Backup& backup = backups_[backup_index];
  backup.requested_batch = backup.link->confirmation_batch = batch_number_;
  context_.transport.send(backup.link->endpoint,
                          TermConfirmationRequest{{{}, backup_index, batch_number_}});
}

void ReadConfirmer::handle_reply(const Message& message) {
  dispatch_message<UnconfirmedReply>(message, [&](const UnconfirmedReply& reply) {
    if (reply.ticket.backup_index >= backups_.size()) {
      return;
    }
    Backup& backup = backups_[reply.ticket.backup_index];
    const ReadTicket& confirmed = backup.last_confirmation.ticket;
    if (confirmed.batch_number >= reply.ticket.batch_number &&
        confirmed.term == reply.ticket.term) {
      Message inner = message;
      inner.type = ExecuteReply::kType;
      inner.payload = reply.execute_reply.bytes;
      return dispatcher_.handle_message(inner);
    }
    HeldReply held{message.sender, reply.ticket,
                   context_.now + context_.options.probe_delay + context_.get_pacing_allowance(),
                   std::string(reply.execute_reply.bytes)};
    if (confirmed.batch_number >= reply.ticket.batch_number) {
      return release_reply(backup, std::move(held));
    }
    next_poll_time_ = std::min(next_poll_time_, held.deadline);
    backup.held_replies.push_back(std::move(held));
  });
}

void ReadConfirmer::handle_confirmation(Endpoint sender, const TermConfirmation& confirmation) {
  const ReadTicket& ticket = confirmation.ticket;
  if (ticket.backup_index >= backups_.size() ||
      backups_[ticket.backup_index].link->endpoint != sender) {
    return;
  }
  Backup& backup = backups_[ticket.backup_index];
  if (ticket.batch_number >= backup.last_confirmation.ticket.batch_number) {
    backup.last_confirmation = confirmation;
    backup.probe_time.reset();
  }
  std::deque<HeldReply>& held = backup.held_replies;
  for (; !held.empty() && held.front().ticket.batch_number <= ticket.batch_number;
       held.pop_front()) {
    release_reply(backup, std::move(held.front()));
  }
}

void ReadConfirmer::poll() {
  if (context_.now < next_poll_time_) {
    return;
  }
  next_poll_time_ = kNever;
  for (Backup& backup : backups_) {
    std::deque<HeldReply>& held = backup.held_replies;
    for (; !held.empty() && held.front().deadline <= context_.now; held.pop_front()) {
      release_reply(backup, std::move(held.front()));
    }
    if (!held.empty()) {
      next_poll_time_ = std::min(next_poll_time_, held.front().deadline);
    }
  }
}

// Passes the reply on if it is confirmed, and otherwise a refusal that makes the dispatcher retry.
// The caller sees that refusal's status only if the timeout ends the retries.
void ReadConfirmer::release_reply(Backup& backup, HeldReply reply) {
  const ReadTicket& confirmed = backup.last_confirmation.ticket;
  const bool is_confirmed =
      confirmed.batch_number >= reply.ticket.batch_number && confirmed.term == reply.ticket.term;
  if (!is_confirmed) {
    context_.count_event("client_unconfirmed_reads_total",
                         "Reads that were sent again because the backup did not confirm the term");
    backup.probe_time = context_.now + kProbeInterval;
    reply.execute_reply = encode_to_string(
        Refusal{Decoder(reply.execute_reply).read<RequestId>(),
                RefusalReason::kInterrupted,
                {ErrorCode::kDeadlineExceeded,
                 "the partition's backup did not confirm the read before the timeout"}});
  }
  dispatcher_.handle_message(
      {.sender = reply.sender,
       .type = is_confirmed ? ExecuteReply::kType : Refusal::kType,
       .payload = released_replies_.emplace_back(std::move(reply.execute_reply))});
}

}  // namespace tessdb
