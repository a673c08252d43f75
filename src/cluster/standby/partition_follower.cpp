#include "cluster/standby/partition_follower.h"

#include <spdlog/spdlog.h>

#include "engine/records/stored_records.h"

namespace tessdb {
namespace {

constexpr Duration kReplayRetryDelay = 3s;
constexpr Duration kSourceRetryDelay = 50ms;

}  // namespace

PartitionFollower::PartitionFollower(FollowerContext& context, PartitionStore& store,
                                     ReplicatedState& state)
    : context_(context),
      store_(store),
      state_(state),
      source_index_(context.actor.self.node.value + store.get_partition().value) {
  store_.set_checkpoint_limit(std::numeric_limits<Lsn>::max());
  start_restore();
}

void PartitionFollower::start_restore() {
  store_.start_restore(context_.standby_view, RestoreTarget::kEndOfLog);
  phase_ = Phase::kRestoring;
  request_id_ = 0;
  next_request_time_ = TimePoint::min();
  reset_position({});
}

void PartitionFollower::reset_position(LogPosition position) {
  stored_ = applied_ = position;
  records_.clear();
  unapplied_bytes_ = 0;
  complete_epoch_ = {};
  sources_without_log_.clear();
}

void PartitionFollower::poll_restore() {
  const std::optional<Result<LogPosition>> position = store_.poll_restore();
  if (position && position->is_ok()) {
    store_.store_ahead_of_state();
    reset_position(**position);
    phase_ = Phase::kFollowing;
  } else if (position) {
    phase_ = Phase::kAwaitingBase;
  }
}

void PartitionFollower::send_request(TimePoint now) {
  const std::vector<Member>& sources = get_sources();
  if (sources.empty()) {
    failure_count_ = 1;
    return fail_request(make_offline_error(context_.primary_view, get_partition()), now);
  }
  LogReadKind kind = LogReadKind::kNextPieces;
  if (phase_ != Phase::kCopyingPieces) {
    kind = phase_ == Phase::kAwaitingBase ? LogReadKind::kBaseImage : LogReadKind::kRecords;
    source_ = sources[source_index_ % sources.size()].node;
  }
  request_id_ = ++context_.last_request_id;
  silence_start_ = now;
  context_.actor.transport.send(
      get_remote_endpoint(source_),
      ReadLogRequest{request_id_, get_partition(), kind, context_.primary_view.cluster_id,
                     context_.primary_view.get_generation(), stored_, complete_epoch_});
}

void PartitionFollower::fail_request(const Status& error, TimePoint now) {
  request_id_ = 0;
  ++source_index_;
  next_request_time_ = ++failure_count_ == 1 ? now : now + kSourceRetryDelay;
  error_ = fmt::format("cannot read partition {} from the primary: {}", get_partition(),
                       error.get_message());
  if (phase_ == Phase::kCopyingPieces) {
    phase_ = Phase::kAwaitingBase;
  }
  if (error.get_code() == ErrorCode::kNotFound || error.get_code() == ErrorCode::kConflict) {
    sources_without_log_.insert(source_);
    if (std::ranges::all_of(get_sources(), [&](Member source) {
          return sources_without_log_.contains(source.node);
        })) {
      request_copy(error);
    }
  }
}

// The disk keeps its image, and with it the protected epoch, until the copy can replace it.
void PartitionFollower::request_copy(const Status& cause) {
  spdlog::warn("partition {}: copying it again: {}", get_partition(), cause);
  phase_ = Phase::kAwaitingBase;
  request_id_ = 0;
  next_request_time_ = TimePoint::min();
  reset_position({});
}

void PartitionFollower::handle_link_failure(Endpoint peer, std::string_view reason, TimePoint now) {
  if (request_id_ != 0 && peer == get_remote_endpoint(source_)) {
    fail_request(make_error(ErrorCode::kUnavailable, "node {}: {}", source_, reason), now);
  }
}

void PartitionFollower::handle_reply(Endpoint sender, const ReadLogReply& reply, TimePoint now) {
  if (reply.partition == get_partition() && reply.request_id != request_id_) {
    context_.silence_timeout.record_late_reply();
  }
  if (request_id_ == 0 || sender != get_remote_endpoint(source_)) {
    return;
  }
  // This request may be queued behind earlier ones. Later ones would hide its loss forever.
  if (reply.request_id < request_id_) {
    silence_start_ = now;
  }
  if (reply.request_id != request_id_) {
    return;
  }
  if (!reply.status.is_ok()) {
    return fail_request(reply.status, now);
  }
  context_.silence_timeout.record_reply(now - silence_start_);
  request_id_ = 0;
  next_request_time_ = now;
  failure_count_ = 0;
  sources_without_log_.clear();
  const Status status =
      phase_ <= Phase::kCopyingPieces ? install_pieces(reply) : store_records(reply);
  complete_epoch_ = reply.complete_epoch;
  if (!status.is_ok()) {
    store_.clear();
    request_copy(status);
    fail_request(status, now);
  }
}

Status PartitionFollower::install_pieces(const ReadLogReply& reply) {
  if (phase_ == Phase::kAwaitingBase) {
    if (!reply.base) {
      return {ErrorCode::kCorruption, "the reply has no base image"};
    }
    context_.actor.metrics
        .get_counter("standby_copies_total", "Partitions that were copied from the primary")
        .add();
    store_.start_copy(context_.standby_view, reply.base->start);
    store_.store_ahead_of_state();
    reset_position(reply.base->start);
    copy_end_lsn_ = reply.base->end_lsn;
  }
  for (const ByteView piece : reply.pieces) {
    TESSDB_RETURN_IF_ERROR(state_.install_piece(piece));
    store_.append_copy_piece(piece);
  }
  phase_ = reply.has_last_piece ? Phase::kCompletingCopy : Phase::kCopyingPieces;
  return {};
}

Status PartitionFollower::store_records(const ReadLogReply& reply) {
  const auto storage = std::make_shared<Buffer>();
  TESSDB_RETURN_IF_ERROR(expand_log_reply(reply, *storage));
  const ByteView records = storage->get_view();
  // A log entry has about this size, so that a restore reads no more at once.
  const std::size_t entry_bytes = context_.actor.config.durability.log_entry_bytes;
  for (ByteView remainder = storage->get_view(); !remainder.empty();) {
    const ByteView entry = remainder;
    while (!remainder.empty() && entry.size() - remainder.size() < entry_bytes) {
      const std::optional<LogRecord> record = consume_log_record(remainder);
      if (!record || record->position.lsn != stored_.lsn + 1) {
        return make_error(ErrorCode::kCorruption, "the reply lacks LSN {}", stored_.lsn + 1);
      }
      stored_ = record->position;
    }
    store_.append_committed(storage, entry.substr(0, entry.size() - remainder.size()), stored_);
  }
  if (!records.empty()) {
    records_.push_back({storage, storage->get_view()});
    unapplied_bytes_ += records.size();
  }
  return {};
}

// A state that is ahead of the protected epoch only makes a promotion read the disk.
Result<bool> PartitionFollower::apply_records() {
  const DurabilitySettings& settings = context_.actor.config.durability;
  const std::vector<Epoch>& restart_epochs = context_.standby_view.restart_epochs;
  const auto must_wait = [&](const LogRecord& record) {
    if (record.type != RecordType::kEpochAdvance || phase_ == Phase::kCompletingCopy ||
        unapplied_bytes_ > settings.disk_backlog_bytes / 4) {
      return false;
    }
    const auto epoch = Decoder(record.payload).read<Epoch>();
    return epoch > context_.protection.protected_epoch && !is_epoch_lost(restart_epochs, epoch);
  };
  for (std::size_t byte_count = 0; byte_count < settings.disk_io_bytes;) {
    if (phase_ == Phase::kCompletingCopy && applied_.lsn >= copy_end_lsn_) {
      store_.finish_copy();
      phase_ = Phase::kFollowing;
    }
    if (records_.empty()) {
      return false;
    }
    ByteView remainder = records_.front().unapplied;
    const LogRecord record = consume_log_record(remainder).value();
    if (must_wait(record)) {
      return false;
    }
    TESSDB_RETURN_IF_ERROR(state_.replay_record(record, restart_epochs));
    applied_ = record.position;
    store_.set_applied_position(applied_);
    byte_count += kRecordHeaderSize + record.payload.size();
    unapplied_bytes_ -= kRecordHeaderSize + record.payload.size();
    records_.front().unapplied = remainder;
    if (remainder.empty()) {
      records_.pop_front();
    }
  }
  return true;
}

TimePoint PartitionFollower::poll(TimePoint now) {
  if (phase_ == Phase::kRestoring) {
    poll_restore();
    if (phase_ == Phase::kRestoring) {
      return kNever;
    }
  }
  if (request_id_ != 0 &&
      (now >= get_reply_deadline() || find_member(get_sources(), source_) == nullptr)) {
    fail_request(make_error(ErrorCode::kUnavailable, "node {} does not answer", source_), now);
  }
  const Result<bool> has_backlog = phase_ >= Phase::kCompletingCopy ? apply_records() : false;
  if (!has_backlog.is_ok()) {
    store_.clear();
    request_copy(has_backlog.get_status());
    next_request_time_ = now + kReplayRetryDelay;
    return now;
  }
  const bool can_request =
      request_id_ == 0 && !context_.protection.is_paused && !store_.is_backlogged() &&
      unapplied_bytes_ <= context_.actor.config.durability.disk_backlog_bytes / 4;
  if (can_request && now >= next_request_time_) {
    send_request(now);
  }
  if (*has_backlog) {
    return now;
  }
  if (request_id_ != 0) {
    return get_reply_deadline();
  }
  return can_request ? next_request_time_ : kNever;
}

void PartitionFollower::add_to_report(FollowerReport& report) const {
  report.is_complete &= phase_ == Phase::kFollowing;
  if (report.error.empty() && failure_count_ > get_sources().size()) {
    report.error = error_;
  }
}

}  // namespace tessdb
