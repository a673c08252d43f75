#include "cluster/durability/log_actor.h"

#include <spdlog/spdlog.h>

#include "cluster/durability/damage_report.h"

namespace tessdb {
namespace {

// After a batch that took this many epochs, the actor waits for the watermark that covers it. An
// older one would cost a whole cycle of two slow syncs.
constexpr int kMinSlowBatchEpochCount = 8;
constexpr int kWatermarkWaitEpochCount = 4;

// Returns the earliest epoch that the files must still restore. A failback without a copy needs
// that of the standby, unless it lags so far that its checkpoints would fill the disk.
Epoch get_release_epoch(Epoch durable, const RetainLog& retention) {
  constexpr std::uint64_t kMaxRestorableLagEpochs = 250;
  const Epoch retained = std::min(durable, retention.epoch.value_or(durable));
  return retained.generation == durable.generation &&
                 durable.number - retained.number <= kMaxRestorableLagEpochs
             ? retained
             : durable;
}

// Such a consumer delays the removal of checkpoints, for which no write may wait.
bool is_consumer_lagging(Epoch durable, const RetainLog& retention) {
  constexpr std::uint64_t kMaxNormalLagEpochs = 10;
  const Epoch retained = retention.epoch.value_or(durable);
  return Epoch{retained.generation, retained.number + kMaxNormalLagEpochs} < durable;
}

std::optional<Epoch> find_earlier_epoch(std::optional<Epoch> first, std::optional<Epoch> second) {
  return first && second ? std::min(first, second) : std::max(first, second);
}

// Unlike encode_to_string, it copies the records only once.
std::string encode_entry(LogEntry entry) {
  const ByteView records = std::exchange(entry.records, {}).bytes;
  std::string encoded = encode_to_string(entry);
  encoded.append(records);
  return encoded;
}

}  // namespace

LogActor::LogActor(const ActorContext& context, FileSystem& files)
    : context_(context),
      settings_(context.config.durability),
      files_(files),
      workers_(context.transport),
      scheduler_(context, workers_),
      sync_count_(context.metrics.get_counter("log_syncs_total", "Syncs of the redo log")),
      written_bytes_(context.metrics.get_counter("log_written_bytes_total",
                                                 "Bytes written to the redo log, with padding")),
      file_bytes_(context.metrics.get_gauge("disk_used_bytes",
                                            "Size of the redo log and the complete checkpoints")) {}

void LogActor::handle_message(const Message& message, TimePoint now) {
  dispatch_message<AppendEntry>(message,
                                [&](const AppendEntry& request) { queue_entry(request, now); });
  dispatch_message<FlushLog>(message,
                             [&](const FlushLog& flush) { flush_requests_.push_back(flush); });
  dispatch_message<SyncWatermark>(
      message, [&](SyncWatermark& request) { pending_watermark_ = std::move(request); });
  dispatch_message<CheckpointEnded>(
      message, [&](const CheckpointEnded& ended) { ended_checkpoints_.push_back(ended); });
  dispatch_message<CheckpointProgress>(
      message, [&](const auto& progress) { scheduler_.record_progress(progress, now); });
  dispatch_message<FilesRemoved>(message, [&](const auto&) { scheduler_.record_removal_end(); });
  dispatch_message<PlanRestore>(message, [&](PlanRestore& request) {
    workers_.record_worker(request.partition, message.sender);
    queue_restore(std::move(request));
  });
  dispatch_message<FileVerified>(
      message, [&](FileVerified& result) { scrubber_.record_result(std::move(result)); });
  dispatch_message<SetStoredPartitions>(
      message, [&](SetStoredPartitions& request) { stored_partitions_ = std::move(request); });
  dispatch_message<PlanLogRead>(message,
                                [&](PlanLogRead& read) { log_reads_.push_back(std::move(read)); });
  dispatch_message<RetainLog>(message, [&](const RetainLog& request) { retention_ = request; });
  dispatch_message<StoreRetainedLog>(message, [&](const StoreRetainedLog& request) {
    const LogEntry& entry = request.entry;
    retained_entry_ = {
        {request.request_id, entry.partition},
        entry.first_lsn == 0 ? "" : encode_entry(compressor_.compress_records(entry))};
  });
}

TimePoint LogActor::poll(TimePoint now) {
  if (const std::optional<SyncedBatch> batch = std::exchange(unmeasured_batch_, {})) {
    rate_meter_.record_batch(batch->record_bytes, batch->start_time, now);
    rate_meter_.record_write(batch->written_bytes, batch->start_time, now);
    if (now - batch->start_time > kMinSlowBatchEpochCount * settings_.epoch_interval) {
      watermark_deadline_ = now + kWatermarkWaitEpochCount * settings_.epoch_interval;
    }
    // Frames leave when poll returns, and the next batch may take long.
    if (rate_meter_.get_backlog_limit(now) != last_report_.backlog_limit) {
      send_report(now);
      return now;
    }
  }
  if (now >= retry_time_.value_or(now)) {
    record_disk_status(write_pending_data(now), now);
  }
  if (directory_) {
    answer_worker_requests(now);
    plan_log_reads(now);
    scrubber_.poll(*directory_, now);
  }
  if (!retry_time_) {
    scheduler_.poll(*directory_, now);
  }
  send_report(now);
  if (retry_time_) {
    return *retry_time_;
  }
  if (now < watermark_deadline_) {
    return watermark_deadline_;
  }
  // Without epochs, nothing else would drive the checkpoint that a flush waits for.
  const TimePoint flush_time = flush_requests_.empty() ? kNever : now + settings_.epoch_interval;
  return unmeasured_batch_ ? now : std::max(now, std::min(get_batch_deadline(), flush_time));
}

void LogActor::queue_entry(const AppendEntry& request, TimePoint now) {
  const LogEntry& entry = request.entry;
  pending_entries_.push_back(
      {entry.partition, entry.records.bytes.size(), now,
       encode_entry(request.attributes.needs_compression ? compressor_.compress_records(entry)
                                                         : entry),
       request.attributes.close_position});
  pending_bytes_ += entry.records.bytes.size();
  PartitionInput& input = inputs_[entry.partition];
  input.has_unclosed_writes |= request.attributes.has_state_records;
  scheduler_.record_entry(entry.partition, request.attributes);
  if (entry.closed_epoch != Epoch{}) {
    input.closed_epoch = entry.closed_epoch;
    first_closed_epochs_.try_emplace(request.attributes.close_position.term, entry.closed_epoch);
    if (std::exchange(input.has_unclosed_writes, false)) {
      last_write_epoch_ = std::max(last_write_epoch_, entry.closed_epoch);
    }
  }
}

void LogActor::release_entry(const PendingEntry& entry) {
  pending_bytes_ -= entry.record_bytes;
  inputs_[entry.partition].backlog.release_bytes(context_, workers_, entry.partition,
                                                 entry.record_bytes);
}

// The restore ends within the synced log, and the worker appends from there.
void LogActor::queue_restore(PlanRestore request) {
  if (request.continued_image) {
    restore_requests_.push_back(std::move(request));
    return;
  }
  std::erase_if(pending_entries_, [&](const PendingEntry& entry) {
    if (entry.partition == request.partition) {
      release_entry(entry);
    }
    return entry.partition == request.partition;
  });
  inputs_[request.partition].closed_epoch = {};
  recent_entries_.remove_partition(request.partition);
  restore_requests_.push_back(std::move(request));
}

void LogActor::answer_worker_requests(TimePoint now) {
  for (const CheckpointEnded& ended : std::exchange(ended_checkpoints_, {})) {
    if (ended.checkpoint) {
      directory_->get_images(ended.partition).add_checkpoint(*ended.checkpoint);
    }
    scheduler_.record_end(ended.partition, ended.checkpoint.has_value(), now);
  }
  for (const PlanRestore& request : std::exchange(restore_requests_, {})) {
    PartitionFileIndex& images = directory_->get_images(request.partition);
    if (request.damaged_source) {
      images.discard_source(request.damaged_source->image, request.damaged_source->checkpoint);
    }
    const Result<RestorePlan> plan =
        request.continued_image
            ? images.plan_continued_restore(*request.continued_image, request.restart_epochs.back())
            : images.plan_restore(request.target, request.restart_epochs, request.sealed_end);
    workers_.send(RestorePlanned{request.partition, request.restore_id, plan.get_status(),
                                 plan.is_ok() ? *plan : RestorePlan{}});
  }
  std::erase_if(flush_requests_, [&](const FlushLog& flush) {
    const bool is_saved =
        !retry_time_ &&
        directory_->get_images(flush.partition).can_restore_lsn(flush.image, flush.last_lsn);
    if (is_saved) {
      workers_.send(flush);
    }
    return is_saved;
  });
}

void LogActor::plan_log_reads(TimePoint now) {
  for (PlanLogRead& read : std::exchange(log_reads_, {})) {
    const PartitionId partition = read.request.partition;
    if (const auto reply =
            recent_entries_.answer_read(read, directory_->get_images(partition), now)) {
      send_log_reply(context_, read.consumer, *reply);
      continue;
    }
    context_.transport.send(
        {context_.self.node, get_checkpoint_actor(context_.get_worker_count(), partition)},
        plan_log_read(std::move(read), directory_->get_images(partition)));
  }
}

Status LogActor::write_pending_data(TimePoint now) {
  if (!directory_) {
    TESSDB_RETURN_IF_ERROR(open_directory());
  }
  if (std::exchange(applied_partitions_number_, stored_partitions_.number) !=
      stored_partitions_.number) {
    directory_->set_stored_partitions(stored_partitions_.owned, stored_partitions_.incoming);
  }
  if (retained_entry_) {
    TESSDB_RETURN_IF_ERROR(write_retained_entry());
  }
  if (should_await_watermark(now)) {
    return {};
  }
  if (pending_watermark_ || !flush_requests_.empty()) {
    TESSDB_RETURN_IF_ERROR(scrubber_.discard_missing_files(*directory_));
  }
  if (pending_watermark_ && !should_postpone_watermark(now)) {
    TESSDB_RETURN_IF_ERROR(write_watermark(*pending_watermark_));
    watermark_since_batch_ = pending_watermark_->watermark;
    pending_watermark_.reset();
    // The report leaves when poll returns, so a slow batch would delay the durable epoch.
    if (rate_meter_.get_backlog_limit(now) > 0 && !has_ended_copy() &&
        !std::exchange(has_deferred_batch_, true)) {
      return {};
    }
  }
  has_deferred_batch_ = false;
  // Entries of an earlier image must precede the checkpoint of a copy in the index, or that image
  // would become the current one again, and the checkpoint would be removed as obsolete.
  const bool precedes_checkpoint = !pending_entries_.empty() && !ended_checkpoints_.empty();
  return precedes_checkpoint || now >= get_batch_deadline() ? write_batch(now) : Status();
}

bool LogActor::has_ended_copy() {
  return std::ranges::any_of(ended_checkpoints_, [&](const CheckpointEnded& ended) {
    return ended.checkpoint &&
           !directory_->get_images(ended.partition).is_current_image(ended.checkpoint->image);
  });
}

// The next request can overtake the batch that has waited for the last one. On a slow disk, that
// batch would then wait for a second sync.
bool LogActor::should_postpone_watermark(TimePoint now) const {
  return (has_deferred_batch_ || watermark_since_batch_ == pending_watermark_.value().watermark) &&
         now >= get_batch_deadline();
}

bool LogActor::should_await_watermark(TimePoint now) {
  if (now >= watermark_deadline_ || has_ended_copy() ||
      (pending_watermark_ && pending_watermark_->watermark >= directory_->get_closed_epoch())) {
    watermark_deadline_ = TimePoint::min();
    return false;
  }
  // The control thread sends its next request only after this one. The summary has the watermark.
  if (pending_watermark_) {
    synced_request_number_ = pending_watermark_->request_number;
  }
  return true;
}

Status LogActor::open_directory() {
  TESSDB_ASSIGN_OR_RETURN(directory,
                          DataDirectory::open(files_, context_.config, context_.self.node));
  directory_ = std::move(directory);
  for (const Status& damage : directory_->get_damage()) {
    report_damage(context_, damage);
  }
  return {};
}

Status LogActor::write_watermark(const SyncWatermark& request) {
  Term covered_term;
  for (const auto& [term, epoch] : first_closed_epochs_) {
    covered_term = epoch <= request.watermark ? term : covered_term;
  }
  if (retention_.knows_subscriptions) {
    directory_->set_subscription_epoch(retention_.subscription_epoch);
  }
  TESSDB_RETURN_IF_ERROR(
      directory_->write_watermark(request.cluster_id, request.watermark, covered_term));
  std::erase_if(first_closed_epochs_,
                [&](const auto& entry) { return entry.first < covered_term; });
  synced_request_number_ = request.request_number;
  durable_epoch_ = request.durable;
  directory_->set_closing_epoch(request.closing_epoch);

  // Nothing is removed until the generation has a durable epoch of its own: if the recovery cannot
  // complete, damaged files may be all that is left of the group's data.
  const bool can_remove_files =
      request.durable.generation > request.restart_epochs.size() && !retention_.keeps_all_files;
  scheduler_.set_can_limit_writes(can_remove_files && request.is_disk_counted &&
                                  !is_consumer_lagging(request.durable, retention_));
  const std::optional<Epoch> subscription_epoch = directory_->get_subscription_epoch();
  const std::optional<Epoch> retained_epoch =
      find_earlier_epoch(retention_.epoch, subscription_epoch);
  if (can_remove_files) {
    directory_->retain_log(retained_epoch);
    RemoveFiles removal{directory_->release_obsolete_files(
        get_release_epoch(request.durable, retention_), request.restart_epochs)};
    if (!removal.names.empty()) {
      context_.transport.send({context_.self.node, kFirstCheckpointActor}, removal);
      scheduler_.record_removal_start();
    }
  }
  file_bytes_.set(static_cast<std::int64_t>(directory_->sum_file_bytes()));
  retained_bytes_.set(retained_epoch ? static_cast<std::int64_t>(directory_->sum_retained_bytes())
                                     : 0);
  overflow_gauge_.set(subscription_epoch > Epoch{} &&
                      subscription_epoch <= directory_->get_removed_epoch());
  return {};
}

Status LogActor::write_retained_entry() {
  auto& [reply, encoded_entry] = retained_entry_.value();
  if (!encoded_entry.empty()) {
    TESSDB_RETURN_IF_ERROR(directory_->append_entries(std::array{ByteView(encoded_entry)}));
  }
  reply.lsn = directory_->get_images(reply.partition).find_first_readable_lsn();
  context_.transport.send(get_control_endpoint(context_.self.node), reply);
  retained_entry_.reset();
  return {};
}

Status LogActor::write_batch(TimePoint now) {
  watermark_since_batch_.reset();
  std::vector<ByteView> batch;
  std::size_t batch_bytes = 0;
  for (const PendingEntry& entry : pending_entries_) {
    batch.push_back(entry.encoded_entry);
    batch_bytes += entry.encoded_entry.size();
    if (batch_bytes >= rate_meter_.get_batch_limit(now)) {
      break;
    }
  }
  const std::uint64_t previous_bytes = directory_->get_appended_bytes();
  TESSDB_RETURN_IF_ERROR(directory_->append_entries(batch));
  sync_count_.add();
  SyncedBatch& synced = unmeasured_batch_.emplace(
      SyncedBatch{0, directory_->get_appended_bytes() - previous_bytes, now});
  written_bytes_.add(static_cast<std::int64_t>(synced.written_bytes));
  std::map<PartitionId, EntrySynced> last_entries;
  for (const ByteView encoded_entry : batch) {
    const auto entry = Decoder(encoded_entry).read<LogEntry>();
    last_entries[entry.partition] = {entry.partition, entry.image, entry.last_lsn};
  }
  for (const auto& [partition, entry] : last_entries) {
    if (workers_.has_worker(partition)) {
      workers_.send(entry);
    }
  }
  for (std::size_t count = 0; count < batch.size(); ++count) {
    synced.record_bytes += pending_entries_.front().record_bytes;
    release_entry(pending_entries_.front());
    recent_entries_.add_entry(std::move(pending_entries_.front().encoded_entry),
                              pending_entries_.front().close_position, now);
    pending_entries_.pop_front();
  }
  return {};
}

// A sync advances the node's closed epoch only once every partition has closed a later epoch, so
// entries wait for that, within limits of size and time.
TimePoint LogActor::get_batch_deadline() const {
  if (pending_entries_.empty()) {
    return kNever;
  }
  const Epoch synced_epoch = directory_->get_closed_epoch();
  // A copy that is current joins the batch, or it would never be as far as the other partitions.
  const auto is_awaited = [&](PartitionId partition, bool is_copy) {
    const auto input = inputs_.find(partition);
    const Epoch closed_epoch = input == inputs_.end() ? Epoch{} : input->second.closed_epoch;
    return is_copy ? closed_epoch == synced_epoch : closed_epoch <= synced_epoch;
  };
  const bool is_due =
      (std::ranges::none_of(directory_->get_counted_partitions(),
                            [&](PartitionId partition) { return is_awaited(partition, false); }) &&
       std::ranges::none_of(stored_partitions_.incoming,
                            [&](PartitionId partition) { return is_awaited(partition, true); })) ||
      pending_bytes_ >= settings_.log_batch_bytes || !flush_requests_.empty();
  return pending_entries_.front().arrival_time + (is_due ? 0ns : settings_.epoch_interval);
}

void LogActor::record_disk_status(const Status& status, TimePoint now) {
  if (status.is_ok()) {
    if (std::exchange(retry_time_, std::nullopt)) {
      spdlog::info("the redo log is writable again");
    }
  } else if (status.get_code() == ErrorCode::kFailedPrecondition) {
    retry_time_ = kNever;
    context_.process.request_exit(status);
  } else {
    if (!std::exchange(retry_time_, now + settings_.disk_retry_interval)) {
      spdlog::error("the redo log is not writable: {}", status);
    }
    context_.metrics.get_counter("log_errors_total", "Failed disk operations of the redo log")
        .add();
  }
}

void LogActor::send_report(TimePoint now) {
  DiskReport report{.synced_request_number = synced_request_number_,
                    .last_write_epoch = last_write_epoch_,
                    .has_error = retry_time_.has_value(),
                    .backlog_limit = rate_meter_.get_backlog_limit(now),
                    .peak_backlog_limit = rate_meter_.get_peak_limit(now),
                    .log_allowance = retry_time_ ? std::nullopt : scheduler_.get_log_allowance()};
  if (directory_) {
    directory_->count_current_copies(durable_epoch_, highest_reported_epoch_);
    report.summary = directory_->summarize();
    report.closed_epoch = directory_->get_closed_epoch();
    highest_reported_epoch_ = std::max(highest_reported_epoch_, report.closed_epoch);
    report.stored_partitions_number = applied_partitions_number_;
    std::ranges::copy_if(stored_partitions_.incoming, std::back_inserter(report.counted_copies),
                         [&](PartitionId partition) {
                           return directory_->get_counted_partitions().contains(partition);
                         });
  }
  if (report != last_report_) {
    context_.transport.send(get_control_endpoint(context_.self.node), report);
    last_report_ = std::move(report);
  }
}

}  // namespace tessdb
