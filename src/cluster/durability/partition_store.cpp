#include "cluster/durability/partition_store.h"

#include <xxhash.h>

#include "common/prefetch.h"

namespace tessdb {

PartitionStore::PartitionStore(const ActorContext& context, PartitionId partition,
                               ReplicatedState& state, EntryEncoder& encoder)
    : channel_(context, partition),
      state_(state),
      encoder_(encoder),
      restorer_(channel_, state),
      checkpointer_(channel_, state),
      next_entry_{.entry = {.partition = partition}} {}

void PartitionStore::clear() {
  cancel_disk_work();
  state_.clear();
}

void PartitionStore::cancel_disk_work() {
  send_buffered_records();
  restorer_.cancel();
  checkpointer_.cancel();
  is_ahead_of_state_ = false;
  is_state_complete_ = is_skipping_records_ = has_log_gap_ = is_ahead_of_restore_ = false;
}

void PartitionStore::reset(const View& view) {
  clear();
  next_entry_.entry.generation = view.get_generation();
}

void PartitionStore::start_restore(const View& view, RestoreTarget target) {
  const Epoch epoch = state_.get_epoch();
  if (is_ahead_of_state_ && is_state_complete_ && target != RestoreTarget::kEndOfLog &&
      epoch <= get_last_restart_epoch(view) && !is_epoch_lost(view.restart_epochs, epoch)) {
    cancel_disk_work();
    next_entry_.entry.generation = view.get_generation();
    restorer_.start(target, view, RestoredImage{next_entry_.entry.image, applied_});
    return;
  }
  reset(view);
  restorer_.start(target, view);
}

std::optional<Result<LogPosition>> PartitionStore::poll_restore() {
  const std::optional<Result<RestoredImage>> outcome = restorer_.take_outcome();
  if (!outcome) {
    return std::nullopt;
  }
  if (!outcome->is_ok()) {
    channel_.get_context()
        .metrics.get_counter("failed_restores_total", "Partitions that the disk could not restore")
        .add();
    return outcome->get_status();
  }
  const RestoredImage& restored = **outcome;
  if (!std::exchange(is_ahead_of_restore_, false)) {
    continue_image(restored.image.value_or(LogHistoryId{generate_id()}), restored.position);
  }
  is_state_complete_ = true;
  return restored.position;
}

void PartitionStore::continue_log(LogPosition position) {
  continue_image(restorer_.get_continued_image().value(), position);
  is_ahead_of_restore_ = true;
}

void PartitionStore::continue_image(LogHistoryId image, LogPosition position) {
  next_entry_.entry.image = image;
  next_entry_.entry.first_lsn = position.lsn + 1;
  applied_ = position;
  committed_ = position;
  synced_lsn_ = position.lsn;
  checkpoint_lsn_ = position.lsn;
}

void PartitionStore::append_committed(const std::shared_ptr<Buffer>& storage, ByteView records,
                                      LogPosition last) {
  buffered_records_.append_records(storage, records);
  // A primary wrote them a round trip ago, and the address of each depends on the last one.
  prefetch_memory(records.data(), std::min(records.size(), 8 * kKiB));
  while (const std::optional<LogRecord> record = consume_log_record(records)) {
    TESSDB_CHECK(record->position.lsn == committed_.lsn + 1, "LSN {} follows LSN {}",
                 record->position.lsn, committed_.lsn);
    committed_ = record->position;
    next_entry_.attributes.has_state_records |= record->type >= RecordType::kFirstStateRecord;
    if (record->type == RecordType::kEpochClose) {
      next_entry_.entry.closed_epoch = Decoder(record->payload).read<Epoch>();
      next_entry_.attributes.close_position = record->position;
    }
  }
  TESSDB_CHECK(records.empty() && committed_.lsn == last.lsn);
  if (applied_.lsn < committed_.lsn && !is_ahead_of_restore_ && !is_ahead_of_state_) {
    applied_ = committed_;
  }
  if (next_entry_.entry.closed_epoch != Epoch{}) {
    send_buffered_records();
  } else if (buffered_records_.size() >= encoder_.get_entry_bytes()) {
    hold_buffered_records();
    send_trimmable_entries();
  }
}

void PartitionStore::hold_buffered_records() {
  if (buffered_records_.empty()) {
    return;
  }
  LogEntry& entry = next_entry_.entry;
  entry.last_lsn = committed_.lsn;
  update_skipping();
  if (!is_skipping_records_) {
    next_entry_.attributes.data_bytes = state_.estimate_snapshot_bytes();
    held_entries_.push_back({next_entry_, std::exchange(buffered_records_, {})});
  }
  buffered_records_.clear();
  entry.first_lsn = committed_.lsn + 1;
  entry.closed_epoch = {};
  next_entry_.attributes = {};
}

// The close of the epoch encodes all held entries at once, which delays requests. So they have a
// limit, and each call sends only a few.
void PartitionStore::send_trimmable_entries() {
  constexpr std::size_t kMaxHeldEntryCount = 6;
  constexpr int kMaxSentEntryCount = 2;
  for (int count = 0; count < kMaxSentEntryCount && !held_entries_.empty(); ++count) {
    const LogEntry& entry = held_entries_.front().request.entry;
    if (held_entries_.size() <= kMaxHeldEntryCount && can_trim() &&
        state_.awaits_trimming(entry.first_lsn, entry.last_lsn)) {
      return;
    }
    send_held_entry();
  }
}

void PartitionStore::send_held_entry() {
  auto& [request, records] = held_entries_.front();
  encoder_.encode_records(records, can_trim() ? &state_ : nullptr, request);
  channel_.send_entry(request,
                      encoder_.record_entry(request) ? Urgency::kImmediate : Urgency::kDeferred);
  held_entries_.pop_front();
}

void PartitionStore::send_buffered_records() {
  hold_buffered_records();
  while (!held_entries_.empty()) {
    send_held_entry();
  }
}

void PartitionStore::flush_log() {
  send_buffered_records();
  is_flushing_log_ = true;
  channel_.send_to_log_actor(FlushLog{get_partition(), next_entry_.entry.image, committed_.lsn});
}

// The records after the gap start a new image, for which the log actor requests a checkpoint.
void PartitionStore::update_skipping() {
  if (is_skipping_records_ && !channel_.is_backlogged()) {
    is_skipping_records_ = false;
    next_entry_.entry.image = LogHistoryId{generate_id()};
  } else if (!is_skipping_records_ && !is_disk_counted_ && is_state_complete_ &&
             channel_.is_overflowing()) {
    is_skipping_records_ = has_log_gap_ = true;
    checkpointer_.cancel();
    channel_.get_context()
        .metrics
        .get_counter("log_gaps_total", "Times that a partition skipped records for a lagging disk")
        .add();
  }
}

void PartitionStore::handle_revocation() {
  applied_ = committed_;
  checkpointer_.handle_revocation();
}

void PartitionStore::start_copy(const View& view, LogPosition start) {
  reset(view);
  continue_image(LogHistoryId{generate_id()}, start);
  checkpointer_.start_copy(make_checkpoint_header());
}

// After a disk error the copy continues in memory only. The log actor then finds that the image
// lacks a base, and requests a checkpoint.
void PartitionStore::append_copy_piece(ByteView piece) {
  if (checkpointer_.is_active()) {
    channel_.send_piece(piece, Urgency::kImmediate);
  }
}

void PartitionStore::finish_copy() {
  is_state_complete_ = true;
  if (checkpointer_.is_active()) {
    checkpointer_.end_pieces(applied_.lsn);
  }
}

void PartitionStore::handle_message(const Message& message, TimePoint now) {
  dispatch_message<ReleaseBacklog>(
      message, [&](const auto& release) { channel_.release_backlog(release.byte_count); });
  dispatch_message<EntrySynced>(message, [&](const EntrySynced& synced) {
    if (synced.image == next_entry_.entry.image) {
      synced_lsn_ = synced.last_lsn;
    }
  });
  dispatch_message<CheckpointWritten>(message, [&](const CheckpointWritten& written) {
    if (written.status.is_ok() && written.checkpoint.image == next_entry_.entry.image) {
      has_log_gap_ = is_skipping_records_;
    }
  });
  is_flushing_log_ &= message.type != FlushLog::kType;
  dispatch_message<StartCheckpoint>(message, [&](const auto&) { start_checkpoint(now); });
  restorer_.handle_message(message, now);
  checkpointer_.handle_message(message);
}

TimePoint PartitionStore::poll(TimePoint now) {
  return std::min(restorer_.poll(now), checkpointer_.poll(applied_.lsn, committed_.lsn, now));
}

void PartitionStore::start_checkpoint(TimePoint now) {
  if (!is_state_complete_ || is_skipping_records_) {
    channel_.send_to_log_actor(CheckpointEnded{get_partition(), std::nullopt});
  } else if (!checkpointer_.is_active()) {  // Otherwise the active one answers the request.
    checkpoint_lsn_ = applied_.lsn;
    checkpointer_.start_scan(make_checkpoint_header(), now);
  }
}

// The state's epoch can still be the restart epoch. A checkpoint that starts after the record that
// closed it cannot restore that epoch at the common position, so its epoch is in this generation.
CheckpointHeader PartitionStore::make_checkpoint_header() {
  return {.partition = get_partition(),
          .id = {generate_id()},
          .image = next_entry_.entry.image,
          .start = applied_,
          .epoch = {next_entry_.entry.generation, 1}};
}

std::uint64_t PartitionStore::generate_id() {
  const ActorContext& context = channel_.get_context();
  const std::string input = encode_to_string(context.incarnation, get_partition(), ++id_count_);
  return XXH3_64bits_withSeed(input.data(), input.size(), context.random_seed);
}

}  // namespace tessdb
