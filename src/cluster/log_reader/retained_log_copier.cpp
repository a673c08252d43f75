#include "cluster/log_reader/retained_log_copier.h"

#include <spdlog/spdlog.h>

#include "engine/records/stored_records.h"

namespace tessdb {
namespace {

constexpr Duration kCopyRequestTimeout = 5s;
constexpr Duration kCopyRetryDelay = 40ms;

}  // namespace

bool RetainedLogCopier::handle_message(const Message& message, TimePoint now) {
  if (message.sender.is_client()) {
    return false;
  }
  const auto is_awaited = [&](std::uint64_t request_id) {
    return !partitions_.empty() && request_id == request_id_;
  };
  const auto handle_start = [&](const StoredLogStart& start) {
    if (!is_awaited(start.request_id)) {
      return;
    }
    awaits_disk_ = false;
    if (copy_.own_first_lsn == 0) {
      copy_.own_first_lsn = start.lsn;
      request_time_ = start.lsn == 0 ? now + kCopyRetryDelay : now;
      if (start.lsn == 1 || (start.lsn != 0 && start.lsn == checked_first_lsns_[start.partition])) {
        finish_partition();
      } else {
        is_pending_ = true;
      }
    } else if (copy_.last_close_lsn >= std::max(copy_.own_first_lsn, start.lsn)) {
      // `start.lsn` is the greater one while this copy replaces an earlier one.
      copy_.own_first_lsn = start.lsn;
      finish_source();
    }
  };
  return dispatch_message<StoredLogStart>(message, handle_start) ||
         dispatch_message<ReadLogReply>(message, [&](const ReadLogReply& reply) {
           if (is_awaited(reply.request_id) && !awaits_disk_ && !copy_.sources.empty()) {
             handle_reply(reply, now);
           }
         });
}

void RetainedLogCopier::handle_reply(const ReadLogReply& reply, TimePoint now) {
  ++request_id_;
  const Status status = reply.status.is_ok() ? expand_log_reply(reply, records_) : reply.status;
  if (status.is_ok() && !records_.empty()) {
    copy_.first_source = copy_.position ? copy_.first_source : copy_.sources.front();
    return store_records(records_.get_view(), now);
  }
  request_time_ = now + kCopyRetryDelay;
  std::rotate(copy_.sources.begin(), copy_.sources.begin() + 1, copy_.sources.end());
  if (!status.is_ok() && status.get_code() != ErrorCode::kUnavailable) {
    copy_.sources.pop_back();
    if (!copy_.sources.empty() || copy_.has_stale_sources) {
      return;
    }
    if (copy_.has_absent_peer) {
      postpone_partition();
    } else {
      spdlog::warn("partition {}: no peer supplies the log that the subscriptions need: {}",
                   reply.partition, status);
      finish_partition();
    }
  }
}

// A consumer resumes at a close record of the retained epoch or a later one.
void RetainedLogCopier::store_records(ByteView records, TimePoint now) {
  LogEntry entry{.partition = partitions_.front(),
                 .image = kRetainedLogImage,
                 .generation = generation_,
                 .records = {records}};
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    copy_.position = record->position;
    const Epoch closed =
        record->type == RecordType::kEpochClose ? Decoder(record->payload).read<Epoch>() : Epoch{};
    if (closed >= retained_epoch_) {
      if (copy_.last_close_lsn == 0 && record->position.lsn >= copy_.own_first_lsn) {
        return finish_source();
      }
      copy_.last_close_lsn = record->position.lsn;
      entry.closed_epoch = closed;
    }
    if (copy_.last_close_lsn == 0) {
      entry.records = {records};
      continue;
    }
    entry.first_lsn = entry.first_lsn == 0 ? record->position.lsn : entry.first_lsn;
    entry.last_lsn = record->position.lsn;
  }
  // The checkpoints must keep up with the growth of the redo log.
  const std::uint64_t bytes_per_second =
      std::max<std::uint64_t>(context_.config.durability.checkpoint_max_bytes_per_second / 8, kKiB);
  request_time_ = now + Duration(1s) * std::ssize(entry.records.bytes) / bytes_per_second;
  if (entry.first_lsn != 0) {
    awaits_disk_ = true;
    has_stored_records_ = true;
    context_.transport.send({context_.self.node, kLogActor}, StoreRetainedLog{request_id_, entry});
  }
}

// A peer whose disk was replaced may lack records that another one has, so each is asked.
void RetainedLogCopier::finish_source() {
  std::erase(copy_.sources, copy_.first_source);
  copy_.position.reset();
  copy_.last_close_lsn = 0;
  request_time_ = TimePoint::min();
  if (copy_.sources.empty() && !copy_.has_stale_sources) {
    copy_.has_absent_peer ? postpone_partition() : finish_partition();
  }
}

void RetainedLogCopier::finish_partition() {
  checked_first_lsns_[partitions_.front()] = copy_.own_first_lsn;
  start_next_partition();
}

void RetainedLogCopier::postpone_partition() {
  postponed_partitions_.push_back(partitions_.front());
  start_next_partition();
}

void RetainedLogCopier::start_next_partition() {
  partitions_.pop_front();
  is_pending_ &= !partitions_.empty();
  has_stored_records_ &= !partitions_.empty();
  copy_ = {};
  request_time_ = TimePoint::min();
}

void RetainedLogCopier::update_peers(const View& view) {
  const NodeId self = context_.self.node;
  std::vector<Member> peers = view.get_group(self).list_counted_disks();
  std::erase_if(peers, [&](Member member) { return member.node == self; });
  if (peers == peers_) {
    return;
  }
  peers_ = std::move(peers);
  copy_.has_stale_sources = true;
  is_pending_ |= !postponed_partitions_.empty();
  std::ranges::copy(std::exchange(postponed_partitions_, {}), std::back_inserter(partitions_));
}

void RetainedLogCopier::send_request(const View& view, TimePoint now) {
  const PartitionId partition = partitions_.front();
  const NodeId self = context_.self.node;
  const GroupId group = view.topology.get_group(self);
  const std::size_t peer_count = view.topology.list_members(group).size() - 1;
  if (view.topology.get_group(partition) != group || peer_count == 0) {
    copy_ = {};
    return finish_partition();
  }
  if (peers_.empty()) {
    // A disk that has lacked no record so far does not count as incomplete while its peers are
    // down.
    if (!has_stored_records_) {
      return postpone_partition();
    }
    request_time_ = now + kCopyRetryDelay;
    return;
  }
  if (copy_.own_first_lsn == 0) {
    awaits_disk_ = true;
    context_.transport.send({self, kLogActor},
                            StoreRetainedLog{++request_id_, {.partition = partition}});
    return;
  }
  if (std::exchange(copy_.has_stale_sources, false)) {
    copy_.sources.clear();
    std::ranges::transform(peers_, std::back_inserter(copy_.sources), &Member::node);
    copy_.has_absent_peer = peers_.size() < peer_count;
  }
  request_time_ = now + kCopyRequestTimeout;
  context_.transport.send(
      get_control_endpoint(copy_.sources.front()),
      ReadLogRequest{.request_id = ++request_id_,
                     .partition = partition,
                     .kind = copy_.position ? LogReadKind::kRecords : LogReadKind::kRetainedRecords,
                     .cluster_id = view.cluster_id,
                     .generation = generation_,
                     .position = copy_.position.value_or(LogPosition{}),
                     .complete_epoch = copy_.position ? Epoch{} : retained_epoch_});
}

TimePoint RetainedLogCopier::poll(const View* view, const SubscriptionSummary& subscriptions,
                                  TimePoint now) {
  retained_epoch_ = subscriptions.retained_epoch.value_or(Epoch{});
  const NodeId self = context_.self.node;
  const bool is_needed = view != nullptr && view->active_version >= kVersion6 &&
                         retained_epoch_ != Epoch{} && view->topology.is_member(self);
  if (const std::uint32_t generation = is_needed ? view->get_generation() : 0;
      std::exchange(generation_, generation) != generation) {
    partitions_.clear();
    postponed_partitions_.clear();
    if (is_needed) {
      std::ranges::copy(view->topology.list_partitions(view->topology.get_group(self)),
                        std::back_inserter(partitions_));
    }
    copy_ = {};
    is_pending_ = !partitions_.empty() && checked_first_lsns_.empty();
    awaits_disk_ = false;
    request_time_ = now;
    ++request_id_;
  }
  if (is_needed) {
    update_peers(*view);
  }
  while (is_needed && !partitions_.empty() && !awaits_disk_ && now >= request_time_) {
    send_request(*view, now);
  }
  return partitions_.empty() || awaits_disk_ ? kNever : request_time_;
}

}  // namespace tessdb
